# Modules import each other in no circle

## The problem

`cargo xtask tidy` refuses a circle of imports, so that a crate can be read from the bottom up. Five crates were exempt. In `payments`, nearly all the modules at the top were on one circle.

## The options

| Option | Verdict |
|---|---|
| Put a circle's modules under one parent that defines their types | It passes the check, and a reader gains nothing. Used only where the modules are one type's methods, as for `Circom` |
| **Move what both sides need into a module below them** | Chosen. No function's logic changes, and the crates export the same names |

## The layers of `payments`

Each imports only from those before it.

1. `field`, `invalid`, `signature`, `payment` and `record`: the values.
2. `clock`, `rules`, `tree` and `cut`: what an operation does to the tree.
3. `gadgets`, `slices` and `batch`: the rows, and the bytes that each slice gets.
4. `state`, `packable`, `undo`, `blobs` and `pack`: the operator's side.
5. `circuit`, which makes its example with the packer, and then `rollup`.
6. `files`, which opens a state of either circuit.

Moves were not enough for the trait `Design`. The gadgets were generic over that trait, whose methods took the whole circuit. The part about rows is now the trait `Gates`, in `gadgets`, and `Design` adds the witnesses.
`HAS_BRIDGE` moved from `Packable` to `Rules`, since a state needs the constant. The pinned keys, witnesses and stored bytes are as they were. The packer's speed was not timed again.

## The scheduler

Removing its circles moved a dozen types, and gave two methods plainer arguments. A simulated run of sixteen rollups, with every fault, has the same trace before and after. No crate is exempt now.
