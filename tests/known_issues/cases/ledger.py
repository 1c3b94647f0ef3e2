"""A ledger whose own files are damaged or not yet synced, or whose copies are full, slow, paused or down."""

import os
import shutil
import signal
import time
from pathlib import Path

from bucket import Bucket
from rig import NO_WORKERS, PATIENCE, Cluster, attempt, case, fixed, need, needs_root, ruin, run, until, wait_for

PAGE_BYTES = 4096


@fixed
def a_lone_coordinator_with_damaged_pages_in_its_cache_gives_no_wrong_answer(control):
    """Each leaf loses its entries under the running coordinator, except in the control. That coordinator then restarts."""
    cluster = Cluster().start(NO_WORKERS, workers=0)
    upload = ("POST", "/v1/batches", cluster.generate())
    need(cluster.insist(*upload, key="first").code == 202, "the batch is not saved")
    cluster.fill_a_pack()
    wait_for("the first pack to be in the cache", Path("c0/cache.redb").exists)
    with Path("c0/cache.redb").open("r+b", buffering=0) as file:
        pages = file.read()
        for at in range(PAGE_BYTES, len(pages), PAGE_BYTES):
            if pages[at] == 1 and not control:
                file.seek(at + 2)
                file.write(bytes(2))
    read, repeat = cluster.call("GET", "/v1/batches/1"), cluster.call(*upload, key="first")
    if any(answer.code != 503 and answer.body.get("batch_id") != 1 for answer in (read, repeat)):
        return False, f"a read gets {read}, and a repeat {repeat}"
    cluster.nodes["c0"].restart()
    cluster.start_worker("w0")
    ids = [cluster.insist(*upload, key=key).body.get("batch_id") for key in ["first", "second"]]
    state = cluster.outcome(1).get("state")
    return ids == [1, 2] and state == "published", f"after the restart, the ids are {ids}, and batch 1 is {state}"


@fixed
@needs_root
def folders_that_were_just_copied_are_synced_before_a_batch_is_saved(control):
    """A coordinator starts from copies of its mirror and its archive, under strace. The control looks only at new entries."""
    cluster = Cluster().start(NO_WORKERS, workers=0)
    cluster.save()
    cluster.nodes["c0"].kill()
    run("for folder in c0 archive; do mv $folder old && cp -a old $folder && rm -r old; done")
    bodies = need(list(Path().glob("*/chain/bodies/*/*")), "there is no body")
    Path("traced").mkdir()
    trace = f"strace -f -qq -y --seccomp-bpf --trace=fsync,fdatasync,syncfs -o {Path.cwd()}/syncs"
    Path("traced/tutti").write_text(f'#!/bin/sh\nexec {trace} {shutil.which("tutti")} "$@"\n')
    Path("traced/tutti").chmod(0o700)
    cluster.nodes["c0"].env = {"PATH": f"{Path.cwd()}/traced:{os.environ['PATH']}"}
    cluster.nodes["c0"].start()
    cluster.save()
    wait_for("a sync of the log", lambda: "chain/log" in Path("syncs").read_text())
    syncs = Path("syncs").read_text().splitlines()

    def is_synced(body):
        return any(str(body) in line or "syncfs(" in line and f"/{body.parts[0]}" in line for line in syncs)

    unsynced = [str(body.parent) for body in bodies if not control and not is_synced(body)]
    return not unsynced, f"copied files in these folders were not synced: {unsynced}"


@fixed
def the_status_shows_a_member_that_has_just_been_paused(control):
    """The status is asked for a second later, three times over. The control kills that member instead."""
    cluster = Cluster(members=3).start(NO_WORKERS, workers=0)
    member = cluster.nodes["m2"]

    def shown():
        return cluster.status()["ledger"][2]

    for _ in range(3):
        wait_for("the member to work", lambda: shown()["works"])
        member.signal(signal.SIGKILL if control else signal.SIGSTOP)
        time.sleep(1)
        if (seen := shown())["works"] and (seen["silent_ms"] or 0) < 1000:
            return False, f"the status shows {seen}"
        member.kill()
        member.start()
    return True, "the status showed the member's silence in every round"


@fixed
def an_archive_whose_every_file_is_ruined_is_filled_again(control):
    """The control deletes those files instead."""
    cluster = Cluster().start(NO_WORKERS, workers=0)
    cluster.save()
    cluster.nodes["c0"].kill()
    run("rm -r archive/chain") if control else ruin(Path("archive").rglob("*"))
    init = attempt("tutti ledger init --new-archive --archive archive --data-dir c0")
    if init.code:
        return False, init.said
    cluster.destroy("c0")
    cluster.nodes["c0"].start()
    return (batch_id := cluster.save()) == 2, f"the next id is {batch_id}"


@case
def a_member_restarts_while_another_of_three_is_dead(control):
    """In the control the dead member is started again too."""
    cluster = Cluster(members=3).start(NO_WORKERS, workers=0)
    for name in ["m0", "m1"]:
        cluster.nodes[name].kill()
    for name in ["m0", "m1"] if control else ["m1"]:
        cluster.nodes[name].start()
    answer = cluster.submit(seconds=PATIENCE if control else 8)
    return answer.code == 202, f"a batch gets {answer}"


@case
@needs_root
def a_batch_is_published_though_another_program_has_filled_the_archives_disk(control):
    """In the control that program leaves a megabyte."""
    run("mkdir archive && mount -t tmpfs -o size=256M none archive")
    cluster = Cluster().start(NO_WORKERS, workers=0)
    batch_id = cluster.save()
    attempt("cat /dev/zero > archive/filler")
    if control:
        run("truncate --size=-1M archive/filler")
    cluster.start_worker("w0")
    outcome = cluster.outcome(batch_id, seconds=PATIENCE if control else 8)
    return outcome.get("state") == "published", f"its outcome is {outcome}"


@case
def an_archive_whose_reads_turn_slow_never_counts_as_down(control):
    """Each read takes 6 s from one moment on, except in the control."""
    bucket = Bucket()
    cluster = Cluster(bucket=bucket).start()
    bucket.fault = lambda verb, _key: time.sleep(6 if verb == "GET" and not control else 0)
    answer = cluster.call("GET", "/v1/batches/1", seconds=PATIENCE)
    return answer.code == 404, f"a read of an id that was not given out gets {answer}"


@case
def a_lost_id_is_served_while_the_archive_is_down(control):
    """The control leaves the archive in its place."""
    cluster = Cluster()
    cluster.start_ledger("--last-id 1")
    cluster.start(NO_WORKERS, workers=0)
    need(cluster.outcome(1).get("lost"), "the id does not show as lost")
    if not control:
        run("mv archive away")
    answer = cluster.insist("GET", "/v1/batches/1", seconds=PATIENCE if control else 3)
    return answer.code == 200, f"a read gets {answer}"


@case
def a_coordinator_that_starts_at_a_hung_mark_answers_or_exits(control: bool) -> tuple[bool, str]:
    """A pipe that nobody reads stands for the mount, and hangs the start's trial write. The control has no pipe."""
    cluster = Cluster()
    cluster.start_ledger()
    Path("marks").mkdir()
    if not control:
        os.mkfifo("marks/mark.probe")
    node = cluster.start_coordinator(0, f"{NO_WORKERS} --workers 1 --mark-file marks/mark")

    def has_ended() -> bool:
        return not node.runs() or cluster.call("GET", "/readyz").code != 0

    return bool(until(has_ended, PATIENCE if control else 20)), f"the coordinator said: {node.said()[-300:]!r}"
