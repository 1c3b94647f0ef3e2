"""A record, indexed: what was sent, what came back, and what every client could know at each moment."""

import math
import sys
from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

sys.path.append(str(Path(__file__).resolve().parent.parent / "docs/protocol"))
try:
    import verify
except ImportError as missing:
    sys.exit(f"{missing}: run `cargo xtask tools`, and then this with .venv/bin/python")


class History:
    """That of one queue. `default` is None here, and has the cluster's own events too."""

    def __init__(self, events, queue=None):
        self.queue, self.events = queue, defaultdict(list)
        self.neighbours = set(queues_of(events)) - {None, queue}
        for event in events:
            if event.get("queue") == queue or event["event"] in ("fault", "node"):
                self.events[event["event"]].append(event)
        [self.run] = self.events["run"]
        self.batches = {batch["name"]: batch for batch in self.events["batch"]}
        self.http = self.events["http"]
        for call in self.http:
            url = urlsplit(call["path"])
            last = url.path.rpartition("/")[2]
            call["id"] = int(last) if last.isdigit() else None
            call["route"], call["query"] = "/v1/batches/ID" if call["id"] else url.path, dict(parse_qsl(url.query))
            if "named" in call:  # A PUT is an upload too. Its id and its batch name the submission, as a key would.
                call |= {"id": None, "route": "/v1/batches", "key": f"{call['batch']} as {call['named']}"}
        self.posts = [call for call in self.http if call["route"] == "/v1/batches"]
        self.cancels = defaultdict(list)
        for call in self.http:
            if call["route"].endswith("/cancel") and not call["stranger"]:
                self.cancels[int(call["route"].split("/")[3])].append(call)
        self.acks = [post for post in self.posts if post["status"] == 202]
        self.statuses = self.answers("/v1/status")
        self.lists = self.answers("/v1/outcomes") + self.events["stream"]
        self.circuit = self.statuses[0]["body"]["circuit"]["params"] if self.statuses else {}
        # The record has a key for each size of a set, one to a line. The last and largest stands for the set.
        pinned = [{"name": queue or "first", "key": self.run["key"]} | self.circuit, *self.events["key-set"]]
        sizes = [key_set | {"key": key} for key_set in pinned for key in key_set["key"].split()]
        self.key_sets = {size["name"]: size for size in sizes}
        self.by_digest = {digest_of(size["key"]): size for size in sizes}
        self.first_keys = self.key_sets[queue or "first"]
        self.versions = defaultdict(list)  # Every distinct outcome that was ever shown for an id.
        for event in self.events["outcome"]:
            self.versions[event["outcome"]["batch_id"]].append(event)
        self.outcomes = {batch_id: events[0]["outcome"] for batch_id, events in self.versions.items()}
        facts = list(self.facts())
        self.saved = HighWater((call, max(saved, done)) for call, saved, done in facts)
        self.done = HighWater((call, done) for call, _, done in facts)
        self.epoch = HighWater((call, call["body"].get("epoch", 0)) for call in self.statuses)

    def key_set_of(self, outcome):
        """The pinned set of keys that an outcome names, with the `key` of that size, or an empty one."""
        return self.by_digest.get(outcome["key"], {}) if "key" in outcome else self.first_keys

    def may_be_removed(self, call):
        """Whether the queue may have been out of service at some moment of a request."""
        for removed in self.events["removed"]:
            back = next((added["at"] for added in self.events["added"] if added["began"] >= removed["at"]), math.inf)
            if removed["began"] < call["at"] and call["began"] < back:
                return True
        return False

    def surely_removed(self):
        """Each removal, and the moment at which somebody first asked for the queue again."""
        for removed in self.events["removed"]:
            asks = (added["began"] for added in self.events["added"] if added["began"] >= removed["at"])
            yield removed, next(asks, math.inf)

    def answers(self, route):
        return [call for call in self.http if call["route"] == route and call["status"] == 200]

    def facts(self):
        """Each answer, with the highest id that it shows to be saved, and to have an outcome."""
        for call in self.acks:
            yield call, call["body"]["batch_id"], 0
        for call in self.answers("/v1/batches/ID"):
            yield call, call["id"], {"accepted": 0, "proving": call["id"] - 1}.get(call["body"]["state"], call["id"])
        for batch_id, calls in self.cancels.items():
            for call in (call for call in calls if call["status"] in (200, 409)):
                yield call, batch_id, batch_id if call["status"] == 409 else 0
        for call in self.lists:
            yield call, 0, max((outcome["batch_id"] for outcome in call["body"]), default=0)
        for call in self.statuses:
            yield call, call["body"].get("last_accepted", 0), call["body"].get("last_published", 0)


def queues_of(events):
    return [event.get("queue") for event in events if event["event"] == "run"]


def digest_of(key):
    return "0x" + verify.keccak256(b"tutti/v1/key" + bytes.fromhex(key.removeprefix("0x"))).hex()


class HighWater:
    """The highest value that any answer had shown before a moment."""

    def __init__(self, facts):
        facts = sorted(facts, key=lambda fact: fact[0]["at"])
        self.times = [call["at"] for call, _ in facts]
        self.best = [
            (0, None),
            *accumulate(((value, call["line"]) for call, value in facts), lambda a, b: b if b[0] > a[0] else a),
        ]

    def before(self, moment):
        """The value, and the record's line that shows it."""
        return self.best[bisect_left(self.times, moment)]

    def ever(self):
        return self.best[-1][0]
