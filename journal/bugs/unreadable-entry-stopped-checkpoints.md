# One unreadable entry of the archive stopped every checkpoint, in silence

## Who found it
An independent test of the archive.

## How it showed
A GET of one old entry failed for good, as it does on a store that checks what it reads. The status stayed clean, and no checkpoint was made again. When the ledger's disk was lost,
a restore lost 149 of 150 proofs.

## Cause
The audit mended only bytes that it had read and found wrong. It took any error for a passing one, and only logged it. The same mistake stopped the pruning at an unreadable file of
outcomes, and kept failed prunings and refused deletes of old entries out of the status.

## Fix
If the replay fails twice in a row while the archive takes changes, the leader writes a new state. That erases nothing, so it needs no verdict on the entry, which stays unknown.
A failed audit or pruning reaches the status and the gauge, with the object's name, until it succeeds (`archive/upkeep.rs`).

Counting an object that keeps failing as damaged was rejected: a wrong mode or a missing right looks the same, and a restore would then call sound entries lost.

## Cost
One more state in the archive each time. Changes wait while it is written.

## Test
`an_old_entry_that_cannot_be_read_is_made_needless_and_checkpoints_go_on`, in `crates/ledger/tests/archive/rot.rs`.
