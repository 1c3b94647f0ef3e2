# Five members

## The problem
[The guard](guard.md) never trusts its own disk, so a member that restarts needs both the others. With one machine dead, the
restart of a second stops the ledger until the first is replaced. A fleet that runs for years will meet that.

## Options
| | |
|---|---|
| Three members, and trust a disk after a clean stop | Unsafe. A copy of a cleanly stopped disk is just as clean, and old. It also does nothing for the time that the member is down. |
| Three members, and let the survivor vouch for the other's disk | The ledger still stops while the second is down, and one bad disk then takes a new argument. |
| Five, where any number may leave and rejoin at once | With two out, three vote and a write is on two disks. An old disk may also remember such a small cluster, in which it and one lagging member are a quorum. I found no simple rule for whom to start after that. |
| **Five, of which one is out at a time** | Four or five vote, so the quorum is three in every log that there has ever been. |

The last keeps the argument that three members already had: a write is on a quorum of disks; after a total stop just a
quorum starts, with the *best log*, the most up to date, in it; so nobody leads without that log's vote. It holds with two bad disks of five.

## One at a time
With three members that is free, since a guard leaves only when both the others work. With five, two guards can each see
three others working. etcd allows only one learner, but a member must be removed before its address can be added again, so
that limit comes too late. Asking the other guards fails too: a silent one may be paused just before it leaves.

So a guard takes a *turn*: it writes the id of the member that it will remove into etcd, by compare-and-set (`turn.rs`). I first meant it as a lock, and each
way of releasing that had a race with a late message. A turn needs no release: it is over once that member is gone, or works again.

## Evidence
Real guards and etcd members, under writes from two rival coordinators, in `crates/guard/tests/faults/five.rs`. With one
machine dead each of the others is restarted, two with empty disks. A write that is left on one disk of five survives. The
soak kills two to five guards in each round, spoils up to two disks, and kills or pauses more while they come back.

The soak's first run, with seed 7, hung. It had killed a guard's child while that was only `etcd --version`, and the guard took
that for a missing etcd, and exited. Three members had the same flaw. The guard now asks again. Since then: seeds 7 to 10,
120 rounds, 7,715 acknowledged batches, none lost.

The test that restarts two members at the same moment passed even with the turns taken out: the race is too narrow to hit. So
another test writes a turn itself.

## Two empty members waited for each other
`three_lost_disks_take_a_command` failed once in CI. `recover` had started the best log and two empty members, etcd never
worked, and after that the guards waited for an operator again. Of 24 copies of the test run at once, 12 stalled for 30 s
or more. The test had hidden that: it usually passed on a later attempt, well within its time limit.

etcd's own log showed why. A member with an empty disk opens its peer port, and then asks every other member for its
version, with no time limit. It answers nobody until it is done. So two that start within a few milliseconds wait for each
other for ever. Three members never start two empty ones, and the members of a new cluster put a limit of a second on their questions.

| Option | |
|---|---|
| Start them a few seconds apart | The same race, only rarer. |
| Probe the first one's peer port | A second kind of call to etcd. A TLS handshake is no sign, since it succeeds while etcd waits. |
| **The second waits until the first one's guard says that its etcd has made its log** | No clock, and no new message. |

The second fault was that `recover` gave its order once, and a guard forgets an order after 30 s or when it restarts. That
held for three members too. Keeping the order on disk would let it cover a later loss, which no operator had agreed to. So the
command repeats it whenever the guards are stuck, as `init` always has, and stops as soon as a member works. A restore
needs only `init`. Each fault has a test that holds etcd back at the critical moment, and fails without the fix.

## The price
- A machine that dies while it rejoins keeps its turn. The ledger works, but other members cannot rejoin until it is replaced.
- With three down, all five guards must answer before any member starts.
- Three members cannot become five without a backup, a restore and a stop.
