# Reading from the rows what they determine

**Decision.** A test reads the gates and the copies of `rollup`, at each size of a small circuit, and derives which wires two witnesses must agree on.
It is in `crates/payments/src/rollup/tests/determined/`, and takes about half a second for each size. It found nothing loose.

## The problem
A cheat shows that a rule which we thought of is needed. It says nothing of a rule that we did not think of. Two faults of that kind would pass every honest batch:
a value that enters a fingerprint but is not fixed before the challenge, and a link that is missing from the signatures' chain.

## What it derives
| From | It derives | By |
|---|---|---|
| the challenge `r` | every factor of the two products | a proof, if the hash has no collision |
| and the point, the domain and each `R8` | all ten public inputs, and each `z` | the same |
| and each `w` | each digit that a place adds | the same |
| and each group's `s` | that no other wire can move a little | the rank of the Jacobian, without the row that says the sum is zero |
| one pair's two `z` | each key, `R8` and challenge of the group up to that pair | a proof, as above |

It finds bits, digits and hashes by their gates, and not by their labels. The witness gives it only the slopes of rows, so a result is about the other witnesses with the same given values.
The samples have all five kinds of operation, full and with padding, and one has a group that ends inside a hash slice.

## The options
| Option | Why not |
|---|---|
| The reader that `payments` has, which takes one row at a time and knows bits | A level of a path gives its new node only through three rows together. A range's digits overlap, so no single digit is fixed. A slot's kind bits overlap too |
| The Jacobian alone | It misses a second reading of a number. It also misses a key that is untied from its slot: the group's last row then "fixes" the key, which is the forgery |
| An SMT solver over the field | It [gave no answer for 32 bits](verifier.md), and here are about 100,000 rows |
| **Four rules, and then the Jacobian** | One unknown in a linear row; a hash's result fixes its inputs; sparse linear algebra; and a sum of digits is cut where its parts cannot overlap, with up to eight bits tried in every way |

## Can it fail?
We untied, one at a time, each of the 285 ports that a gate reads in one slice of each kind, at the middle size. **It noticed 267.** The other 18 fix nothing that is not fixed anyway:

| Ports | Why they do not show |
|---|---|
| 3 | The time, the chain and the domain that leave the last slot go nowhere |
| 4 | The starts of the digest and of the timings' hash, and the old payments hash as `r` takes it, are fixed by the ends of those hashes |
| 7 | An unfed slot's timing, and the zero that it is tied to, are fixed by `r` |
| 4 | An untouched branch's roots count for nothing |

That took 130 CPU-seconds, so the test keeps about 60 ports, one of each kind. It also restarts the chain inside a group. Nothing is free then, so only the last line of the table above notices.

We also dropped the rows of each label in turn. It noticed all but 16 labels. **Determined does not mean right:** most of those only forbid values, such as "an exit leaves nothing" and "the sum is zero".
Four belong to `w = z·h mod L`, which the reader is given. Cheats and a test of the product's bounds cover those.

## What it does not show
- That the curve's rows have only the intended solutions. They have finitely many, and the argument in [the circuit's page](../docs/internals/rollup-circuit.md) covers those.
- Anything of a full-sized circuit. `cut/tests/ties.rs` checks the links of one with 1,201 slots. It passed once on all twelve sizes of 49,152 slots too, in 15 s.
