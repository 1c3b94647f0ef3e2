# What a batch of payments holds

## The problem
A worker has no tree, so the batch brings the Merkle paths. With every path whole, 40,000 payments are about 70 MB. The file
is uploaded, replicated, split and dispatched while the client waits, at roughly 60 MB/s, so each megabyte of file costs about
33 ms and each megabyte of inputs 17 ms. And the packer does not know how the cluster slices, so the file cannot simply be a
list of inputs.

## Options
All for one generated batch: 40,000 payments over a million accounts, a quarter of the senders and receivers drawn from 100 busy
accounts. It touches 58,324 accounts, and the busiest sends 1,498 payments. Rows 1 to 3 were not built: their nodes and
hashes were counted on that batch, and the bytes worked out from the counts.

| | File | What `split` does |
|---|---|---|
| 1. Every path whole | about 70 MB | copies |
| 2. A stream that omits a sibling if it was given before and has not changed (803,076 nodes) | about 36 MB | tracks the tree's nodes in a map, and builds 440 multiproofs |
| 3. One multiproof for the batch (195,399 nodes) | about 14.5 MB | 984,078 hashes: some seconds of CPU, even in vector lanes |
| 4. Sections of 91 payments, each with its own multiproof | 36.0 MB | nothing |
| 5. The same through `zstd --long=27`, level 1 or 3 | 33.7 or 29.3 MB | under 10 ms, by zstd's own benchmark |
| **6. The same, with each key and hash written once and then by offset** | **26.1 MB** | **copies: 12 to 45 ms on one thread** |

The inputs come to 36 MB in any case but the first: a worker needs its own multiproof.

Option 3 would save 0.4 s of transfer and spend more than that hashing, on a coordinator that we cannot assume to be large.
The stream looked like the natural design, and its count was a surprise: it is no smaller than plain sections. The top seven
levels of the tree change with almost every payment, so the stream keeps sending them, while a section's worker hashes them
itself. The two savings are different ones, and option 6 takes both. A node that is the same in two sections is the same 32
bytes, so a dictionary finds it, and `split` needs to know nothing about trees. The empty subtrees and the busy accounts'
keys fall out for free. A general compressor misses much of that, since the repeats are 32 bytes long and megabytes apart.

## Any slicing
A slice gets the sections that overlap it, and replays the first from its start up to its own first payment. Two slices that
meet inside a section work out the same checkpoint from the same bytes. So the size of a section is only a hint:

| Payments in a section | in a slice | File | Inputs |
|---|---|---|---|
| 91 | 91 | 26.1 MB | 36.0 MB |
| 79 | 79 | 26.4 MB | 36.7 MB |
| 91 | 79 | 26.1 MB | 77.1 MB |
| 2 | 91 | 36.2 MB | 58.4 MB |

A wrong hint doubles the dispatch, and that is this design's weak spot. The generator knows the cluster; the packer guesses from
the batch's size, and takes a flag. All the inputs are views of one buffer, so the coordinator's memory does not double too.

## Who checks what
`split` checks only the frame. Each checkpoint that the file claims is checked by the slices on either side of it, so whatever
is wrong with a batch, some worker refuses its own input in round 1 and names the payment. Otherwise it would show as carries
that do not close, after round 2, and the coordinator would have to build all 440 witnesses to say why. The fuzz test asks
for just that: no mutated batch gets as far as a broken copy.

An invalid payment that is packed on purpose is applied with saturating arithmetic. Skipping it would make the sender's next
nonce wrong as well, and the cluster might then name the wrong payment.

## Not done
Compressing `R8` and the senders' keys would save about 2 MB, or 0.1 s, and needs a second encoding for points that are off the
curve. Workers that kept the tree would need only the payments, 5 MB; but then a stand-in needs the tree too.
