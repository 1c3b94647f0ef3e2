# A thousand queues in the daemons

What it took for the coordinators, the ledger and the workers to serve 1,000 queues. `bench/many_queues.py` repeats the timings.
