# A ledger that filled during an outage of the archive stayed full

**Who found it.** An independent test of the operator's tools.

**How it showed.** The archive was mended and had caught up, and every upload still got "the ledger is full".

**Cause.** A pruning did nothing while the archive was behind, and left its work to the pruning after the next outcome. A full ledger has no next outcome.

**Fix.** Such a pruning is kept with [those that have failed](failed-pruning-was-not-retried.md), and a catch-up has them tried at once.

**Cost.** None.

**Test.** `a_pruning_that_an_outage_has_put_off_follows_the_catch_up`, and on real processes `a_full_ledger_takes_batches_again_once_its_archive_is_mended`.

## A second delay

That case failed in 1 run of 12 on a busy machine. A guard counts its entries only in a scrub, and rests 19 times as long as that took, up to a minute. So batches could be refused for a minute after the pruning.
A guard that is crowded now asks etcd's index for the count every 2 s, and ends its rest once there is room (`a_crowded_member_notices_a_pruning_before_its_rest_is_over`).

The case has failed once more since, with no log kept. Four later runs held, on 32 cores with loads of 130 to 325, and took 73 to 228 s. It gives the last batch 45 s, and each step of its set-up 300 s, so a starved machine can still fail it.
