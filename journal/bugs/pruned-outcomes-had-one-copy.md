# One bad bit in the archive lost 64 published proofs

## Who found it
An independent test of the archive. The known issues had called it a limit that no system can avoid.

## How it showed
With default settings, one bit of a file in `outcomes/` was flipped. Its 64 proofs got 503 for good, on all three coordinators. In a second run the archive went back by one batch,
just after a queue's first pruning, and proofs 1 to 64 were gone.

## Cause
Pruning turned three copies into one, and nothing read that copy until a client asked. The early copy, which was meant to outlast an archive that goes back, took only the latest
whole file. So each queue's first three files were written only as they were pruned. The same held for files that filled during an outage, or before a ledger gained an archive.

## Fix
Every coordinator keeps [a second copy](../etcd-ledger/second-copies.md), and either copy mends the other. The early copy takes every whole file that is not yet pruned.

Two first attempts failed their own tests. The check for a placeholder compared an outcome that had its checksum with one that had none, so it never matched. And on a short disk
the scrub wrote old copies back, past the reserve.

## Cost
4 kB of each coordinator's disk for each batch. One more synced file for each 64 batches, on no save's path. Once a queue is pruned, each coordinator probes the archive and reads one file of it every 5 s.
A leader whose own disk fails prunes nothing, and the status says so.

## Test
In `crates/ledger/tests/archive/rot.rs`: `a_read_takes_a_pruned_outcome_from_its_second_copy_and_mends_the_archive`,
`a_standby_copies_what_was_pruned_before_it_began_and_mends_either_copy_with_no_reader`, `every_whole_segment_is_archived_long_before_it_is_pruned`,
`the_oldest_second_copies_give_way_on_a_short_disk_but_never_an_only_copy`.
