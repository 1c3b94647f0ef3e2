"""What a backup carries into a restored ledger, and what it does not."""

from pathlib import Path

from bucket import Bucket
from rig import PATIENCE, Cluster, attempt, case, fixed, need, run, wait_for


def without_archive() -> Cluster:
    cluster = Cluster()
    cluster.archive = None
    return cluster.start("--workers-needed 0", workers=0)


@fixed
def a_batch_whose_body_a_backup_lacks_is_saved_when_it_is_sent_again(control: bool) -> tuple[bool, str]:
    """The ledger's file goes back to when the batch waited. The control sends the batch with a new key."""
    cluster = without_archive()
    coordinator, body = cluster.nodes["c0"], cluster.generate()
    need(cluster.insist("POST", "/v1/batches", body, key="first").code == 202, "the batch is not saved")
    coordinator.stop()
    run("cp c0/ledger.redb old")
    coordinator.start()
    need(cluster.insist("POST", "/v1/batches/1/cancel").code == 200, "the batch is not cancelled")
    need(cluster.outcome(1), "the batch has no outcome")
    coordinator.stop()
    run("mv old c0/ledger.redb && rm -rf c0/bodies/*")
    coordinator.start()
    wait_for("the halt", lambda: not coordinator.runs())
    run(f"tutti ledger backup --out backup {cluster.ledger}")
    run(f"tutti ledger restore --from backup --last-id 1 {cluster.ledger}")
    coordinator.start()
    need(cluster.outcome(1).get("lost"), "the batch does not show as lost")
    answer = cluster.insist("POST", "/v1/batches", body, key="second" if control else "first")
    return answer.body.get("batch_id") == 2, f"sent again, it gets {answer}"


@fixed
def a_restore_that_was_cut_short_gives_up_the_lost_archive_when_it_is_repeated(control: bool) -> tuple[bool, str]:
    """A restore with no archive leaves what one with `--new-archive` does before its last step. The control has none."""
    cluster = Cluster().start("--workers-needed 0", workers=0)
    coordinator, restore = cluster.nodes["c0"], f"tutti ledger restore --from backup --last-id 1 {cluster.ledger}"
    cluster.save()
    coordinator.stop()
    run(f"tutti ledger backup --out backup {cluster.ledger} && rm -r c0 archive")
    if not control:
        run(restore)
    attempt(f"{restore} --archive archive --new-archive")
    coordinator.start()
    answer = cluster.submit()
    coordinator.stop()
    # Once the new archive is in use, a repeat must not give that one up too.
    attempt(f"rm -r archive; {restore} --archive archive --new-archive")
    is_kept = "has had an archive" in attempt(f"tutti ledger init {cluster.ledger} --archive archive").said
    return answer.code == 202 and is_kept, f"a batch gets {answer}, and the new archive is still expected: {is_kept}"


@fixed
def a_backup_keeps_the_cancel_of_a_lost_id(control: bool) -> tuple[bool, str]:
    """Batch 1 waits throughout. The archive goes back to before the cancel, except in the control."""
    cluster = Cluster().start("--workers-needed 0", workers=0)
    coordinator, restore = cluster.nodes["c0"], f"tutti ledger restore {cluster.ledger} --archive archive --last-id 2"
    cluster.save()
    coordinator.stop()
    run("cp -a archive behind")
    coordinator.start()
    cluster.save()
    coordinator.stop()
    run(f"tutti ledger backup {cluster.ledger} --out late && rm -r c0 archive && cp -a behind archive && {restore}")
    coordinator.start()
    need(cluster.insist("POST", "/v1/batches/2/cancel").code == 410, "the cancel is not answered with 410")
    coordinator.stop()
    run(f"tutti ledger backup {cluster.ledger} --out cancelled && rm -r c0")
    if not control:
        run("rm -r archive && mv behind archive")
    run(f"{restore} --from cancelled && {restore} --from late")
    coordinator.start()
    cluster.start_worker("w0")
    state = need(cluster.outcome(2), "batch 2 has no outcome")["state"]
    return state == "failed", f"batch 2 is {state}"


@case
def with_no_archive_a_batch_that_has_shown_as_lost_gets_no_new_proof(control: bool) -> tuple[bool, str]:
    """A second restore goes on from a copy in which the batch waits. In the control, it has the first one's result."""
    cluster = without_archive()
    coordinator, backup = cluster.nodes["c0"], f"tutti ledger backup {cluster.ledger} --out"
    restore = f"rm c0/ledger.redb && tutti ledger restore {cluster.ledger} --last-id 1 --from"
    coordinator.stop()
    run(f"{backup} early")
    coordinator.start()
    cluster.save()
    coordinator.stop()
    run(f"{backup} late && {restore} early")
    coordinator.start()
    need(cluster.outcome(1).get("lost"), "the batch does not show as lost")
    coordinator.stop()
    run(f"{backup} restored && {restore} {'restored' if control else 'late'}")
    coordinator.start()
    cluster.start_worker("w0")
    state = need(cluster.outcome(1), "the batch has no outcome")["state"]
    return state == "failed", f"the batch is {state}"


@fixed
def a_replay_keeps_a_lone_coordinators_only_sound_copy_of_a_body(control: bool) -> tuple[bool, str]:
    """The ledger's file is lost, and its folder of bodies is not. The archive loses the body, except in the control."""
    cluster = Cluster().start("--workers-needed 0", workers=0)
    coordinator, body = cluster.nodes["c0"], cluster.generate()

    def has_body() -> bool:
        return any(body in file.read_bytes() for file in Path("c0/bodies").rglob("*") if file.is_file())

    cluster.save(body)
    coordinator.stop()
    need(has_body(), "the coordinator has no file of the body")
    run("rm c0/ledger.redb")
    if not control:
        run("find archive/*/bodies -type f -delete")
    run(f"tutti ledger restore --archive archive {cluster.ledger}")
    if not has_body():
        return False, "the coordinator no longer has the body"
    coordinator.start()
    cluster.start_worker("w0")
    state = cluster.outcome(1).get("state")
    return state == "published", f"the batch is {state}"


@fixed
def a_ledger_that_has_had_no_leader_does_not_deny_the_queue_default(control: bool) -> tuple[bool, str]:
    """No term begins while the archive takes no write. In the control it takes them all."""
    bucket = Bucket()
    cluster = Cluster(bucket=bucket)
    run(f"tutti ledger restore --last-id 2 {cluster.ledger}")
    body, bucket.fault = cluster.generate(), lambda verb, _: verb == "PUT" and not control
    cluster.start_coordinator(0, "--workers 1 --workers-needed 0")
    wait_for("the start", lambda: " serving " in cluster.nodes["c0"].said())
    early = cluster.call("POST", "/v1/batches", body, key="first", seconds=PATIENCE)
    bucket.fault = lambda *_: False
    later = cluster.insist("POST", "/v1/batches", body, key="first")
    return early.code in (202, 503) and later.body.get("batch_id") == 3, f"an upload gets {early}, and then {later}"
