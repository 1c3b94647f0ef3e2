# The scheduler's rules in full

This is the scheduler as of `2e430442`, with every rule and the module that holds it. [The manual's page](../docs/internals/scheduling.md) is the short account that is kept current, and [four rules have changed since](sealed-work-first.md).

A proof has five rounds, and each round ends when its last slice does. So the wait for a proof is set by whichever
machine is slowest, or has stopped, in each round. This page explains how the leader keeps that from mattering.
[The glossary](../docs/concepts/glossary.md) has the words, and [the journal](balancing.md) the designs that lost.

Everything here rests on one fact: **a task's reply is a pure function of the slice's key, its input and the challenges
so far.** Any worker that holds the key can run any task, and gets the same bytes. The first reply wins, a late one is
harmless, and nothing half done needs saving. A wrong guess by the scheduler costs time, and never a right answer.

```text
                  the leader                                           each worker
 uploads ─▶ ┌───────────────────────────────┐   orders    ┌──────────────────────────────────┐
 ledger ◀─▶ │ Scheduler                     │ ──────────▶ │ Agenda                           │ ◀─▶ compute threads
combiner ◀─▶│ who holds which keys,         │ ◀────────── │ which task is next, on how many  │ ◀─▶ key thread
            │ who runs what, who is late    │   reports   │ cores, and what stays in memory  │
            └───────────────────────────────┘             └──────────────────────────────────┘
```

Both are pure state machines in `crates/scheduler`: events and the time go in, and actions come out. The daemons put
sockets around them, and `crates/simulator` a virtual clock. Paths below are in `crates/scheduler/src/`. A name such as
`gain_share_min` is a number in [`tuning.rs`](../crates/scheduler/src/tuning.rs), which gives its value and its reason.

## Tasks and rounds

The work on one slice is 17 *tasks*. The prover describes them in a table (`crates/prover/src/tasks.rs`): each task's
round, its cost, the size of its reply, and the tasks that must have run before it *on the same worker*, because it uses
what they leave in memory. That table is all that the scheduler knows of Plonk.

| Round | Tasks with a reply | They need, on the same worker | Cost of the round on BN254, in MSMs |
|---|---|---|---|
| 1 wires | `a`, `b`, `c` | `witness` | 2.2 |
| 2 product | `product`, `z` | `witness` | 1.2 |
| 3 quotient | `h3`, `h4` | `witness`, `quotient_high` | 3.6 |
| | `r1`, `r2`, `r3` | `witness`, `product`, `wire_cosets`, `product_cosets`, `quotient_low` | 4.6 |
| 4 values | `values` | `witness`, `product` | 0.2 |
| 5 opening | `opening` | `witness`, `product` | 1.2, or 3.2 without the results of round 3 |

A slice with no fifth powers has nothing to do for `h3` and `h4`, and the scheduler is told which slices those are.

No task needs another's MSM. So a worker that takes over a slice in round 3 builds the witness again, but repeats none
of the commitments that are already in, and only the part of [the quotient](../docs/internals/quotient.md) that is still missing.

```text
 leader                                             worker
   │── Assign: the input, and the replies wanted ────▶│  witness, a, b, c
   │◀─ Done, after each task ─────────────────────────│  quotient_high, h3, h4, if it would otherwise wait
   │   every slice has replied: combine               │
   │── Assign: the round's challenges ───────────────▶│  product, z
   │◀─ Done ──────────────────────────────────────────│
   ⋮   three more rounds; then verify, and publish    ⋮
   │── Batches, without this one ────────────────────▶│  drops the replies that it kept
```

- **A task is never interrupted.** The longest is an eighth of a slice, which is how long a worker may take to turn to
  something more urgent.
- **Waits are filled.** `quotient_high`, `h3`, `h4` and `wire_cosets` need no challenge, and `product_cosets` needs only
  the first, so a worker runs them whenever no round is waiting for it.
- **A report carries a *tag*,** a digest of the batch, the slice and the challenges that the task used. A stale reply has
  the wrong tag, and is ignored.
- **A long reply is sent as a delta** from a recent one on the same link, since slices with the same gates share seven of
  their values (`crates/protocol/src/delta.rs`). A tag that was lately sent is named by one byte.
- **A worker gets one message for a round,** a *bundle* of its assignments, in which the challenges that they share come once.
- **Reports share packets** (`holding.rs`). A worker with four cores or more, or with tasks under 4 ms, holds a report for up to
  10 ms, but only until it has done its part in the round. An answer to a probe is never held.
- **The tasks that need no challenge need no batch id,** so they start [while the batch is still coming in](#open-batches).
- **Batches overlap** (`batches_at_once` of each queue). A worker serves the most urgent batch that has a task which it
  can start. So while one batch waits for a challenge, the worker goes on with the next (`next_task.rs`).

`queue/` has a batch's life from upload to publication, `rounds/` the replies that are in, and `assignments.rs` the one
table of who is asked for what. Each missing reply is asked of at most one worker at a time.

### Replies for groups

A proof needs only the sum of each commitment over the slices, but for `z`. So a worker with more than 16 slices of a batch
adds up its own, and sends one *sum* for each *group* of up to 16 slices (`agenda/sums.rs`, `rounds/sums.rs`). From 64 slices on, a group may have half of them.

- **Each task is still reported as it ends,** without its point, so tasks move one by one as before. The reply is *deferred*: it
  is still asked of that worker, and counts only once a sum covers it.
- **A sum is sent when its group is full, or can grow no more.** If the leader moves the tasks that a sum waits for, the worker
  sends the sum at once. While a batch is open, a group waits for more slices, until the seal.
- **Reports wait for up to one task's time,** so that they share packets, until the round needs only five replies for each of the
  worker's cores, or eight of its slices. That time grows with the groups, and the leader allows for it.
- **A sum is taken whole or not at all.** If another worker's reply for one of its slices came first, the leader asks for the rest
  one by one. The worker has kept them, so no task is repeated. A new leader, or a replay, gets the kept replies as sums.
- **A lost worker's deferred replies are computed again,** by the stand-ins for its slices.
- **If the proof fails, the groups in doubt are *itemised*:** the leader drops their sums, and asks for each slice's kept replies. Groups that share a slice are in doubt together. Then it
  [finds the slice at fault](#wrong-replies-and-invalid-batches). If there is none, it adds the replies up itself, and
  quarantines the worker whose sum differs.

## Which batch goes first

A proof uses every machine, so the fleet acts as one processor. It is shared as Linux's `SCHED_DEADLINE` shares one: the
earliest deadline goes first, and each queue has a *reservation* (`queue/priority.rs`). Once in each cadence, a queue's
oldest batch is given a *due time*, which is its seal, the end of its upload, plus the queue's deadline. A due time may be given up to half a cadence early, so that a late batch does not put off the next.

| Place | Batches | Among them |
|---|---|---|
| 1 | those with a due time | the earliest first, but a small batch may pass a large one |
| 2 | an open batch that is the next to get its queue's due time | the first to open |
| 3 | those beyond their queue's reservation, and background batches that have waited a cadence | the queues take turns |
| 4 | those of background queues | the queues take turns |
| 5 | those that cannot end for now: a slice has no holder that may be given it, a check is under way, or the batch has not started. Also the open batches of a queue that has had three batches or uploads come to nothing since its last proof | the queues take turns |

A batch loses its due time once it has taken half as much work again as it should, and at least 5 s of one core. So a queue that floods the fleet, or
whose batch must be redone, delays only itself. A batch that is cancelled or withdrawn in its turn has used that turn. The leader sends every worker this order whenever it changes, and the
worker obeys it between tasks. That is all there is to preemption. A task that fills the wait for a challenge could hold up the
urgent batch. So once that batch's round is forecast to end within the time of its longest task, the leader tells the
workers to leave the gap empty (`Order::Expect`). Batch systems call this backfilling.

A batch passes one that is due sooner and has four times its work, unless its own deadline is the longer. So a large rollup that falls behind does not make the small ones late.
A batch is passed only by those that are due within three of its deadlines after it.

A batch is *crowded* while another presses behind it (`scheduler/crowding.rs`, `Order::Crowded`). A sealed batch with a deadline presses if one is late, or if several queues have one and their deadlines allow for a slice on one core.
Every batch presses while the cadences need nearly all the cores (`crowded_load`). So the last sealed batch, which is usually the largest, ends as soon as it can.
For a crowded batch no gap is left empty, a task keeps only its own core from other batches, and a move must gain three times the time that it repeats, unless it relieves a straggler.
After the first round, a worker takes all its slices of such a batch through a round task by task, so that they end together. While any batch is crowded, a lone silent worker is not Suspected, and goes straight to Down.

## Open batches

A batch is *open* while its upload lasts. Each slice is given to its home as soon as its input has come, and the home runs
its *early* tasks: those that need no challenge. A whole upload is the same thing, only faster. Nothing is saved or
promised until the *seal*, the end of the body.

```text
 client    ══ payments, as they come ═══════════════════╡ seal
 leader       │ input │ input     │ input │ input       │ save │ challenge │ challenge │ … │ publish
 workers      └ early └ early     └ early └ early       └ early┴ round 2 ──┴ round 3 ──┴ … ┘
```

- **Before the seal only slices that nobody has begun are moved,** since no round waits for an open batch. A lost worker's tasks move at once, as ever.
- **An open batch cannot fail,** since it has no id to fail under. If two workers refuse an input, or crash on it, the batch
  gets no more early work. The leader checks it once it is saved.
- **Work outlives a broken upload for a short time** (`leftovers.rs`). When the client sends the body again, to this leader
  or the next, each slice goes back to the worker that had it. That worker compares the new input with the old one, byte for
  byte. If they are equal it answers from what it kept, and otherwise it starts again. An upload replaces an earlier open one
  with the same idempotency key, so this works even if the leader has not noticed the break.
- **The byte budget does not depend on how long a batch is open.** A worker reports only its tasks, and gets at most 44 probes
  before the seal. The gap between them doubles each time, up to a thirtieth of `--upload-time-max`, so they last as long as an upload can.
- **So a seal may call the roll.** While only open batches have work, the status may count a frozen or vanished worker as alive for that gap, 20 s by default.
  If a new batch could be admitted only by counting workers that have been quiet for 3 s, its seal waits while they are probed.

## Placement: holders and homes

A worker can take a slice only if that slice's key is on its disk, and a key takes seconds to fetch. So each key is put
on several workers beforehand (`key_copies`). They are the slice's *holders*. One of them is its *home*: it keeps the key
in memory, and is given the slice when a batch starts. A slice's key depends on the structured reference string (SRS) and not on the circuit. So there
is one placement for each SRS in service, and queues whose keys come from one ceremony and shape share it (`key_sets.rs`).

```text
            slice  0  1  2  3  4  5  6  7        H  its home
 worker 0          H  H  ·     ·  ·  ·           ·  another holder
 worker 1          ·     H  H  ·     ·  ·
 worker 2             ·  ·  ·  H  H     ·        If worker 0 is lost, slice 0 can go to worker 1 or 3,
 worker 3          ·  ·     ·     ·  H  H        and slice 1 to worker 2 or 3.
```

**Holders** (`placement/replication.rs`) are [in every zone](../docs/operating/fleet.md#zones), and where that can be, on different hosts and not all joined with a token. They are scattered, so that a lost worker's
slices spread over many others. Each worker holds its part of all the copies, by its cores, so a newcomer soon has work.
A worker that has been away for less than `absence_max` is expected back, and only the keys that are left with fewer than
two live copies are fetched again. But the leader expects back only as many workers as the fleet lacks of `--workers`, or one
for every eight that are there if that is more, and those it heard from last. So names that others have replaced hold no copies.
A worker that joined with a token is expected back for 3 s, and not at all once it drains: [it is then forgotten](../docs/operating/fleet.md#workers-that-leave).
For `absence_max` after it has lost many workers, the fleet keeps only as many copies as are in proportion to those that remain, and at least two.
A key with no live holder goes to any worker that has room, or that can give up a spare copy of another. A fleet with no room for every key keeps those of the largest size that fits (`placement/room.rs`).
If a worker gets none of its keys for `absence_max`, as with a full disk, others are asked for them. It is then asked only for a key that no other worker can take.
A worker may be unable to prove with one of the sets that share a placement, as when its mirror lacks a queue's folder. So each set's slices also get two holders among the workers that can (`placement/sets.rs`).
A new leader that lacks some of `--workers` presumes for `absence_max` that the absent workers hold the missing copies, as far as they are like the workers that it has met (`placement/absence.rs`).

**Homes** (`placement/homes.rs`) follow each worker's measured speed, its cores and its memory, and each slice's cost. They are
evened out between batches. A slow worker's slices may all be held by workers that are busy enough already. Then each of a chain of workers
passes one slice to the next, up to one that has time for it: an augmenting path, as in bipartite matching. When a worker
returns, every move that its absence caused is undone, so a restart leaves each slice where its key is in memory.
A worker with an empty disk is promised its homes before it has their keys (`placement/newcomers.rs`). Those keys, and a key's first copy, are *urgent*: a worker begins no other download of that SRS beside them.

The leader saves none of this. Workers say what they hold and it starts from that, so a change of leader moves no key.
Between batches, a worker with more than a quarter over its share drops keys that have copies to spare, on workers that can use them for the same queues.

## Forecasts and moves

A task's time is forecast as its *cost* times its worker's *pace*. Both are learned from reports (`costs.rs`,
`workers/speed.rs`), so nothing is configured for a machine or a circuit. A late report changes the forecast too: the longer a task
is overdue, the longer it is expected to go on (`overdue_growth`). The leader times one task on each worker. It takes the tasks
on the worker's other cores to be about to end.

As each round opens, and a few times in each task's time after that, the leader plans. The plan is a pure function of a
view of the batch (`balancing/`), in three steps.

1. **Cover.** Each missing reply that no answering worker is asked for goes to a holder: one that has kept that reply, or
   else the one with the least to redo. At a batch's start that is each slice's home. After a loss it is the recovery.
2. **Level.** A worker that would end the *whole proof* well after the mean (`level_margin`) gives whole slices to others, even to busy ones.
   That is only for a worker with four cores or more and with more slices than cores, and not while a reply is in doubt or the leader is behind with its reports.
3. **Balance.** The leader forecasts when each worker will end its part in the round. A worker that has *done* its part
   takes tasks from the latest, if it holds the key and would end them sooner. This is work stealing, with the leader as
   matchmaker. A busy worker steals nothing, but one whose other
   cores would go to a less urgent batch takes a slice for each core.

A worker that takes over tasks after the batch's start is a *stand-in*. There is one kind of *move*: cut a worker's list of
tasks for one slice, and hand over all that follows the cut, in this round and in later ones. The later rounds' tasks stay
behind only if the taker has work of its own in those rounds, and would end them later than the giver would have.

```text
                 now                          the round would end
                  │                                    │
 slow worker   ═══╪═ b ═══╡── c ──┤ witness ─ a ─ b ─ c┤
                  ↑       ↑       ↑
                  3       2       1   where the list may be cut
 idle worker   ═╡ │
```

| Cut | Is known as | What is done twice |
|---|---|---|
| 1. before a slice that nobody has begun | plain work stealing | nothing |
| 2. in the middle of a slice | splitting a task list | what the moved tasks need, such as the witness |
| 3. before the task that is running | hedging, or speculative execution | that too, and the task itself: the first reply wins |

Such moves are routine: a large cluster of uneven machines makes hundreds in a batch. Five more rules keep them from doing harm.

- Only a worker that would end later than the median one gives tasks away, and only for a clear gain (`gain_share_min`).
- Work that is done twice has a price, which the gain must cover (`repeated_work_price`).
- On a crowded host every worker looks late by turns, and repeated work only adds to the crowd. So once a batch has spent
  its *hedge budget* (`hedge_budget_share`), a move within one host must save as much time as it wastes.
- Tasks that were taken from an overdue worker do not go back to it in the same round.
- One plan makes at most 128 such moves, for the latest workers first. Covering has no bound.

### Faults of many workers

A probe that turns late, or another coordinator that does, sets off a *sweep*: every worker is probed at once (`workers/sweeps.rs`). A new leader probes each worker of a zone as it comes.

| The sweep shows | Then |
|---|---|
| an eighth of the workers, and at least four, silent for 0.3 s, while two fifths answer promptly | They are Suspected together, if a sealed batch waits. |
| most of a zone's workers, and at least four, taking 100 ms or more. Or else a third of them have, twice in eight answers | The zone is *slow*, if the nearest zone is four times as quick (`workers/slow_zones.rs`). |

A slow zone is *left out* while two of its round trips take longer than its cores save in an average round (`scheduler/zones.rs`). All its tasks then move, but for those that nobody else can take, and the leader logs `left out a slow zone`.
Until a worker's last eight answers have all been slow, its round trip is taken to include a lost packet.

## The failure detector, and the hard limit

Workers send no heartbeats, because their bytes would grow with a proof's length. The leader knows when each worker's next
report is due, and sends a *probe* if it is late, or has been quiet for long. The worker's network thread answers at once,
however busy its cores are. So a worker that answers is slow, which forecasts deal with, and one that does not is paused,
dead or cut off (`workers/detector.rs`).

```text
          inventory                a probe waits               for down_after
   Gone ────────────▶ Responsive ───────────────▶ Suspected ──────────────────▶ Down
                       ▲ │  ▲  ▲    its answer        │                          │
          a task ends  │ │  │  └──────────────────────┘                          │
                       │ ▼  └────────────────────────────────────────────────────┘
                       Hung: a task is past the hard limit       a prompt answer to a new probe
```

| State | In `/v1/cluster` | Its tasks | Counts as alive |
|---|---|---|---|
| Responsive | `idle`, `busy`, `draining` | stay, unless a move gains | yes |
| Suspected | `silent` | go to others at once | yes |
| Down | `silent` | go to others. After a minute the link is closed, or after 10 s if the worker joined with a token. | no |
| Hung | `hung` | go to others. It is asked only for what no other holder can take. | no |
| Gone | `gone` | go to others, as soon as the link ends | no |

The wait for an answer adapts to the network, as TCP's retransmission timer does. It can be short, since a false alarm
costs only some repeated work. Even that is not risked unless a sealed batch is waiting: until then a worker is never
Suspected, and goes straight to Down. A worker gets a bounded number of probes in a proof, at growing gaps, which keeps it within
its byte budget however long the proof lasts.

A worker can answer every probe and still never end its task. Forecasts soon move its work, and behind them is the
**hard limit**: a task that lasts several times as long as a typical worker's *whole slice* has hung (`hung_after_slices`,
and at least 5 s). Only a newly finished task restarts that clock. Much later, at `--hang-limit`, the worker ends its own
process, so that its supervisor starts a sound one.

The leader may itself give a worker longer than the hard limit, to try a witness that has crashed or run out of time. That is a
*long try*. Past the hard limit the worker's other work goes to others, as if it had hung, and the status names it. But it is doing as it was told,
so it shows as `busy` and counts as alive, until 30 s after that try's limit or its batch's end. So one queue's endless witness gets no other queue refused.

A worker could also stop that clock by *abandoning* its tasks: by ending its link, by sending a new inventory, or by saying
that a key is lost. One that abandons the same slice of a batch more than eight times, with no batch ending meanwhile, is
**flapping** (`workers/flapping.rs`). The fault may be the network's, so the worker is *suspended*, and not quarantined: it is named in the status, and gets no work
for 2 s, even if it restarts. That time doubles, up to `quarantine`, until the worker gets through a batch without abandoning a task.

A worker that connects in the middle of a term begins as Down, and is probed at once: a partition may have held up its
inventory until after its death.

## Inside the leader

```text
 up to 8 link threads ── reports ──▶ inbox ──▶ ┌────────────────────┐ ── replies, as they come ──▶ combiner's threads
 TLS and decoding     ◀── orders, by worker ── │ scheduler's thread │ ◀── challenges ──────────────┘
                                               └────────────────────┘ ── one copy ──▶ status, metrics, list of queues
```

The scheduler is behind one lock (`crates/coordinator/src/leader/`). Its own thread gives it the reports, many at a time, and
the *ticks*, its timer events. Rare events, such as a seal or a round's challenges, take the lock from the thread that has them.
A report costs the same however many slices its worker has. Each link has a bounded share of the inbox.
The same thread copies what the status, the metrics, `/v1/cluster` and timelines show, once for all who wait, in about a tenth of its time at most.

The combiner decodes and adds replies while their round lasts, and works out its own openings while the workers compute theirs.
Workers wait only for what needs every reply, which is mostly `Hy`. It has a thread for every 512 slices, at least four, and at most one for each core.

The leader judges workers on ticks, and **blames none for its own delay:**

- A tick waits until the reports that had arrived by its due time are handled, and judges probes as of that time.
- The wait for a probe's answer begins when the links have written it.
- Time for which the leader was held up is added to every task's and probe's allowance.
- After a tick the leader rests from ticks for four times as long as that one took, up to 1 s.

So an overloaded leader finds a stopped worker later, and goes on reading the others' reports.

## Two processes with one name

A worker's new link replaces its old one as soon as the new link's inventory comes, since the old one is usually dead.
If a process that lost its name in this way comes back, two processes are running with one certificate (`scheduler/rivals.rs`).
The one that joined later keeps the name. The other stays connected, gets no work, and takes over if the name becomes free. The status names
the worker and both hosts. Stop one process, or give each a certificate of its own.

## Wrong replies, and invalid batches

Replies are not checked one by one. The combiner verifies the finished proof, and only if that fails does it look for
the slice at fault, by [the spec's](../docs/protocol/SPEC.md#finding-a-slice-at-fault) equation (9). The fault may be a worker's or
the batch's, and `rounds/disputes.rs` and `rounds/inquiry.rs` tell which.

```text
 a slice fails its equation ──▶ other holders redo it ──▶ the proof verifies ──▶ whoever said otherwise is quarantined
                                        │ it fails again
                                        ▼
 the slices do not fit together ──▶ the leader checks the whole batch ─┐
                                                                       ├─ invalid ──▶ the batch fails, with the reason
 a worker refuses a slice ────────┬▶ the leader checks that slice ─────┤
 the circuit's code crashes on it ┘                                    └─ valid ────▶ proving goes on
```

- **Nobody is blamed on another worker's word.** When two disagree, either may be wrong. Both replies are kept, and the
  verified proof settles it. A reply that is not even well formed needs no second opinion.
- **Workers in doubt keep to their own slices,** since a wrong one that shared them could not be told from its partners. After a wrong
  reply they take tasks only from a worker that is twice as slow as most, and a slice's missing replies go to its author if others are no less in doubt.
- **The proof's own replies convict a worker only if they hold by themselves** (`rounds/accusations.rs`), since two wrong commitments may cancel.
- **Only what must be is redone.** The rounds are replayed from the first, and every reply whose challenges come out the
  same is used again. But a wrong commitment has spoilt each challenge after it, so every slice redoes those rounds.
- **A batch that is set back twice is *cross-checked*** (`rounds/cross_check.rs`): a reply counts only once two workers have sent it. That doubles the batch's
  remaining work, and spares it further replays. If no other holder is left, the key is copied. After 30 s, or if every other worker is drained or proven wrong, the least doubted sender's reply is used.
- **A worker that was proven wrong is *quarantined*.** Its other replies to unfinished batches are dropped, and it starts its
  program again in place, which drops every cache. It gets no work for `quarantine`, twice as long each time, or until an operator
  restarts it. So does one that refused a valid slice.
- **If every holder of a slice is wrong, no proof comes.** So until the leader has checked the batch, no worker tries a slice more than
  twice. If the batch is valid, the authors of a slice that has failed twice restart in place. One that wrote all of a failed try is
  quarantined, if the slice's replies have varied. The others are *suspended*, since replies that never vary may be sound, and the
  leader wrong: they are named in the status, and do not count as alive for 2 s, or twice as long each time, up to 17 minutes.
  A try does not count against a worker whose replies were all confirmed, if another's were not.
- **If the slices of a valid batch do not fit together,** all are redone by other workers. If they still do not, the authors of those
  whose replies have varied are passed over for one try, so that its proof can show who was wrong.
- **No worker's word fails a batch.** A *check* builds the witness on the leader's own machine, in a child process with
  [limits on time and memory](../docs/operating/operations.md#when-a-batch-fails). It fails only if a second process agrees.
- **The reason names the first invalid slice.** One bad payment or circom signal can make later slices invalid too, and any
  of them may be refused first. So the batch fails only once every earlier slice has had a reply, or passed a check. That
  takes no longer than the first round. Only the lowest refused slice is checked, and the slices from the first invalid one
  on are given to nobody.
- **An input may crash or hang the circuit's code.** A worker runs that code in an *executor*, a child process, and
  survives it. Each assignment limits the witness's processor time: to four times what is expected, twice the longest that a
  recent batch has needed, and at least 1 s. What is expected is capped by the speed that the worker measured at its start. After a crash or a passed limit the worker drops the batch's unbuilt slices, and
  says so. That starts a check, and blames nobody. Balancing lets at most three workers try an unbuilt slice.
  A second report holds the batch's unbuilt slices back, so that it takes
  no more time from other batches. Once the check passes, the batch goes on with 16 times the limit. If it finds the slice invalid, the first earlier slice without a reply is checked in its place. The check may be held
  up, so meanwhile the suspect slice is tried again now and then, for longer each time (`rounds/tries.rs`).
- **If a valid slice crashes, its workers are at fault** (`rounds/crashers.rs`). The slice is tried again every 30 s, and keys that only such workers hold are copied. A worker that has crashed on three proven batches
  in a row, and built no slice of them, is named in the status. It then gets only slices that no other can take, for as long again as its trouble has lasted, up to 15 minutes (`workers/crashing.rs`).

### Whose fault is a crash?

Each slice is in one of these states. `rounds/findings.rs` has the diagram. A *long try* is a worker's try with a raised limit.
A try that its machine interrupts, as by a kill from outside, starts a check but confirms nothing, unless the check too runs out of memory. Nor does a try by a worker that keeps crashing on valid batches, until that worker has built a slice of one of those, which the leader then sends it again.

| State | The evidence | What follows |
|---|---|---|
| `Unchecked`, `Checking` | The leader's check has no answer. | No number of workers' complaints fails the batch. |
| `Valid` | The check has passed. | Proving goes on. A worker that refused the slice is quarantined. |
| `Invalid` | The check has found a constraint broken, twice. | The batch fails. |
| `OnTrial` | The check has crashed twice, and a control has passed in between. | A long try begins at once, and another worker's as soon as the first is late. No other unbuilt slice is given out. |
| `AwaitsSecond` | One worker's long try has crashed too. | Another worker is given the slice. The batch waits until there is one. |
| `Poisoned` | A second worker's long try has crashed, or a second worker has refused the slice. In a cluster of one worker, one is enough. | The batch fails. |
| `Built` | The check has crashed, but a worker has built the slice. | Proving goes on. Builders that fail at the slice, or stop working, are outvoted once more other workers have crashed on it. |

Before a batch fails for a poisoned slice, the leader checks each earlier slice that has no reply, lowest first, and gives out no more of the batch.
The first invalid slice gives the reason. If one of these checks crashes too, workers try that slice alone. The slice gives the reason if two workers
crash on it or refuse it. If a worker builds the slice, the search goes on.

## A new leader

The ledger holds batches and outcomes, and nothing of the scheduler's. Workers are connected to every coordinator, and
follow the one that leads in the highest epoch. They go on computing while there is none.

```text
 new leader                                         worker
   │── Leads: its epoch ─────────────────────────────▶│
   │◀─ Inventory: keys, home slices, pace, and the ───│
   │   tasks that it has done for each batch          │
   │   reads the unpublished batches from the ledger  │
   │── Assign, round 1 ──────────────────────────────▶│
   │◀─ Done, from the replies that it kept ───────────│  nothing is computed twice
   ⋮   the same replies give the same challenges      ⋮
```

So it replays the finished rounds at the speed of the network and the combiner. It starts once all the expected workers
have come, or when the fleet has not grown for `quiet_before_proving` and every key has a holder. Once most have come, that time is only as long as they took, and at least 50 ms. It waits longer before it hands
out keys (`quiet_before_keys`), or the first few workers to come would be sent for all of them. The fleet *grows* only when
more workers are alive at once than before, so a worker in a crash loop delays nothing. Neither wait lasts more than ten times its quiet
time, from when the first worker is ready (`scheduler/startup.rs`).

A leader that for five minutes cannot open a saved batch's keys, though workers have, steps aside and restarts, even if other queues move.

## Admission

A batch that has an id must get an outcome, so the only time to say no is at the seal (`scheduler/seals.rs`, `scheduler/admission.rs`).
The scheduler may first hold a seal: for 5 s if the ids before a named one have not been given out, for 4 s during a roll call, and for 3 s while a new leader's workers connect or a key with no holder is fetched.
A batch whose client has named its id goes through its rounds while the ledger saves it, and only its outcome waits for the save. Any other batch waits for its id at the end of round 1.

| A new batch is refused while | Status | `Retry-After`, at least 1 s |
|---|---|---|
| fewer workers are alive than are *needed* | 503 | an eighth of the time that the shortage has lasted, up to 30 s, or less if a batch will be tried sooner |
| some slice's key has no live holder | 503 | a task's time |
| the queue's backlog is full | 429 | the time until the next outcome, going by the last few proofs and the work in hand |

From its workers' paces, cores and memory the leader works out how many like them could prove a batch in each `--cadence`,
with a margin (`cadence_margin`). That is `workers.for_cadence` in the status. An autoscaler follows [`workers.wanted`](../docs/operating/scaling.md).
With keys of several sizes, these counts follow [the sizes of recent batches](../docs/building/sizes.md#how-many).

A refusal costs more than a late proof, since it also delays the batches that follow. So it goes by a lower number: the
*least* workers that could keep the cadence, with perfect balance and no margin, at the speed of the quicker of the last two
proofs, or of the typical live worker if that is quicker. One slow batch has no other refused, one quick batch ends a refusal, and before a leader's first proof there is no such number.

    needed = max(--workers-needed, min(least, --workers))

With several queues, the least number adds up their cadences, and so does `for_cadence`. A new queue must also pass the *demand bound* of earliest deadline first (`scheduler/deadlines.rs`). For each
deadline, the work that can fall due within it must fit, with one task that cannot be interrupted, even if all the queues
send a batch at once. Work that a queue's last batch did before its seal counts against the cadence, and not the deadline.
Each queue counts itself and the older ones, so when workers are lost the newest refuses batches first.
`tutti queue add` makes the same test before there is a batch to measure, from other keys' pace or from the MSM that each
worker times as it starts.

With `--workers-needed 0`, none are ever needed, and keys need no holder: only a full backlog refuses a batch.

A cluster that has all its workers admits batches even if it is too slow for its cadence, and its status says so.
It could never measure itself again otherwise.

Three rules lower `needed` for a time, though never below `--workers-needed`.

- **A brief loss.** For the first cadence of a shortage, three quarters of the needed workers are enough.
- **The loss of a zone.** For the first five minutes of a shortage (`growth_time`), 60% of the least number are enough for a batch that they can prove *in time*, behind those that
  wait. In time is within the deadline. A short deadline is stretched by up to a cadence, to two cadences at most.
- **A new measurement.** Only a proof measures the workers. So once a queue that refuses batches has been empty for half a
  cadence (`remeasure_after_cadences`), it admits one. A fleet that is too small thus goes on proving, one batch at a time.

Batches that are already saved wait, and are proven when workers return.

## Inside a worker

```text
 network task ── orders ──▶ ┌────────┐ ◀── next task, and its result ──▶ compute threads, one for each core
              ◀─ reports ── │ Agenda │
                            └────────┘ ◀── fetch, load or precompute ──▶ key thread, at a low priority
```

The agenda (`agenda/`) serves the most urgent batch that has a task which this worker can start. Within it, the tasks that a round
is waiting for go first, slice by slice in the order of their assignment, or task by task if the batch is crowded. That order is fixed so that the leader can tell
which task is running without being told.

**Several cores run several slices side by side,** one task of each, since that wastes less than sharing one task among
threads. A core that has no task helps those that are running, by work stealing, even halfway through one:

```text
 core 1   │ slice 1                │ slice 4 │
 core 2   │ slice 2        │ slice 4         │
 core 3   │ slice 3            │ 1 │ slice 4 │
```

A core also helps a more urgent task, unless its batch is crowded, before it starts a less urgent one. Only a witness gets no help, since it is built in another
process: it keeps its share of the cores from its start. A report gives a task's time as if the running tasks had shared the cores evenly,
so help does not make a worker look faster.

**Memory** decides how many slices can be under way at once, and the worker tells the leader that number for each set of
keys. If it is given more, it drops the state of the slice that will be missed least, and builds it again when its turn comes. A batch that only waits for its first challenge, as an open one does,
gives way to a less urgent one that has work. A slice's replies are
about a kilobyte, and are kept until the batch is published. [The quotient's page](../docs/internals/quotient.md#memory) has the sizes.

**A worker that is asked to stop *drains*.** It is given no more work that another can take. It finishes its part in sealed batches,
and its tasks of open or blocked ones go to others at once. It may exit once no
proof wants anything of it and each of its keys has another holder that can use it for the same queues. It is asked to fetch a key only as a last resort: when that
key has no trusted holder, and no other worker can take it. The leader tells a worker that an operator has drained it, and the worker
tells each later leader. `tutti drain` succeeds only once the worker has answered.
