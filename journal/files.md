# One crate writes a user's files

*The left-over files of this page [have since been deleted](packer.md#no-timer-and-no-left-over-file).*

## The problem

[Dozens of bugs](causes/writing-files.md) came of commands that wrote a user's files. Fourteen source files renamed or
persisted a file by hand. Four followed symbolic links, each with its own loop. The packers of payments and of circom's steps
each had their own protocol for the inputs that did not fit, and the same bugs were found and fixed in each:
[a link was replaced](bugs/left-over-steps-replaced-a-link.md), [a kill lost the file](bugs/killed-pack-lost-left-over.md).

The last such bug showed the cause. With `--left-over left --out left.sealing`, a packer exited with 0, and its batch took the
place of the left-over payments. The command line checked the names that the user gave, and the packer made up more names
later. No one piece of code knew all of the files.

## Options

| Option | Result |
|---|---|
| Add `.sealing` to the command line's list of names | Two lines. It leaves callers of the library exposed, and the next working file too. Not built. |
| Give the working files random names | No name can collide. But after a kill the next packer must find the file, and tell the user its name. Not built. |
| A library for atomic writes | `tempfile` already does that step. The bugs were in links, streams and the order of two files, which such a library leaves to its caller. |
| **One crate, `tutti-files`, over `tempfile`** | Chosen. |

## What each part gains

| Part | Gain |
|---|---|
| `Output` | A name is a file, the standard output or another stream, by one rule. The check and the write used to have a rule each. |
| `LeftOverFiles::outputs` | The code that names the working files also lists them for the check. This alone fixes the bug above, for all three working files and both packers. |
| `Transaction` | One protocol. Payments gain the lock that only steps had: two packers of different states could share one file. |
| `place_of` | It resolves a name whose folders do not exist yet. The old check missed `--out STATE.undo/genesis` in a first batch, and the packer then deleted that batch. |
| `create_folder` | It syncs each folder that it makes. Some of the old writers synced none. |
| `json` | One reader of integers and of objects, for steps, payments and accounts: [the bug](bugs/inputs-were-guessed.md). |

## What stays outside

A daemon's own storage has its own order of writes: the ledger's database and chunks, the guard's copies, and a worker's cache
of keys, which is checked by hash and needs no sync. A backup and a high-water mark keep a fixed `.partial` name, so that a crash
leaves at most one draft, and use only the crate's last step, `rename`. `tutti bench` adds to its `batches.jsonl` line by line.

## What failed

serde_json's feature `arbitrary_precision` would read large integers. It was not used, since Cargo turns a feature on for every crate
in a build, and it changes how all of them see numbers. `Exact` looks at each value's own text instead, so it parses a value once for
each array or object around it.

## Cost

Reading 200,000 payments took 0.56 to 0.58 s of CPU before, and takes 0.77 to 0.90 s (three runs each, in turn, on a busy machine).
That is about 50 ms more for a batch of 40,000. From a pipe, a thread of its own reads them as they come, before the seal.
