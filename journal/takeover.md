# The loss of the leader costs about 0.4 s

*2027-01-10.*

**A standby bids once most coordinators have heard no able leader for 0.35 s, by clocks that leave out their own stalls. The new leader waits 50 ms for workers that do not answer.**
Safety rests on none of this, so a needless takeover costs only time. [A slow leader](slow-leader.md) has a page of its own, and [the design on etcd](etcd-ledger/failover.md) another.

## The problem

With the one log, a frozen leader stopped saves for 0.7 to 0.9 s, and nobody had timed what that adds to a proof's wait. A fleet that has lost a zone has no time to spare, so each tenth of a second with no leader is a tenth on the worst wait.
The aim was 0.7 s at the median and 1 s at worst, for a killed, frozen or cut-off leader.

## The method

`bench/takeover.py faults` gives each coordinator a network namespace, which its member shares. Six workers prove a batch, by default of 16 small slices, which `tutti submit --wait` sends. The leader's machine is struck at a random moment of that wait, whether or not the batch is saved yet.
With members, their leader is first moved to that machine. *Zone* also freezes a third of the workers, and *slow* gives the machine round trips of 200 ms. The figure is the wait, less the median of the three calm ones before it.

## Results

[The figures](../bench/results/figures.md#the-loss-of-the-leader) are for 8 tiny slices, on a quiet machine. **All 126 trials added under 0.5 s.**
With 2 to 5 busy threads for each core, the medians were nearly the same, but the worst were 710 ms with a folder, and 1,052 and 1,213 ms with members. So those two misses were probably the machine's: calm batches took up to 1.1 s there.

Every run below shared 32 cores with builds and tests. With the default batch, at 4 to 7 busy threads a core, calm waits ranged up to 3.2 s, and that noise hides the worst that a fault adds.
Each cell is the median and the worst of 20 trials, in ms.

| The default batch | Added, with a folder | With members | The first round starts, with a folder | With members |
|---|---|---|---|---|
| killed | 202; 1,292 | 287; 2,051 | 179; 540 | 352; 886 |
| frozen | 492; 1,512 | 599; 1,393 | 385; 564 | 666; 1,028 |
| cut off | 430; 1,616 | 559; 1,961 | 405; 701 | 447; 809 |
| zone | 714; 2,081 | 594; 1,750 | 445; 775 | 490; 1,021 |
| slow | 446; 2,067 | 541; 2,140 | 470; 924 | 572; 1,155 |

In an earlier run at 3 to 4 threads a core, the three faults added -147, 288 and 328 with a folder, and 159, 185 and 282 with members. The worst were 188, 497 and 977, and 491, 1,040 and 1,022. That run timed its calm batches only at its start, and the load then fell.
With 64 payments, which took 10 s there, a frozen leader added 53 ms at the median of six trials, which ranged from -0.9 to 5.0 s. The first round started after 439 ms, and workers go on computing meanwhile.

### Where the time goes

These are differences of medians, for a frozen leader and the tiny batch, in ms.

| Part | With a folder | With members | The floor |
|---|---|---|---|
| Silence, from the fault to the bid | 323 | 330 | 300: the 350, less half a period |
| The survey, the `Term`, and the scheduler's start. The keys are open already | 18 | 50 | two synced writes; with members, their election and their client's 50 ms |
| Workers' inventories, and the batch's body or its upload | 14 | 28 | one round trip |
| The replay of kept replies, and the rest | 15 | 1 | a round trip for each round that had ended |

Detection is thus four fifths of what is left.

### Each step's gain

| Step | Before | After | How it was timed |
|---|---|---|---|
| A silence of 350 ms, in place of 500 | a bid after 439 to 468 ms | 296 to 330 | medians of runs |
| The bid gives a silent mirror no 20 ms of grace, and a bound ledger is not bound again, which took a fresh check | 34 to 41 ms from the bid to the lead | 8 to 20 | differences of medians, with a folder; the two were not timed apart |
| Once most workers have come, the rest get as long again, and at least 50 ms | 305 ms with a zone lost | 55 | on the scheduler's own clock. Real processes took 49 to 96 ms from the lead to the first round |
| A standby looks for a dead process every 10 ms, in place of 25 | a bid after 45 to 47 ms | 27 to 32 | medians of runs at like loads |
| The client and a forwarding standby turn to the new leader at its first word | 691 to 1,003 ms added to a batch that was not yet saved | about 380 with a folder | with the steps above |

**A wrong guess.** I blamed the client's hedge delay when unsaved batches waited 270 ms longer with members. But `tutti submit` looked for the leader by asking for the status, and the status waits 250 ms for a frozen member.
All 21 trials that struck at the client's start showed that. The figures include it, though the client now goes by the role that `/readyz` gives. On the quiet machine a standby bids 21 ms after a kill, and leads after 0.26 to 0.29 s, which is the members' own election.

## What the quick detection costs

`bench/takeover.py calm` ran five clusters beside builds and tests on 32 cores, with a small batch every 5 s, and their files on the busy disk.

| Silence | Heartbeats every | Archive | Needless changes of leader in an hour |
|---|---|---|---|
| 500 ms | 100 ms | folder | 0 |
| **350 ms** | 100 ms | folder | 0 |
| **350 ms** | 100 ms | members | 0 |
| 350 ms | 50 ms | folder | 0 |
| 200 ms | 50 ms | folder | 1. Its batch was back at its round 0.2 s later |

There were 3.4 busy threads for each core at the median, and 7.6 at most. No leader was found slow. The program had the stalls' clock and the three spans, but did not yet count an unanswered heartbeat as a slow one.

**Why not 0.2 s, then.** One lost packet delays a heartbeat by TCP's 200 ms, on top of the period of 100 ms. Members take 0.22 to 0.3 s to replace their own leader, so with them nothing more would be gained.
And no run here had a process that stood still by itself, as in a virtual machine that is being moved. The other price is that coordinators need round trips under 0.3 s, since each heartbeat waits for the answer to the last.

**A standby's own stalls.** When the whole machine stood still for half a second, both standbys woke to a long silence, and deposed a leader that had only woken a little later. A timer now notes by how much it is late, and that time counts against nobody (`ledger/src/stalls.rs`).
A stall of any length thus counts as 150 ms. To begin the count afresh after each stall would be simpler, but a standby that kept stalling would then never replace a dead leader.

## Options that were not built

| Option | Why not |
|---|---|
| Heartbeats every 50 ms | By count they make the mean wait longer, since the silence counts from the last one. They would only tolerate longer stalls, at twice the traffic, and twice the ledger's share of every simulation |
| A new leader waits for exactly the workers that are linked to it | A lost zone's workers stay linked for about 10 s. And a coordinator that has just restarted has only some of its workers, and would start with those |
| A standby surveys the copies before the silence is over | It would save one reading of the archive: a few ms in a folder, and about 90 ms in a bucket, by count |
| A standby finds the members' new leader before it bids | It would save at most the 50 ms for which the members' client waits on their last leader |
