# An attempt to forge against `rollup`, and to lose its state

*2027-01-10.* A model that wrote none of the circuit read its rows and links, attacked them, and then used its commands on damaged files and failing disks.
**This is a model's review of under an hour, and no audit. It found no forgery, and one bug that could lose a state.**
It did no cryptanalysis of Poseidon2 at width 2, and only reread the argument for the group's equation. Those two remain the circuit's assumptions.

## What was read
Each attack here was worked out on the gates, and failed.

| Attack | What stops it |
|---|---|
| Change an old value after the challenge, since the digest has only new ones | The record fixes the amount, the fee, the kind and the side. A sign-up's old key is its new key less itself |
| Read a leaf's word in another way, or spend from the receiver's unchecked word | Both of a sender's words are below 2^90. The receiver's is only ever raised, and the products tie its old value |
| Choose a sign-up's key after the point, to cancel a word of the bridge list | The point hashes the new root, and a touched entry's path is not shifted |
| Use the fixed points of `H` to lengthen a chain, or to collide two leaves' keys | Inversion gives both inputs at random, and a record has 127 bits. The timings fix each chain's length |
| Put a victim's key into the `R8` of padding or of a request | That `R8` is hashed before its `z` is drawn |
| Leave a smaller size by another exit, or use the switchboard's free cells | A size's own exit is in one cycle with the head's end. No gate reads the larger sizes' cells |
| Reach 0/0 in a division of a place | A doubling's divisor is never 0 on the curve. The triple's 0/0 needs `y = ±x`, and no point has that. The step's needs `g = 0`, so a point of small order |
| Wrap the product modulo `L`, or read `h` or the chain twice | The place bounds `z` and `w`, and the other bounds are as their test has them |
| Pass a range's end | The weights add up to the span, and the quintic has no sixth root |

Some odd witnesses do hold, and gain nothing. Padding may have any gaps, which only redraws the challenge. A request's nonce has two readings. A request may have `to ≠ from`, which a contract must refuse.

## What was run
The first four are in [a patch](attempts/rollup-probes.patch) on `279268b5`. They ran once, and the tests that stay cover the same rules.

| Trial | Result |
|---|---|
| 6,000 dishonest witnesses of two slots, with numbers outside their ranges and changes that make up for each other, at five sizes | 905 held. A model that saw only their records and keys gave all ten public inputs of each |
| The links of all sizes of five keys, up to 49,152 operations in twelve sizes, against a list written from the argument | Every tie is there |
| 1,233 valid batches on 411 layouts, with the last index, the last nonce, a total of 2^58 − 1, keys off the curve, padding anywhere, and notes for this cut, another or none | All hold, and split alike in pieces |
| 18,888 batches with changed counts, indices and amounts | No panic. None proved other operations. Nine broke only a copy |
| The hash, the signatures and the tree, written again in Python from the docs | `pack`, twelve real proofs, `rebuild` and `path` agree with that. A cluster named each of seven invalid operations |
| Four keys of `payments` and 24 batches, against `7d0ced82` | The keys are the same. So are the batches, but for their version and checksum |
| A kill or a full disk at each of about 450 writing calls of a first pack, a later one, a rewind, a rebuild and the migration of an old state | Always the old state or the new, and never the new without its batch |
| 260 power cuts, each of which kept a random part of the unsynced sectors | The old state or the new |
| Three packers and three readers, killed and paused at random for a minute | No error, and no two batches had one start |
| 49 odd files of operations, each also on the standard input | Each is packed or named |

## The last seven cheats
*2027-01-10.* Seven rules had only a cheat that broke other rules too, or none. Five now have their own, at every size, and two are implied by other rows.

| Rule | Its cheat |
|---|---|
| A last time is in range | Two entries get the times `x` and `−2^bits·x`, so their word and the challenge stay as they were. The products' difference is quadratic in `x`, and a root mints |
| The law's divisor is not 0 | The first cheat jumped by 0/0 on digits that were not 0, which the step's own row refuses too. On a zero digit that row holds. A jump on each side of a digit negates it |
| `R8` is not the identity | Its eighth has order 8, and so has a table. The signer tries amounts until that point leaves the sum |
| The key is not the identity | A thief spends a deposit to an account with no key, with the table of `B8`. Only the division by the key's `x` refuses it |
| `r` hashes each word | Each of the head's four words is untied and chosen, which redraws `r` and breaks only that copy. This mints nothing: the factors that a prover could then choose are hashes or short numbers, so a forgery would take a long search |
| At most one kind | **Implied.** With two, `real` is not 1, so the record must be 0. But it is a sum of numbers in range, and each kind adds at least 2^124. The test tries all 26 such sets |
| A table's `p1` and `g(0)` are not 0 | **Implied.** A table that fits with `p1 = 0` has one `g` for two digits, and the test shows that no point does. Any other is the only one that fits, and its `g(0)` is never 0 |

## The bug
Of 591 damaged copies of a small state, **`check` passed 39 that `pack` then could not save to.** The damage was in the file's length, or in redb's own pages: the map of free pages, and the lists of freed ones.
`pack` sealed its batch each time. Then 23 saves failed for good, 14 left a file that no longer opened, and 2 reported success and had overwritten live tiles.

| Option | Why not |
|---|---|
| A read-only check of integrity, in the mode that the state is used in | Our first guess. Beside writers, redb skips its own pages |
| A check of integrity at every save | It reads the whole state |
| A checksum on each page, in a layer below redb | Pages would straddle the disk's blocks, and the file would be no redb database |
| A file beside the state, with a hash of those pages | It is one more copy that can disagree, and each crash would need a whole check |
| **`check` has redb check everything, under the state's lock. A writer has redb check a view of the file whose header names no tables** | It depends on two fields of that header |

After the fix, `check` passed none of 1,447 copies that could not be packed from. Of 1,262 other copies, `pack` refused 188 whose accounts were whole, before its seal and with no change.

**One kind was left.** In one of those 1,262, a bit had flipped in a key of the tiles' index. Every account could still be read, and after a pack some could not.
A writer copies each page on its way, damaged or not, and gives the copy a sound checksum.

| Option | Why not |
|---|---|
| Walk all of the index's inner pages before each save | Its cost follows the state, and it misses the keys in the leaves |
| Walk the paths to the tiles that a save will write | It must guess which neighbours redb will merge, and reads each page twice |
| **Check each page as redb reads it, in the storage below redb (`state/pages.rs`)** | It depends on the layout of redb's pages. A page that nothing has pointed to is refused, so another layout would fail every test |

Readers use the same storage, so a pack meets the damage before its seal. The price is that a harmless bit in an inner page now stops the packer, as one in a tile does.

## Smaller things
- A request has no nonce, so a file of requests packs twice, and only the contract refuses the second batch. A request could carry its number in the queue, which the state already counts.
- For `rollup`, messages name `tutti payments` and docs/building/payments.md, and advise taking an invalid request out, which a contract does not allow.
- A first batch with the wrong `--contract` fixes the state's domain for good. The state must then be made again.
