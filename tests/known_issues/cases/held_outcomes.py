"""Outcomes that a restore holds back until an earlier batch is proven again."""

from pathlib import Path

from rig import Cluster, case, need, run, wait_for


def restore_without_the_first_outcome() -> tuple[Cluster, list[str]]:
    """Two batches are proven, and the first then waits again. Gives the cluster, whose worker is stopped, and both proofs."""
    cluster = Cluster().start("--workers-needed 0", workers=0)
    coordinator = cluster.nodes["c0"]
    cluster.save()
    coordinator.stop()
    run(f"tutti ledger backup --out backup {cluster.ledger}")
    coordinator.start()
    worker = cluster.start_worker("w0")
    proofs = [cluster.outcome(1)["proof"], cluster.prove()["proof"]]
    wait_for("the bodies to leave", lambda: not any(map(Path.is_file, Path("archive").glob("*/bodies/**/*"))))
    coordinator.kill()
    worker.kill()
    entries = [entry for entry in Path("archive").glob("*/log/*") if proofs[0].encode() in entry.read_bytes()]
    for entry in need(entries, "no entry has the first proof"):
        entry.write_text("damaged")
    run(f"rm -r c0 && tutti ledger restore --from backup --last-id 2 --archive archive {cluster.ledger}")
    coordinator.start()
    need(cluster.status()["last_published"] == 0, "the first batch does not wait")
    return cluster, proofs


@case
def a_published_batch_does_not_read_as_waiting_after_a_restore(control: bool) -> tuple[bool, str]:
    """In the control, the first batch is proven again before the reads."""
    cluster, proofs = restore_without_the_first_outcome()
    cluster.save()
    if control:
        cluster.nodes["w0"].start()
        need(cluster.outcome(3), "the batches are not proven")
    answer = cluster.insist("GET", "/v1/batches/2", seconds=15)
    if not control:
        cluster.nodes["w0"].start()
    need([cluster.outcome(batch_id).get("proof") for batch_id in (1, 2)] == proofs, "the proofs do not come back")
    return answer.body.get("state") != "accepted", f"the read of the published batch gets {answer}"
