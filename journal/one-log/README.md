# The ledger is one log, in two groups of copies

**The ledger is one hash-chained log. The archive's create-if-absent orders it, and every coordinator keeps a write-once mirror.**
There is one mode, one layout for every copy, and a restore that never merges. Nothing confirmed is lost, and no answer is wrong, while
only one of the two groups forgets. The price is that most coordinators must run, that a faulty archive can fork the log until a repair,
and that a restore no longer brings back settings or waiting batches from beyond a hole.

[The rules](models/chosen/SPEC.md) are numbered as below. Beside this page are the decisions on [the records](records.md), [the stores](stores.md), [their syncs](syncs.md),
[the members](members.md), [the import](import.md), [the simulation](simulation.md), [the coordinator](coordinator.md), [the cluster's simulator](simulator.md), [the harness](harness.md), [the checks](checks.md), [paused writes](pauses.md), [the cost](cost.md) and [the deployment](deployment.md). The
files `tests-*.md` say where each test of the replaced ledger went.

## The problem

The ledger before this one committed each change twice: to etcd or redb, and then to the archive. Seven kinds of copy could disagree, five
modes shared the code, and a restore merged histories. Fixing that did not converge:

| Commit | Lines in `ledger` and `guard` | Pages of bugs |
|---|---|---|
| `0ae5b47` | 13,532 | 322 |
| `55409c0c` | 19,184 | 342 |
| `7d0ced82` | 28,647 | 595 |

At the last of those, 32 of the 36 known ways to lose data or answer wrongly were the ledger's, and 20 involved a backup or a restore. And since an
outage of the archive stopped the cluster by default, etcd and its guard made the cluster no more available than its archive.

## The options

| Option | Verdict |
|---|---|
| Go on mending | The table above |
| Stock etcd | A member with an old disk needs the guard again |
| A Raft log, with an archive beside it | Two logs must be reconciled, which was the trouble |
| An archive alone | It loses data if the archive goes back |
| SlateDB | It trusts its one object store, and reads only the formats of its last three releases. It would replace the packs and the cache, about 600 lines |
| [Paxos over plain stores](models/no-arbiter/SPEC.md), with the hash in each name | It never forks, and its model passed 106 million states and 1,250,000 seeds. But the consensus would be our own, in every append |
| The archive's slots and write-once mirrors, with no repair | Safe, but its model **stops for good** in 6 or 7 steps once the archive goes back: a late write takes a slot that most mirrors have filled otherwise |
| **The same, with eras and a repair** | **Chosen.** An existing engine orders the entries. The repair is a small quorum protocol of our own, but it runs only after a fault of the archive |

Deleting a fork's loser would free its slot for another late write. So a repair closes the era, and begins another.

## The models

Each folder of [models/](models/) has no dependencies, and its `results/` has the output. In `chosen`, run `cargo run --release -- PART` with
`exhaust`, `simulate`, `mutants`, `carrying`, `finishing` or `boundary`. **Change a modelled rule only after the model has passed the change.**

| Part of `chosen` | Size | Result |
|---|---|---|
| Exhaustive | 15 complete searches, 127 million states. Five more ran out of their six minutes, after 78 million | No violation |
| Seeded | 770,000 runs, with three writers | No violation |
| Mutants | 43, each without one rule | All caught: 39 by a loss or a wrong answer, four by a halt |
| A bidder finishes another's `Term` or `Gap` | 8 complete searches, 58 million states, and 285,000 runs | No violation. A mutant that went straight to the mirrors was not caught in the one search that tried it |
| Carried uploads | 9 million states, 31 million of an unfinished search, and 50,000 runs | No violation |

Two mutants shaped the rules. If mirrors are written beside the boundary's read, resumed mirrors take an entry from a freed slot. If `Found` takes
an unattested entry, an id can get a loser's outcome.

The model's restore keeps the archive's last entry unless that gives an id, since [the leader vouches for those](../vouching.md). The parts `restoring`, `ordering` and `overlapping` have passed with today's rules. The other results are from before that rule, and before [the second look had an order](../bugs/second-look-read-the-boundary-first.md).

Beyond the fault model, of 30,000 hostile runs with three mirrors, so many lost an entry or answered wrongly: 8,331 if both groups forget freely;
2,487 if the archive and one mirror forget; 65 if a mirror is resumed with its memory while [a write is paused](pauses.md); and none if a write stays
paused across several refills, though an exhaustive search finds a way. The model leaves out time, elections, labels, the cache, `decide`, most of rule 8, and the last proof that `--waiting prove` keeps.

## Where the code differs from the rules, or goes beyond them

None of these changes a modelled rule.

| The rules say | The code | Why |
|---|---|---|
| A takeover and a repair read the copies | They read each copy only from its end down to the first entry that attests its parent | All beneath is confirmed. The model's two choices then run on a handful of entries (`choice.rs`), and a takeover costs an aged ledger no more calls than a new one |
| A mirror refuses a rival to any ancestor | It takes an entry only on top of that entry's parent | That gives the same refusal from one read, and the mirror needs no index in memory |
| The archive's era is its highest marker | A repair writes a marker after *each* era that it sees in use | A writer reads only the marker after its own era, and the archive may have forgotten that one |
| An entry holds no id of the ledger | Each does | A damaged label can then be mended from the copy alone. And a leader whose archive is swapped writes one entry before it sees the label: the other ledger takes that for a loser, and not for damage |
| Copying moves the losers to `set-aside/` | Only what is replaced goes there, and no body does | A loser beyond its era's end harms nothing. A body must not outlive its batch |
| A backup ends at an attested entry | It names that entry in `backup-end` | The entry that attests it may itself be unconfirmed, and so is not copied. Without the name a restore would drop the backup's last change |
| `--waiting` is needed if a `Cancel` may be unreadable | It is needed whenever a batch waits | No copy can show that the lost entries held no `Cancel` |
| A backup ends at an attested entry | Or at one that most mirrors hold, and so does `init --new-archive` | That is what confirmed means. A new archive otherwise lacked a killed cluster's last batch, while `status` succeeded. A cluster that was killed within 100 ms of a `Publish` could otherwise not be backed up: the attested state still waited for a body that was gone |
| A restore keeps, or brings back, idempotency keys | A key is free while its id shows as lost | Its client is told to send the batch again, and got 202 with the lost id |
| A mirror that is short of room drops old `.entries` | It drops nothing, and its disk refuses bodies in the end | The archive then had the only copy, so its loss alone lost outcomes, against the fault model |
| The leader appends `Found` when it sees an abandoned proof | Until a batch has been saved after a restore, a term searches before it serves, and no fresh view is given without such a term | A client that retried through the outage got a second id, in the moment before its proof came back |
| `Mirrors` is appended by the leader, at a call | The command takes a term of its own | That also works on stopped disks and with `--lost`, so there is one way and not two. It costs one takeover |
| Each new leader races the archive | The race runs beside the term | SeaweedFS 4.18 takes 8 s over four rival creates. Meanwhile the mirrors refuse a second entry |
| A fork imports a backup | It is a restore into an empty archive, whose `Gap` has a new id | No second path through the entries |
| The cache is checksummed | Its rows are a Merkle tree | A row's checksum shows a changed value, but not a missing or an earlier row, and a missing key is a second id |
| A mirror that has just started counts after 10 s, or when all answer | It also counts once it has taken an entry, or has copied up to a leader's | Otherwise a leader that dies just after a standby's restart would cost 10 s |

## Where it halts, though another mode might go on

- **A hole beneath an unconfirmed `Term`.** The model's repair would pass over it. Nothing tells that from a loss in both groups, so rule 8 wins.
- **A pack that no copy has, index and entries both.** The cache cannot be built, so the keys in it could get second ids. A restore refuses, and names
  `init --last-id`.
- **A pack whose entries no copy has.** The ledger serves on. Its outcomes and keys get 503, for as long as that lasts.

## Wrong guesses

- **Tokio's `watch` replays.** It wakes its waiters in a random order. The ledger waits on a type of its own over `Notify`, and every `select!` is biased.
- **A `Note` shows every obstacle.** A leader whose link drops only large writes can append, and cannot save a body. It now says so in its heartbeat
  until a probe of 1 MiB gets through.
- **A bid needs no care for other bids.** Standbys that see the leader's process die bid together, and the slower one built on the quicker one's `Term`
  and deposed it. A bidder now yields to a newer `Term` whose writer it can hear.
- **Everything fits in 11,000 lines.** See [the cost](cost.md).
