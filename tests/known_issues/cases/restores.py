"""Restores that lack a source, or get one late."""

from pathlib import Path

from rig import Cluster, fixed, need, run, wait_for


@fixed
def a_restore_from_nothing_serves_the_coordinators_second_copies(control: bool) -> tuple[bool, str]:
    """The members' disks and the archive are lost. The control has a backup from before the first batch."""
    cluster = Cluster(members=3).start("--keep-outcomes 1")
    run(f"tutti ledger backup {cluster.ledger} --out backup")
    body = cluster.generate()
    proofs = [cluster.prove(body) for _ in range(66)]
    wait_for("a second copy", lambda: list(Path("c0/pruned-outcomes").glob("*/outcomes/*")))
    for name in ("c0", "m0", "m1", "m2"):
        cluster.nodes[name].kill()
    run("rm -r m0 m1 m2 archive")
    for name in ("m0", "m1", "m2"):
        cluster.nodes[name].start()
    source = "--from backup" if control else ""
    run(f"tutti ledger restore {cluster.ledger} {source} --last-id 66 --archive archive --new-archive")
    cluster.nodes["c0"].start()
    found = cluster.get("/v1/batches/64")
    return found == proofs[63], f"batch 64 reads as {found['state']}"


@fixed
def a_lost_id_says_so_at_once_and_keeps_its_cancel_when_its_batch_turns_up(control: bool) -> tuple[bool, str]:
    """Batch 1 waits throughout. The control has no cancel, and so gets a proof."""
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
    return lost.get("lost", False) and (state == "published") == control, f"batch 2 read as {lost}, and is {state}"
