"""The checks of a disk trial's record: those of the long run that need no payments, and those of named ids."""

import copy
import re
from collections.abc import Iterator
from typing import Any

import operation_promises
import promises
from history import HighWater, History

Event = dict[str, Any]
Violation = tuple[str, Event, str]


def without_what_was_given_up(events: list[Event]) -> list[Event]:
    """A restore from a snapshot may show the ids as lost that had no outcome then, and forget later revocations.

    A batch that was cancelled by then fails once more, and only that outcome's `stats` may differ.
    The restore may show nothing else of those ids that differs from before, and may give none of them out again.
    """
    cancels = [event for event in events if event["event"] == "outcome" and event["outcome"].get("code") == "cancelled"]

    def is_cancelled_again(event: Event, restore: Event) -> bool:
        alike = [other for other in cancels if other["outcome"] | {"stats": None} == event["outcome"] | {"stats": None}]
        return len(alike) > 1 and alike[0]["at"] < restore["at"] and alike[1] is event

    def is_excused(event: Event, restore: Event) -> bool:
        may_be_lost = range(restore["last_safe"] + 1, restore["last_id"] + 1)
        if event["event"] == "revoked":
            return bool(restore["snapshot_at"] <= event["at"] <= restore["at"])
        if event["at"] < restore["at"]:
            return False
        if event["event"] == "outcome":
            is_given_up = event["outcome"].get("lost") or is_cancelled_again(event, restore)
            return bool(is_given_up) and event["outcome"]["batch_id"] in may_be_lost
        named = re.match(r"/v1/batches/(\d+)", event.get("path", ""))
        return event.get("status") == 410 and named is not None and int(named[1]) in may_be_lost

    restores = [event for event in events if event["event"] == "restore"]
    for restore in restores:
        restore["cancelled"] = [event["outcome"]["batch_id"] for event in cancels if event["at"] > restore["at"]]
    return [event for event in events if not any(is_excused(event, restore) for restore in restores)]


def on_each_side_of_a_restore(history: History) -> Iterator[Violation]:
    """After a restore, a cancelled batch waits once more, and the later ids take their turns behind that batch.

    So the checks that take `last_published` to only grow judge each side by itself, from that batch on.
    """
    for side in split(history):
        yield from promises.no_answer_is_stale(side)
        yield from promises.deposed_leaders_do_nothing(side)
    if history.events["restore"]:  # An epoch has one leader, even across a restore.
        epochs_only = copy.copy(history)
        epochs_only.outcomes = {}
        yield from promises.deposed_leaders_do_nothing(epochs_only)


def split(history: History) -> list[History]:
    if not history.events["restore"]:
        return [history]
    [restore] = history.events["restore"]
    waiting = (batch_id for batch_id in restore["cancelled"] if batch_id > restore["last_safe"])
    first_open, at = min([*waiting, restore["last_id"] + 1]), restore["at"]
    sides = [copy.copy(history), copy.copy(history)]
    for side, is_later in zip(sides, (False, True)):
        side.http = [call for call in history.http if (call["began"] >= at) == is_later]
        side.statuses = side.answers("/v1/status")
        side.outcomes = {
            batch_id: first["outcome"]
            for batch_id, (first, *_) in history.versions.items()
            if (batch_id >= first_open and first["at"] >= at) == is_later
        }
    sides[1].done = HighWater((call, min(done, first_open - 1) if call["at"] < at else done) for call, _, done in history.facts())
    return sides


def no_outcome_is_forgotten(history: History) -> Iterator[Violation]:
    for call in history.http:
        if call["status"] == 410:
            yield "P1", call, f"{call['path']} got 410: {call['body']}"
    for event in history.events["outcome"]:
        if event["outcome"].get("lost"):
            yield "P1", event, f"id {event['outcome']['batch_id']} is lost"


def a_batch_has_one_receipt(history: History) -> Iterator[Violation]:
    first_ids: dict[str, int] = {}
    for event in history.events["outcome"]:
        outcome = event["outcome"]
        if outcome["state"] == "published":
            first = first_ids.setdefault(str(outcome["public_inputs"]), outcome["batch_id"])
            if first != outcome["batch_id"]:
                yield "idempotency", event, f"one submission was proven as id {first} and as id {outcome['batch_id']}"


def a_named_id_is_given_or_taken(history: History) -> Iterator[Violation]:
    """These clients name no id beyond the next. So a 409 says that the id is another batch's."""
    for put in (post for post in history.posts if post["method"] == "PUT"):
        named, inputs = put["named"], history.batches[put["batch"]]["public_inputs"]
        if put["status"] == 202 and put["body"]["batch_id"] != named:
            yield "named", put, f"the client named id {named}, and got id {put['body']['batch_id']}"
        if put["status"] == 409:
            if put["body"].get("last_accepted", 0) < named:
                yield "named", put, f"id {named} was the next or an earlier one, and was refused as free: {put['body']}"
            elif history.outcomes.get(named, {}).get("public_inputs") == inputs:
                yield "named", put, f"{put['batch']} was refused id {named}, and was proven under it"


def at_least_is_heeded(history: History) -> Iterator[Violation]:
    for call in (call for call in history.http if "at-least" in call["query"]):
        least = int(call["query"]["at-least"])
        if call["status"] == 404 or call["status"] == 200 and least > history.saved.ever():
            yield "named", call, f"{call['path']} got {call['status']}"


CHECKS = [
    promises.the_run_was_whole,
    promises.demands_were_met,
    promises.nothing_saved_is_lost,
    promises.an_id_names_one_submission,
    promises.outcomes_belong_to_their_batches,
    promises.every_id_has_a_sender,
    promises.cancels_tell_the_truth,
    promises.outcomes_are_ordered_and_final,
    on_each_side_of_a_restore,
    promises.answers_keep_to_the_interface,
    promises.nodes_behave,
    operation_promises.a_revoked_name_stays_out,
    no_outcome_is_forgotten,
    a_batch_has_one_receipt,
    a_named_id_is_given_or_taken,
    at_least_is_heeded,
]
