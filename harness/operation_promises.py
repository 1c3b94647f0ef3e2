"""The checks of a change of keys, and of revocations. They are like those in promises.py."""

import math

from promises import check


def reigns(history):
    """Each time that a set was current: it, the set before it, and the earliest start and latest end of that time."""
    switches = history.events["key-switch"]
    sets = [history.first_keys, *(history.key_sets[switch["name"]] for switch in switches)]
    starts = [0, *(switch["began"] for switch in switches)]
    return list(zip(sets, [None, *sets], starts, [*(switch["at"] for switch in switches), math.inf]))


@check
def a_batch_is_saved_under_the_right_keys(history):
    """Those that were current at some moment of its upload, or the ones before them if it does not fit."""
    first_sent, first_acks, times = {}, {}, reigns(history)
    for post in history.posts:
        submission = post["key"] or post["line"]
        first_sent[submission] = min(post["began"], first_sent.get(submission, math.inf))
    for ack in history.acks:
        first_acks.setdefault(ack["body"]["batch_id"], ack)
    for batch_id, ack in first_acks.items():
        began, payments = first_sent[ack["key"] or ack["line"]], history.batches[ack["batch"]].get("payments", 0)
        allowed = {
            (current if payments <= current["capacity"] else previous)["name"]
            for current, previous, start, end in times
            if start < ack["at"] and began < end
        }
        for event in history.versions.get(batch_id, []):
            if (name := history.key_set_of(event["outcome"]).get("name")) not in allowed:
                yield "keys", event, f"id {batch_id} is for the keys {name}, and was sent under {sorted(allowed)}"


@check
def the_key_that_is_given_is_the_current_one(history):
    times = reigns(history)
    for call in history.answers("/v1/key"):
        if "digest" in call["query"]:
            allowed = [history.key_set_of({"key": call["query"]["digest"]})]
        else:
            allowed = [current for current, _, start, end in times if start < call["at"] and call["began"] < end]
        if call["body"] not in [key_set.get("key") for key_set in allowed]:
            yield "keys", call, f"{call['path']} does not give the key of {[key_set.get('name') for key_set in allowed]}"


@check
def no_batch_is_older_than_its_keys(history):
    for call in history.answers("/v1/keys"):
        for listed in call["body"]["sets"]:
            if history.key_set_of(listed).get("name") != listed["name"]:
                yield "keys", call, f"the set {listed['name']} has another digest"
            digests = {digest for digest, size in history.by_digest.items() if size["name"] == listed["name"]}
            ids = (batch_id for batch_id, outcome in history.outcomes.items() if outcome.get("key") in digests)
            if (first := min(ids, default=math.inf)) < (listed.get("first_batch_id") or 0):
                yield "keys", call, f"{listed['name']} took over at id {listed['first_batch_id']}, yet has id {first}"


@check
def a_revoked_name_stays_out(history):
    for revoked in history.events["revoked"]:
        name, is_later = revoked["node"], lambda call: call["began"] > revoked["at"]
        shut_out = [name, *revoked.get("workers", [])]  # A join token's id stands for all who joined by it.
        for call in filter(is_later, history.answers("/v1/cluster")):
            if any(worker["name"] in shut_out and worker["state"] != "gone" for worker in call["body"]["workers"]):
                yield "revocation", call, f"{name} is at work, though line {revoked['line']} revoked it"
        for call in filter(is_later, history.statuses):
            if name not in call["body"]["credentials"]["revoked"]:
                yield "revocation", call, f"the status has forgotten that line {revoked['line']} revoked {name}"
