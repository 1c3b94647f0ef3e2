"""The checks. Each takes a History, and yields (promise, the event that shows a violation, what is wrong).

README.md lists the promises. A request that got no answer may have taken effect, at any later time.
"""

import math
import re
import statistics
from bisect import bisect_left
from collections import Counter, defaultdict

import chaining
from api import is_off_the_chain

SLICE_BYTES_MAX = 4096
SLICE_MSMS = 10
REFUSALS_MAX = 5
CONNECT_S_MAX = 15
OPEN_UPLOADS_MAX, SILENT_UPLOAD_S_MAX = 4, 10
FLOOD_PER_S_MIN = 7500
MEMORY_MIB_MAX = {"coordinator": 512, "ledger": 1024}
DISK_MIB_MAX = {"coordinator": 64, "ledger": 1024}
REFUSED_WITH = {"malformed": {400}, "foreign": {422}, "oversized": {413}, "miscounted": {400, 413}}
CHECKS = []


def check(function):
    CHECKS.append(function)
    return function


@check
def the_run_was_whole(history):
    for event in history.events["harness-error"]:
        yield "harness", event, event["trace"]
    if not history.events["audit"] or not history.acks:
        yield "harness", history.run, "the run saved no batch, or did not reach its audit"
    for event in history.events["healed"]:
        if not event["packets_lost"]:
            yield "harness", event, "a partition lost no packet"


@check
def demands_were_met(history):
    for demand in history.events["demand"]:
        if not demand["met"]:
            yield demand["promise"], demand, f"not within {demand['within_s']:g} s: {demand['what']}"


@check
def nothing_saved_is_lost(history):
    audits = history.events["audit"]
    for audit in audits:
        if audit["last_id"] is None:
            if history.run["local"] or all(other["last_id"] is None for other in audits):
                yield "P8", audit, f"coordinator {audit['to']} does not list the outcomes of the healed cluster"
        elif audit["last_id"] != history.saved.ever():
            yield "P1", audit, f"{history.saved.ever()} ids were given out, and outcomes end at {audit['last_id']}"


def posts_repeated_by(history, ack):
    """The POSTs of a PUT's batch that may have taken its id. The same bytes under the same id are no new submission."""
    return ack.get("may_repeat") and [
        post
        for post in history.posts
        if post["batch"] == ack["batch"]
        and "named" not in post
        and post["began"] < ack["at"]
        and post["query"].get("rewind") != "true"
        and (post["body"] == ack["body"] or post["sent"] and post["status"] is None)
    ]


@check
def an_id_names_one_submission(history):
    by_id, by_key, first_sent = {}, {}, {}
    for post in history.posts:
        post["submission"] = post["key"] or post["line"]
        if post["sent"] or post["status"] == 202:  # An open upload has no id before its seal.
            sealed = post.get("sealed") or post["began"]
            first_sent[post["submission"]] = min(sealed, first_sent.get(post["submission"], sealed))
    acks = [(ack, posts_repeated_by(history, ack) or []) for ack in history.acks]
    for ack, repeated in sorted(acks, key=lambda pair: bool(pair[1])):  # A repeat is compared with the others.
        batch_id, identity = ack["body"]["batch_id"], "batch" if repeated else "submission"
        if (first := by_id.setdefault(batch_id, ack))[identity] != ack[identity]:
            yield "P1", ack, f"id {batch_id} went to {ack['batch']}, and to {first['batch']} on line {first['line']}"
        if (first := by_key.setdefault(ack["submission"], ack))["body"]["batch_id"] != batch_id:
            yield (
                "idempotency",
                ack,
                f"the key got id {batch_id}, and id {first['body']['batch_id']} on line {first['line']}",
            )
        known, line = history.saved.before(min(first_sent[post["submission"]] for post in [ack, *repeated]))
        if batch_id <= known:
            yield "ids", ack, f"a new batch got id {batch_id}, after line {line} had shown id {known}"
    for post in history.posts:
        first = by_key.get(post["submission"])
        if first and first["at"] < post["began"] and not post.get("reuses_key") and not history.may_be_removed(post):
            if post["status"] not in (None, 202, 503) or post["status"] == 503 and "are needed" in str(post["body"]):
                yield (
                    "idempotency",
                    post,
                    f"a key that was saved on line {first['line']} got {post['status']}: {post['body']}",
                )


@check
def outcomes_belong_to_their_batches(history):
    """A batch is proven exactly if it is valid, was not cancelled, and follows the last proof or asked to rewind."""
    uploads = chaining.uploads(history, (post for post in history.posts if not post.get("reuses_key")))
    last_proofs = chaining.last_proofs(history)
    for submission, batch_id in {(ack["key"] or ack["line"], ack["body"]["batch_id"]) for ack in history.acks}:
        for event in history.versions.get(batch_id, []):
            if objection := chaining.objection(history, uploads[submission], event["outcome"], last_proofs[batch_id]):
                yield objection[0], event, objection[1]


def may_be_a_misfit(history, post):
    """Whether a POST was refused for the chain, and the record does not show that it fitted, whatever the refusal says.

    It fitted if it starts where the last id ends, no batch that waited has failed, and the next id went to its own later upload.
    """
    if not is_off_the_chain(post["status"], post["body"]):
        return False
    (last, _), (done, _) = history.saved.before(post["began"]), history.done.before(post["began"])
    ahead = [history.outcomes.get(batch_id, {}) for batch_id in range(min(done + 1, last), last + 1)]
    copies = [other for other in history.posts if other["batch"] == post["batch"] and other is not post]
    return not (
        all(outcome.get("state") == "published" for outcome in ahead)
        and ahead[-1]["public_inputs"][2:4] == history.batches[post["batch"]]["public_inputs"][:2]
        and all(post["at"] <= other["began"] for other in copies)
        and any(other["status"] == 202 and other["body"]["batch_id"] == last + 1 for other in copies)
    )


@check
def only_a_post_that_does_not_fit_is_refused_for_the_chain(history):
    for post in (post for post in history.posts if is_off_the_chain(post["status"], post["body"])):
        named = re.search(r"where batch (\d+) ends", post["body"]["detail"])
        before = history.outcomes.get(int(named[1]), {}) if named else {}
        follows = before.get("public_inputs", [])[2:4] == history.batches[post["batch"]]["public_inputs"][:2]
        if follows or "named" in post or post["query"].get("rewind") == "true":
            yield "chain", post, f"{post['batch']} fits, and was refused: {post['body']}"


@check
def hash_slices_are_in_order(history):
    """Under one set of keys, failures name one slice for each `per_slice` payments, and later slices for later ones."""
    seen = defaultdict(set)
    for event in history.events["outcome"]:
        key_set, reason = history.key_set_of(event["outcome"]), event["outcome"].get("reason", "")
        if key_set.get("cut") and (named := re.search(r"slice (\d+): payment (\d+)", reason)):
            index, step = int(named[1]), int(named[2]) // key_set["per_slice"]
            if any((index < i, index > i) != (step < s, step > s) for i, s in seen[key_set["name"]]):
                yield "failures", event, f"earlier failures put this payment in another slice: {reason}"
            seen[key_set["name"]].add((index, step))


@check
def every_id_has_a_sender(history):
    """An id that was never acknowledged must come from a whole upload that got no answer. So refusals saved nothing."""
    acknowledged, keys = (
        {ack["body"]["batch_id"] for ack in history.acks},
        {ack["key"] for ack in history.acks} - {None},
    )
    unanswered = chaining.uploads(history, (
        post for post in history.posts
        if post["sent"] and post["status"] is None and not post["stranger"] and post["key"] not in keys
    ))  # fmt: skip
    last_proofs = chaining.last_proofs(history)
    senders = {
        batch_id: [
            submission
            for submission, upload in unanswered.items()
            if upload.began < history.versions[batch_id][0]["at"]
            and not chaining.objection(history, upload, history.outcomes[batch_id], last_proofs[batch_id])
        ]
        for batch_id in sorted(history.outcomes.keys() - acknowledged)
    }
    for batch_id in chaining.unmatched(senders):
        state = history.outcomes[batch_id]["state"]
        yield "refusals", history.versions[batch_id][0], f"id {batch_id} is {state}, and no unanswered upload explains it"


@check
def cancels_tell_the_truth(history):
    for batch_id, calls in history.cancels.items():
        states = {event["outcome"]["state"] for event in history.versions.get(batch_id, [])}
        for call in calls:
            known, line = history.saved.before(call["began"])
            if call["status"] == 200 and "published" in states:
                yield "cancel", call, f"the cancel of id {batch_id} got 200, and it was published"
            if call["status"] == 409 and "failed" in states:
                yield "cancel", call, f"the cancel of id {batch_id} got 409, and it failed"
            if call["status"] == 404 and batch_id <= known:
                yield "stale", call, f"id {batch_id} is unknown, after line {line} had shown id {known}"


@check
def the_supply_chains(history):
    valid = sorted((batch for batch in history.batches.values() if "place" in batch), key=lambda batch: batch["place"])
    for earlier, later in zip(valid, valid[1:]):
        if earlier["public_inputs"][2:4] != later["public_inputs"][:2]:
            yield "P2", later, f"{later['name']} does not start where {earlier['name']} ends"


@check
def outcomes_are_ordered_and_final(history):
    for batch_id, (first, *others) in history.versions.items():
        for other in others:
            fields = [
                name
                for name in first["outcome"] | other["outcome"]
                if first["outcome"].get(name) != other["outcome"].get(name)
            ]
            yield "P3", other, f"id {batch_id} has a second outcome; {fields} differ from line {first['line']}"
    for call in history.lists:
        after = call["after"] if "after" in call else int(call["query"]["after"])
        ids = [outcome["batch_id"] for outcome in call["body"]]
        if ids != list(range(after + 1, after + 1 + len(ids))) or any(
            "digest" not in outcome for outcome in call["body"]
        ):
            yield "P3", call, f"the outcomes after {after} are {ids}"


@check
def no_answer_is_stale(history):
    for call in history.http:
        (saved, saved_line), (done, done_line) = history.saved.before(call["began"]), history.done.before(call["began"])
        body, behind = call["body"], f"after line {done_line} had shown outcome {done}"
        if call["id"] and call["status"] == 404 and call["id"] <= saved:
            yield "stale", call, f"id {call['id']} is unknown, after line {saved_line} had shown id {saved}"
        if call["status"] != 200:
            continue
        if call["id"] and call["id"] <= {"proving": done, "accepted": done + 1}.get(body["state"], 0):
            yield "stale", call, f"id {call['id']} is {body['state']}, {behind}"
        if call["id"] and body["batch_id"] != call["id"]:
            yield "answers", call, f"asked for id {call['id']} and got {body['batch_id']}"
        if call["route"] == "/v1/outcomes":
            after, limit = int(call["query"]["after"]), int(call["query"].get("limit", 1000))
            if not min(done - after, limit) <= len(body) <= limit:
                yield "stale", call, f"{len(body)} outcomes follow {after}, {behind}"
        if call["route"] == "/v1/status" and (body["last_accepted"] < saved or body["last_published"] < done):
            shown = f"{body['last_accepted']} saved and {body['last_published']} done"
            yield (
                "stale",
                call,
                f"the status has {shown}, after lines {saved_line} and {done_line} had shown {saved} and {done}",
            )


@check
def deposed_leaders_do_nothing(history):
    leaders = {}
    for call in history.statuses:
        epoch, leader = call["body"]["epoch"], call["body"]["leader"]
        known, line = history.epoch.before(call["began"])
        if epoch < known:
            yield "fencing", call, f"{leader} answers for epoch {epoch}, after line {line} had shown epoch {known}"
        if leaders.setdefault(epoch, leader) != leader:
            yield "fencing", call, f"epoch {epoch} has two leaders, {leader} and {leaders[epoch]}"
    # An outcome is written after the last status that lacks it, and before the first that has it.
    for batch_id, outcome in history.outcomes.items():
        before = [call["body"]["epoch"] for call in history.statuses if call["body"]["last_published"] < batch_id]
        after = [call["body"]["epoch"] for call in history.statuses if call["body"]["last_published"] >= batch_id]
        author = outcome.get("stats", {}).get("leader")
        if author and before and after:
            # A restore raises the epoch to the time in milliseconds, so this range must never be walked through.
            epochs = range(max(before), max(max(before), min(after)) + 1)
            reigned = [leader for epoch, leader in leaders.items() if epoch in epochs]
            if author not in reigned and len(reigned) == len(epochs):  # Else it may have led while no client looked.
                yield (
                    "fencing",
                    history.versions[batch_id][0],
                    f"{author} published id {batch_id} while {sorted(set(reigned))} led",
                )


@check
def answers_keep_to_the_interface(history):
    for call in history.http:
        status = call["status"]
        if status is None:
            continue
        if status not in allowed_statuses(history, call):
            yield (
                "answers",
                call,
                f"{call['method']} {call['path']} {history.batches.get(call.get('batch'), {}).get('flaw', '')} got {status}: {call['body']}",
            )
        if status >= 400:
            body = call["body"] if isinstance(call["body"], dict) else {}
            if (
                call["content_type"] != "application/problem+json"
                or body.get("status") != status
                or not body.get("detail")
            ):
                yield "answers", call, f"{status} is no problem document: {call['body']}"
        if status in (429, 503) and not re.fullmatch("[1-9][0-9]*", call["retry_after"] or ""):
            yield "P6", call, f"{status} has Retry-After: {call['retry_after']}"


def allowed_statuses(history, call):
    if call.get("trespasses"):
        return {403}
    is_outcome_read = call["id"] or call["route"] == "/v1/outcomes"
    if not call["stranger"] and not is_outcome_read and history.may_be_removed(call):
        return {404} | statuses_in_service(history, call)
    return statuses_in_service(history, call)


def statuses_in_service(history, call):
    if call["stranger"] and not call.get("role"):
        return {401}
    if call["method"] == "POST" and call.get("role"):
        if call["role"] == "read" or not call["route"].startswith("/v1/batches"):
            return {403}
    if call["route"] == "/v1/batches":
        if call.get("reuses_key"):
            return {422, 503}
        usual = REFUSED_WITH.get(history.batches[call["batch"]]["kind"], {202})
        if "named" in call or is_off_the_chain(call["status"], call["body"]):
            usual = usual | {409}
        return {408, 429, 503} | (set() if call.get("too_few_workers") else usual)
    if call["route"].startswith("/v1/queues/"):
        return {204, 409, 503} if call["method"] == "DELETE" else {200, 503}
    if call["route"].endswith("/cancel"):
        return {200, 404, 409, 503}
    if call["route"] == "/readyz":
        return {200, 503}
    if call["route"].endswith("/drain"):
        return {202, 404, 503}
    if call["route"].endswith("/revoke"):
        return {200, 503}
    if call["route"].startswith("/v1/keys/"):
        return {204, 503} | ({409} if call["route"].endswith("/remove") else set())
    if call["id"] or call["route"].endswith("/timeline"):
        return {200, 404, 503}
    if call["route"] == "/v1/outcomes":
        return {200, 503}
    # Only the ledger knows which key is current. The first key, asked for by its digest, needs no ledger.
    needs_no_ledger = call["route"] == "/v1/key" and "digest" in call["query"] and not history.queue
    return {200, 503} if call["route"].startswith("/v1/") and not needs_no_ledger else {200}


@check
def admission_is_bounded_and_honest(history):
    for call in history.statuses:
        body = call["body"]
        if body["backlog"] > (history.run["backlog_max"] or body["backlog"]):
            yield "P6", call, f"the backlog is {body['backlog']}"
        if body["admitting"] and body["workers"]["alive"] < body["workers"]["needed"]:
            yield "P6", call, f"admitting with {body['workers']}"
    for wait in (wait for wait in history.events["wait"] if wait["phase"] == "overload"):
        hints = [post for post in history.posts if post["batch"] == wait["batch"] and post["status"] == 429]
        if len(hints) > REFUSALS_MAX:
            yield "P6", wait, f"a lone client obeyed Retry-After, and was refused {len(hints)} times"
        for hint in hints:
            idle = (
                call["at"] for call in history.statuses if call["began"] > hint["at"] and not call["body"]["backlog"]
            )
            if (unused_s := hint["at"] + int(hint["retry_after"]) - next(idle, wait["at"])) > 2:
                yield "P6", hint, f"Retry-After: {hint['retry_after']} outlasted the whole backlog by {unused_s:.1f} s"


@check
def only_a_full_backlog_gets_429(history):
    """The backlog is counted generously: all ids up to the next status, and every other upload that was under way."""
    if history.run.get("short") or not history.run["backlog_max"]:
        return
    statuses = sorted(history.statuses, key=lambda call: call["began"])
    starts = [call["began"] for call in statuses]
    for post in (post for post in history.posts if post["status"] == 429 and not finds_no_room(history, post)):
        if is_off_the_chain(post["status"], post["body"]):
            continue
        for status in statuses[bisect_left(starts, post["at"]) :][:1]:
            others = sum(other["began"] < post["at"] and post["began"] < other["at"] for other in history.posts) - 1
            backlog = status["body"]["last_accepted"] - history.done.before(post["began"])[0] + others
            if backlog < history.run["backlog_max"]:
                yield "P6", post, f"429 with a backlog of at most {backlog}: {post['body']}"


def finds_no_room(history, post):
    """Whether an upload in chunks met as many others as may be open. One whose client has vanished counts for a while."""
    end_of = lambda other: other["at"] + (0 if other["status"] else SILENT_UPLOAD_S_MAX)
    others = (other for other in history.posts if other.get("streamed") and other is not post)
    met = sum(other["began"] < post["at"] and post["began"] < end_of(other) for other in others)
    return post.get("streamed") and met >= OPEN_UPLOADS_MAX


@check
def planned_restarts_refuse_nothing(history):
    for post in history.posts:
        if (
            post["phase"] in ("rolling restart", "operations")
            and post["status"] in (429, 503)
            and history.batches[post["batch"]]["kind"] == "valid"
            and not may_be_a_misfit(history, post)
            and not (post["status"] == 429 and is_behind_a_burst(history, post))
        ):
            yield "restarts", post, f"coordinator {post['to']} refused {post['batch']}: {post['body']}"


def is_behind_a_burst(history, post):
    """Whether the clients filled the whole backlog themselves, in less than the time between two batches.

    An older batch does not count, so a backlog that grew because the cluster stalled is no excuse. An upload in chunks
    is as old as its seal, since it takes no place in the backlog before that.
    """
    [pace], (done, _) = history.events["pace"], history.done.before(post["began"])
    sent_by = lambda at: {ack["body"]["batch_id"] for ack in history.acks if (ack.get("sealed") or ack["began"]) < at}
    ids = sent_by(post["at"]) - sent_by(post["began"] - pace["every_s"])
    return sum(batch_id > done for batch_id in ids) >= history.run["backlog_max"]


def slice_bytes(trial):
    """Each worker's bytes in a trial, over the slices that it served and the new leaders and connections that it met."""
    events = (trial["timeline"] or {"events": []})["events"]
    before, after = trial["written"]
    for worker, sockets in after.items():
        served = len({event["slice"] for event in events if event.get("worker") == worker and "slice" in event})
        renewals = len(sockets.keys() - before[worker].keys()) + (trial["epochs"][1] or 0) - (trial["epochs"][0] or 0)
        written = sum(count - before[worker].get(socket, 0) for socket, count in sockets.items())
        yield worker, written / max(1, served) / (1 + max(0, renewals))


@check
def trials_kept_their_budgets(history):
    trials = history.events["trial"]
    for trial in trials:
        shares = dict(slice_bytes(trial))
        if not any(shares.values()):
            yield "harness", trial, "no bytes were seen at any worker's socket"
        for worker, written in shares.items():
            if written > SLICE_BYTES_MAX:
                yield (
                    "P4",
                    trial,
                    f"{worker} wrote {written:.0f} bytes a slice for id {trial['batch_id']} ({trial['fault']})",
                )
        calm_s = statistics.median(other["wait_s"] for other in trials if other["fault"] == "calm")
        if not trial["finished"] or trial["fault"] == "freeze" and trial["wait_s"] > 3 * calm_s + 5:
            yield (
                "P7",
                trial,
                f"id {trial['batch_id']} ({trial['fault']}) took {trial['wait_s']:.1f} s, against {calm_s:.1f} s in calm",
            )
        if trial["fault"] == "kill" and trial["timeline"] and trial["batch_id"] in history.outcomes:
            yield from only_a_share_was_redone(history, trial)


def only_a_share_was_redone(history, trial):
    events = trial["timeline"]["events"]
    steps = Counter(
        (event["what"], event["round"], event.get("slice"))
        for event in events
        if event["what"] in ("round_started", "slice_done")
    )
    if repeated := [step for step, count in steps.items() if count > 1]:
        yield "P5", trial, f"id {trial['batch_id']} repeated {repeated}"
    helped = {event["slice"] for event in events if event["what"] == "stand_in"}
    msms = history.outcomes[trial["batch_id"]].get("stats", {}).get("msms", 0)
    if msms > SLICE_MSMS * (history.circuit["slices"] + len(helped)):
        yield "P5", trial, f"id {trial['batch_id']} took {msms} MSMs, with stand-ins for {len(helped)} slices"


def peak_usage(history):
    """The highest reading for each role and resource: (MiB, node, event)."""
    peaks = defaultdict(lambda: (0, None, None))
    for event in history.events["usage"]:
        for node, used in event["mib"].items():
            for resource, mib in used.items():
                if mib > peaks[kind := (node.partition("-")[0], resource)][0]:
                    peaks[kind] = mib, node, event
    return {kind: peak for kind, peak in peaks.items() if peak[0]}


@check
def usage_is_bounded(history):
    for (role, resource), (mib, node, event) in peak_usage(history).items():
        all_keys_mib = history.circuit["slices"] * 64 << history.circuit["rows_log2"] >> 20
        all_keys_mib *= 1 + len(history.neighbours)
        limits = (
            MEMORY_MIB_MAX | {"worker": history.run["worker_memory_mib"]}
            if resource == "memory"
            else DISK_MIB_MAX | {"worker": 2 * all_keys_mib}
        )
        if mib > limits[role]:
            yield "bounds", event, f"{node} used {mib} MiB of {resource}, and may use {limits[role]}"


@check
def poison_kills_no_worker(history):
    for event in history.events["poison"]:
        if event["deaths"]:
            yield "poison", event, f"id {event['batch_id']} killed {event['deaths']} workers"


@check
def nodes_behave(history):
    for event in history.events["exit"]:
        yield "nodes", event, f"{event['node']} exited unasked, with {event['code']}: {event['log']}"
    for event in history.events["panic"]:
        yield "nodes", event, f"{event['node']} panicked {event['count']} times: {event['first']}"


@check
def only_wrong_workers_are_quarantined(history):
    """A worker is under suspicion from its fault until it has been started honest, and has had time to connect."""
    starts = [event for event in history.events["node"] if event["did"] == "start" and not event["flags"]]
    suspicions = defaultdict(list)
    for fault in (fault for fault in history.events["fault"] if fault.get("may_lie")):
        for name in fault["nodes"] + fault.get("also_named", []):
            cures = (
                event["at"]
                for event in starts
                if event["node"] == name and event["at"] > fault["at"] and fault.get("misbehave")
            )
            suspicions[name].append((fault["at"], next(cures, math.inf) + CONNECT_S_MAX))
    for call in history.answers("/v1/cluster") if history.run["local"] else []:
        for name in (worker["name"] for worker in call["body"]["workers"] if worker["state"] == "quarantined"):
            if not any(begin < call["at"] and call["began"] < end for begin, end in suspicions[name]):
                yield "blame", call, f"{name} is quarantined, and this process never lied"


@check
def strangers_get_nothing(history):
    for event in history.events["stranger"]:
        if event["got"] and (event["tls"] or not re.match(r"\x15\x03|HTTP/1\.[01] 4", event["got"])):
            yield "strangers", event, f"port {event['port']} of {event['node']} said {event['got']!r}"


@check
def floods_shut_nobody_out(history):
    for event in history.events["flood"]:
        if event["per_s"] < FLOOD_PER_S_MIN:
            yield "harness", event, f"the flood reached only {event['per_s']} connections a second"
        if refused := event["admitted"].count(False):
            flood = f"{event['per_s']} idle connections a second on --{event['port']}"
            yield "strangers", event, f"{flood} shut out {refused} of {len(event['admitted'])} slow callers"
