"""An archive that fails, is slow, or has lost a body."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bucket import Bucket, error
from rig import NO_WORKERS, PATIENCE, Cluster, fixed, need, ruin, run, wait_for


@fixed
def a_repeat_brings_back_a_lost_body_while_a_mirror_is_down(control):
    """Every copy of the body is ruined. In the control all coordinators are up."""
    cluster = Cluster(coordinators=3).start(NO_WORKERS, workers=0)
    upload = ("POST", "/v1/batches", cluster.generate())
    need(cluster.insist(*upload, key="first").code == 202, "the batch is not saved")
    wait_for("each mirror's copy", lambda: all(list(Path(f"c{k}").glob("chain/bodies/*/0*")) for k in range(3)))
    for node in cluster.coordinators():
        node.kill()
    ruin(Path().glob("*/chain/bodies/*/0*"))
    for node in cluster.coordinators()[: 2 + control]:
        node.start()
    cluster.start_worker("w0")
    cluster.save()
    answer = cluster.insist(*upload, key="first", seconds=20)
    outcome = cluster.outcome(1, seconds=20 if answer.code == 202 else 0)
    return outcome.get("state") == "published", f"the repeat gets {answer}, and the outcome is {outcome.get('state')}"


@fixed
def a_lone_coordinators_only_sound_copy_of_a_body_is_kept(control):
    """Its mirror loses the log, and keeps the body. The archive loses the body, except in the control."""
    cluster = Cluster().start(NO_WORKERS, workers=0)
    cluster.save()
    cluster.nodes["c0"].stop()
    run("rm -rf c0/chain/log c0/cache.redb" + ("" if control else " archive/chain/bodies"))
    cluster.nodes["c0"].start()
    cluster.start_worker("w0")
    state = cluster.outcome(1).get("state")
    return state == "published", f"the batch is {state}"


@fixed
def one_bad_bit_in_each_object_of_the_last_copy_loses_nothing(control):
    """The mirror is lost, with one batch proven and one waiting. The control damages nothing."""
    cluster = Cluster().start(NO_WORKERS)
    proof = cluster.prove()["proof"]
    cluster.nodes["w0"].kill()
    cluster.save()
    cluster.destroy("c0")
    for file in [] if control else filter(Path.is_file, Path("archive").rglob("*")):
        if damaged := bytearray(file.read_bytes()):
            damaged[len(damaged) // 2] ^= 1
            file.write_bytes(damaged)
    for node in cluster.nodes.values():
        node.start()
    first, second = cluster.outcome(1), cluster.outcome(2)
    return first.get("proof") == proof and "proof" in second, f"they are {first.get('state')} and {second.get('state')}"


def outlasts_unreadable_entries(cluster, body):
    """Starts the coordinator, and has one term save and prove two batches."""
    cluster.nodes["c0"].start()
    epoch = cluster.status()["epoch"]
    cluster.prove(body)
    cluster.prove(body)
    return cluster.status()["epoch"] == epoch, f"the epoch went from {epoch} to {cluster.status()['epoch']}"


@fixed
def a_new_leader_saves_though_many_old_entries_cannot_be_read(control):
    """A broken link under each of twelve names stands for an error of the disk. The control has one."""
    cluster = Cluster().start()
    body = cluster.generate()
    for _ in range(10):
        cluster.prove(body)
    cluster.nodes["c0"].stop()
    for entry in sorted(Path("archive").glob("chain/log/*/*"))[3 : 4 if control else 15]:
        entry.unlink()
        entry.symlink_to("nowhere")
    return outlasts_unreadable_entries(cluster, body)


@fixed
def old_entries_that_give_500_end_no_term(control):
    """A bucket fails every read of twelve old entries in a row, or in the control of one."""
    bucket = Bucket()
    cluster = Cluster(bucket=bucket).start()
    body = cluster.generate()
    for _ in range(12):
        cluster.prove(body)
    cluster.nodes["c0"].stop()
    unreadable = sorted(key for key in list(bucket.objects) if "/log/" in key)[5 : 6 if control else 17]
    bucket.refusal, bucket.fault = error(500, "InternalError"), lambda verb, key: verb == "GET" and key in unreadable
    return outlasts_unreadable_entries(cluster, body)


@fixed
def a_ledger_that_has_had_no_leader_does_not_deny_the_queue_default(control):
    """No term begins while the archive takes no write. In the control it takes them all."""
    bucket = Bucket()
    cluster = Cluster(bucket=bucket)
    cluster.start_ledger("--last-id 2")
    body, bucket.fault = cluster.generate(), lambda verb, _: verb == "PUT" and not control
    cluster.start_coordinator(0, f"--workers 1 {NO_WORKERS}")
    wait_for("the start", lambda: " serving " in cluster.nodes["c0"].said())
    early = cluster.call("POST", "/v1/batches", body, key="first", seconds=PATIENCE)
    bucket.fault = lambda *_: False
    later = cluster.insist("POST", "/v1/batches", body, key="first")
    return early.code in (202, 503) and later.body.get("batch_id") == 3, f"an upload gets {early}, and then {later}"


@fixed
def uploads_are_refused_while_the_archive_fails_every_write(control):
    """Each coordinator gets two, a second apart."""
    bucket = Bucket()
    cluster = Cluster(coordinators=3, bucket=bucket).start(NO_WORKERS, workers=0)
    body = cluster.generate()
    wait_for("every coordinator", lambda: all(cluster.call("GET", "/readyz", k=k).code == 200 for k in range(3)))
    bucket.refusal, bucket.fault = error(500, "InternalError"), lambda verb, _: verb == "PUT" and not control

    def send(number):
        time.sleep(number)
        return cluster.call("POST", "/v1/batches", body, k=number % 3, seconds=PATIENCE).code

    with ThreadPoolExecutor(6) as pool:
        codes = list(pool.map(send, range(6)))
    bucket.fault = lambda *_: False
    cluster.save(body)
    return set(codes) == {202 if control else 503}, f"six uploads get {codes}"


@fixed
def an_upload_that_a_dead_leader_has_not_saved_is_refused_though_the_archive_fails(control):
    """The leader dies while it writes the body. In the control the archive then works."""
    bucket = Bucket()
    cluster = Cluster(coordinators=3, bucket=bucket).start(NO_WORKERS, workers=0)
    body = cluster.generate()
    wait_for("every coordinator", lambda: all(cluster.call("GET", "/readyz", k=k).code == 200 for k in range(3)))
    leader = cluster.leader()

    def kill_the_leader(verb, key):
        if verb == "PUT" and "/bodies/" in key:
            with bucket.lock:
                cluster.nodes[f"c{leader}"].kill()
            return not control
        return False

    bucket.fault = kill_the_leader
    answer = cluster.call("POST", "/v1/batches", body, k=(leader + 1) % 3, seconds=PATIENCE)
    need(not cluster.nodes[f"c{leader}"].runs(), "the leader has not died")
    return answer.code == (202 if control else 503), f"the upload gets {answer}"


@fixed
def an_upload_does_not_wait_for_those_whose_clients_gave_up(control):
    """Twenty clients give up while they wait behind a slow save. The control has one."""
    bucket, is_saving, may_save = Bucket(), threading.Event(), threading.Event()
    cluster = Cluster(bucket=bucket).start("--workers-needed 0 --backlog-max 1000", workers=0)
    upload = ("POST", "/v1/batches", cluster.generate())

    def hold_bodies(verb, key):
        if verb == "PUT" and "/bodies/" in key:
            is_saving.set()
            may_save.wait()
            time.sleep(0.3)

    bucket.fault = hold_bodies
    with ThreadPoolExecutor(21) as pool:
        pool.submit(cluster.call, *upload, seconds=PATIENCE)
        wait_for("the slow save", is_saving.is_set)
        list(pool.map(lambda _: cluster.call(*upload, seconds=3), range(1 if control else 20)))
        may_save.set()
    ahead = cluster.save(upload[2]) - 2
    return ahead <= 1, f"the next upload has waited for the saves of {ahead} that were given up"
