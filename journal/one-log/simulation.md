# The simulation of the ledger

**The problem.** The ledger's rules were checked in a model of 870 lines. The code has over 5,000, and adds what the model leaves out: time, elections, the cache, partial
packs, keys, cancels and most of the halts. A model shows nothing about those, and real processes meet a given race too seldom.

**The decision.** `crates/ledger/tests/simulation` runs the real `Ledger`, `Term` and commands on one paused tokio runtime, over stores in memory. Seeded runs look for
bugs. Scripts force the races for which the rules exist, and are what catches the mutants in CI.

## How it works

| File | Job |
|---|---|
| `network.rs` | Every call passes through it, and may fail, stall, land late, land twice, or pause or kill its process |
| `referee.rs`, `whole.rs`, `stored.rs` | The judge, with its own decoder of the stored objects |
| `clients.rs` | Bids, batches with keys, named ids and chains, cancels, revocations, new bodies, outcomes, reads |
| `faults.rs`, `story.rs`, `operator.rs` | A seeded run: one to three rounds of faults, with one, three or five mirrors |
| `schedules.rs` | 21 scripted races |
| `each_call.rs` | Each single call of a takeover, a repair and a restore meets each bad fate |
| `findings.rs` | A script for each bug that was found |

A round is the archive's turn, the mirrors', nobody's, a loss of both groups with a restore, or a restore beside a working leader. It draws only some kinds of faults
(swarm testing). The next round begins only once every copy is whole and no call is under way, as the fault model requires.

The referee replays each entry of which anybody has heard, and so knows the right answer to every question. It requires:

- One chain between two restores. Across restores, one batch and one outcome for each id, and no proof of a cancelled batch.
- Each fresh view has all that anybody had heard before the request. Each reply is what `decide` gives at some moment between the request and the reply.
- Some copy has every waiting body, at each step. A term's changes add up to the batches that wait.
- No repair unless the archive has had a fault or an operator has asked. No halt, but for a slot that is destroyed in its only copy.
- Within 150 s of the last fault, a batch is saved, every coordinator answers fresh, every copy is whole, and condemned bodies are gone. The operator's only moves are
  `init --new-archive` for an archive with no usable label, and `restore` after a loss or that one halt.
- A restore keeps at least what its backup or the archive attests, and each lost id gets the proof that a late backup has.

## What it found

No run lost a confirmed entry or gave an id twice. Each of these has a script that fails without its fix.

| Seed | Bug |
|---|---|
| 529 | **A wrong answer.** A twin shares its epoch, so the fresh check passed its stale refusal. The check now compares positions |
| 477 | The last proof of a closed era was never found, if only the next era's pack attested it |
| 4595 | A restore chose the chain of a mirror that lacked its older packs, and then failed each time, though it had a whole backup |
| 30 | The loose end of a closed era was never mended, once a pass over the packs outlasted its period |
| 21968 | An abandoned pack stood for the entries that a restore had kept, so those were not copied |
| 137 | `init --new-archive` failed for good after a late write into the emptied archive |
| 4 | An archive with a damaged label and no readable entry had no cure |
| 167 | A leader whose own bid had failed kept its old term's trouble, and never bid again |
| 22403 | A coordinator that had just started took a hole in the archive for a loss, though its mirror had not answered |
| 29 | A late write into a freed slot caused a needless repair |
| A mutant's run that never ended | While mirrors answered but took no entry, each bid added a `Term`, and a survey's cost is cubic in those |

Some failures were the referee's. Twins can write the same entry, so each may take its change for its own. A dead twin's upload is not condemned until the next `Drop`.
A pack that was due before a restore may stay, though it is no longer due. And a group's first turn must wait until the mirrors have the first entries.

## The mutants

`cargo xtask ledger-mutants` plants all 35 in one copy of the source, each behind a switch. It builds once, and then runs the scripts for each, in well under a second.
Only a finding of the referee counts as a catch, and no other panic.

| Finding | Mutants |
|---|---|
| Two histories | `ArchiveOverwrites`, `MirrorsOverwrite`, `OneMirrorIsEnough`, `MirrorIgnoresAncestors`, `MirrorsIgnoreEra`, `NoPackCheck`, `NoEraCheck`, `CheckBeforePut`, `FreeBeforePack`, `NewMirrorsAtOnce`, `TermForgetsOldMirrors`, `RepairTrustsArchive`, `RepairIgnoresArchive`, `RepairIgnoresSilent`, `RepairReadsBeforeClosing`, `RepairPassesRestore`, `RestoreKeepsEra` |
| A stale read | `ReadSkipsArchive`, `ReadSkipsMirrors`, `ReadSkipsPack`, `ReadSkipsEra`, `ReadChecksPackFirst` |
| An id given twice | `CheckBesideMirrors`, `GapSkipsNoIds`, `FoundTakesAnyId`, `FoundIgnoresItsGap` |
| A cancelled batch proven | `FoundTakesUnproven` |
| A lost body | `BodySkipsArchive`, `BodySkipsMirrors`, `DeleteWithoutDrop`, `DeleteOnUnconfirmed`, `DeleteInOwnTerm` |
| No recovery | `BidSkipsMirrors`, `PackTakesTheLastEntry`, `NoRepeatedParent` |

The code differs from the model in three of them. A repair never prefers a loser to an attested entry, so `CheckBesideMirrors` does harm only through a restore. Mirrors refuse
the `Term` of `BidSkipsMirrors`, so that mutant only never leads. And a chain in memory cannot be empty, so `PackTakesTheLastEntry` is planted in the copies' tender.
The model's two further mutants, of carried uploads, have no code to be planted in yet.

## Each call in turn

| | Fails | Loses its answer | Hangs, and lands late | Its object is damaged | The process dies after it |
|---|---|---|---|---|---|
| A takeover, with three mirrors | 62 | 11 | 62 | 46 | 11 |
| A repair of a fork, with three | 148 | 18 | 148 | 23 | 18 |
| A restore from a backup, with one | 193 | 18 | 193 | 151 | 18 |

Only writes lose their answers, or have a death after them. A repair meets damage only in the archive, whose turn it is. None of these found a bug.

## The long run

**About 204,000 new seeds have been run, of which 165,000 at one commit.** The first 16,000 ran from 300,000, at commit `956b1a57`. A run takes about 0.14 s of a busy machine's core, so 200,000 take eight hours
of one core. The profile is flat: no function has 5%.

Those runs confirmed 433,070 batches, 90,299 terms, 12,949 repairs, 7,890 restores, 20,689 `Found` and 5,315 `Mirrors`. One failed, by the referee's mistake: seed 315787
wanted the slots freed of a pack that a restore had left not yet due. It passes since that was put right.

Two later runs, from 400,000 and from 500,000, were stopped before their ends, and each had passed at least 10,400 seeds. They found [three bugs](checks.md#the-second-check), all in commands.
The second had `ledger mend` among its faults. After the fixes, the 2,000 from 600,000 passed.

The 165,000 from 700,000 ran at `c2d6c03b`, before the changes for many queues and for full links. Nine failed, and eight of those met two documented limits that the referee did not know. Neither lost anything, and each now has a script that ends with the operator's cure.

| Seeds | What happened | The referee now |
|---|---|---|
| 718965, 758348, 790226, 790747, 796105, 813175, 851118 | Both groups went back, and the one disk that still had an old pack had it damaged. The restore went on past that pack, so no copy could become whole | Puts that file back, as the manual says, but only if no store had it sound at the loss |
| 729791 | Repairs built on an entry that no mirror had yet. The archive then lost that entry and the `Gap`s that repeated it, and the ledger [halted at the hole](README.md#where-it-halts-though-another-mode-might-go-on) | Allows a halt that names a slot which the archive lost singly, before any mirror had it. The restore must still keep all that anybody had heard of |

Seed 781259 was the referee's too. A read stalled for seconds, and found a later batch's key in the cache, but not that batch's outcome, which came later still. The answer was true
while the read lasted, but the referee knew only the read's two ends. It now takes any entry between them, as it already did for outcomes.

Seeds alone are a weak net for narrow races. The first 100 catch 16 of the 35 mutants, and none of those that drop a check of the boundary. So the scripts carry that proof.

## Options that lost

- **A runtime for each process, stepped together,** would stop a paused process's timers too. Holding a process's calls gives the same races, with one runtime.
- **Copying a writer's memory** for a twin is impossible here. Two processes of one name that bid together write the same `Term`, and so are twins.
- **Seeds as regression tests** prove little, since any change to the order of calls gives a seed another story. They are kept, but the scripts are the tests.

## What it leaves out

Folders, buckets, members and sockets; the cache's file; a mirror that is short of room; `backup --follow`, `fork` and `restore --at`; wrong clocks; two bids at once in
one process; and faults of one group while the other is not yet whole. The referee takes `apply` and `decide` on trust for a view's state and a reply's words, but not for ids,
outcomes, cancels and keys.
