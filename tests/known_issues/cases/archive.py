"""An archive that hangs, or comes back after an outage."""

import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bucket import Bucket, error
from rig import PATIENCE, Cluster, attempt, fixed, need, run, until, wait_for


@fixed
def a_folder_that_hung_for_long_catches_up_once_it_is_mounted_afresh(control):
    """A named pipe stands for the old mount, on which 64 calls never return. In the control only two do not."""
    cluster = Cluster(members=3).start("--serve-without-archive --workers-needed 0", workers=0)
    cluster.save()
    wait_for("the archive to be level", lambda: not cluster.is_archive_behind())
    os.mkfifo("pipe")
    os.open("pipe", os.O_RDWR)  # With a writer, a reader gets a descriptor before it hangs.
    wait_for("a copy", lambda: attempt("rm -rf sound && cp -a archive sound").code == 0)
    run("for entry in archive/ledger-*/log/*; do ln -f pipe $entry; done")

    def hung_calls():
        count = 0
        for descriptor in Path(f"/proc/{cluster.nodes['c0'].child.pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                count += descriptor.samefile("pipe")
        return count

    wait_for("the calls to hang", lambda: hung_calls() >= (2 if control else 64))
    run("mv archive hung && mv sound archive")
    cluster.save()
    has_caught_up = until(lambda: not cluster.is_archive_behind(), 20)
    return has_caught_up, f"with the sound folder back, the status names {cluster.status()['problems']}"


@fixed
def a_full_ledger_takes_batches_again_once_its_archive_is_mended(control):
    """The control restarts the coordinator too."""
    cluster = Cluster(members=3)
    cluster.start_members("--memory-mib 257")
    # These ids stand for the outcomes that other queues keep, so that the ledger fills sooner.
    restore = f"tutti ledger restore --last-id default=0 --last-id other=700 {cluster.ledger}"
    wait_for("a ledger", lambda: attempt(restore).code == 0)
    cluster.start("--serve-without-archive --keep-outcomes 2").prove(body := cluster.generate())
    archive = Path("archive")
    away = archive.rename("away")
    archive.touch()  # Every call to the archive fails.

    def is_full():
        return "ledger is full" in str(cluster.submit(body, seconds=0))

    def stays_full_when_idle():
        return cluster.outcome(cluster.status()["last_accepted"]) and not until(lambda: not is_full(), 5)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda _: wait_for("a full ledger", is_full), range(8)))
    wait_for("the last proof, and the pruning that follows it", stays_full_when_idle)
    archive.unlink()
    away.rename(archive)
    wait_for("the archive to catch up", lambda: not cluster.is_archive_behind())
    if control:
        cluster.nodes["c0"].restart()
    answer = cluster.submit(body, seconds=45)  # The control takes about 25 s.
    return answer.code == 202, f"after the archive has caught up, a batch gets {answer}"


@fixed
def an_archive_that_stalls_while_it_catches_up_is_served_without(control):
    """Each read of a body hangs until a new batch has had its answer. The control stalls only once it has caught up."""
    bucket, refusals = Bucket(), []
    cluster = Cluster(members=3, bucket=bucket)
    cluster.start("--serve-without-archive --workers-needed 0 --backlog-max 1000", workers=0)
    cluster.save(body := cluster.generate())
    bucket.fault = lambda *_: True
    cluster.save(body)
    wait_for("the archive to fall behind", cluster.is_archive_behind)

    def send_a_batch():
        if (answer := cluster.submit(body, seconds=14)).code != 202:
            refusals.append(str(answer))

    def hold_reads(verb, key):
        if verb == "GET" and "/bodies/" in key and not control:
            send_a_batch()

    bucket.fault = hold_reads
    wait_for("the catch-up", lambda: refusals or not cluster.is_archive_behind())
    if not refusals:
        bucket.fault = lambda *_: time.sleep(PATIENCE)
        send_a_batch()
    return not refusals, f"with the archive stalled, batches met these refusals: {refusals}"


@fixed
def a_repeat_brings_back_a_lost_body_while_a_member_is_down(control):
    """Every copy of the body is damaged. In the control all members are up."""
    cluster = Cluster(members=3).start("--workers-needed 0", workers=0)
    upload = ("POST", "/v1/batches", cluster.generate())
    need(cluster.insist(*upload, key="first").code == 202, "the batch is not saved")
    wait_for("each member's copy", lambda: all(list(Path(f"m{k}").glob("bodies/body.*")) for k in range(3)))
    cluster.nodes["c0"].kill()
    if not control:
        cluster.nodes["m2"].kill()
    for file in filter(Path.is_file, [*Path().glob("m?/bodies/body.*"), *Path().glob("archive/*/bodies/**/*")]):
        damaged = bytearray(file.read_bytes())
        damaged[len(damaged) // 2] ^= 1
        file.write_bytes(damaged)
    cluster.nodes["c0"].start()
    cluster.start_worker("w0")
    cluster.save()
    answer = cluster.insist(*upload, key="first", seconds=20)
    outcome = cluster.outcome(1, seconds=20 if answer.code == 202 else 0)
    return outcome.get("state") == "published", f"the repeat gets {answer}, and the outcome is {outcome.get('state')}"


@fixed
def uploads_are_refused_while_the_archive_fails_every_write(control):
    """The first upload's failure ends the term, while the later ones still wait for the archive."""
    bucket = Bucket()
    cluster = Cluster(coordinators=3, members=3, bucket=bucket).start("--workers-needed 0", workers=0)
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
    cluster = Cluster(coordinators=2, members=3, bucket=bucket).start("--workers-needed 0", workers=0)
    body = cluster.generate()
    wait_for("every coordinator", lambda: all(cluster.call("GET", "/readyz", k=k).code == 200 for k in range(2)))
    leader = int(cluster.status()["leader"].removeprefix("c"))

    def kill_the_leader(verb, key):
        if verb == "PUT" and "/bodies/default." in key:
            with bucket.lock:
                cluster.nodes[f"c{leader}"].kill()
            return not control
        return False

    bucket.fault = kill_the_leader
    answer = cluster.call("POST", "/v1/batches", body, k=1 - leader, seconds=PATIENCE)
    need(not cluster.nodes[f"c{leader}"].runs(), "the leader has not died")
    return answer.code == (202 if control else 503), f"the upload gets {answer}"


@fixed
def an_upload_does_not_wait_for_those_whose_clients_gave_up(control):
    """Twenty clients give up while they wait behind a slow save. The control has one."""
    bucket, is_saving, may_save = Bucket(), threading.Event(), threading.Event()
    cluster = Cluster(bucket=bucket).start("--workers-needed 0 --backlog-max 1000", workers=0)
    upload = ("POST", "/v1/batches", cluster.generate())

    def hold_bodies(verb, key):
        if verb == "PUT" and "/bodies/default." in key:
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
