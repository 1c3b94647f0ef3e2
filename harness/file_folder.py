"""A folder of a user's or an operator's files, and the programs that run in it."""

import json
import os
import signal
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, Self

from failing_calls import Fault, Traced

PATIENCE_S = 120
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Wrong(Exception):
    """A result that is neither the old state, nor the new, nor an error."""


class Ended(NamedTuple):
    code: int
    out: str
    said: str


class Folder:
    def __init__(self, tutti: Path, path: Path) -> None:
        self.tutti, self.path = tutti, path
        self.traced: list[Traced] = []
        self.running: list[subprocess.Popen] = []
        # An address of this process's own, so that runs at the same time share no port.
        self.host = "127.{}.{}.{}".format(*(os.getpid() + (100 << 16)).to_bytes(3))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def start(self, words: str, *faults: Fault | None, root: str = ".", **options: Any) -> subprocess.Popen:
        """With a fault, even None, the process is traced."""
        argv = [str(self.tutti), *words.format(host=self.host).split()]
        variables = {
            "PATH": os.environ["PATH"],
            "HOME": str(self.path),
            "RAYON_NUM_THREADS": "2",
            "TOKIO_WORKER_THREADS": "2",
        }
        quiet = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
        options = {"cwd": self.path, "env": variables, "start_new_session": True} | quiet | options
        self.traced += [Traced(argv, self.path / root, fault, **options) for fault in faults]
        self.running.append(self.traced[-1].process if faults else subprocess.Popen(argv, **options))
        return self.running[-1]

    def stop(self) -> None:
        while self.running:
            process = self.running.pop()
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def attempt(self, words: str, *faults: Fault | None) -> Ended:
        with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+") as said:
            try:
                code = self.start(words, *faults, stdout=out, stderr=said).wait(PATIENCE_S)
            except subprocess.TimeoutExpired:
                raise Wrong(f"`{words}` does not end") from None
            out.seek(0), said.seek(0)
            return Ended(code, out.read(), said.read().strip()[-400:])

    def run(self, words: str) -> str:
        ended = self.attempt(words)
        if ended.code:
            raise Wrong(f"`{words}` fails: {ended.said}")
        return ended.out

    def ask(self, path: str, body: str | None = None) -> tuple[int, Any]:
        """The coordinator's answer, or the status 0. A body is a file's name, which is also its idempotency key."""
        headers = {"Authorization": f"Bearer {(self.path / 'credentials/token').read_text().strip()}"}
        headers |= {"Idempotency-Key": body} if body else {}
        request = urllib.request.Request(
            f"http://{self.host}:7610/v1/{path}", body and (self.path / body).read_bytes(), headers
        )
        try:
            with HTTP.open(request, timeout=5) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as error:
            with suppress(OSError):
                return error.code, error.read().decode()
        except OSError:
            pass
        return 0, None


def until(holds: Callable[[], object], seconds: float = PATIENCE_S) -> bool:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True
