"""Whether a coordinator's `admitting` and `/readyz` are true to what an upload then gets."""

from typing import TYPE_CHECKING, Any, NamedTuple

from api import Answer
from clients import REWIND, Clients

if TYPE_CHECKING:
    from faults import Dealer

# One round may straddle a change, and one that is true by chance would hide a state that flaps.
TRUE_ROUNDS_MIN = 3
SETTLING_S_MAX = 40
# What the clients of docs/building/clients.md allow. A slow answer is a true one.
ANSWER_S_MAX = 30


class Claim(NamedTuple):
    ready: bool
    admitting: bool
    is_backlog_full: bool = False


def is_true(claim: Claim, upload: Answer) -> bool:
    """A coordinator may be ready while the fleet or the backlog refuses batches, and a full backlog can have room at any time.

    Only the leader says 429, so the coordinator has passed that upload on. A 429 that the status did not foretell shows nothing.
    """
    if upload.status == 202:
        return claim.ready and (claim.admitting or claim.is_backlog_full)
    if upload.status == 429:
        return claim.ready and not claim.admitting
    is_for_the_fleet = upload.status == 503 and "worker" in upload.body["detail"]
    return not claim.admitting and (is_for_the_fleet or not claim.ready)


def claim_of(clients: Clients, at: int) -> Claim:
    ready, status = clients.api.get(at, "/readyz"), clients.api.get(at, "/v1/status")
    body: dict[str, Any] = status.body if status.status == 200 else {"admitting": False, "problems": []}
    is_backlog_full = any("the backlog is full" in problem for problem in body["problems"])
    return Claim(ready.status == 200, body["admitting"], is_backlog_full)


def tells_the_truth(clients: Clients, at: int) -> bool:
    claim = claim_of(clients, at)
    upload = clients.api.post(at, clients.supply.last, clients.new_key(), REWIND, patience_s=ANSWER_S_MAX)
    return is_true(claim, upload)


def demand_truth(dealer: "Dealer") -> None:
    """Asks each coordinator, while a fault lasts."""

    def demand(at: int) -> None:
        what = f"{dealer.cluster.coordinators[at].name} says what an upload will get during {dealer.name}"
        rounds = range(TRUE_ROUNDS_MIN)
        dealer.record.demand(
            "readiness", what, lambda: all(tells_the_truth(dealer.clients, at) for _ in rounds), SETTLING_S_MAX
        )

    for thread in [dealer.clients.spawn(demand, at) for at in range(len(dealer.cluster.coordinators))]:
        thread.join()
