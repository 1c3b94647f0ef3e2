# A batch is proven at the smallest size that holds it

## The problem
A circuit's rows are fixed by its key, so a batch with one payment cost what a full one did. The least that a batch can cost is its fill times a full batch,
plus the slices that every batch has. [docs/building/sizes.md](../docs/building/sizes.md) describes what was built.

## The design
A size is a prefix of the slices. The count of slices in the key, M, stays the same, so all sizes share the slices' keys, and the replies that need no challenge.
Templates and witnesses are the same at every size. Only links differ.

| Question | Chosen | Other options, and why they lost |
|---|---|---|
| Where is a batch's size recorded? | Nowhere. It is the count of inputs in the split, a function of body and keys, so a new leader finds it again | In the ledger: a migration, and one more field that a bad bit could make disagree with the body |
| How does a worker learn the size? | A third word in the first challenge. No task reads a link before that, and each reply's tag covers the challenge already | A field in the order: the scheduler, the agenda and the tags would all have had to know of it. One set of keys for each size: work before the seal would be lost |
| May an early slice's links differ? | Yes. The run swaps them at the first challenge | Only late slices': then every circuit needs a switchboard in slice 0, as [payments](cut-tree.md) have, and circom's steps would need new rows |
| The coordinator's key | One whole key for each size, so the combiner and its search for a wrong slice are unchanged | One key with differences: by count it saves about 25 MB for twelve sizes of 2,048 slices |
| Where are circom's other links? | At the end of the slice's own file, with an offset | In the manifest: thousands of wires can cross one cut. In a file of their own: round 2 would wait for the key store |
| How does the router learn the size? | The key's digest goes before the proof. The outcome has it, so a client needs no list | A byte with the size's number: the client must look the digest up. Trying each verifier: up to twelve times the gas |
| Twelve contracts, or one? | Twelve, and a router | One that takes the key as call data saves 25 million gas at deployment, and by count costs 28,000 more for each batch. That is lost after 900 batches |

The other options were counted or reasoned about, and none was built.

## What each part gains by itself
### Sizes alone
The overdraft example in 64 slices of 2^12 rows on BN254, on four workers of one thread, with `overdraft bench --files`. Full and part-full batches went in turns,
first under one key and then under the other, on 32 cores with a load of about 21. So the two rows' full batches differ only by noise.

| Keys | Full: workers' CPU, s | A tenth full: CPU, s | Full: wait, s | A tenth full: wait, s |
|---|---|---|---|---|
| One size | 2.2, 2.2, 2.3 | 1.9, 1.9, 2.3 | 0.59, 0.58, 0.69 | 0.52, 0.55, 0.61 |
| Twelve sizes | 2.0, 1.9, 1.8 | 0.3, 0.2, 0.3 | 0.53, 0.50, 0.48 | 0.10, 0.09, 0.10 |

A batch that is a tenth full costs about 14% of a full one, where its 8 slices of 64 would give 12.5%. [The cut tree's page](cut-tree.md) has the figures for payments.
The router adds 6,694 gas on revm with Osaka's prices, as `end_to_end/sizes.rs` prints.

### Homes
The busiest worker's slices at each size, with 1,376 slices on 128 machines, after 128 machines were replaced one by one under new names. The test in
`scheduler/src/placement/tests.rs` runs the same fleet.

| Slices in the size | 41 | 71 | 116 | 181 | 266 | 371 | 491 | 631 | 791 | 966 | 1,161 | 1,376 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| The least possible | 1 | 1 | 1 | 2 | 3 | 3 | 4 | 5 | 7 | 8 | 10 | 11 |
| Evened band by band | 1 | 1 | 2 | 2 | 3 | 3 | 4 | 5 | 7 | 8 | 10 | 12 |
| Only totals evened | 2 | 2 | 2 | 3 | 4 | 4 | 6 | 7 | 8 | 10 | 11 | 12 |

A band never moves a lower one, so the full size might have come out less even. It did not. On a new fleet the two differ at only two sizes, since slices are dealt out in order.
It is churn that spoils the small sizes.

### Admission
The first plan was to judge each seal by its own size alone. Then a fleet that has shrunk refuses the morning's first large batch. That batch is never seen, so the
autoscaler's signal never rises, and the fleet stays small. Judging by recent batches alone has the opposite fault: after large batches, a weakened fleet refuses
the small ones that it could prove. So a seal is judged by the smaller of its own size and the recent mean, and the signal follows the recent largest.
The window of eight batches is a guess that no fleet has tested.

## What sizes broke elsewhere
Three things assumed that every batch has every slice. The leader's control for a check was its last proven batch, which may now lack the suspect slice. A circuit's
example may lack it too. And a worker's inventory could name a run beyond the batch's size, which the scheduler would have looked up out of bounds.

## Not done
A run that swaps its links builds them afresh for each batch, and its own permutation column is not cached between batches. That touches only the few slices whose links differ.
Setup does not check that each size's links leave a permutation. A layout of payments once had a port in two cycles: `check` passed, and no batch could be proven.
The status does not say which size a fleet can keep up. Nothing here has run on a large fleet.
