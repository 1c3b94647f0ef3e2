"""Faults of a replicated ledger that turn on what is in flight between its machines."""

import os
import re
import signal
import time
from pathlib import Path

from cases.ledger import NO_WORKERS, Verdict
from machines import congested, etcd_leader, leads, script, start_members
from rig import PATIENCE, Cluster, Process, attempt, case, need, needs_root, until, wait_for

STALL_SECONDS = 5  # etcd repeats an announcement after 6 s. Any other death costs about 1 s.


def rounds(control: bool) -> range:
    """A busy machine can cause an election, or make a signal late, and so spare the ledger. Every round must hold."""
    return range(2 if control else 20)


def wait_for_members(cluster: Cluster) -> None:
    wait_for("every member", lambda: attempt(f"tutti ledger status --quick {cluster.ledger}").code == 0)


def wait_for_words(node: Process, *phrases: str) -> None:
    """Returns within milliseconds of when the log has these phrases, in this order."""
    deadline = time.monotonic() + PATIENCE
    while not re.search(".*".join(phrases), node.said(), re.DOTALL):
        need(time.monotonic() < deadline, f"waited in vain for {phrases}")
        time.sleep(0.005)


@case
@needs_root
def reads_go_on_after_a_death_just_after_a_promotion(control: bool) -> Verdict:
    """etcd's leader dies while the new voter's announcement is on its way there. In the control that has arrived."""
    talkative = script(Path("talkative-etcd"), 'exec etcd "$@" --log-level=info')
    cluster = start_members(f"--etcd {talkative}").start(NO_WORKERS, workers=0)
    batch, waits = f"/v1/batches/{cluster.save()}", []
    for _ in rounds(control):
        wait_for_members(cluster)
        leading = etcd_leader()
        joining = (leading + 1) % 3
        leader, joiner = cluster.nodes[f"m{leading}"], cluster.nodes[f"m{joining}"]
        joiner.kill()
        joiner.log.unlink()
        joiner.start()
        wait_for_words(joiner, "and voting")
        with congested(joining, 0.3):
            wait_for_words(joiner, "and voting", "published local member" if control else "elected leader")
            leader.kill()
        began = time.monotonic()
        cluster.get(batch)
        waits.append(round(time.monotonic() - began, 1))
        if waits[-1] >= STALL_SECONDS:
            break
        leader.start()
    return max(waits) < STALL_SECONDS, f"after each death, a read took {waits} s"


@case
@needs_root
def etcds_leader_gives_way_though_its_guard_notices_congestion_late(control: bool) -> Verdict:
    """The leader's packets wait for 0.7 s, and in the control for 0.1 s. Its guard is paused for the first 6 s."""
    cluster = start_members().start(NO_WORKERS, workers=0)
    for number in rounds(control):
        wait_for_members(cluster)
        slow = etcd_leader()
        guard = cluster.nodes[f"m{slow}"].child
        guard.send_signal(signal.SIGSTOP)
        with congested(slow, 0.1 if control else 0.7):
            time.sleep(6)  # A guard remembers an heir for 5 s.
            guard.send_signal(signal.SIGCONT)
            if not until(lambda slow=slow: any(map(leads, {0, 1, 2} - {slow})), 15):
                return False, f"in round {number + 1}, no other member leads 15 s after the guard went on"
    return True, "another member came to lead in every round"


@case
def the_status_names_a_member_that_has_just_been_paused(control: bool) -> Verdict:
    """The control kills that member instead."""
    cluster = Cluster(members=3).start(NO_WORKERS, workers=0)
    member, address = cluster.nodes["m2"], cluster.members[2].split("/")[0]

    def is_named() -> bool:
        return address in str(cluster.status()["problems"])

    for number in rounds(control):
        wait_for_members(cluster)
        wait_for("the status to show every member as working", lambda: not is_named())
        if control:
            member.kill()
        else:
            os.killpg(member.child.pid, signal.SIGSTOP)
        time.sleep(1)
        if not is_named():
            return False, f"in round {number + 1}, a status that is asked for a second later does not name that member"
        member.kill()
        member.start()
    return True, "the status named that member in every round"
