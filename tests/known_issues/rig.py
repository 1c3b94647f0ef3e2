"""What the cases share: a scratch folder, the program, and a cluster on loopback with a process for each node."""

import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "harness"))
from cluster import process_groups

ROOT = Path(__file__).resolve().parents[2]
PAYMENT_FIXTURES = ROOT / "crates/payments/tests/fixtures/bls12-381"
TINY = "--insecure-test-keys --curve bn254 --circuit random-plain --slices 2 --rows-log2 6"
PAYMENTS = "--insecure-test-keys --curve bn254 --accounts-max 1000 --rows-log2 15"
NO_WORKERS = "--workers-needed 0"
PATIENCE = 300  # The seconds that any step of setting up may take.
PACKED_AFTER_ENTRIES = 512

CASES, FIXED, NEED_ROOT = {}, set(), set()
processes, ports = [], set()


def case(function):
    """Marks an expected failure, which is named for what should be true.

    It is told whether to leave its trigger out, as a control. It returns whether its name held, and what it saw.
    """
    CASES[function.__name__] = function
    return function


def fixed(function):
    """Marks a case whose bug is fixed, and which must therefore hold."""
    FIXED.add(function.__name__)
    return case(function)


def needs_root(function):
    NEED_ROOT.add(function.__name__)
    return function


def need(found, otherwise):
    """A condition of the case itself. Its failure shows no bug."""
    if not found:
        raise RuntimeError(otherwise)
    return found


def until(look, seconds):
    deadline = time.monotonic() + seconds
    while not (found := look()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return found


def wait_for(what, look):
    return need(until(look, PATIENCE), f"waited in vain for {what}")


def meanwhile(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def free_port():
    while True:
        port = random.randrange(12000, 30000)
        with contextlib.suppress(OSError), socket.socket() as probe:
            probe.bind(("127.0.0.1", port))
            if port not in ports:
                ports.add(port)
                return port


@contextlib.contextmanager
def scratch(program):
    """Works in an empty folder, with `program` as `tutti`, and ends every process afterwards."""
    program = program.resolve(strict=True)
    for name in list(os.environ):
        if name.startswith(("AWS_", "TUTTI", "RUST_LOG")) or name.lower().endswith("_proxy"):
            del os.environ[name]
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as home, contextlib.chdir(home):
        Path("bin").mkdir()
        Path("bin/tutti").symlink_to(program)
        os.environ["XDG_CACHE_HOME"] = f"{home}/cache"
        os.environ["PATH"] = f"{home}/bin:{ROOT}/bin:{ROOT}/.venv/bin:{os.environ['PATH']}"
        try:
            yield
        except Exception:
            for log in sorted(Path().rglob("*.log")):
                print(log, *log.read_text(errors="replace").splitlines()[-4:], sep="\n    ")
            raise
        finally:
            for process in processes:
                process.kill()


@dataclass
class Ended:
    code: int
    out: str
    said: str


def attempt(line):
    """Runs a line of shell, which may fail."""
    done = subprocess.run(["bash", "-c", line], capture_output=True, text=True, timeout=PATIENCE, check=False)
    need("try '--help'" not in done.stderr and done.returncode != 127, f"{line} is not understood: {done.stderr}")
    return Ended(done.returncode, done.stdout.strip(), done.stdout + done.stderr)


def run(line):
    ended = attempt(line)
    need(ended.code == 0, f"{line}: {ended.said}")
    return ended


def ruin(files):
    """More damage than a checksum can mend."""
    for file in need([file for file in files if file.is_file()], "there is no such file"):
        file.write_bytes(bytes(byte ^ 0x5A for byte in file.read_bytes()))


def circom(name, source):
    Path(f"{name}.circom").write_text(f"pragma circom 2.1.0;\n{source}\n")
    compiler = ROOT / "tests/js/node_modules/circom2/cli.js"
    run(f"node '{compiler}' {name}.circom --r1cs --wasm --sym --prime bls12381")


def copy_payments():
    """Brings in accounts.json, and returns payments that those accounts have signed."""
    shutil.copy(PAYMENT_FIXTURES / "accounts.json", ".")
    return json.loads((PAYMENT_FIXTURES / "payments.json").read_text())


class Process:
    """A `tutti` in the background."""

    def __init__(self, name, words, env=None):
        self.words, self.env, self.log = words, env or {}, Path(f"{name}.log")
        self.start()
        processes.append(self)

    def start(self):
        with self.log.open("a") as log:
            command = ["tutti", *self.words.split()]
            self.child = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | self.env, process_group=0)

    def signal(self, number):
        os.killpg(self.child.pid, number)

    def runs(self):
        return self.child.poll() is None

    def kill(self):
        if self.runs():
            os.killpg(self.child.pid, signal.SIGKILL)
        self.wait_for_end()

    def stop(self):
        self.child.terminate()
        self.wait_for_end()

    def wait_for_end(self) -> None:
        """Its children too must have ended, since they hold ports, and write in its folder."""
        self.child.wait(PATIENCE)
        deadline = time.monotonic() + PATIENCE
        while self.child.pid in process_groups().values():
            need(time.monotonic() < deadline, f"the children of {self.log.stem} do not end")
            time.sleep(0.005)

    def restart(self):
        self.stop()
        self.start()

    def said(self):
        return self.log.read_text(errors="replace")


@dataclass
class Answer:
    code: int  # 0 if none came.
    body: dict

    def __str__(self):
        return f"{self.code} {self.body.get('detail', self.body)}"


class Cluster:
    """Makes keys, and runs the nodes `c0`, `m0`, `w0` and so on. Its archive is a folder, the bucket or the members."""

    def __init__(self, setup=TINY, coordinators=1, members=0, bucket=None):
        run(f"tutti setup --dir . {setup}")
        self.token, self.seed = Path("credentials/token").read_text().strip(), 0
        self.apis = [free_port() for _ in range(coordinators)]
        self.links = [free_port() for _ in range(coordinators)]
        self.mirrors = [f"127.0.0.1:{port}" for port in self.links]
        self.members = [f"127.0.0.1:{free_port()}" for _ in range(members)]
        self.archive = "s3://bucket/tutti" if bucket else "archive"
        self.nodes = {}
        self.url = f"http://127.0.0.1:{self.apis[0]}"
        self.api = f"--url {self.url} --token-file credentials/token"  # How commands find the API.
        os.environ.update(bucket.env if bucket else {})

    def operate(self, words):
        """Runs `tutti ledger`, and again while it fails, as it may while nodes are starting.

        It reaches the mirrors through their coordinators if any of those runs, or if the ledger is new.
        """
        flags = f"--members {','.join(self.members)}" if self.members else f"--archive {self.archive}"
        names = [f"c{self.links.index(int(mirror.split(':')[1]))}" for mirror in self.mirrors]
        is_new = words.startswith("init") and "--new-archive" not in words
        if is_new or any(name in self.nodes and self.nodes[name].runs() for name in names):
            flags += f" --coordinators {','.join(self.mirrors)}"
        else:
            flags += "".join(f" --data-dir {name}" for name in names)
        line = f"tutti ledger {words} {flags} --credentials credentials"
        tries = []
        until(lambda: tries.append(attempt(line)) or not tries[-1].code, PATIENCE / 5)
        need(not tries[-1].code, f"{line}: {tries[-1].said}")
        return tries[-1]

    def start(self, flags="", workers=1, worker_flags="--memory 600"):
        self.start_ledger()
        for k in range(len(self.apis)):
            self.start_coordinator(k, f"--workers {max(workers, 1)} {flags}")
        for k in range(workers):
            self.start_worker(f"w{k}", worker_flags)
        self.wait_ready(workers)
        return self

    def start_node(self, role, name, flags):
        self.nodes[name] = Process(name, f"{role} --name {name} --data-dir {name} --credentials credentials {flags}")
        return self.nodes[name]

    def start_members(self):
        for k in range(len(self.members)):
            if f"m{k}" not in self.nodes:
                self.start_node("ledger", f"m{k}", f"--member {k} --members {','.join(self.members)}")

    def start_ledger(self, flags=""):
        self.start_members()
        self.operate(f"init {flags}")

    def start_coordinator(self, k, flags="--workers 1", keys="keys"):
        own = f"127.0.0.1:{self.links[k]}"
        flags += f" --ledger {','.join(self.members)}" if self.members else f" --archive {self.archive}"
        if len(self.mirrors) > 1:
            flags += f" --coordinators {','.join(self.mirrors)} --advertise {self.mirrors[k]}"
        return self.start_node("coordinator", f"c{k}", f"--api 127.0.0.1:{self.apis[k]} --listen {own} --keys {keys} {flags}")

    def coordinators(self):
        return [node for name, node in self.nodes.items() if name.startswith("c")]

    def leader(self):
        return int(self.status()["leader"].removeprefix("c"))

    def give_the_lead_to(self, k):
        """Stops each other leader until somebody else leads."""

        def leads():
            if (leader := self.insist("GET", "/v1/status", k=k).body["leader"]) != f"c{k}":
                self.nodes[leader].stop()
                wait_for("a successor", lambda: self.insist("GET", "/v1/status", k=k).body["leader"] != leader)
                self.nodes[leader].start()
                # It may be unable to reach the new leader, and then never gives the status.
                self.insist("GET", "/v1/status", k=int(leader.removeprefix("c")), seconds=PATIENCE / 5)
            return leader == f"c{k}"

        wait_for(f"c{k} to lead", leads)

    def destroy(self, *names):
        """Kills these nodes, and deletes their disks."""
        for name in names:
            self.nodes[name].kill()
        for name in names:
            shutil.rmtree(name)

    def start_worker(self, name, flags="--memory 600", keys="keys", links=None, threads=1):
        links = ",".join(f"127.0.0.1:{port}" for port in links or self.links)
        flags += f" --host {name} --coordinators {links} --keys {keys} --threads {threads}"
        return self.start_node("worker", name, flags)

    def wait_ready(self, workers, queue="default"):
        def is_ready():
            status = self.status(queue)
            has_keys = not (workers and status["keys_missing"])
            return status["workers"]["alive"] == workers and status["admitting"] and has_keys

        wait_for(f"`{queue}` to be ready with {workers} workers", is_ready)

    def add_queue(self, name, setup, flags=""):
        run(f"tutti setup --dir . --keys keys/{name} {setup}")
        run(f"tutti queue add {name} --force {flags} {self.api}")

    def call(self, method, path, body=None, k=0, token=None, key=None, host="127.0.0.1", seconds=15, ledger=None):
        headers = {"Authorization": f"Bearer {token or self.token}"} | ({"Idempotency-Key": key} if key else {})
        headers |= {"Tutti-Ledger": ledger} if ledger else {}
        with contextlib.closing(http.client.HTTPConnection(host, self.apis[k], timeout=seconds)) as link:
            try:
                link.request(method, path, body, headers)
                answer = link.getresponse()
                text = answer.read().decode()
            except (OSError, http.client.HTTPException) as error:
                return Answer(0, {"detail": repr(error)})
        is_json = "json" in answer.headers.get("Content-Type", "")
        return Answer(answer.status, json.loads(text) if is_json else {"detail": text})

    def insist(self, *request, seconds=PATIENCE, **how):
        """Repeats a call until its answer is final, or the time is up."""
        deadline = time.monotonic() + seconds
        while (answer := self.call(*request, **how)).code in (0, 408, 429, 503) and time.monotonic() < deadline:
            time.sleep(0.3)
        return answer

    def get(self, path):
        answer = self.insist("GET", path)
        need(answer.code == 200, f"{path}: {answer}")
        return answer.body

    def status(self, queue="default"):
        return self.get(f"/v1/queues/{queue}/status")

    def worker_states(self):
        return {worker["name"]: worker["state"] for worker in self.get("/v1/cluster")["workers"]}

    def generate(self, queue="default", flags=""):
        """Writes the queue's next batch to the file `batch`, and returns it."""
        self.seed += 1
        keys = "keys" if queue == "default" else f"keys/{queue}"
        Path("batch").unlink(missing_ok=True)
        run(f"tutti generate --dir . --keys {keys} --queue {queue} --seed {self.seed} --out batch {flags}")
        return Path("batch").read_bytes()

    def submit(self, body=None, queue="default", **how):
        body = body or self.generate(queue)
        return self.insist("POST", f"/v1/queues/{queue}/batches", body, key=os.urandom(8).hex(), **how)

    def save(self, body=None, queue="default", **how):
        answer = self.submit(body, queue, **how)
        need(answer.code == 202, f"a batch is not saved: {answer}")
        return answer.body["batch_id"]

    def outcome(self, batch_id, queue="default", seconds=PATIENCE):
        def look():
            batch = self.call("GET", f"/v1/queues/{queue}/batches/{batch_id}?wait=1").body
            return batch if batch.get("state") in ("published", "failed") else {}

        return until(look, seconds)

    def prove(self, body=None, queue="default"):
        outcome = self.outcome(self.save(body, queue), queue)
        need(outcome.get("state") == "published", f"a batch is not proven: {outcome}")
        return outcome

    def fill_a_pack(self) -> None:
        for number in range(PACKED_AFTER_ENTRIES):
            need(self.insist("POST", f"/v1/workers/w{number + 1}/revoke?force=true").code == 200, "a name is not revoked")

    def open_upload(self, body):
        """Sends all of a batch but its last byte. The upload stays open for as long as the result is kept."""
        link = http.client.HTTPConnection("127.0.0.1", self.apis[0], timeout=PATIENCE)
        link.putrequest("POST", "/v1/batches")
        link.putheader("Authorization", f"Bearer {self.token}")
        link.putheader("Transfer-Encoding", "chunked")
        link.endheaders(b"%x\r\n%s\r\n" % (len(body) - 1, body[:-1]))
        return contextlib.closing(link)
