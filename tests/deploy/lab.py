"""What the deployment tests share: hosts on a private network, a key store, and a client that keeps sending batches."""

import contextlib
import functools
import http.server
import itertools
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import threading
import time

REPOSITORY = pathlib.Path(__file__).resolve().parents[2]
# The network exists only inside the test's own network namespace, and has no way out.
OWN_ADDRESS = "172.29.0.1"
KEYS_HOST = "keys.internal"
WAIT_MAX_S = 120
ROLLOUT_MAX_S = 900
BATCHES_MAX = 10000


def run(*argv, **options):
    """Runs a command, and returns what it printed. If it fails, so does the test."""
    options.setdefault("timeout", WAIT_MAX_S)
    argv = [str(word) for word in argv]
    done = subprocess.run(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, **options)
    assert done.returncode == 0, f"{' '.join(argv)} failed:\n{done.stdout}\n{done.stderr}"
    return done.stdout


def works(*argv):
    return subprocess.run([str(word) for word in argv], input=b"", capture_output=True, timeout=WAIT_MAX_S).returncode == 0


def eventually(what, condition, seconds=WAIT_MAX_S):
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, f"waited {seconds} s until {what}"
        time.sleep(0.5)


def backup_has_proofs(status, last_id):
    """Whether the command `status`, a `tutti ledger status --json --from`, shows the outcomes up to that id."""
    done = subprocess.run([str(word) for word in status], input="", capture_output=True, text=True, timeout=WAIT_MAX_S)
    return done.returncode == 0 and json.loads(done.stdout)["queues"].get("default", {}).get("last_published") == last_id


def say(text):
    print(f"{time.strftime('%T')} {text}", flush=True)


def isolate():
    """Starts this script again in namespaces of its own, so that no process, mount or address outlives it."""
    if os.getpid() != 1:
        namespaces = ["--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *namespaces, sys.executable, *sys.argv])
    run("mount", "-t", "tmpfs", "tmpfs", "/run")


@contextlib.contextmanager
def folder():
    """A folder for one test. It is kept, with the nodes' logs, if the test fails."""
    path = pathlib.Path(tempfile.mkdtemp(prefix="tutti-deploy-"))
    say(f"working in {path}")
    yield path
    shutil.rmtree(path)


class Network:
    """A bridge, a network namespace for each host, and one hosts file in place of DNS."""

    def __init__(self, work):
        self.hosts_file = work / "hosts"
        self.names = {"127.0.0.1": ["localhost"], OWN_ADDRESS: [KEYS_HOST]}
        self.numbers = itertools.count(2)
        self.hosts_file.touch(0o644)
        self.publish()
        run("mount", "--bind", self.hosts_file, "/etc/hosts")
        run("ip", "link", "set", "lo", "up")
        run("ip", "link", "add", "lab", "up", "type", "bridge")
        run("ip", "address", "add", f"{OWN_ADDRESS}/24", "dev", "lab")

    def add(self, host, names):
        """Makes the namespace `host`, and returns its address, which no host has had before."""
        number = next(self.numbers)
        address = f"172.29.0.{number}"
        run("ip", "netns", "add", host)
        run("ip", "link", "add", f"to{number}", "up", "master", "lab", "type", "veth", "peer", "eth0", "netns", host)
        run("ip", "-n", host, "address", "add", f"{address}/24", "dev", "eth0")
        for link in ["lo", "eth0"]:
            run("ip", "-n", host, "link", "set", link, "up")
        self.names[address] = names
        self.publish()
        return address

    def remove(self, host, address):
        run("ip", "netns", "delete", host)
        del self.names[address]
        self.publish()

    def publish(self):
        # In place and at a fixed length, since the file is mounted elsewhere and must never look empty.
        lines = "".join(f"{address} {' '.join(names)}\n" for address, names in self.names.items())
        with self.hosts_file.open("r+") as file:
            file.write(lines.ljust(4096, "\n"))


class QuietHandler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass


class Rollup:
    """Makes real keys and credentials, serves the keys at `keys_url`, and sends batches."""

    def __init__(self, tutti, work):
        self.tutti = tutti
        self.dir = work / "rollup"
        self.credentials = self.dir / "credentials"
        self.waits = []
        self.proofs = []
        self.failures = []
        run(tutti, "setup", "--dir", self.dir, *"--curve bn254 --circuit random --slices 4 --rows-log2 12".split())
        handler = functools.partial(QuietHandler, directory=self.dir / "keys")
        server = http.server.ThreadingHTTPServer((OWN_ADDRESS, 0), handler)
        self.keys_url = f"http://{KEYS_HOST}:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def prove(self, urls):
        """Sends the next batch. It must get the next id, and a proof that verifies."""
        batch_id = len(self.waits) + 1
        batch = self.dir / "batch"
        receipt = self.dir / "receipt.json"
        run(self.tutti, "generate", "--dir", self.dir, "--keys", self.dir / "keys", "--seed", batch_id, "--out", batch)
        began = time.monotonic()
        receipt.write_text(run(self.tutti, "submit", batch, "--wait", *self.access(urls)))
        self.waits.append(time.monotonic() - began)
        assert json.loads(receipt.read_text())["batch_id"] == batch_id, receipt.read_text()
        run(self.tutti, "verify", "--key", self.dir / "keys/verifying-key.hex", receipt)
        self.proofs.append((batch_id, json.loads(receipt.read_text())["proof"]))

    def check_outcomes(self, urls):
        """The cluster must still show every proof that it has given, and nothing else."""
        outcomes = map(json.loads, run(self.tutti, "outcomes", *self.access(urls)).splitlines())
        assert [(outcome["batch_id"], outcome.get("proof")) for outcome in outcomes] == self.proofs

    def access(self, urls):
        return ["--url", ",".join(urls), "--token-file", self.credentials / "token", "--ca", self.credentials / "api-ca.pem"]

    def wait_for_proofs(self, count):
        """Waits until `load` has had so many more batches proven."""
        goal = len(self.proofs) + count
        eventually("more batches are proven", lambda: self.failures or len(self.proofs) >= goal)
        assert not self.failures, self.failures

    @contextlib.contextmanager
    def load(self, urls):
        """Sends one batch after another while the block runs, and one more after it."""
        is_over = threading.Event()

        def send():
            try:
                while len(self.waits) < BATCHES_MAX and not is_over.wait(0.5):
                    self.prove(urls)
            except Exception as failure:
                self.failures.append(failure)

        before = len(self.waits)
        client = threading.Thread(target=send, daemon=True)
        client.start()
        yield
        is_over.set()
        client.join()
        if self.failures:
            raise self.failures[0]
        self.prove(urls)
        waits = sorted(self.waits[before:])
        say(f"{len(waits)} batches proven meanwhile: median {waits[len(waits) // 2]:.1f} s, worst {waits[-1]:.1f} s")
