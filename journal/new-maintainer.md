# What stopped a new maintainer

Someone who had never seen the code read only [ARCHITECTURE.md](../ARCHITECTURE.md) and [the glossary](../docs/glossary.md), and
then followed one batch from the client to its published proof, at `7ae9357`. They rewrote what stopped them, and changed no
behaviour. The architecture's table was right: each step was in the file that it named. The trouble was in the words.

| What stopped the reader | For example | Now |
|---|---|---|
| A name that meant something else | `persist` retried a call. `Prover::expect` could not panic. `Workers::on_link` handled no event. `Statement` was a split batch. | `retry`, `set_expected_slices`, `id_of_link`, `SplitBatch` |
| One name for several things | `Link` was a connection, a cell and a pair of states. `Leader` was a term's state and a record in the ledger. `Seat` was two types. | `StateTransition`, `LeaderRecord` |
| A figure of speech where the field has a word | `race`, `Saboteur`, `Stocker`, `Mishap`, `patience`, `surprise`, `look` | `send_hedged`, `FaultInjector`, `Replicator`, `WitnessFailure`, `probe_timeout`, `time_ratio`, `poll` |
| A comment that gave the reason, and not what the thing is | "Only a plain yes wins." "A missing report is news too." | what it is or does first, and then why |
| A comment whose subject was a pronoun | "It may have." "They must also gain…" | a sentence with a subject |
| Words that the code used and the glossary lacked | offer, loaded, tick, note, fold, follower, restore | in the glossary |

The hardest places were those where the result of a write is unknown: `api/submit.rs` in the coordinator, and `advance` in the
ledger. Their comments now spell out the cases.

## What was left
- **`seat` and `beat`** are the names of keys on the ledger's disk, so the code keeps them. `campaign.rs` now opens by saying that they
  are the leader's record and its heartbeat.
- **Names in the API**, such as `stand_in` and `woke`, since clients read them.
- **The kernels, the ceremony, the guard and the circom front end** are not on this path, and were not read.

## Dead and repeated code
A search for public items with no user found four, and all four serve tests. A search for six or more lines that occur twice found
61 pairs. Four are the same to the letter: three signatures of functions, and three flags that both daemons declare. The rest only have the
same shape, as lists of fields do. None was merged.
Looking up each commit hash in the documents did find something: the markers of a merge conflict in CONTRIBUTING.md.

## Cycles of imports
A reader wants to start at the bottom of a crate and work up. Modules of the command line and of the coordinator imported each other,
so there was no bottom. `1480180` and `94398db` removed those cycles, and since `771df1f` `cargo xtask tidy` fails if one comes back in
`tutti`, `coordinator` or `net`. Most of the other crates still have a few modules whose types refer to each other, and are not checked.
