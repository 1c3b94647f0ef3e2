"""Restores that lack a source, or get one late."""

from pathlib import Path

from rig import Cluster, fixed, need, run


@fixed
def a_lost_id_keeps_its_cancel_when_its_batch_turns_up(control: bool) -> tuple[bool, str]:
    """Batch 1 waits throughout, so id 2 must not yet read as lost. The control has no cancel, and so gets a proof."""
    cluster = Cluster().start("--workers-needed 0", workers=0)
    coordinator, restore = cluster.nodes["c0"], f"tutti ledger restore {cluster.ledger} --archive archive --last-id 2"
    cluster.save()
    coordinator.stop()
    run("cp -a archive behind")
    coordinator.start()
    cluster.save()
    coordinator.stop()
    run(f"tutti ledger backup {cluster.ledger} --out backup && rm -r c0 archive && mv behind archive && {restore}")
    coordinator.start()
    lost = cluster.get("/v1/batches/2")
    if not control:
        need(cluster.insist("POST", "/v1/batches/2/cancel").code == 410, "the cancel is not answered with 410")
    coordinator.stop()
    run(f"{restore} --from backup")
    coordinator.start()
    cluster.start_worker("w0")
    state = cluster.outcome(2).get("state")
    return "lost" not in lost and (state == "published") == control, f"batch 2 read as {lost}, and is {state}"


@fixed
def a_new_leader_saves_though_many_old_entries_cannot_be_read(control: bool) -> tuple[bool, str]:
    """A folder under each of twelve names stands for an error of the disk. The control has none."""
    cluster = Cluster().start()
    body = cluster.generate()
    for _ in range(10):
        cluster.prove(body)
    cluster.nodes["c0"].stop()
    for entry in [] if control else sorted(Path("archive").glob("*/log/*"))[3:15]:
        entry.unlink()
        entry.mkdir()
    cluster.nodes["c0"].start()
    answer = cluster.submit(body, seconds=60)
    return answer.code == 202, f"a batch gets {answer}"
