# The members are openraft behind a start check

**Three or five members replicate one catalogue of names with openraft 0.10.2. A member distrusts its disk at every start, and large
values travel outside Raft.** The ledger sees only a `Store`. The price is that a start with no leader needs every member.

## The problem

An archive in a folder is one machine, and its outage stops the cluster. Operators with plain machines and no bucket need an archive that
outlasts any one of them, with nothing else to install. Raft alone is not enough, since it trusts its disk. A member that returns with an
old, empty or damaged disk has forgotten votes and entries that others counted on. With no check, 177 of 200 simulated storms failed.

## The options

| Option | Verdict |
|---|---|
| etcd and a guard, as before | Another program, and a guard that replaced members to work around their disks. See [the ledger's decision](README.md) |
| raft-rs 0.7.0 | It builds in 41 s against 95 s. But it needs a bundled `protoc`, has two open advisories, and needs about 300 more lines (an estimate) to drive ticks, reads and snapshots |
| openraft 0.10.2, unmodified | Chosen. It is pinned, since its types are in the journal's format. Its debug assertions stay on, since only they notice a follower's log going back |

The figures for raft-rs come from a trial that preceded this crate.

## The design

**The start check** (`check.rs`). Until it passes, a member only reports its log and gives out files.

1. *Warm:* a leader commits a fresh entry without it, and sends its catalogue and term. *Cold:* it asks every other member twice, nobody
   may restart in between, and it takes the best log of [the commonest ledger](#two-catalogues), and the highest term. The two are tried side by side.
2. It reads its newest 4 MiB of blobs, and fetches every blob that it lacks, on [the shelf](members-store.md) too. It reads the other recent blobs once it runs.
3. It spends its vote in that term, saves all this with one rename, and starts Raft.

**A boot** (`boot.rs`) lasts from a start check until the clocks jump, the disk fails or the process ends. Every message and write passes
through it. The next boot begins in the same process, once the last one's writes have landed. So a full disk causes no loop of crashes, and
the member can still say what is wrong and report its log. A hung disk ends no boot: disks that stall together would otherwise all need a
cold start. Its member hands over after 400 ms to one that is four times as quick, and takes no part after 5 s.

**Blobs** (`files.rs`, `proposals.rs`). The leader numbers a blob within its term, puts it on most disks, and only then proposes its name. Each
entry carries a *floor*, the lowest number still on its way. The catalogue refuses a blob below the floor. So a blob that is below the floor
and not in the catalogue is *buried* for ever, and that one test serves both the sweep and a follower that catches up past a deleted blob.
[Old names lie in pages on disk, and bodies in the journal.](members-store.md)

**The client** asks the last leader. After 50 ms it asks the others only whether they lead, so a slow chunk is not sent three times. Each call
has an id, so a create that the client repeats across an election still learns that it won.

## Two catalogues

Members that all start without their disks begin another catalogue, and what they write stays under the mount points. Terms cannot order two catalogues, and Raft cannot tell them apart. So a leader commits a random **identity**
before a catalogue's label (`lineage.rs`). It is an ordinary name that no list shows, so no format or message changed, and an older catalogue gets one at its next write.

| The start check meets | The member |
|---|---|
| Several ledgers, at a cold start | Takes the one that the most disks have. It waits if two tie, or while another member runs on a rival catalogue |
| A ledger on its disk, and a catalogue with no label | Waits |
| A ledger on its disk, and another ledger | Copies its own to `set-aside-…/` in its folder, in an archive's layout and without bodies, and then follows |
| A best log that lacks an entry which most disks show to be committed, or that lacks most disks' label | Waits, at a cold start |
| A journal that it cannot read | Reports no log, and follows only a catalogue in which a ledger has been begun. A cold start needs most logs |

Raising the term to the clock at each cold start would also prefer the catalogue that ran last. But one clock that was once ahead would then decide. A new field in the catalogue would have changed the journal's format, and ended upgrades of one member at a time.
An identity counts only in a log that has a later write, since a leader's first attempt at one may never have been committed.

## What was tried, and what failed

| First idea | What was wrong | Now |
|---|---|---|
| Sweep the files that neither the saved snapshot nor the log names | Pushed files are unnamed for a while, which needs pins or a timer. And a deleted body stays until the next snapshot, 1,000 entries later | The floor. A body goes within about a second of its deletion |
| Cut a log at its first entry whose file is damaged | A committed blob that every member had lost would cut every log | The name stays, and reads as damaged |
| Execute the program again after a jump of the clocks | A library should not replace its process, and a full disk needs a restart that can still report | A new boot |
| A leader whose lease lapses hands over to a random member | With two slow members of five, a call waited 1,031 ms | It falls silent, and the fastest wins |
| It is silent only while its lease is lapsed | At 45 ms each way, a late answer woke it again and again: 3,697 ms | It stays silent for up to 1 s: 558 ms |
| A new catalogue begins at term 0 | After all disks were emptied, one older disk had the best log, and won a cold start | Its terms begin at the time in milliseconds |
| Any disk from before that is only an old disk | Members that had all started before their disks were mounted erased each disk as it came back | A disk with a label waits while the others' catalogue has none |
| Number a blob in the journal's term | A deposed leader numbered one in its successor's term, above that term's floor, and it was never swept. 11 of 7,500 storms ended untidy; the one that I traced had this cause | Only a term that the member has led |
| Disown a forgotten campaign's votes in answers to votes | They come in answers to heartbeats and snapshots too. openraft then panics in the leader: 1 of 17,000 storms | They are disowned in every answer |
| Tokio's own watch channel | It wakes receivers in an order that only an unstable flag can seed | `runtime.rs` wraps it, and a test shows that seeds replay |
| Raft's snapshot is a catalogue of its own | 130 to 155 MiB resident at 20,000 packs | One shared copy: 92 to 109 MiB |

## The simulation

`tests/simulation` runs the real member and client in one thread, on a virtual clock. A storm has 150 random steps: kills, power cuts that tear
the journal and undo unsynced names, old, empty and damaged disks, full and hung ones, jumps of clocks, forced elections, and messages that are
lost, repeated, or held across restarts. Every answer must fit the committed entries at some moment of its call, and a running member must
have every blob. After the storm all members must agree, and keep no other files. `MEMBERS_SEEDS=FIRST..END` plays other seeds.

After the last of those fixes, seeds 200,000 to 249,999 ran once, with five members in each fifth thousand. CI plays 900 others. After the ledger's second check, 10,000 new seeds from 1,000,000 on passed with three members, and 10,000 with five.
On the code of release 0.2.0, seeds 2,000,000 to 2,049,999 passed too, a fifth of them with five members.

| Members; spoilt disks at once | Seeds | Answers checked | Kills | Spoilt disks | Failures |
|---|---|---|---|---|---|
| 3; 1 | 40,000 | 5,196,918 | 743,328 | 250,298 | 0 |
| 5; 2 | 10,000 | 1,268,100 | 206,592 | 72,958 | 0 |

**Each rule has a test that fails without it.** [members-mutants.patch](members-mutants.patch) adds 39 switches to release 0.2.0, which the variable `MUTANT`
turns on, and a test caught each. Storms catch these:

| Without | Failed, of 200 storms |
|---|---|
| The start check | 177 |
| Hearing every member at a cold start | 7 |
| Keeping the best log's tail as a log | 153 |
| Fetching blobs at the start, before an append, before a snapshot | 184, 126, 30 |
| Reading the files at the start | 95 |
| The journal's checksums | 4 |
| Syncing before acknowledging | 3 |

The other 30 have scripts, in `races.rs`, `faults.rs`, `upkeep.rs` and `tests/real.rs`. One survived at first: a cold start that asks twice,
but lets a member restart in between. Its script now has that case. That a reply never reaches a later boot, and that appends do not wait
for a snapshot, have tests but no switch.

The longest wait of a call, in virtual milliseconds over 20 seeds, when the fault strikes a minority that includes the leader:

| Members | Killed | Cut off | Full disk | Hung disk | 20 to 400 ms each way |
|---|---|---|---|---|---|
| 3 | 337 | 444 | 440 | 543 | 557 |
| 5 | 411 | 412 | 387 | 643 | 558 |

## Real processes

`cargo run --release -p tutti-members --example bench -- FOLDER idle|gaps|bodies|packs COUNT` runs three members over loopback and TLS. They
shared one virtual disk and 32 Xeon cores with many builds and tests, so each column states the load average. Times are the median and the
worst, in milliseconds. The columns are three runs, on successive versions.

| | Load 26 to 41 | Load 94 to 112 | Load 76 to 116 |
|---|---|---|---|
| Create of 4 kB, 2,000 times | 0.9; 53 | 2.9; 58 | 1.3; 15 |
| Gap in creates, leader killed | 273; 329 | 310; 431 | 291; 541 |
| Gap, leader frozen | 284; 326 | 276; 346 | 297; 340 |
| Gap, follower killed | 12; 17 | 27; 72 | 21; 65 |
| Gap, follower frozen | 10; 16 | 28; 91 | 26; 92 |
| Faults of each kind | 10 | 20 | 20 |
| Create, with 400 MB of bodies every 12 s | 1.3; 20 | 1.8; 171 | 2.3; 94 |
| Only the creates during those uploads | 9.4; 20 | 13.9; 171 | 16.8; 94 |
| The upload of 400 MB | 1,122; 1,178 | 1,650; 2,237 | 2,083; 2,882 |
| Uploads | 3 | 10 | 25 |

The targets were gaps under a second, and a median create under 10 ms beside those bodies. Both hold, but not for the creates that fall within
an upload on the crowded machine. All three members then write 1.2 GB to the one disk.

## Memory

**Under bodies, a member's live heap is level at about 6 MiB.** [It no longer grows with the packs.](members-store.md)

Over an hour of those bodies, under a load of 70 to 170, the benchmark's members grew from 54 to 63 MiB resident to 76 to 101. A create took 2.1 ms at the median, and 2 s at worst.
An earlier run under `nice` ended after nine minutes, when no member led for 2 s.

The growth was the allocator's. glibc gives each thread an arena, which stays as large as it has ever been, and chunks of 1 MiB pass through each in turn. `tutti ledger` gives all its threads one heap, but the benchmark
did not, and now does. Two runs side by side, with their files in memory, read `mallinfo2` every 20 s. Each cell has the three members' medians over five minutes, in MiB:

| | Minutes 0 to 5 | 15 to 20 | 25 to 30 | Most |
|---|---|---|---|---|
| Live, with an arena for each thread | 4.7, 4.7, 4.6 | 5.6, 5.6, 5.4 | 5.8, 5.8, 5.8 | |
| Resident | 61, 59, 58 | 74, 66, 72 | 77, 59, 72 | 80 |
| Live, with one heap | 4.4, 4.5, 4.5 | 5.6, 5.7, 6.2 | 5.8, 5.8, 6.3 | |
| Resident | 25, 48, 36 | 25, 48, 46 | 47, 51, 46 | 57 |

So one heap moves in steps, with the bursts of chunks. Neither run lasted the hour that was aimed for: both ended after 35 minutes, when no member led for 2 s. The machine's load was about 300 then, and no other cause was looked for.

## Limits

- A member that is resumed from a snapshot of its memory, with no jump of any clock, runs no start check. That is an archive that forgets, and [no rule can see it](../limits.md#a-member-that-is-resumed-with-its-clocks).
- A cold start needs every member, and a readable disk on each. With one of three down, a second that restarts, or is paused for over 2 s,
  waits for the first.
- A member goes on without a blob only once every other has said that it has none. So a blob that is damaged on all that run holds up a start,
  or a follower that catches up, until the rest return.
- Files on the shelf are checked only when they are read, and [by scrubbing](members-store.md#what-it-costs).
- The timers suit round trips of up to about 70 ms between most members.
