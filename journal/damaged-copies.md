# A damaged copy

## The problem
One bit flipped in a saved body, on one member of three. The old leader had the batch in memory, and noticed nothing. The
next one read it from etcd's leader, found the digest wrong, and read the same copy again every second. Two good copies
went unused, and the log advised restoring a backup, which would have lost every batch since. We had treated a replicated
store as one store that is either right or wrong.

## Finding and repairing
| Option | Why not |
|---|---|
| etcd's own corruption check | It raises an alarm that stops all writes. One bad copy would stop the ledger. |
| Guards compare etcd's hashes, and the odd one out rejoins | Hashes compare only at the same compaction, and we compact every second. A false alarm wipes a good disk. |
| Any bad copy makes its member rejoin | It leaves two voters for a while, cannot be done with a member down, and copies from etcd's leader, whose copy may be bad too. |
| **Read the other copies, and write the good one again** | Chosen. It is an ordinary write, so no file of etcd's is edited, and the quorum never shrinks. |

None of the others was built; these are reasons, not measurements. Our own digests already say *which* copy is right, so no
vote is needed, and two bad copies of three are survived too.

## What is not repaired that way
etcd evaluates a transaction's comparison on each member, against that member's own copy. So "write this if the value is
still that" fails on exactly the member that needs it. Without the comparison, a late repair could undo a newer write. So
only values that never change are written again: chunks, outcomes and idempotency keys. A batch's record is read from a good
copy, and left. The records of who leads and of the progress are not even read from another copy, since a member with a bad copy of one has been failing
transactions that the others applied. For those, `tutti ledger status` says to restart the member.

## No background scrub
A body lives about a minute, and is rarely read at all. Reading each three more times would add to the load at the worst
moment, to repair what is about to be deleted. Outcomes do last, so `tutti ledger status` reads every copy, and operators
already run it before each restart: the one moment when damage can spread.

## A test that could not fail
The first test flipped the bit once in etcd's file, and passed on the old code. etcd moves a page whenever it writes near
it, so the flip had probably landed on a page just left behind. The test now repeats until the file holds no whole copy,
and demands to see the repair in the log.
