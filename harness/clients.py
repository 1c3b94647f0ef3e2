"""The load: senders, readers and pests, on every coordinator. They judge nothing, and know nothing of faults."""

import itertools
import threading
import time
import traceback
from random import Random

SENDERS_MAX = 12
RECOVERY_S_MAX = 120
# How senders behave, and how often. "lost" never hears its first answer; "twin" sends to two coordinators at once.
HABITS = {"keyed": 6, "keyless": 3, "lost": 2, "lost-keyless": 1, "twin": 2}
INVALID_SHARE = 0.07


class Clients:
    def __init__(self, api, supply, record, seed):
        self.api, self.supply, self.record, self.seed = api, supply, record, seed
        self.serial, self.run_name = itertools.count(), f"{time.time_ns():x}"
        self.stopped, self.sending = threading.Event(), threading.Event()
        self.senders, self.helpers, self.keyed = [], [], []
        self.sent = self.last_acknowledged = self.last_finished = 0
        self.exhausted = False

    def start(self, every_s):
        """Starts the readers and the pest. A batch is sent every `every_s` while `sending` is set."""
        self.every_s = every_s
        readers = [self.spawn(self.read, at) for at in range(len(self.api.urls))]
        self.helpers = [*readers, self.spawn(self.follow), self.spawn(self.pester), self.spawn(self.pace)]

    def spawn(self, work, *arguments):
        def guarded():
            try:
                work(*arguments)
            except Exception:
                self.record.write("harness-error", trace=traceback.format_exc())
                raise

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def random(self):
        return Random(f"{self.seed}/{next(self.serial)}")

    def new_key(self):
        return f"{self.run_name}-{next(self.serial)}"

    def pace(self):
        random = self.random()
        while not self.stopped.wait(self.every_s * random.uniform(0.8, 1.2)):
            if self.sending.is_set() and self.busy() < SENDERS_MAX:
                if self.supply.last and random.random() < INVALID_SHARE:
                    self.send(self.supply.invalid(random), "keyed")
                else:
                    self.send_next(random.choices(list(HABITS), list(HABITS.values()))[0])

    def busy(self):
        return sum(sender.is_alive() for sender in self.senders)

    def send_next(self, habit="keyed"):
        batch = self.supply.valid()
        self.exhausted = batch is None
        if batch:
            self.sent += 1
            return self.send(batch, habit)

    def send(self, batch, habit):
        self.senders.append(sender := self.spawn(self.settle, batch, habit))
        return sender

    def settle(self, batch, habit):
        """Takes one batch to its outcome. The wait counts every refusal and retry."""
        random, began, phase = self.random(), self.record.now(), self.record.phase
        key, at = None if habit.endswith("keyless") else self.new_key(), random.randrange(len(self.api.urls))
        if habit.startswith("lost"):
            self.api.post(at + 1, batch, key, hang_up="unanswered")
        if habit == "twin":
            self.senders.append(self.spawn(self.api.post, at + 1, batch, key))
        batch_id, refusals = self.submit(batch, key, at)
        finished = batch_id and self.await_outcome(batch_id, at)
        self.record.write(
            "wait",
            began=began,
            phase=phase,
            batch=batch.name,
            batch_id=batch_id,
            finished=bool(finished),
            refusals=refusals,
        )

    def submit(self, batch, key, at):
        refusals = 0
        while not self.stopped.is_set():
            answer = self.api.post(at, batch, key)
            if answer.status == 202:
                self.last_acknowledged = max(self.last_acknowledged, answer.body["batch_id"])
                self.keyed = self.keyed[-15:] + [(batch, key)] * bool(key)
                return answer.body["batch_id"], refusals
            if answer.status not in (None, 408, 429, 503):
                break
            refusals, at = refusals + bool(answer.status), at + 1
            self.stopped.wait(answer.pause_s())
        return None, refusals

    def await_outcome(self, batch_id, at):
        while not self.stopped.is_set():
            answer = self.api.get(at, f"/v1/batches/{batch_id}?wait=2")
            if answer.status != 200:
                at += 1
                self.stopped.wait(0.1 if answer.status != 404 else 1)
            elif answer.body["state"] in ("published", "failed"):
                self.last_finished = max(self.last_finished, batch_id)
                return True

    def read(self, at):
        """Reads near the newest ids, where a stale answer would show."""
        random = self.random()
        while not self.stopped.wait(random.uniform(0.02, 0.2)):
            newest, finished = max(1, self.last_acknowledged), self.last_finished
            often = [
                "/v1/status",
                f"/v1/batches/{newest}",
                f"/v1/batches/{max(1, finished + random.randint(-1, 2))}",
                f"/v1/outcomes?after={max(0, finished - random.randrange(3))}",
            ]
            seldom = [
                f"/v1/batches/{random.randint(1, newest + 2)}",
                f"/v1/outcomes?after={random.randrange(newest + 2)}&limit={random.randint(1, 5)}",
                f"/v1/batches/{newest + 1000}",
                *("/v1/key", "/metrics", "/healthz", "/", "/openapi.yaml"),
            ]
            rarely = ["/v1/cluster", f"/v1/batches/{max(1, finished)}/timeline"]
            self.api.get(at, random.choice(random.choices([often, seldom, rarely], [80, 19, 1])[0]))

    def follow(self):
        after = 0
        for at in itertools.count():
            after = self.api.follow(at, after, lambda: not self.stopped.is_set())
            if self.stopped.wait(0.2):
                return

    def pester(self):
        """Sends what must save nothing."""
        random = self.random()
        while not self.stopped.wait(random.uniform(0.2, 1)):
            if len(keyed := self.keyed) < 2 or not self.sending.is_set():
                continue
            at, ((batch, key), (other, _)) = random.randrange(len(self.api.urls)), random.sample(keyed, 2)
            token = random.choice(["", "wrong", self.api.token[:-1], self.api.token + "0"])
            match random.randrange(8):
                case 0 | 1:
                    self.api.post(at, batch, key)
                case 2:
                    self.api.post(at, other, key, reuses_key=True)
                case 3:
                    self.api.post(at, batch, self.new_key(), hang_up="midway")
                case 4:
                    self.api.post(at, batch, token=token)
                    routes = [
                        "status",
                        "key",
                        "cluster",
                        "outcomes",
                        "outcomes/stream",
                        "batches/1",
                        "batches/1/timeline",
                    ]
                    self.api.get(at, "/v1/" + random.choice(routes), token=token)
                    self.api.exchange(at, "POST", "/v1/workers/worker-0/drain", token=token)
                case _:
                    bad, length = self.supply.refusable(random)
                    self.api.post(at, bad, random.choice([None, self.new_key()]), length=length)

    def status(self):
        return self.api.ask_any("/v1/status") or {}

    def quiesce(self, within_s=RECOVERY_S_MAX):
        self.sending.clear()
        idle = lambda: not self.busy() and self.status().get("backlog") == 0
        return self.record.demand("P1", "every saved batch has its outcome", idle, within_s)

    def demand_progress(self, promise, what, within_s=RECOVERY_S_MAX):
        """A batch that is not yet acknowledged must reach its outcome."""
        newest = self.last_acknowledged
        return self.record.demand(
            promise, f"a new batch is proven {what}", lambda: self.last_finished > newest, within_s
        )

    def finish(self, within_s=RECOVERY_S_MAX):
        """Demands progress of the healed cluster, then reads all of its history from each coordinator."""
        if self.quiesce(within_s) and self.send_next():
            self.quiesce(within_s)
        self.stopped.set()
        for thread in self.senders + self.helpers:
            thread.join(15)
        self.record.enter("audit")
        for at in range(len(self.api.urls)):
            self.record.write("audit", to=at, last_id=self.audit(at))

    def audit(self, at):
        after, tries = 0, 20
        while tries:
            answer = self.api.get(at, f"/v1/outcomes?after={after}")
            if answer.status != 200:
                tries -= 1
                time.sleep(0.5)
            elif answer.body and answer.body[-1]["batch_id"] > after:
                after = answer.body[-1]["batch_id"]
            else:
                return after
