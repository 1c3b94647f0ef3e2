"""Sound workers that stand idle beside a waiting batch, or that exceed a budget."""

import contextlib
import re
import resource
import shutil
import socket
import time
from pathlib import Path

from rig import PAYMENTS, Cluster, Process, case, fixed, meanwhile, need, run, until, wait_for

RANDOM = "--insecure-test-keys --curve bn254 --circuit random"


def work_done(cluster):
    return sum(queue["core_seconds"] for queue in cluster.get("/v1/cluster")["queues"])


def has_paused(cluster):
    so_far = work_done(cluster)
    return not until(lambda: work_done(cluster) > so_far, 6)


@fixed
def an_open_upload_holds_no_saved_batch_of_another_queue(control):
    """The workers have memory for their share of one batch, and no more. The control opens no upload."""
    cluster = Cluster(f"{PAYMENTS} --payments 8").start("--workers-needed 1", workers=2, worker_flags="--memory 82")
    cluster.add_queue("other", f"{PAYMENTS} --payments 2 --chain-id 8", "--background --cadence 5")
    cluster.wait_ready(2, "other")
    cluster.prove(queue="other")
    before = work_done(cluster)
    with contextlib.nullcontext() if control else cluster.open_upload(cluster.generate()):
        wait_for("the upload's early work", lambda: control or (work_done(cluster) > before and has_paused(cluster)))
        outcome = cluster.outcome(cluster.save(queue="other"), "other", seconds=20)
        return outcome, f"the batch is {outcome.get('state', 'waiting')}; the workers are {cluster.worker_states()}"


@fixed
def an_open_upload_gets_no_sound_worker_called_hung(control):
    """Two workers share 36 slices, and each has memory for 14. In the control each has memory for all."""
    cluster = Cluster(f"{PAYMENTS} --payments 36")
    cluster.start("--workers-needed 2", workers=2, worker_flags=f"--memory {600 if control else 120}")
    with cluster.open_upload(cluster.generate()):
        is_hung = until(lambda: "hung" in cluster.worker_states().values(), 40 if control else 200)
        return not is_hung, f"the workers are {cluster.worker_states()}: {cluster.status()['problems']}"


@fixed
def keys_that_queues_share_reach_the_workers_that_can_use_them(control):
    """Sixteen workers read a mirror that lacks the second queue's folder, and two do not. The control has only two."""
    shape = "--slices 32 --rows-log2 6"
    cluster, stale = Cluster(f"{RANDOM} {shape}"), 0 if control else 16
    shutil.copytree("keys", "mirror")
    cluster.start_ledger()
    cluster.start_coordinator(0, "--workers 18 --workers-needed 1")
    for k in range(stale):
        cluster.start_worker(f"stale{k}", "--memory 200", keys="mirror")
    if stale:
        cluster.wait_ready(stale)  # Otherwise the sound workers could come first, and be given every key.
    for k in range(2):
        cluster.start_worker(f"sound{k}", "--memory 200")
    cluster.wait_ready(stale + 2)
    cluster.prove()
    run(f"tutti setup --dir . --keys keys/other {RANDOM}-plain {shape}")
    Process("add", f"queue add other --force {cluster.api}")
    wait_for("the queue", lambda: cluster.call("GET", "/v1/queues/other/status").code == 200)
    wait_for("two able workers", lambda: cluster.status("other")["workers"]["alive"] == 2)
    answer = cluster.submit(queue="other", seconds=25)
    is_proven = answer.code == 202 and cluster.outcome(1, "other", seconds=25)
    return is_proven, f"with two able workers, of one that is needed, a batch gets {answer}"


@fixed
def two_queues_keep_a_worker_within_its_memory(control):
    """One queue has slices of 2^13 rows, and the other of 2^16. In the control both have the larger."""
    budget = 200
    cluster = Cluster(f"{RANDOM} " + ("--slices 8 --rows-log2 16" if control else "--slices 64 --rows-log2 13"))
    cluster.start("--workers-needed 0", workers=0)
    worker = cluster.start_worker("w0", f"--memory {budget}", threads=2)
    cluster.add_queue("other", f"{RANDOM} --slices 8 --rows-log2 16")
    cluster.wait_ready(1)
    cluster.wait_ready(1, "other")
    for queue in ["default", "other"] * 3:
        cluster.prove(queue=queue)
        peak = memory_kib(worker.child.pid, "VmHWM") >> 10
        if peak > budget:
            break
    return peak <= budget, f"with --memory {budget}, the worker held {peak} MiB, without its executors"


def peak_is_within(budget, shape, threads):
    cluster = Cluster(f"{RANDOM} {shape}").start("--workers-needed 0", workers=0)
    worker = cluster.start_worker("w0", f"--memory {budget}", threads=threads)
    cluster.wait_ready(1)
    cluster.prove()
    peak = memory_kib(worker.child.pid, "VmHWM") >> 10
    return peak <= budget, f"with --memory {budget}, the worker held {peak} MiB, without its executors"


@fixed
def hundreds_of_tiny_slices_keep_a_worker_within_its_memory(control):
    """The control has as many rows in 8 slices."""
    return peak_is_within(200, "--slices 8 --rows-log2 16" if control else "--slices 512 --rows-log2 10", threads=2)


@case
def a_worker_keeps_to_a_very_small_memory(control):
    """The control has room for the program's own pages too."""
    return peak_is_within(120 if control else 45, "--slices 2 --rows-log2 16", threads=1)


def children(node):
    """The ids and names of a node's child processes."""
    for file in Path(f"/proc/{node.child.pid}/task").iterdir():
        with contextlib.suppress(OSError):
            for pid in (file / "children").read_text().split():
                yield int(pid), Path(f"/proc/{pid}/comm").read_text().strip()


def for_each_child(node, deed):
    """Does the deed to the node's children, again and again, for as long as the node runs."""
    with contextlib.suppress(FileNotFoundError):
        while node.runs():
            for pid, name in children(node):
                with contextlib.suppress(ProcessLookupError):
                    deed(pid, name)
            time.sleep(0.003)


def memory_kib(pid, field):
    return int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


@fixed
def a_worker_whose_executors_keep_dying_is_named(control):
    """Its executors have the memory to start, but not for a witness. The control leaves them alone."""
    cluster = Cluster(f"{RANDOM} --slices 2 --rows-log2 17").start("--workers-needed 0", workers=2)
    worker = cluster.nodes["w0"]
    idle, _ = wait_for("an executor", lambda: next(children(worker), None))
    limit = (memory_kib(idle, "VmData") + 2048) << 10

    def starve(pid, name):
        if name == "tutti-executor" and not control:
            resource.prlimit(pid, resource.RLIMIT_CORE, (0, 0))
            resource.prlimit(pid, resource.RLIMIT_DATA, (limit, limit))

    def dies_on_a_batch():
        logged = len(worker.said())
        cluster.prove()
        return "gave up on a witness: the" in worker.said()[logged:]

    meanwhile(for_each_child, worker, starve)
    if control:
        return not dies_on_a_batch(), "no executor should die"
    for _ in range(3):
        wait_for("an executor's death", dies_on_a_batch)
    is_forgotten = until(lambda: "w0" not in str(cluster.status()["problems"]), 60)
    return not is_forgotten, f"after deaths on three batches, the status names {cluster.status()['problems']}"


class Meter:
    """A proxy between a worker and the coordinator, which counts the bytes that the worker sends."""

    def __init__(self, target):
        self.server, self.target, self.sent = socket.create_server(("127.0.0.1", 0)), target, 0
        self.port = self.server.getsockname()[1]
        meanwhile(self.serve)

    def serve(self):
        while True:
            worker = self.server.accept()[0]
            with contextlib.suppress(OSError):
                coordinator = socket.create_connection(("127.0.0.1", self.target))
                meanwhile(self.pump, worker, coordinator, True)
                meanwhile(self.pump, coordinator, worker, False)

    def pump(self, source, sink, is_counted):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if is_counted:
                    self.sent += len(data)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


@case
def the_last_worker_of_five_sends_at_most_64_kib_for_a_proof(control):
    """The circuit has 256 small slices. In the control it has 16."""
    shape = f"--slices {16 if control else 256} --rows-log2 6 --workers 5"
    cluster = Cluster(f"--insecure-test-keys --circuit random {shape}").start("--workers-needed 1", workers=4)
    meter = Meter(cluster.links[0])
    cluster.start_worker("last", links=[meter.port])
    cluster.wait_ready(5)
    for k in range(4):
        cluster.nodes[f"w{k}"].kill()
    before = need(meter.sent, "the worker does not use the proxy")
    cluster.prove()
    sent = meter.sent - before
    return sent <= 64 << 10, f"the worker sent {sent} bytes for one proof"
