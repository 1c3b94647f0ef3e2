#!/usr/bin/env python3
"""Judges a record against every promise, and every proof in it with the frozen verifier. Exits 0 only if all hold."""

import math
import os
import re
import statistics
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor

import fleet_promises  # noqa: F401 (it adds its checks to the list)
import operation_promises  # noqa: F401
import promises
import queue_promises  # noqa: F401
import record
from history import History, queues_of, verify

SHOWN_MAX = 8


def main(path, known_issue=None):
    events, violations = record.read(path), []
    for queue in queues_of(events):
        history = History(events, queue)
        violations += [violation for check in promises.CHECKS for violation in check(history)]
        violations += bad_proofs(history)
        report(history)
    by_promise = defaultdict(list)
    for promise, event, text in violations:
        where = f"line {event['line']}, at {event['at']:.1f} s" + f", in {event.get('queue')}" * ("queue" in event)
        by_promise[promise].append(f"VIOLATION of {promise}, {where}: {text}")
    for promise, lines in by_promise.items():
        print(
            *lines[:SHOWN_MAX],
            *[f"… and {len(lines) - SHOWN_MAX} more of {promise}"] * (len(lines) > SHOWN_MAX),
            sep="\n",
        )
    print(f"{len(violations)} violations")
    if known_issue is None:
        return 1 if violations else 0
    shown = [line for lines in by_promise.values() for line in lines]
    if not shown:
        print(f"VIOLATION of nothing: the known issue `{known_issue}` did not show. If it is fixed, stop expecting it")
    return 0 if shown and all(re.search(known_issue, line) for line in shown) else 1


def bad_proofs(history):
    events = [event for event in history.events["outcome"] if event["outcome"]["state"] == "published"]
    receipts = [event["outcome"] for event in events]
    keys = [history.key_set_of(receipt).get("key") for receipt in receipts]
    # Another run's workers may be proving beside this, at the lowest priority.
    with ProcessPoolExecutor(math.ceil(len(os.sched_getaffinity(0)) / 4), initializer=os.nice, initargs=(19,)) as pool:
        reasons = list(pool.map(rejection, keys, receipts))
    return [
        ("P2", event, f"the proof of id {event['outcome']['batch_id']} is rejected: {why}")
        for event, why in zip(events, reasons)
        if why
    ]


def rejection(key, receipt):
    try:
        verify.verify_receipt(key, receipt)
    except (verify.Rejected, AttributeError, KeyError, TypeError, ValueError) as reason:
        return repr(reason)


def report(history):
    events = history.events
    sent = Counter(history.batches[name]["kind"] for name in {post["batch"] for post in history.posts})
    print(f"\nQueue {history.queue or 'default'}, seed {history.run['seed']}, {history.circuit}, {len(history.http)} requests")
    print("Batches sent:", tally(sent))
    print("Uploads:", tally(Counter(str(post["status"] or "unanswered") for post in history.posts)))
    if streamed := [post for post in history.posts if post.get("streamed")]:
        end_of = lambda post: f"{'sealed' if post['sent'] else 'unsealed'} and {post['status'] or 'unanswered'}"
        print("Of those, in chunks:", tally(Counter(map(end_of, streamed))))
    if events["removed"]:
        print(f"Removed and added again: {len(events['removed'])} times")
    print("Outcomes:", tally(Counter(outcome["state"] for outcome in history.outcomes.values())))
    reasons = [outcome["reason"] for outcome in history.outcomes.values() if outcome["state"] == "failed"]
    kind = lambda reason: "cancelled" if "cancelled" in reason else "invalid" if "slice" in reason else "off the chain"
    print("Failures:", tally(Counter(map(kind, reasons))))
    rewinding = {ack["body"]["batch_id"] for ack in history.acks if "rewind" in ack["query"]}
    proofs = [batch_id for batch_id, outcome in history.outcomes.items() if outcome["state"] == "published"]
    print("Proofs:", tally(Counter("rewound" if batch_id in rewinding else "followed on" for batch_id in proofs)))
    if events["key-switch"]:
        names = (history.key_set_of(history.outcomes[batch_id]).get("name", "unknown") for batch_id in proofs)
        print(f"Proofs by key, through {len(events['key-switch'])} switches:", tally(Counter(names)))
    if len(history.by_digest) > len(history.key_sets):
        print("Sizes' keys that proofs name:", len({history.outcomes[batch_id]["key"] for batch_id in proofs}))
    cancels = (call for calls in history.cancels.values() for call in calls)
    print("Cancels:", tally(Counter(str(call["status"] or "unanswered") for call in cancels)))
    print("Epochs of leadership:", history.epoch.ever())
    if events["mended"]:
        faults = events["fault"]
        survived = sum(event["recovered"] for event in events["mended"])
        kinds = {fault["fault"] for fault in faults}
        print(f"Faults: {survived} survived of {len(events['mended'])}, of {len(kinds)} kinds")
        print(
            f"Liars seen in quarantine: {sum(event['caught'] for event in events['liars'])} of {len(events['liars'])} times"
        )
    if events["poison"]:
        print("Workers killed by each poisoned batch:", *(event["deaths"] for event in events["poison"]))
        print("Of those batches, queued behind another:", sum(event.get("queued", 0) for event in events["poison"]))
    for fault in ("calm", "kill", "freeze", "stall"):
        if trials := [trial for trial in events["trial"] if trial["fault"] == fault]:
            written = max(count for trial in trials for _, count in promises.slice_bytes(trial))
            cpu_s = statistics.median(
                sum(used - t["cpu_s"][0][name] for name, used in t["cpu_s"][1].items()) for t in trials
            )
            waits = " ".join(f"{trial['wait_s']:.2f}" for trial in trials)
            print(
                f"One batch alone, {fault}: at most {written:.0f} bytes a slice, {cpu_s:.1f} s of live workers' CPU, waits {waits} s"
            )
    if floods := events["flood"]:
        print("Idle connections a second:", ", ".join(f"{flood['per_s']} on --{flood['port']}" for flood in floods))
    if events["usage"]:
        print("Peak MiB:", tally({" ".join(kind): peak[0] for kind, peak in promises.peak_usage(history).items()}))
        print(
            f"Host: {history.run['cores']} cores, median load {statistics.median(event['load'] for event in events['usage']):.0f}"
        )
    report_waits(history)


def report_waits(history):
    phases, jams = defaultdict(list), list(poison_jams(history))
    for wait in (wait for wait in history.events["wait"] if not history.may_be_removed(wait)):
        if history.batches[wait["batch"]]["kind"] == "valid" and wait["phase"] not in (
            "trials",
            "overload",
            "outage",
            "healed",
        ):
            phases[wait["phase"]].append(wait)
            if wait["phase"] == "worker faults" and jams:
                is_jammed = any(wait["began"] < end and begin < wait["at"] for begin, end in jams)
                phases["  queued behind poison" if is_jammed else "  the others"].append(wait)
    for pace in history.events["pace"]:
        print(
            f"\nWaits in seconds, from the first try to holding the proof, with a batch every {pace['every_s']:.1f} s"
        )
    print(f"{'':24}{'batches':>9}{'refusals':>9}{'median':>9}{'p99':>9}{'worst':>9}")
    for phase, waits in phases.items():
        seconds = sorted(wait["at"] - wait["began"] if wait["finished"] else math.inf for wait in waits)
        figures = statistics.median(seconds), seconds[math.ceil(0.99 * len(seconds)) - 1], seconds[-1]
        print(
            f"{phase:24}{len(waits):9}{sum(wait['refusals'] for wait in waits):9}",
            *(f"{figure:8.2f}" for figure in figures),
        )
    print()


def poison_jams(history):
    """For each poisoned batch, the time from its upload until the workers were back and the queue was seen empty."""
    for poison in history.events["poison"]:
        ends = (event["at"] for event in history.events["mended"] if event["fault"].startswith("poison"))
        mended = next((end for end in ends if end > poison["at"]), math.inf)
        later = (call for call in history.statuses if call["began"] > mended)
        yield poison["began"], next((call["at"] for call in later if not call["body"]["backlog"]), math.inf)


def tally(counts):
    return ", ".join(f"{name} {count}" for name, count in sorted(counts.items()))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) in (2, 3) else f"{__doc__}\nusage: check.py RECORD [KNOWN_ISSUE]")
