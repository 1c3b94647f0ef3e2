"""What the chain of states and the cancels allow each id's outcome to be, worked out from the record alone."""

import math
import re
from dataclasses import dataclass

SAVED_KINDS = ("valid", "invalid", "poisoned")
BINDING_ROWS = 12  # For each slot.
POISON_REASONS = {"abort": "crashed", "loop": "--check-time"}


@dataclass
class Upload:
    """One submission of a batch, however often it was sent."""

    batch: dict
    rewinds: bool
    began: float
    line: int


def uploads(history, posts):
    """The submissions that these requests belong to. The first that sent a whole batch says what a submission is."""
    found = {}
    is_refusable = lambda post: history.batches[post["batch"]]["kind"] not in SAVED_KINDS
    for post in sorted(posts, key=lambda post: (not post["sent"], is_refusable(post), post["began"])):
        upload = Upload(history.batches[post["batch"]], post["query"].get("rewind") == "true", post["began"], post["line"])
        found.setdefault(post["key"] or post["line"], upload)
    return found


def last_proofs(history):
    """For each id, the last outcome before it that is a proof, or None."""
    proofs, last = {}, None
    for batch_id, outcome in sorted(history.outcomes.items()):
        proofs[batch_id] = last
        if outcome["state"] == "published":
            last = outcome
    return proofs


def objection(history, upload, outcome, last_proof):
    """Why this upload cannot have had this outcome, as (promise, words), or None if it can."""
    batch, batch_id, reason = upload.batch, outcome["batch_id"], outcome.get("reason", "")
    name = f"id {batch_id} is {batch['name']} (line {upload.line})"
    if batch["kind"] not in SAVED_KINDS:
        return "refusals", f"{name}, which is {batch['kind']}"
    is_astray = not upload.rewinds and last_proof and batch["public_inputs"][:2] != last_proof["public_inputs"][2:4]
    if outcome["state"] == "published":
        if batch["kind"] != "valid" or outcome["public_inputs"] != batch["public_inputs"]:
            return "P2", f"{name}, and was published with other inputs"
        if is_astray:
            return "chain", f"{name}, and does not start where id {last_proof['batch_id']} ended, yet was published"
    elif "cancelled" in reason:
        if not any(call["status"] in (200, 503, None) and call["sent"] for call in history.cancels[batch_id]):
            return "cancel", f"{name}, which nobody cancelled: {reason}"
    elif is_astray:
        if not names(reason, f"batch {last_proof['batch_id']}"):
            return "chain", f"{name}, and does not start where id {last_proof['batch_id']} ended, not: {reason}"
    elif not last_proof and not upload.rewinds and names(reason, f"batch {batch_id - 1}"):
        parents = [history.batches[ack["batch"]] for ack in history.acks if ack["body"]["batch_id"] == batch_id - 1]
        if any(parent["public_inputs"][2:4] != batch["public_inputs"][:2] for parent in parents):
            return "chain", f"{name}, which is no child of id {batch_id - 1}: {reason}"
    elif batch["kind"] == "valid":
        return "failures", f"{name}, and failed: {reason}"
    elif batch["kind"] == "poisoned":
        if not names(reason, f"slice {batch['slice']}") or POISON_REASONS[batch["flaw"]] not in reason:
            return "poison", f"{name}: slice {batch['slice']} makes the circuit {batch['flaw']}, not: {reason}"
    else:
        payment, index = batch["payment"], slice_of(batch["payment"], history.key_set_of(outcome))
        if not names(reason, f"payment {payment}") or not names(reason, f"slice {index}"):
            return "failures", f"{name}: payment {payment} in slice {index} has a bad {batch['flaw']}, not: {reason}"


def slice_of(payment, key_set):
    """The slice that has a payment's slot. A plain slice follows each group of hash slices.

    See docs/internals/batch-file.md. With a cut tree, the documents give only the slices' order, so this is a pattern for any slice but the head.
    `promises.hash_slices_are_in_order` checks the rest.
    """
    if key_set.get("cut"):
        return "[1-9][0-9]*"
    index = payment // key_set.get("per_slice", 1)
    hash_slices = key_set.get("hash_slices")
    binding = math.ceil(key_set["capacity"] * BINDING_ROWS / 2 ** key_set["rows_log2"]) if key_set.get("blobs") else 0
    return binding + index + (index // hash_slices if hash_slices else 0)


def names(reason, what):
    return re.search(rf"\b{what}\b", reason)


def unmatched(candidates):
    """The ids that are left over when each takes one of its candidates, and no two take the same: Kuhn's matching."""
    taken_by = {}

    def place(batch_id, tried):
        for candidate in candidates[batch_id]:
            if candidate not in tried:
                tried.add(candidate)
                if candidate not in taken_by or place(taken_by[candidate], tried):
                    taken_by[candidate] = batch_id
                    return True

    return [batch_id for batch_id in candidates if not place(batch_id, set())]
