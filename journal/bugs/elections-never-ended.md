# Elections never ended if the backlog took long to read

**How it showed.** After a restore with one waiting batch and `--last-id 100000`, three sound coordinators never had a leader, and no log said why.
So it was after one kill of the leader, with a batch waiting in each of 50 queues and the ledger 20 ms away.

**Cause.** A winner began its heartbeat only once it had read all that it inherits. If that took over 1.2 s, a standby took the seat, and met the same end.

**Fix.** The winner beats while it reads. A winner that cannot read would then keep the seat for ever, by bidding again at once. So it logs the error, and waits for
long enough that a standby can take over.

**Test.** `a_winner_keeps_its_seat_while_it_reads_a_long_backlog` and `a_winner_that_cannot_read_the_backlog_gives_way`, in `ledger/tests/elections.rs`.

**Cost.** A winner that can write and not read holds the seat for about 6 s, where it did for 1.2 s. One that has failed to begin bids again 1.7 s later.
