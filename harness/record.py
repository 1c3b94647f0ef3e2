"""The record: one JSON object a line, all timed by one monotonic clock. It is all that the checker sees."""

import hashlib
import json
import lzma
import threading
import time


class Record:
    def __init__(self, path):
        self.file = open(path, "w", buffering=1)
        self.lock = threading.RLock()
        self.began = time.monotonic()
        self.outcomes = set()
        self.phase = "start"
        self.stuck = False  # A demand was not met, so the run has failed already.

    def now(self):
        return round(time.monotonic() - self.began, 6)

    def write(self, event, **fields):
        line = json.dumps({"event": event, "at": self.now(), "phase": self.phase, **fields}, separators=(",", ":"))
        with self.lock:
            self.file.write(line + "\n")

    def say(self, text):
        print(f"{self.now():7.1f} s  {text}", flush=True)

    def enter(self, phase):
        self.phase = phase
        self.write("phase", unix=time.time())
        self.say(f"== {phase}")

    def shorten(self, answer):
        """Outcomes are large and are read again and again, so each is written once and then named by its hash."""
        if isinstance(answer, list):
            return [self.shorten(item) for item in answer]
        if not isinstance(answer, dict) or answer.get("state") not in ("published", "failed"):
            return answer
        digest = hashlib.sha256(json.dumps(answer, sort_keys=True).encode()).hexdigest()[:24]
        with self.lock:
            if digest not in self.outcomes:
                self.outcomes.add(digest)
                self.write("outcome", digest=digest, outcome=answer)
        return {"batch_id": answer.get("batch_id"), "state": answer["state"], "digest": digest}

    def demand(self, promise, what, condition, within_s):
        """Waits for something that must happen, and records how long it took."""
        began = self.now()
        while not (met := bool(condition())) and self.now() - began < within_s:
            time.sleep(0.1)
        self.write("demand", promise=promise, what=what, met=met, began=began, within_s=within_s)
        if not met:
            self.stuck = True
            self.say(f"NOT within {within_s:g} s: {what}")
        return met


class QueueRecord(Record):
    """One queue's part of a record. The events of `default`, and those of the cluster, name no queue."""

    def __init__(self, whole, queue):
        self.whole, self.queue, self.lock, self.began, self.outcomes = whole, queue, whole.lock, whole.began, set()

    def write(self, event, **fields):
        self.whole.write(event, queue=self.queue, **fields)

    def enter(self, phase):
        pass

    def demand(self, promise, what, condition, within_s):
        return self.whole.demand(promise, f"{what}, in the queue {self.queue}", condition, within_s)

    @property
    def phase(self):
        return self.whole.phase


def read(path):
    with (lzma.open if str(path).endswith(".xz") else open)(path, "rt") as file:
        return [json.loads(line) | {"line": n} for n, line in enumerate(file, 1) if line.endswith("\n")]
