# A record that every member had lost stayed lost, though the archive had it

## Who found it
The project's own tests of bad bits. It was a known issue.

## How it showed
A bit that flips inside etcd, before its log, has every member delete or damage the same record. A read of that outcome got 503 until an operator restored the whole ledger.

## Cause
The store and the archive could only replace each other whole. The audit replayed the archive every ten minutes, and never compared the result with the store.

## Fix
The audit compares the two, record by record, while changes go on (`archive/differences.rs`). It drops each difference that a later entry of the log explains. A record that the store
lacks or has damaged is written again as an ordinary change. If the archive lacks one, it gets a new state.

## Cost
Each audit reads the whole store once. A lost record is back after up to ten minutes, or at the next change of leader.

## Test
`the_audit_puts_back_each_record_that_the_store_has_lost_or_damaged`, in `crates/ledger/tests/archive/rot.rs`, and
`an_outcome_that_every_member_has_wrongly_deleted_needs_no_operator`, which was an expected failure.
