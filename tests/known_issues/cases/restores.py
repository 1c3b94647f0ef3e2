"""Restores that lack a source, or get one late."""

from collections.abc import Callable
from pathlib import Path

from bucket import Bucket, error
from rig import PATIENCE, Cluster, fixed, need, run, until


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
