# Pruning the ledger

## The problem
Every outcome stayed for good, and would fill etcd's quota in about five years. But four things read old entries.

| Reads | If it were simply deleted | So |
|---|---|---|
| A client, by id or as a list | A missing outcome looks like damage, or like an id that was never given out | The last pruned id is written with each deletion, and the answer is 410 |
| A repeated request, by its idempotency key | The batch would get a second id | The idempotency keys are kept |
| A new leader, for the end of the last proof | After a long run of failures any batch could start the chain anew | Pruning stops at that proof |
| A coordinator that was down, for the batch in its high-water mark | It would halt the ledger, as one that has gone back | A pruned id is not compared |

The last costs a little: a ledger that went back, grew again and was then pruned past that mark goes unnoticed by that coordinator.

## By count or by age
An age is what operators think in. But one wrong clock would then delete everything, and nothing else in the ledger rests on a
clock. A count needs none. The default keeps everything, since deleting what was confirmed as saved is the operator's choice.

## Keeping the idempotency keys
Most APIs let them expire. That makes a promise depend on how late a retry comes, and needs a second index to find the keys of an
id. Kept, they cost under 200 bytes each in etcd's file (measured on 20,000), where a batch cost about 3,600 in all. So the
ledger still grows, but fills its quota in about ninety years.

## Backups
A backup is read while the leader prunes, so it could hold a batch's record without its outcome, which a restore refuses. It
reads the last pruned id after the entries, and leaves out all up to it.
