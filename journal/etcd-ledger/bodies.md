# Bodies are files on the ledger's members

*Begun on 2027-01-08.*

**A body goes to every member in chunks of 1 MiB while it arrives, and is saved once most members have synced all of it. etcd holds only records.**

## The problem, and the roofline

A save began only after the upload had ended. Each chunk of 128 KiB went through etcd's log and database on every member, and was read back.
After the last byte, what must remain is one chunk's sync, one commit with its reading back, and the archive's slot: about five syncs, or 10 to 20 ms.
The rate is bound by the disk, which on one host takes four copies, or else by the leader's link, which carries a copy for each other member and one for the archive.
The disk's own rate was not measured.

## Results

`cargo test --release -p tutti-guard --test faults -- --ignored --nocapture measure::sealing` calls the ledger directly, with no HTTP and no splitting. It has three members on etcd 3.4.23 and an
archive in a folder, all on one disk, and bodies of 30 MB. Old and new took turns on 32 otherwise idle AMD EPYC cores. In the second run of the new code the host withheld CPU.

| | Bodies in etcd (`7610865e`) | Files (`3eb6ae56`) | Target |
|---|---|---|---|
| From the last byte to the id: each run's median, in ms | 316, 325, 307 | 20, 54, 22 | 50 |
| The same, worst | 447, 386, 395 | 25, 79, 26 | |
| Reading a body, in ms | 171, 176, 165 | 58, 114, 57 | |
| Saved and published by four queues, in MB/s | 106, 108, 118 | 334, 150, 281 | 250 |

The last two rows are the gain of files alone, since those bodies come whole. Sending ahead was not timed apart. By the rate, a whole body takes about 100 ms, so it gains about 80.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| One file for a body, or chunks? | Chunks, under the keys that they had. Records and backups keep their format, a lone ledger shares the code that sends ahead, and a body is whole if each chunk is sound somewhere. | One file needs a protocol to resume it. |
| Keep small bodies in etcd? | No. | Small bodies would save a little, but nearly every fault test has small bodies, and would then miss the path that matters. |
| What does the seal trust? | Nothing that was sent ahead. Each member is asked what it has now. | Counting acknowledgements: a member can lose its disk during a minute's upload. |
| How is a chunk checked? | A CRC-32C, taken before the chunk is hashed into the body's digest, goes with the chunk to the disk. The seal hashes only the tail. Each guard checks the whole digest a second later. | BLAKE3's subtree values would save the CRC, but tie chunks to powers of two. Members that hash at the seal add 10 ms for 30 MB. |
| Who deletes? | Each guard, after reading the ledger. The leader only says which uploads have ended. | Deleting on the leader's word: a late order can meet a body that a replay of the archive has put back. |
| Where are the files? | Beside etcd's folder, with hard links inside that folder from each start. A copy that is set aside then keeps its bodies. | Only inside: each restart would void what the member had acknowledged for open uploads. |

## What failed

- **Not joining until every body is copied.** A nearly full disk then kept a member out for good, held by its own hard links, and so did a body that no member had. A member now tries once, joins, and counts as working only when it has them all.
- **Failing the session if the links cannot be made.** The guard then never reported its disk, and the others could begin no round.
- **Calling a member sound because its etcd commits.** With its guard paused it takes no bodies, so the status allowed a restart that stopped all saves.
- **Deleting only while etcd runs.** A member that could not join took every body, and deleted none.
- **Saving a body afresh if it differs from what was sent ahead.** The difference is the very sign of a flipped bit, so the batch is refused.

## Trials

On real processes, with no acknowledged batch lost: 64 flipped bits, 60 of them in chunks; nine power cuts on ext4 images; and six storms of kills, pauses, old and empty disks, with three and five members, in which 225 of 225 proofs verified.
About a third of these ran after the last of the fixes above.

## What is left

- A member can confirm a body, lose its disk and join again, all before the record is committed. Its copy then comes a second after the id.
- A coordinator saves only to the members in its own list. It could learn a moved member's address from the guards.
- The leader sends every copy itself. On 1 Gbit/s with five members, a chain would be quicker.
- The simulator's store keeps chunks itself, so it runs the sending ahead, but not the members' files.
