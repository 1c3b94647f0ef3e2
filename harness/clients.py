"""The load: senders, readers and pests, on every coordinator. They judge nothing, and know nothing of faults.

Senders overlap, so they cannot always keep the chain. Each does what an honest client would: it asks to rewind only if
its batch does not start where the batch with the highest id that it knows of ends, or if it has failed once already.
"""

import itertools
import threading
import time
import traceback
from random import Random
from typing import Any

SENDERS_MAX = 12
KEYS_ASKS_MAX = 10
RECOVERY_S_MAX = 120
# How senders behave, and how often. "lost" never hears its first answer; "twin" sends to two coordinators at once.
HABITS = {"keyed": 6, "keyless": 3, "lost": 2, "lost-keyless": 1, "twin": 2}
INVALID_SHARE = 0.07
# For a load that sends the same batch again and again, and wants it proven each time.
REWIND = True
# The meddler acts once in about this many batches.
MEDDLING_GAP = 4
REREAD_EVERY_S = 10
RUN_NAME = f"{time.time_ns():x}"


class Clients:
    def __init__(self, api, supply, record, seed):
        self.api, self.supply, self.record, self.seed = api, supply, record, seed
        self.serial = itertools.count()
        self.stopped, self.sending = threading.Event(), threading.Event()
        self.senders, self.helpers, self.keyed = [], [], []
        self.sent = self.last_acknowledged = self.last_finished = 0
        self.exhausted = False
        self.first_keyed = None
        self.proven = set()
        self.meddling = threading.Lock()  # Held by a fault that needs its batch left uncancelled.
        self.pacing = threading.Lock()  # Held from a look at `sending` until that batch's sender counts as busy.
        self.tail = None  # Where the batch with the id `last_acknowledged` ends.

    def start(self, every_s):
        """Starts the readers and the pest. A batch is sent every `every_s` while `sending` is set."""
        self.every_s = every_s
        answers = (self.api.ask_any("/v1/keys") for _ in range(KEYS_ASKS_MAX))
        self.key_digest = next(filter(None, answers))["sets"][0]["key"]
        readers = [self.spawn(self.read, at) for at in range(len(self.api.urls))]
        self.helpers = [*readers, self.spawn(self.follow), self.spawn(self.pester), self.spawn(self.pace)]
        self.helpers.append(self.spawn(self.meddle))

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
        """Every queue's clients count alike, so they often use a key that another queue has used."""
        return f"{RUN_NAME}-{next(self.serial)}"

    def pace(self):
        random = self.random()
        while not self.stopped.wait(self.every_s * random.uniform(0.8, 1.2)):
            with self.pacing:
                if self.sending.is_set() and self.busy() < SENDERS_MAX:
                    if self.supply.last and random.random() < INVALID_SHARE:
                        self.send(self.supply.invalid(random), "keyed", rewind=True)
                    else:
                        self.send_next(random.choices(list(HABITS), list(HABITS.values()))[0])

    def meddle(self):
        """Cancels batches, and sends ones that break the chain."""
        random = Random(f"{self.seed}/meddler")
        while not self.stopped.wait(self.every_s * MEDDLING_GAP * random.uniform(0.2, 1.8)):
            with self.meddling:
                if self.sending.is_set() and self.keyed and self.busy() < SENDERS_MAX:
                    self.meddle_once(random)

    def meddle_once(self, random):
        at = random.randrange(len(self.api.urls))
        match random.randrange(6):
            case 0 | 1:  # The next batch, at any moment from its save to after its proof.
                newest, began = self.last_acknowledged, time.monotonic()
                while self.last_acknowledged == newest and time.monotonic() < began + 2 * self.every_s:
                    time.sleep(0.005)
                time.sleep(self.every_s * random.random() ** 3)
                self.api.cancel(at, self.last_acknowledged)
            case 2:  # One that waits behind others, is long done, or does not exist yet.
                self.api.cancel(at, max(1, self.last_acknowledged + random.randint(-4, 2)))
            case 3:  # A replay.
                self.send(random.choice(self.keyed[-3:])[0], "keyed", rewind=False, persists=False)
            case 4:  # A skip.
                if self.supply.valid():
                    self.send_next(rewind=False)
            case 5:
                self.senders.append(self.spawn(self.send_spoilt_family, random.random()))

    def send_spoilt_family(self, seed):
        """A spoilt batch, its child, and then its correction and the child again, with no wait for an outcome."""
        parent, child = self.supply.valid(), self.supply.valid()
        if child:
            family = [self.supply.invalid(Random(seed), parent), child, parent, child]
            rewinds = [parent.start != self.tail, False, False, False]
            ids = [self.submit(batch, self.new_key(), 0, rewind)[0] for batch, rewind in zip(family, rewinds)]
            return [batch_id and self.await_outcome(batch_id, 0) for batch_id in ids]

    def busy(self):
        return sum(sender.is_alive() for sender in self.senders)

    def send_next(self, habit="keyed", rewind=None):
        batch = self.supply.valid()
        self.exhausted = batch is None
        if batch:
            self.sent += 1
            return self.send(batch, habit, rewind)

    def send(self, batch, habit, rewind=None, persists=True):
        self.senders.append(sender := self.spawn(self.settle, batch, habit, rewind, persists))
        return sender

    def settle(self, batch, habit, rewind, persists):
        """Takes one batch to its outcome, and a valid one to its proof if it `persists`.

        The wait counts every refusal and retry, and every time that the batch was cancelled or broke the chain.
        """
        random, began, phase = self.random(), self.record.now(), self.record.phase
        key, at = None if habit.endswith("keyless") else self.new_key(), random.randrange(len(self.api.urls))
        if rewind is None:
            rewind = self.tail not in (None, batch.start)
        if habit.startswith("lost"):
            self.api.post(at + 1, batch, key, rewind, hang_up="unanswered")
        if habit == "twin":
            self.senders.append(self.spawn(self.api.post, at + 1, batch, key, rewind))
        batch_id, refusals = self.submit(batch, key, at, rewind)
        finished = batch_id and self.await_outcome(batch_id, at)
        if not persists:
            return
        while finished == "failed" and batch.name.startswith("valid"):
            batch_id, more_refusals = self.submit(batch, self.new_key(), at, rewind=True)
            refusals += more_refusals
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

    def submit(self, batch, key, at, rewind, retries=True):
        refusals = 0
        while not self.stopped.is_set():
            answer = self.api.post(at, batch, key, rewind)
            if answer.status == 202:
                self.note_saved(answer.body["batch_id"], batch, key, rewind)
                return answer.body["batch_id"], refusals
            if answer.is_off_the_chain():
                return self.submit_under_next_id(batch, at), refusals
            if answer.status not in (None, 408, 429, 503) or not retries:
                break
            refusals, at = refusals + bool(answer.status), at + 1
            self.stopped.wait(answer.pause_s())
        return None, refusals

    def submit_under_next_id(self, batch, at):
        """Only a batch that names its id is saved off the chain. So this keeps such failures in the load."""
        batch_id = self.last_acknowledged + 1
        while not self.stopped.is_set():
            answer = self.api.put(at, batch, batch_id, may_repeat=True)
            if answer.status == 202:
                self.note_saved(batch_id, batch, None, False)
                return batch_id
            if answer.status == 409:
                batch_id = answer.body["last_accepted"] + 1
            elif answer.status in (None, 408, 429, 503):
                at += 1
                self.stopped.wait(answer.pause_s())
            else:
                return None

    def note_saved(self, batch_id, batch, key, rewind):
        if batch_id > self.last_acknowledged:
            self.last_acknowledged, self.tail = batch_id, batch.end
        if key:  # One entry for each body, so that the pest can be sure that two entries differ.
            others = [entry for entry in self.keyed[-15:] if entry[0].body != batch.body]
            self.keyed = [*others, (batch, key, rewind)]
            self.first_keyed = self.first_keyed or (batch, key, rewind)

    def await_outcome(self, batch_id, at):
        """Returns "published" or "failed", or None if the clients are stopped first."""
        while not self.stopped.is_set():
            answer = self.api.get(at, f"/v1/batches/{batch_id}?wait=2")
            if answer.status != 200:
                at += 1
                self.stopped.wait(0.1 if answer.status != 404 else 1)
            elif answer.body["state"] in ("published", "failed"):
                self.last_finished = max(self.last_finished, batch_id)
                if answer.body["state"] == "published":
                    self.proven.add(batch_id)
                return answer.body["state"]

    def proofs_after(self, batch_id):
        return sum(proven > batch_id for proven in self.proven.copy())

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
            path = random.choice(random.choices([often, seldom, rarely], [80, 19, 1])[0])
            self.api.get(at, path)
            if path == "/v1/key":
                self.api.get(at, f"/v1/key?digest={self.key_digest}")

    def reread(self):
        """Reads all outcomes again and again, so that old ones are also read while copies are damaged or being packed."""
        for at in itertools.count():
            if self.stopped.wait(REREAD_EVERY_S):
                return
            self.api.get(at, "/v1/outcomes?after=0")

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
            at, ((batch, key, rewind), (other, _, _)) = random.randrange(len(self.api.urls)), random.sample(keyed, 2)
            token = random.choice(["", "wrong", self.api.token[:-1], self.api.token + "0"])
            match random.randrange(9):
                case 0 | 1:
                    self.api.post(at, batch, key, rewind)
                case 2:
                    self.api.post(at, other, key, rewind, reuses_key=True)
                case 8:
                    self.api.post(at, batch, key, not rewind, reuses_key=True)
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
                    self.api.cancel(at, max(1, self.last_acknowledged), token=token)
                case _:
                    bad, length = self.supply.refusable(random)
                    self.api.post(at, bad, random.choice([None, self.new_key()]), length=length)

    def status(self):
        return self.api.ask_any("/v1/status") or {}

    def leader_refuses(self) -> bool:
        """Whether the leader says that it refuses batches. A standby also says so when only it would refuse them."""
        statuses = (self.api.get(at, "/v1/status") for at in range(len(self.api.urls)))
        own = (it.body for it in statuses if it.status == 200 and it.body["name"] == it.body["leader"])
        return not next(own, {"admitting": True})["admitting"]

    def insist_on_status(self) -> dict[str, Any]:
        """For a step that needs a status. No coordinator may have one for a few seconds, as during an election."""
        status: dict[str, Any] = {}
        self.record.demand("P8", "a coordinator gives the status", lambda: status.update(self.status()) or status, RECOVERY_S_MAX)
        return status

    def quiesce(self, within_s=RECOVERY_S_MAX):
        with self.pacing:
            self.sending.clear()
        idle = lambda: not self.busy() and self.status().get("backlog") == 0
        return self.record.demand("P1", "every saved batch has its outcome", idle, within_s)

    def demand_progress(self, promise, what, within_s=RECOVERY_S_MAX):
        """A batch that is not yet acknowledged must be proven."""
        newest = self.last_acknowledged
        return self.record.demand(promise, f"a new batch is proven {what}", lambda: self.proofs_after(newest), within_s)

    def finish(self, within_s=RECOVERY_S_MAX):
        """Demands progress of the healed cluster, then reads all of its history from each coordinator."""
        if self.quiesce(within_s) and self.send_next():
            self.quiesce(within_s)
        if self.first_keyed:  # The oldest key must still be known.
            self.api.post(0, *self.first_keyed)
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
