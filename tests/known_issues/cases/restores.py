"""Restores that lack a source, or get one late."""

import json
from pathlib import Path

from rig import NO_WORKERS, Cluster, fixed, need, run, until, wait_for

RESTORE = "restore --yes --waiting prove"


def lose_everything(cluster: Cluster) -> None:
    cluster.destroy("c0")
    run("rm -r archive")


@fixed
def a_batch_whose_body_a_backup_lacks_is_saved_when_it_is_sent_again(control):
    """The backup has the batch waiting, and has lost its body. The control sends the batch with a new key."""
    cluster = Cluster().start(NO_WORKERS, workers=0)
    upload = ("POST", "/v1/batches", cluster.generate())
    need(cluster.insist(*upload, key="first").code == 202, "the batch is not saved")
    cluster.operate("backup --out backup")
    lose_everything(cluster)
    run("rm -r backup/chain/bodies")
    cluster.operate("restore --yes --waiting lose --from backup --last-id 1")
    cluster.nodes["c0"].start()
    need(cluster.outcome(1).get("lost"), "the batch does not show as lost")
    answer = cluster.insist(*upload, key="second" if control else "first")
    return answer.body.get("batch_id") == 2, f"sent again, it gets {answer}"


@fixed
def a_batch_that_has_shown_as_lost_gets_no_new_proof_from_a_second_restore(control):
    """The second restore is given a backup in which the batch waits. In the control, it has the first one's result."""
    cluster = Cluster().start(NO_WORKERS, workers=0)
    coordinator = cluster.nodes["c0"]
    cluster.operate("backup --out early")
    cluster.save()
    cluster.operate("backup --out late")
    lose_everything(cluster)
    cluster.operate(f"{RESTORE} --last-id 1 --from early")
    coordinator.start()
    need(cluster.outcome(1).get("lost"), "the batch does not show as lost")
    cluster.operate("backup --out restored")
    coordinator.stop()
    cluster.operate(f"{RESTORE} --last-id 1 --from {'restored' if control else 'late'}")
    coordinator.start()
    cluster.start_worker("w0")
    cluster.prove()
    state = cluster.outcome(1)["state"]
    return state == "failed", f"the batch is {state}"


@fixed
def a_lost_id_behind_a_waiting_batch_is_not_proven_when_its_batch_turns_up(control):
    """A cancel and a repeat are told that id 2 is lost, except in the control. A backup in which it waits then turns up."""
    cluster = Cluster().start(NO_WORKERS, workers=0)
    cluster.save()
    cluster.operate("backup --out early")
    cluster.save(body := cluster.generate())
    cluster.operate("backup --out late")
    lose_everything(cluster)
    cluster.operate(f"{RESTORE} --last-id 2 --from early")
    cluster.nodes["c0"].start()
    requests = [] if control else [("POST", "/v1/batches/2/cancel"), ("PUT", "/v1/batches/2", body)]
    codes = [cluster.insist(*request).code for request in requests]
    cluster.operate("restore --yes --from late")
    cluster.start_worker("w0")
    cluster.prove()
    states = [cluster.outcome(batch_id)["state"] for batch_id in (1, 2)]
    return set(codes) <= {410} and states == ["published", "failed"], f"they get {codes}, and the batches are {states}"


@fixed
def a_published_batch_does_not_read_as_waiting_after_a_restore(control):
    """The restore has batch 1 waiting, and a later backup the proofs of 1 and 2. The control proves batch 1 first."""
    cluster = Cluster().start(NO_WORKERS, workers=0)
    cluster.save()
    cluster.operate("backup --out early")
    worker = cluster.start_worker("w0")
    proofs = [cluster.outcome(1)["proof"], cluster.prove()["proof"]]
    worker.kill()
    cluster.operate("backup --out late")
    lose_everything(cluster)
    cluster.operate(f"{RESTORE} --last-id 2 --from early")
    cluster.operate("restore --yes --from late")
    cluster.nodes["c0"].start()
    if control:
        worker.start()
        cluster.outcome(1)
    states = []
    until(lambda: states.append(cluster.get("/v1/batches/2")["state"]) or states[-1] == "published", 60)
    if not control:
        worker.start()
    are_back = [cluster.outcome(batch_id).get("proof") for batch_id in (1, 2)] == proofs
    return are_back and "accepted" not in states, f"batch 2 read as {set(states)}; both proofs are back: {are_back}"


@fixed
def a_disk_that_is_put_back_gives_a_waiting_batchs_body_and_seed(control):
    """Only one mirror's old disk has the body and the seed of batch 1. In the control the archive has them too."""
    cluster = Cluster(coordinators=3).start(NO_WORKERS, workers=0)
    cluster.save()
    wait_for("the third copy of the body", lambda: len(list(Path("c2").glob("chain/bodies/*/[0s]*"))) == 2)
    cluster.nodes["c2"].kill()
    cluster.destroy("c0", "c1")
    run("mv c2 away" + ("" if control else " && rm -r archive/chain/bodies"))
    for name in "c0", "c1":
        cluster.nodes[name].start()
    cluster.start_worker("w0")
    cluster.wait_ready(1)
    run("mv away c2")
    cluster.nodes["c2"].start()
    outcome = need(cluster.outcome(1), "batch 1 gets no outcome")
    return outcome["state"] == "published", f"batch 1 is {outcome['state']}: {outcome.get('reason')}"


@fixed
def a_returning_mirror_keeps_the_last_copy_of_old_outcomes(control):
    """It has the first only in a pack. The others go on without it. They and the archive are then lost, except in the control."""
    cluster = Cluster(coordinators=3).start()
    proof, body = cluster.prove()["proof"], cluster.generate()
    cluster.fill_a_pack()
    slots, packs = Path("c2/chain/log"), Path("c2/chain/packs")
    wait_for("a pack in place of its slots", lambda: any(packs.glob("*/*.entries")) and not any(slots.glob("*/*00??")))
    cluster.prove(body)
    need(cluster.insist("GET", "/v1/batches/2", k=2).code == 200, "the third coordinator has not caught up")
    cluster.nodes["c2"].stop()
    cluster.prove(body)
    for name in "c0", "c1":
        cluster.nodes[name].kill()
    if not control:
        run("rm -r c0 c1 archive")
    for node in cluster.coordinators():
        node.start()
    wait_for("the coordinators", lambda: all(cluster.call("GET", "/healthz", k=k).code == 200 for k in range(3)))
    if not control:
        cluster.operate(f"{RESTORE} --last-id 3")
    answer, next_id = cluster.insist("GET", "/v1/batches/1"), cluster.save(body)
    return answer.body.get("proof") == proof and next_id == 4, f"batch 1 gets {answer.code}, and the next id is {next_id}"


@fixed
def a_lost_batch_that_is_sent_again_is_told_its_lost_id(control):
    """It is sent twice more with its first key, once by `tutti submit`. The control has a new key, and must be told none."""
    cluster = Cluster().start(NO_WORKERS, workers=0)
    upload = ("POST", "/v1/batches", cluster.generate())
    need(cluster.insist(*upload, key="first").body == {"batch_id": 1}, "the batch is not saved")
    cluster.nodes["c0"].stop()
    cluster.operate("restore --yes --waiting lose --last-id 1")
    cluster.nodes["c0"].start()
    key, expected = ("second", {"batch_id": 2}) if control else ("first", {"batch_id": 2, "lost_batch_id": 1})
    answers = [cluster.insist(*upload, key=key).body]
    answers.append(json.loads(run(f"tutti submit batch --idempotency-key {key} {cluster.api}").out))
    return answers == [expected] * 2, f"sent again, it gets {answers}"


@fixed
def a_repeat_is_acknowledged_only_once_the_archive_has_the_body(control):
    """The archive loses the body of a waiting batch just before its repeat. The control leaves the body there."""
    cluster = Cluster().start(NO_WORKERS, workers=0)
    upload = ("POST", "/v1/batches", cluster.generate())
    need(cluster.insist(*upload, key="first").code == 202, "the batch is not saved")
    files = need([path for path in Path("archive/chain/bodies").rglob("*") if path.is_file()], "there is no body")
    for file in [] if control else files:
        file.unlink()
    answer = cluster.insist(*upload, key="first")
    lacking = [file for file in files if not file.is_file()]
    return answer.code == 202 and not lacking, f"the repeat gets {answer}, and the archive lacks {len(lacking)} files"


@fixed
def other_bytes_under_a_lost_batchs_key_are_told_no_lost_id(control):
    """The control sends the lost batch itself, with rewind, and must be told its id."""
    cluster = Cluster().start(NO_WORKERS, workers=0)
    lost = cluster.generate()
    need(cluster.insist("POST", "/v1/batches", lost, key="first").code == 202, "the batch is not saved")
    cluster.nodes["c0"].stop()
    cluster.operate("restore --yes --waiting lose --last-id 1")
    cluster.nodes["c0"].start()
    body, expected = (lost, {"batch_id": 2, "lost_batch_id": 1}) if control else (cluster.generate(), {"batch_id": 2})
    answers = [cluster.insist("POST", "/v1/batches?rewind=true", body, key="first").body for _ in range(2)]
    return answers == [expected] * 2, f"it gets {answers}"


@fixed
def a_restore_keeps_the_batch_that_was_acknowledged_as_the_only_mirror_was_lost(control):
    """Nothing has attested its entry yet. The control loses the mirror only after a later change."""
    cluster = Cluster().start(NO_WORKERS, workers=0)
    for _ in range(1 + control):
        need(cluster.insist("POST", "/v1/batches", cluster.generate()).code == 202, "the batch is not saved")
    cluster.destroy("c0")
    cluster.operate(f"{RESTORE} --last-id 2")
    cluster.nodes["c0"].start()
    batch = cluster.get("/v1/batches/1")
    return not batch.get("lost"), f"batch 1 is {batch}"
