"""The checks of what queues promise each other, and of open uploads. They are like those in promises.py."""

import json

from blobs import ORDER
from history import verify
from promises import check, may_be_a_misfit


@check
def only_the_seal_saves(history):
    for ack in history.acks:
        if not ack["sent"]:
            yield "open", ack, f"an upload that was never sealed got id {ack['body']['batch_id']}"


@check
def a_removed_queue_has_no_waiting_batch(history):
    """From a removal until the queue is added again, no new id appears, and every id has its outcome."""
    for removed, until in history.surely_removed():
        calls = [call for call in history.http if removed["at"] < call["began"] and call["at"] < until]
        old_keys = {post["key"] for post in history.posts if post["began"] < removed["at"]} - {None}
        for call in calls:
            if call["route"] == "/v1/batches" and call["status"] == 202 and call["key"] not in old_keys:
                yield "queues", call, f"a batch was saved, though line {removed['line']} removed its queue"
            if call["id"] and call["status"] == 200 and call["body"]["state"] in ("accepted", "proving"):
                yield "queues", call, f"id {call['id']} waits, though line {removed['line']} removed its queue"


@check
def a_token_learns_of_no_other_queue(history):
    for call in history.http if history.queue else []:
        if call["route"].startswith("/v1/") and not call["stranger"]:
            text = json.dumps(call["body"])
            for name in (name for name in history.neighbours if name in text):
                at = text.index(name)
                yield "tenants", call, f"{call['path']} tells {history.queue} of {name}: {text[max(0, at - 80) : at + 80]}"


@check
def the_blobs_are_what_was_proven(history):
    """They rebuild the proven root, and the proof has the point and the value that a contract would draw from them."""
    rebuilt = {event["batch_id"]: event for event in history.events["rebuilt"]}
    for batch_id, outcome in history.outcomes.items() if history.circuit.get("blobs") else []:
        inputs = outcome.get("public_inputs")
        if not inputs or not int(inputs[-1], 16):
            continue
        if not (event := rebuilt.get(batch_id)):
            yield "harness", history.versions[batch_id][0], f"nobody rebuilt the state of id {batch_id}"
            continue
        hashed = b"".join(bytes.fromhex(word[2:]) for word in [inputs[1], inputs[3], *event["versioned_hashes"]])
        point = int.from_bytes(verify.keccak256(hashed), "big") % ORDER
        value = sum(int(each, 16) * pow(point, 4096 * blob, ORDER) for blob, each in enumerate(event["values"])) % ORDER
        if event["root"] != inputs[2]:
            yield "blobs", event, f"the blobs of id {batch_id} rebuild {event['root']}, and it proves {inputs[2]}"
        if [point, value] != [int(word, 16) for word in inputs[4:6]]:
            yield "blobs", event, f"id {batch_id} is not proven at its blobs' point, or with their value"


@check
def a_bad_neighbour_makes_nobody_late(history):
    """With no other fault, the queue that behaves is refused nothing, and holds each proof within its deadline."""
    if history.queue != "inkwell":
        return
    for wait in history.events["wait"]:
        if wait["phase"].startswith("neighbour") and wait["at"] - wait["began"] > history.run["deadline_s"]:
            yield "neighbours", wait, f"{wait['batch']} waited {wait['at'] - wait['began']:.1f} s in {wait['phase']}"
    for post in history.posts:
        is_whole_fleet = post["phase"].startswith("neighbour") and post["phase"] != "neighbour-keyless"
        if is_whole_fleet and post["status"] in (429, 503) and not may_be_a_misfit(history, post):
            yield "neighbours", post, f"{post['batch']} was refused in {post['phase']}: {post['body']}"
