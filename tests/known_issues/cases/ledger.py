"""A ledger that is damaged, full or slow."""

import contextlib
import os
import shutil
from pathlib import Path

from rig import Cluster, attempt, fixed, need, needs_root, run, until, wait_for

NO_WORKERS = "--workers-needed 0"
PAGE_BYTES = 4096
Verdict = tuple[object, str]


@fixed
def a_lone_coordinator_with_a_damaged_page_refuses_and_says_what_to_do(control: bool) -> Verdict:
    """Each leaf that has the queue's first batch loses its entries. The control only moves the file aside."""
    cluster = Cluster().start(NO_WORKERS, workers=0)
    upload = ("POST", "/v1/batches", cluster.generate())
    need(cluster.insist(*upload, key="first").code == 202, "the batch is not saved")
    if not control:
        with Path("c0/ledger.redb").open("r+b", buffering=0) as file:
            pages = file.read()
            for at in range(PAGE_BYTES, len(pages), PAGE_BYTES):
                if pages[at] == 1 and b"batch/default" in pages[at : at + PAGE_BYTES]:
                    file.seek(at + 2)
                    file.write(bytes(2))
        answers = [cluster.call(*request, seconds=30) for request in [("GET", "/v1/batches/1"), upload]]
        answers.append(cluster.call("GET", "/v1/status", seconds=30))
        is_unready = until(lambda: cluster.call("GET", "/readyz").code == 503, 30)
        if not is_unready or not all(it.code == 503 and "move the file aside" in str(it) for it in answers):
            return False, f"a read, an upload and the status get {[str(answer) for answer in answers]}"
    cluster.nodes["c0"].stop()
    run("mv c0/ledger.redb aside")
    cluster.nodes["c0"].start()
    cluster.start_worker("w0")
    ids = [cluster.insist(*upload, key=key).body.get("batch_id") for key in ["first", "second"]]
    state = cluster.outcome(1).get("state")
    return ids == [1, 2] and state == "published", f"after the advised steps, the ids are {ids}, and batch 1 is {state}"


@fixed
def a_ledger_that_is_over_its_quota_proves_what_waits_and_refuses_the_rest(control: bool) -> Verdict:
    """Every node restarts, with a quota below what the ledger holds. The control's quota is large."""
    cluster = Cluster(members=3)
    cluster.start_members()
    restore = f"tutti ledger restore --last-id default=0 --last-id other=8000 {cluster.ledger}"
    wait_for("a ledger", lambda: attempt(restore).code == 0)
    batch_id = cluster.start(NO_WORKERS, workers=0).save()
    for node in reversed(cluster.nodes.values()):
        node.kill()
    sizes = [file.stat().st_size for file in Path().glob("m?/**/snap/db")]
    need(min(sizes) > 1 << 20, f"the databases have only {sizes} bytes")
    for name, node in cluster.nodes.items():
        node.words += " --quota-mib 1" * (name.startswith("m") and not control)
        node.start()
    cluster.start_worker("w0")
    state = cluster.outcome(batch_id, seconds=120).get("state")
    if state != "published" or control:
        return state == "published", f"the waiting batch is {state}"
    is_refused = until(lambda: "ledger is full" in str(cluster.submit(seconds=0)), 60)
    return is_refused, f"the waiting batch is proven, and a new one is refused: {is_refused}"


@fixed
@needs_root
def folders_that_were_just_copied_are_synced_before_a_batch_is_saved(control: bool) -> Verdict:
    """Both kinds of ledger start from copies, under strace. The control looks only at the databases."""
    unsynced = []
    for members, name in [(0, "c0"), (3, "m0")]:
        Path(f"with-{members}/bin").mkdir(parents=True)
        with contextlib.chdir(f"with-{members}"):
            cluster = Cluster(members=members).start(NO_WORKERS, workers=0)
            cluster.save()
            bodies = wait_for("the body", lambda name=name: list(Path(name).glob("bodies/body.*")))
            for node in reversed(cluster.nodes.values()):
                node.kill()
            run(f"mv {name} old && cp -a old {name}")
            trace = f"strace -f -qq -y --seccomp-bpf --trace=fsync,fdatasync -o {Path.cwd()}/syncs"
            Path("bin/tutti").write_text(f'#!/bin/sh\nexec {trace} {shutil.which("tutti")} "$@"\n')
            Path("bin/tutti").chmod(0o700)
            cluster.nodes[name].env = {"PATH": f"{Path.cwd()}/bin:{os.environ['PATH']}"}
            for node in cluster.nodes.values():
                node.start()
            cluster.save()
            database = "snap/db" if members else "ledger.redb"
            wait_for("a sync of the database", lambda database=database: database in Path("syncs").read_text())
            unsynced += [str(body) for body in bodies if not control and str(body) not in Path("syncs").read_text()]
    return not unsynced, f"these copied files were not synced: {unsynced}"
