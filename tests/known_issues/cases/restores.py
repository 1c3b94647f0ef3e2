"""Restores that lack a source, or get one late."""

from collections.abc import Callable
from pathlib import Path

from bucket import Bucket, error
from cases.second_ledgers import restore
from rig import PATIENCE, Cluster, attempt, case, fixed, need, run, until, wait_for


@fixed
def a_lost_id_keeps_its_cancel_when_its_batch_turns_up(control: bool) -> tuple[bool, str]:
    """Batch 1 waits throughout, so id 2 must not yet read as lost. The control has no cancel, and so gets a proof."""
    cluster = Cluster().start("--workers-needed 0", workers=0)
    coordinator, command = cluster.nodes["c0"], f"tutti ledger restore {cluster.ledger} --archive archive --last-id 2"
    cluster.save()
    coordinator.stop()
    run("cp -a archive behind")
    coordinator.start()
    cluster.save()
    coordinator.stop()
    run(f"tutti ledger backup {cluster.ledger} --out backup && rm -r c0 archive && mv behind archive && {command}")
    coordinator.start()
    lost = cluster.get("/v1/batches/2")
    if not control:
        need(cluster.insist("POST", "/v1/batches/2/cancel").code == 410, "the cancel is not answered with 410")
    coordinator.stop()
    run(f"{command} --from backup")
    coordinator.start()
    cluster.start_worker("w0")
    state = cluster.outcome(2).get("state")
    return "lost" not in lost and (state == "published") == control, f"batch 2 read as {lost}, and is {state}"


def outlasts_unreadable_entries(cluster: Cluster, body: bytes, count_states: Callable[[], int]) -> tuple[bool, str]:
    """Starts the coordinator, and has it save a batch before and after the new state that mends its log."""
    coordinator, states = cluster.nodes["c0"], count_states()
    coordinator.log.write_text("")
    coordinator.start()

    def has_ended() -> bool:
        return "the term is over" in coordinator.said()

    def save() -> bool:
        return bool(until(lambda: has_ended() or cluster.submit(body, seconds=0).code == 202, PATIENCE))

    saves = save() and until(lambda: has_ended() or count_states() != states, PATIENCE) and save()
    return bool(saves) and not has_ended(), f"a term has ended: {has_ended()}"


@fixed
def a_new_leader_saves_though_many_old_entries_cannot_be_read(control: bool) -> tuple[bool, str]:
    """A folder under each of twelve names stands for an error of the disk. The control has one."""
    cluster = Cluster().start()
    body = cluster.generate()
    for _ in range(10):
        cluster.prove(body)
    cluster.nodes["c0"].stop()
    for entry in sorted(Path("archive").glob("*/log/*"))[3 : 4 if control else 15]:
        entry.unlink()
        entry.mkdir()
    return outlasts_unreadable_entries(cluster, body, lambda: len(list(Path("archive").glob("*/states/*"))))


@fixed
def old_entries_that_give_500_end_no_term(control: bool) -> tuple[bool, str]:
    """A bucket fails every read of twelve old entries in a row, or in the control of one."""
    bucket = Bucket()
    cluster = Cluster(bucket=bucket).start()
    body = cluster.generate()
    for _ in range(12):
        cluster.prove(body)
    cluster.nodes["c0"].stop()
    unreadable = sorted(key for key in list(bucket.objects) if "/log/" in key)[5 : 6 if control else 17]
    bucket.refusal, bucket.fault = error(500, "InternalError"), lambda verb, key: verb == "GET" and key in unreadable
    return outlasts_unreadable_entries(cluster, body, lambda: sum("/states/" in key for key in list(bucket.objects)))


@case
def a_disk_that_is_put_back_after_a_restore_gives_its_batchs_seed(control: bool) -> tuple[bool, str]:
    """Only one member's old disk has the body and the seed of batch 1. In the control the archive has them too."""
    cluster = Cluster(members=3).start("--workers-needed 0", workers=0)
    cluster.save()
    wait_for("the third copy of the body", lambda: list(Path("m2").glob("**/body.*")))
    for node in cluster.nodes.values():
        node.kill()
    run("mv m2 away && rm -r m0 m1" + ("" if control else " archive/*/bodies/*"))
    for name in "m0", "m1", "m2":
        cluster.nodes[name].start()
    restore(cluster, "--archive archive --last-id 1")
    wait_for("three members", lambda: attempt(f"tutti ledger init {cluster.ledger} --archive archive").code == 0)
    cluster.nodes["m2"].stop()
    run("rm -r m2 && mv away m2")
    for name in "m2", "c0":
        cluster.nodes[name].start()
    cluster.start_worker("w0")
    outcome = need(cluster.outcome(1), "batch 1 gets no outcome")
    return outcome["state"] == "published", f"batch 1 is {outcome['state']}: {outcome.get('reason')}"
