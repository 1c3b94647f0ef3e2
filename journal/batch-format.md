# What a batch of payments holds

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**A batch is a list of sections, each with some payments and their Merkle multiproof, and every key and hash is written only
once.** That makes 40,000 payments 26 MB, not 70, and lets the leader split them by copying, while they are still being packed.
The price is that the packer must guess the size of a slice, and a wrong guess doubles what is sent to workers. An undo log takes
the sequencer's state back when a batch fails.

Below, *the real batch* is 40,000 payments in 2^30 rows; a *stand-in* is a worker that takes over some of a slice; and a batch's
*seal* is the end of its upload.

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
the batch's size, and takes a flag. The slices inside one section share its bytes, so the coordinator's memory does not grow
with their number.

## Who checks what

`split` checks only the frame. Each checkpoint that the file claims is checked by the slices on either side of it, so whatever
is wrong with a batch, some worker refuses its own input in round 1 and names the payment. Otherwise it would show as carries
that do not close, after round 2, and the coordinator would have to build all 440 witnesses to say why. The fuzz test asks
for just that: no mutated batch gets as far as a broken copy.

An invalid payment that is packed on purpose is applied with saturating arithmetic. Skipping it would make the sender's next
nonce wrong as well, and the cluster might then name the wrong payment.

## Writing it as the payments come

*2027-01-05.* A sequencer takes 90 s to fill a batch, and about two fifths of the proof needs no challenge. Only one thing in the
file looked ahead: the count of payments at its start. It is now an end marker. That also makes a batch that was cut off
malformed wherever the cut falls, which matters because to `tutti submit -` a packer's crash looks like the seal.

The packer and the splitter each have one path, and a whole batch is the case with one call. The packer moves the state on
section by section, and keeps the old funds of the accounts that it touched, to go back if it is dropped. A copy-on-write tree
would have left the state alone, at the price of a hash map entry for each of a million nodes.

The inputs used to be views of one buffer, which cannot be shared while it grows. Copying each slice's sections out would let a
batch with sections of 1,024 payments, for slices of 3, take 341 times its size in the coordinator. So each section has a buffer of its
own, and only a slice that spans two gets a copy.

| CPU seconds to pack 10,000 payments over 100 accounts, on a crowded host, in turn | | | |
|---|---|---|---|
| the packer before, from a file | 1.51 | 1.79 | 1.87 |
| this one, from a file | 1.65 | 1.69 | 1.83 |
| this one, from a pipe | 1.75 | 1.91 | 2.00 |

With one section still to pack, the output closed 12, 13 and 20 ms after the input did. A million accounts were not timed.

Saving a state takes longer than the rest of the seal, so it comes afterwards. But payments from a pipe cannot be read again, so
the undo record, which can also be applied forwards, is saved first.

Circom steps got a container with each input's length just before it, and slice 0 last. Ordinary circom batches are as they were.

## A batch that does not fill

*The timer that this section chose has [given way to keys of several sizes](packer.md#no-timer-and-no-left-over-file).*

Padding passes the checkpoint on, so padding at the end is unknown until the seal, and a half-full batch waits longer than a
full one. There are two cures.

- **Pad on a timer.** Any slot may be padding, so the packer pads before the seal, and later payments take later slots.
- **Several verifying keys,** say eight, that differ in how many slices are active. The seal picks the smallest that fits.

These figures are from a model, not a fleet. The capacity is 40,000, and a batch fills for 90 s at a rate that changes every 5 s by up
to ten times, as `tutti bench --fill-time` has it. A *rush* is half of the payments in the last 5 s. 64 machines take 28 s for a
batch's early work and 45 s for the rest, and do early work only once the batch before is proven. Each cell is the median wait
from the seal over 300 batches, and then the payments pushed into the next batch: the mean, and the most. Those are not carried over.

| Full | No cure | Timer over all 90 s | **Timer over the last 30 s** | Eight keys |
|---|---|---|---|---|
| 50% | 59 s | 45 s; 25, 1,017 | 45 s; none | 23 s |
| 80% | 51 s | 45 s; 712, 5,165 | 45 s; none | 42 s |
| 90% | 48 s | 45 s; 1,329, 7,323 | 45 s; none | 48 s |
| 100% | 45 s | 45 s; 3,057, 9,604 | 45 s; none | 45 s |
| 50%, with a rush | 61 s | 45 s; 8,325, 9,377 | 45 s; 3,885, 4,937 | 25 s |
| 100%, with a rush | 55 s | 45 s; 18,917, 20,908 | 45 s; 14,463, 16,468 | 55 s |

The obvious timer keeps the batch up with a steady rate from the start, and loses 8% of a full batch to the quiet spells. But
nothing is gained by padding before the fleet needs the slice. So ours starts as late as it can. 512 machines need 3 s for the
early work: with `--pad-over 3` every row waits 5.7 s, against 7.2 s for a half-full batch with no cure, and no payment is pushed
out, even in a rush.

Eight keys are better for a quiet rollup: its wait and its bill follow the fill, and nothing is ever pushed out. But every receipt
would name its key, the contract would hold eight, and the ceremony, the audit and the change of keys would handle each. They also leave up to an
eighth of a batch as late padding. The timer changes only the batch file, and meets the aim, so we chose it and did not build the keys.
Its weak spot is a rush on a small fleet. So it is off unless the client says when it will seal, and without it all 40,000 can
come in the last moment.

Padding makes a batch's bytes depend on the clock, and a repeated idempotency key needs the same bytes. So the example sequencer
saves where it padded before it seals. circom's steps have [the same timer](circom.md#part-filled-batches).

## Not done

Compressing `R8` and the senders' keys would save about 2 MB, or 0.1 s, and needs a second encoding for points that are off the
curve. Workers that kept the tree would need only the payments, 5 MB; but then a stand-in needs the tree too.

## Taking a state back

*2027-01-04.* `payments pack` once replaced the state as soon as it had written a batch, and knew nothing of the key. Three
payments for a key with room for two were packed, the cluster said 413, and the first two could not be packed again: their
nonces were spent, in a state that no proof would ever reach. A batch that failed or was cancelled did the same.

Two things were needed: refuse early where we can, and always have a way back.

**Refusing early.** `pack` runs the coordinator's own `split` on the batch before it writes anything, so the capacity, the
curve and the chain id have one check and one wording. That needs the keys, which a sequencer may not have at hand, so without
them it packs and says that it did not check.

**The way back.** For 40,000 payments over a million accounts:

| Option | Disk for a batch | |
|---|---|---|
| Advance only once the proof is published | 0 | A sequencer could not pack one batch while the last is being proven. |
| Keep a copy of each state | 140 MB | 134 GB a day, so copies must go as soon as they are proven. `pack` would have to ask the cluster, and a reorg could not be undone. |
| Keep the genesis and the payments, and replay | 0 more | The time grows with the chain's whole history. |
| **An undo log of the accounts that changed** | **1.6 MB** | Chosen. Undoing a batch took 0.9 to 1.4 s on 4 threads of a busy machine, reading and writing the state included. |

The log is small enough to keep long after the proof, so the same command serves a reorg. A record holds the funds after the
batch as well as before, which nearly doubles it. For that, a rewind destroys nothing: one that went too far, or to the wrong
cluster's proof, is mended by another. A rewind hashes the tree again and compares the root, so a wrong record cannot pass.

Records are named by the payments hash that they end at, and not numbered. So no counter has to change together with the
state, and a crash between the two writes leaves only a record that nothing points to.

**Left as it is.** Nothing prunes the log but `tutti payments prune`. It grows by 1.6 GB a day at the real size.
