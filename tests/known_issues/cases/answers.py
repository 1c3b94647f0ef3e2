"""Statuses that mislead, and refusals from a cluster that could serve."""

import json
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bucket import Bucket, error
from rig import NO_WORKERS, PATIENCE, Cluster, attempt, case, circom, fixed, need, needs_root, run, until, wait_for

WIDE_CIRCUIT = """
template Wide(n) {
    signal input x[n];
    signal product[n];
    product[0] <== x[0];
    for (var i = 1; i < n; i++) product[i] <== product[i - 1] * x[i];
    signal output y <== product[n - 1];
}
component main = Wide(40000);
"""


def start_with_a_way_each() -> tuple[Cluster, list[Bucket]]:
    """Three coordinators, each with a way of its own to one bucket."""
    ways = [Bucket()]
    ways += [Bucket(ways[0]), Bucket(ways[0])]
    cluster = Cluster(coordinators=3, bucket=ways[0])
    cluster.start_ledger()
    for k, way in enumerate(ways):
        os.environ.update(way.env)
        cluster.start_coordinator(k, f"--workers 1 {NO_WORKERS}")
    cluster.wait_ready(0)
    return cluster, ways


def mend(ways: list[Bucket]) -> None:
    for way in ways:
        way.fault = lambda *_: False


@fixed
def a_standby_gives_the_status_though_the_leaders_archive_is_slow(control):
    """A batch is being saved. Each of the leader's calls takes 1.5 s. The control has no delay.

    A standby that its machine has stalled is rightly not ready for a moment. It still gives the status, with a problem in the
    words of the refusal. The slow archive must not cause that either, and would do so in more rounds than one.
    """
    (cluster, ways), unready_rounds = start_with_a_way_each(), []
    cluster.save(body := cluster.generate(), k=1)

    def refusal():
        before = cluster.status()
        leader = int(before["leader"].removeprefix("c"))
        ways[leader].fault = lambda *_: time.sleep(0 if control else 1.5)
        with ThreadPoolExecutor(16) as pool:
            upload, reads = pool.submit(cluster.submit, body, seconds=0), []
            while not upload.done():
                reads.append(pool.submit(cluster.call, "GET", "/v1/status", k=(leader + 1) % 3))
                time.sleep(0.5)
        mend(ways)
        if cluster.status()["epoch"] != before["epoch"]:
            return []
        answers = [read.result() for read in reads if "no leader answers" in str(read.result())]
        unready_rounds.extend([answer.body["problems"] for answer in answers if answer.code == 200][:1])
        return [str(answer) for answer in answers if answer.code != 200][:1] or unready_rounds[1:]

    refused = until(refusal, 30)
    return not refused, f"in one leader's term, the standby's status met these refusals: {refused}"


@fixed
def a_standby_waits_for_its_leader_while_its_own_archive_stalls(control: bool) -> tuple[object, str]:
    """A slow archive keeps a read with the leader, and the standby's calls then hang for 4 s, or in the control not at all.

    A read that had not yet found the leader is rightly refused, so there may be more rounds. The bug refuses every one.
    """
    (cluster, ways), answers = start_with_a_way_each(), []
    cluster.save(k=1)

    def is_answered() -> bool:
        standby = ((leader := cluster.leader()) + 1) % 3
        ways[leader].fault = lambda *_: time.sleep(1.5)
        with ThreadPoolExecutor() as pool:
            read = pool.submit(cluster.call, "GET", "/v1/status", k=standby, seconds=PATIENCE)
            time.sleep(0.5)
            mended_at = time.monotonic() + (0 if control else 4)
            ways[standby].fault = lambda *_: time.sleep(max(0, mended_at - time.monotonic()))
        mend(ways)
        answers.append(read.result())
        return answers[-1].code == 200

    return until(is_answered, 120), f"the reads got {[answer.code for answer in answers]}; the last, {answers[-1]}"


class NearlyFullBucket(Bucket):
    room = float("inf")

    def used(self):
        with self.lock:
            return sum(map(len, self.objects.values()))

    def answer(self, verb, target, headers, body):
        if verb == "PUT" and self.used() + len(body) > self.room:
            return error(403, "QuotaExceeded")
        return super().answer(verb, target, headers, body)


def start_with_large_batches(bucket: Bucket, **nodes: int) -> tuple[Cluster, bytes]:
    circom("wide", WIDE_CIRCUIT)
    cluster = Cluster("--circuit wide.r1cs --insecure-test-keys --publish-wasm", bucket=bucket, **nodes)
    cluster.start(NO_WORKERS, workers=0)
    Path("input.json").write_text(json.dumps({"x": [f"0x{os.urandom(31).hex()}" for _ in range(40000)]}))
    run("tutti circom pack --keys keys input.json --out batch")
    body = Path("batch").read_bytes()
    need(len(body) > 1100 << 10, f"the body has only {len(body)} bytes")
    return cluster, body


class BucketBehindAProxy(Bucket):
    def answer(self, verb, target, headers, body):
        return error(413, "TooLarge") if len(body) > 1100 << 10 else super().answer(verb, target, headers, body)


@fixed
def the_status_admits_again_though_a_proxy_limits_each_request(control):
    """The archive refuses one upload, and is then mended. The control has no proxy."""
    bucket = Bucket() if control else BucketBehindAProxy()
    cluster, body = start_with_large_batches(bucket)
    bucket.fault = lambda verb, key: verb == "PUT" and "/bodies/" in key
    need((answer := cluster.submit(body, seconds=0)).code == 503, f"an upload gets {answer}")
    bucket.fault = lambda *_: False
    return until(lambda: cluster.status()["admitting"], 60), f"the status names {cluster.status()['problems']}"


@fixed
def the_status_does_not_admit_while_a_quota_has_no_room_for_a_body(control):
    """The quota has room for 1,100 KiB. In the control it has none."""
    bucket = NearlyFullBucket()
    cluster, body = start_with_large_batches(bucket)
    bucket.room = bucket.used() + (0 if control else 1100 << 10)
    need((answer := cluster.submit(body, seconds=0)).code == 503, f"an upload gets {answer}")
    is_admitting = until(lambda: cluster.status()["admitting"], 30)
    need((answer := cluster.submit(body, seconds=0)).code == 503, f"an upload gets {answer}")
    return not is_admitting, f"`admitting` is {is_admitting} between two uploads that get {answer}"


@fixed
def a_successor_does_not_admit_while_a_quota_has_no_room_for_a_body(control):
    """The leader that has refused an upload stops, except in the control."""
    bucket = NearlyFullBucket()
    cluster, body = start_with_large_batches(bucket, coordinators=3)
    bucket.room = bucket.used() + (1100 << 10)

    def refuse_an_upload():
        wait_for("a refusal", lambda: "QuotaExceeded" in str(cluster.submit(body, seconds=0)))

    refuse_an_upload()
    leader = cluster.leader()
    if not control:
        cluster.nodes[f"c{leader}"].restart()
    is_admitting = until(lambda: cluster.status()["admitting"], 20)
    refuse_an_upload()
    return not is_admitting, f"`admitting` is {is_admitting} between two refused uploads"


@case
def a_repeat_with_a_new_key_gets_its_id_from_a_standby_that_is_cut_off(control):
    """The leader advertises a port that refuses every call. In the control the repeat has its first key."""
    cluster = Cluster(coordinators=3)
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        cluster.start_ledger()
        for k in (1, 2):
            cluster.start_coordinator(k, f"--workers 1 {NO_WORKERS}")
        cluster.mirrors[0] = f"127.0.0.1:{closed.getsockname()[1]}"
        cluster.start_coordinator(0, f"--workers 1 {NO_WORKERS}")
        cluster.give_the_lead_to(0)
        upload = ("PUT", "/v1/batches/1", cluster.generate())
        for k in range(2):
            need((answer := cluster.insist(*upload, k=k, key="first")).code == 202, f"the batch gets {answer}")
        answer = cluster.call(*upload, k=1, key="first" if control else "second", seconds=60)
    return answer.code == 202, f"the same bytes under the same id get {answer}"


@case
@needs_root
def the_fill_ratio_shows_a_members_disk(control: bool) -> tuple[bool, str]:
    """The disk is three quarters full. In the control it is the coordinator's."""
    name = "c0" if control else "m0"
    run(f"mkdir disk && mount -t tmpfs -o size=1G none disk && fallocate -l 768M disk/filler && mkdir disk/{name}")
    Path(name).symlink_to(f"disk/{name}")
    cluster = Cluster(members=3).start(NO_WORKERS, workers=0)

    def ratio() -> float:
        lines = cluster.get("/metrics")["detail"].splitlines()
        return max((float(line.split()[-1]) for line in lines if line.startswith("tutti_ledger_fill_ratio")), default=0)

    return bool(until(lambda: ratio() > 0.7, PATIENCE if control else 5)), f"the ratio is {ratio():.2f}"


@case
@needs_root
def the_status_names_a_workers_full_disk(control: bool) -> tuple[bool, str]:
    """The worker cannot save its keys. In the control its disk has room, and it must come to hold them."""
    run("mkdir w0 && mount -t tmpfs -o size=64M none w0")
    if not control:
        attempt("cat /dev/zero > w0/filler")
    cluster = Cluster().start(NO_WORKERS, workers=0)
    worker = cluster.start_worker("w0")
    wait_for("the worker's try", lambda: control or "No space left" in worker.said())

    def is_true() -> bool:
        status = cluster.status()
        has_keys = status["workers"]["alive"] and not status["keys_missing"]
        return has_keys if control else any("full" in it or "No space" in it for it in status["problems"])

    return bool(until(is_true, PATIENCE if control else 5)), f"the problems are {cluster.status()['problems']}"
