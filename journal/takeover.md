# The loss of the leader costs under half a second

*2027-01-10.*

**A standby bids once most coordinators have heard no able leader for 0.35 s, by clocks that leave out their own stalls. The new leader waits 50 ms for workers that do not answer.**
Safety rests on none of this, so a needless takeover costs only time. [A slow leader](slow-leader.md) has a page of its own, and [the design on etcd](failover.md) another.

## The problem

With the one log, a frozen leader stopped saves for 0.7 to 0.9 s, and nobody had timed what that adds to a proof's wait. A fleet that has lost a zone has no time to spare, so each tenth of a second with no leader is a tenth on the worst wait.
The aim was 0.7 s at the median and 1 s at worst, for a killed, frozen or cut-off leader.

## The method

`bench/takeover.py faults` gives each coordinator a network namespace, which its member shares. Six workers prove a batch of 16 small slices, which `tutti submit --wait` sends. The leader's machine is struck at a random moment of that wait, whether or not the batch is saved yet.
With members, their leader is first moved to that machine. *Zone* also freezes a third of the workers, and *slow* gives the machine round trips of 200 ms. The figure is the wait, less the median of the three calm ones before it.

RESULTS

## What the quick detection costs

`bench/takeover.py calm` ran five clusters beside builds and tests on 32 cores, with a small batch every 5 s, and their files on the busy disk.

SOAK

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
