"""The load of the disk trials: every kind of change that a client can make, and reads, on every coordinator.

Each batch is new and is submitted once, so a receipt's public inputs say whose it is. The clients judge nothing.
"""

import itertools
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from random import Random

from api import Answer, Api
from batches import Batch
from record import Record

# Where a batch of the circuit `random`, in two slices, has its two public inputs.
PUBLIC_INPUTS_AT, INPUT_BYTES = (44, 76), 32
# Each client draws one of these for a whole trial, so that the last change before a fault is of any kind.
PAUSES_S = (0.03, 0.1, 0.3)
# Shorter than any Retry-After, so that a coordinator is asked in the first moments after its start.
RETRY_S = 0.03
KINDS = ("post", "put", "repeat", "cancel", "revoke", "read")


@dataclass
class Upload:
    """A submission: a POST with a `key`, or a PUT of the id `named`."""

    batch: Batch
    key: str | None = None
    named: int | None = None
    batch_id: int | None = None


class Load:
    def __init__(self, api: Api, bodies: Iterator[bytes], record: Record, seed: int, kinds: list[str]) -> None:
        self.api, self.bodies, self.record, self.seed, self.kinds = api, bodies, record, seed, kinds
        self.serial, self.lock = itertools.count(), threading.Lock()
        self.uploading, self.stopped = threading.Event(), threading.Event()
        self.threads: list[threading.Thread] = []
        self.saved: list[Upload] = []
        self.last_id = self.last_outcome = self.revocations = 0

    def start(self) -> None:
        self.stopped.clear()
        self.uploading.set()
        for n, kind in enumerate([*self.kinds, *self.kinds]):
            random = Random(f"{self.seed}/client {n}")
            self.threads.append(threading.Thread(target=self.keep_on, args=(getattr(self, kind), random), daemon=True))
            self.threads[-1].start()

    def keep_on(self, act: Callable[[Random], None], random: Random) -> None:
        pause_s = RETRY_S if act == self.read else random.choice(PAUSES_S)
        try:
            while not self.stopped.wait(random.expovariate(1 / pause_s)):
                act(random)
        except Exception:
            self.record.write("harness-error", trace=traceback.format_exc())
            raise

    def post(self, random: Random) -> None:
        if self.uploading.is_set():
            batch = self.new_batch()
            self.submit(Upload(batch, key=f"key-{batch.name}"), random)

    def put(self, random: Random) -> None:
        """Names the id after the last that any client knows, so the id is never beyond the next."""
        if self.uploading.is_set():
            self.submit(Upload(self.new_batch(), named=self.last_id + 1), random)

    def repeat(self, random: Random) -> None:
        """Sends a saved submission again, or another batch under its key or id."""
        if self.saved:
            upload, at = random.choice(self.saved[-random.choice([3, 1000]) :]), self.any_coordinator(random)
            if random.random() < 0.7:
                self.send(upload, at)
            else:
                self.send(Upload(self.new_batch(), upload.key, upload.named), at, reuses_key=bool(upload.key))

    def cancel(self, random: Random) -> None:
        if self.last_id and random.random() < 0.3:
            self.api.cancel(self.any_coordinator(random), max(1, self.last_id - random.choice([0, 0, 1, 5])))

    def revoke(self, random: Random) -> None:
        name = f"stolen-{next(self.serial)}"
        path = f"/v1/workers/{name}/revoke?force=true"
        if self.api.exchange(self.any_coordinator(random), "POST", path).status == 200:
            self.record.write("revoked", node=name)
            self.revocations += 1

    def read(self, random: Random) -> None:
        known = self.last_id
        batch_id = max(1, random.choice([known, known, known + 1, random.randint(0, known)]))
        path = random.choice([f"/v1/batches/{batch_id}", f"/v1/outcomes?after={batch_id - 1}&limit=5", "/v1/status"])
        if "put" in self.kinds and path != "/v1/status" and random.random() < 0.3:
            path += f"{'&' if '?' in path else '?'}at-least={batch_id}"
        answer = self.api.get(self.any_coordinator(random), path)
        if answer.status == 200 and path == "/v1/status":
            with self.lock:
                self.last_id = max(self.last_id, answer.body["last_accepted"])
                self.last_outcome = max(self.last_outcome, answer.body["last_published"])

    def submit(self, upload: Upload, random: Random) -> None:
        """Tries until it has a final answer. One first try in ten hangs up, as if its answer were lost."""
        if random.random() < 0.1:
            self.send(upload, self.any_coordinator(random), hang_up="unanswered")
        while (answer := self.send(upload, self.any_coordinator(random))).status in (None, 429, 503):
            if self.stopped.wait(RETRY_S):
                return
        if answer.status == 202:
            with self.lock:
                upload.batch_id = answer.body["batch_id"]
                self.saved.append(upload)
                self.last_id = max(self.last_id, answer.body["batch_id"])

    def send(self, upload: Upload, at: int, **options: object) -> Answer:
        """Every upload asks to rewind, since these batches form no chain."""
        if upload.key:
            return self.api.post(at, upload.batch, upload.key, rewind=True, **options)
        return self.api.put(at, upload.batch, upload.named, rewind=True, **options)

    def new_batch(self) -> Batch:
        with self.lock:
            batch = Batch(f"batch-{next(self.serial)}", next(self.bodies))
        inputs = ["0x" + batch.body[at : at + INPUT_BYTES].hex() for at in PUBLIC_INPUTS_AT]
        self.record.write("batch", name=batch.name, kind="valid", public_inputs=inputs)
        return batch

    def saved_up_to(self, last_id: int) -> list[Upload]:
        with self.lock:
            return [upload for upload in self.saved if upload.batch_id <= last_id]

    def any_coordinator(self, random: Random) -> int:
        return random.randrange(len(self.api.urls))

    def stop(self) -> None:
        self.stopped.set()
        for thread in self.threads:
            thread.join()

    def audit(self, within_s: float) -> None:
        """On the healed and quiet cluster: sends every saved submission again, and reads all from each coordinator."""
        demand = self.record.demand
        is_drained = lambda: (self.api.ask_any("/v1/status") or {}).get("backlog") == 0
        demand("P1", "every batch has an outcome", is_drained, within_s)
        self.record.enter("audit")
        unsent = list(self.saved)

        def all_are_repeated() -> bool:
            while unsent and self.send(unsent[-1], len(unsent)).status not in (None, 503):
                unsent.pop()
            return not unsent

        demand("idempotency", "every saved submission is answered again", all_are_repeated, within_s)
        demand("P1", "every batch has an outcome", is_drained, within_s)
        for at in range(len(self.api.urls)):
            self.record.write("audit", to=at, last_id=self.read_all_outcomes(at, within_s))

    def read_all_outcomes(self, at: int, within_s: float) -> int | None:
        after, deadline = 0, time.monotonic() + within_s
        while time.monotonic() < deadline:
            answer = self.api.get(at, f"/v1/outcomes?after={after}")
            if answer.status != 200:
                time.sleep(RETRY_S)
            elif answer.body:
                after = answer.body[-1]["batch_id"]
            else:
                return after
        return None
