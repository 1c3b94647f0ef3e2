# etcd's leader finds no heir behind a congested network

This is open. Nothing is lost, but every write crosses the congested path.

**Who found it.** An attempt to reproduce [a handover that took 15 s](../slow-leader.md#a-path-that-is-slow-lossy-and-narrow-at-once).

**How it showed.** Each member had a network namespace, and other traffic filled the queue of the link out of etcd's leader. With a queue of 1 s, no other member led after 25 s in one of two rounds,
and the guard had asked for no handover. With 0.7 s, and the guard paused for the first 6 s, that was so after 21 s in four rounds of four.
With queues of 2 to 4 s, into or out of the leader, another member led after 2 to 17 s in 14 rounds, in nine of them with no handover asked for. The host's load was about 200, on 32 cores.

**Cause.** From the code (`guard/src/giving_way.rs`): a guard remembers an heir for 5 s, and gives the last step of a new search 3 s. That step asks for the heir's report and for a barrier, which take
several round trips. So behind such a queue no search succeeds. A guard that notices late has no heir, and nor has one whose first handover fails, since it tries again only after 5 s.

**Why it is open.** A guard that kept its last heir for three tries, whatever its age, passed two rounds of the test and failed the third. We did not find out why, and took that change out.
The pause that forces an election needs no heir, but with none the guard cannot tell that another member is quicker.

**Test.** `etcds_leader_gives_way_though_its_guard_notices_congestion_late` is expected to fail.
