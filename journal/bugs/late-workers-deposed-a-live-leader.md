# Workers that linked late made a live leader look dead

**How it showed.** `standbys_that_cannot_reach_the_leader_do_not_take_it_for_dead` failed now and then. A standby whose way to the
leader was refused took over 0.2 s into the leader's term.

**Cause.** A standby takes the leader for dead if its port refuses and it has lost its workers. It judged that loss by the share of
linked workers that have a leader. One early worker made that share whole, and the next two, which had no leader yet, made it a third.

**Fix.** The number of workers that have the leader must also have fallen, to under half of its peak in this epoch.

**Test.** `a_leader_is_dead_only_if_it_has_lost_its_workers_and_its_port_refuses`, in `crates/coordinator/src/takeover.rs`.

**Cost.** None.
