"""A ledger member's old copy that has what nothing else has."""

import shutil
from pathlib import Path

from rig import Cluster, attempt, case, need, wait_for


@case
def a_returning_member_keeps_the_last_copy_of_pruned_outcomes(control: bool) -> tuple[bool, str]:
    """The archive and the coordinator's disk are lost while the member is down, except in the control."""
    cluster = Cluster(members=3).start("--keep-outcomes 2 --backlog-max 100 --workers-needed 0")
    coordinator, member, body = cluster.nodes["c0"], cluster.nodes["m2"], cluster.generate()
    proof = cluster.prove(body)["proof"]

    def insist(command: str) -> None:
        wait_for(f"`{command}` to work", lambda: attempt(f"tutti ledger {command} {cluster.ledger}").code == 0)

    def is_in_ledger() -> bool:
        Path("backup").unlink(missing_ok=True)
        insist("backup --out backup")
        return proof[2:42].encode() in Path("backup").read_bytes()

    # No write is under way when the member stops, since a copy that ends in one is kept.
    coordinator.stop()
    insist("status")
    need(is_in_ledger(), "a backup does not show the proof")
    member.stop()
    coordinator.start()
    need(cluster.outcome(max(cluster.save(body) for _ in range(67))), "the later batches have no outcomes")
    wait_for("the pruning", lambda: not is_in_ledger())
    coordinator.stop()
    if not control:
        shutil.rmtree("c0")
        shutil.rmtree("archive")
    member.start()
    insist("status")
    wait_for("the old copy to be settled", lambda: not Path("m2/previous").exists())
    if not control:
        insist("init --new-archive --archive archive")
    coordinator.start()
    answer, is_kept = cluster.insist("GET", "/v1/batches/1"), Path("m2/set-aside").exists()
    return answer.body.get("proof") == proof or is_kept, f"batch 1 gets {answer}, and a copy is set aside: {is_kept}"
