# The ends of rounds

## The problem
On 512 machines the real batch took 16.2 s, 1.22 times its balanced time, and the aim was 1.15. With every second machine
held to AVX2 it was 1.19 to 1.26, against an aim of 1.2. On 128 machines the better shape could not be picked, because the
busiest machine sent 33,767 bytes and 32 KiB are allowed.

The timelines showed where the time went. Machines are idle at the end of round 3 and through much of round 5. Waits in
rounds 1 and 2 cost nothing, since the quotient's high part fills them.

They also showed why. Here is one slice of 2^19 rows in round 5, which is the same work everywhere, in two batches:

| Machine | First batch, ms | Second batch, ms |
|---|---|---|
| one | 227 | 679 |
| another | 599 | 250 |
| a third | 217 | 216 |
| a fourth | 354 | 355 |

A virtual core has three speeds, about 1 : 1.7 : 3, and jumps between them every few seconds. We take those to be a core of
its own, a core whose other thread is busy, and a shared thread. So no forecast made in round 3 holds in round 5, and all
that helps is how quickly work can move. In a typical round 5 the last machine had seven openings at a third of its speed,
and nobody took one: each key had three other holders, and those were still busy.

The simulator now has such machines (`stragglers --size restless`). With the prover's measured costs it gave 1.19 on 512
machines, 3.5% of the work done twice and 2.3 moves a machine. The real figures were 1.22, 2.8% and 2.0, and the real wait
includes 0.4 s of upload that the simulator leaves out.

## The options
Median calm waits of 48 seeds, with wait ÷ balanced. A difference of 2% is within the noise. The last three were rough
trials in the simulator, and never reached the prover.

| | 7 slices a machine | 14 slices | 7, half the machines 3 times slower |
|---|---|---|---|
| 4 copies of each key, as before | 14.83 s, 1.15 | 27.9 s, 1.06 | 23.5 s, 1.19 |
| **8 copies** | 14.22 s, 1.11 | 27.5 s, 1.04 | 22.2 s, 1.11 |
| 16 copies | 13.93 s, 1.10 | 27.3 s, 1.04 | 21.3 s, 1.09 |
| 8, and `h3` and `h4` last in their slice, where a helper needs only half the quotient for them | 14.18 s, 1.10 | 27.2 s, 1.04 | 22.0 s, 1.10 |
| 8, and those two last of all a worker's slices, so that more helpers can take them | 14.07 s, **1.08** | 27.9 s, **1.03** | |
| 8, and a quotient that is rebuilt in round 5 at 55% of the cost | 13.95 s, 1.10 | 27.0 s, 1.04 | |

**We kept eight copies.** That was already the number for large slices, so one tuning number went. It doubles a worker's
disk, to 0.9 GiB on 512 machines and 3.6 on 128, and the time until a new fleet has all its keys. The first proof needs only
one copy, which is fetched first. Sixteen would double both again for 2%.

**The best ratio was a trap.** Leaving `h3` and `h4` to the very end gives 1.08, and a wait that is no shorter. It does 5 to
7% of the work twice, not 3.5%, and the balanced time counts that work. So we judge by the wait.

**A cheaper rebuild is possible, and not built.** Round 5 needs only `Σ α^(kT)·H_k`. That is `H` modulo `X^T − α^T`, which
its values on the one coset `α·⟨ω⟩` determine, where the whole quotient takes five. It would gain 1 to 2%, and cost a second
way to compute the quotient, and tasks whose needs depend on the round.

## Two smaller things
**Links take turns.** The leader sends 31 MB of inputs when a batch starts. It wrote all seven of one worker's before any
of the next one's, so the last worker began about 0.3 s late. A link now yields after each input.

**Points are compressed.** A slice's reports took 1,700 bytes: 1,184 of replies, 330 of TLS, and 186 of ours.

| Option | Saves, of 1,700 | |
|---|---|---|
| Trim our own fields | about 90 | leaves the busiest of 128 machines 3% under the limit |
| Merge tasks, so that there are fewer reports | 34 for each | work moves in larger steps, which the plain shape cannot afford |
| Refuse to move work to a machine that is near the limit | | one more rule, and it holds back the fastest machines |
| **Send x and a bit, not x and y** | 320, and 800 on BLS12-381 | the leader takes 36,000 square roots |

The kernels already took square roots in bulk, for the ceremony. That routine also checks each point's subgroup, so the
combiner's own two-step check went.

[quiet-fleets.md](quiet-fleets.md) has what all this did on real machines.
