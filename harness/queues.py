"""More queues on the same fleet, each with clients and a token of its own, and what is done to them.

See docs/operating/queues.md.

`inkwell` is on the other curve, has blobs, and always behaves. `rowdy` has the first queue's shape, and is the bad neighbour.
`visitor` comes and goes, and loses its keys.
"""

import shutil
import threading
import time
from functools import partial

import batches
import blobs
import streams
from api import Api
from clients import RECOVERY_S_MAX, REWIND, Clients
from cluster import kill, start
from operations import TOKENS_S_MAX
from record import QueueRecord

# Each sends a batch once in this many of the first queue's.
PACE = 4
# A flood's backlog takes longer than this to prove, so a fleet that served all in turn would miss it.
DEADLINE_S = 15
QUEUES = {
    "inkwell": {"curve": "bls12-381", "chain_id": 8, "backlog_max": 8, "flags": ["--insecure-test-keys", "--blobs"]},
    "rowdy": {"curve": "bn254", "chain_id": 9, "backlog_max": 64, "flags": ["--insecure-test-keys"]},
    "visitor": {"curve": "bn254", "chain_id": 10, "backlog_max": 4, "flags": ["--allow-swap"]},
}
WATCHED_PROOFS = 3


def add_all(dealer, circuit):
    """Makes each queue's keys and token, adds it, and starts its clients."""
    cluster, record, tokens = dealer.cluster, dealer.record, {}
    credentials = f"--credentials={cluster.credentials}"
    for name, queue in QUEUES.items():
        shape = [f"--payments={circuit['capacity']}", f"--rows-log2={circuit['rows_log2']}"]
        flags = [f"--curve={queue['curve']}", f"--chain-id={queue['chain_id']}", *shape, *queue["flags"]]
        cluster.command("setup", f"--keys={cluster.folder / 'keys' / name}", credentials, *flags)
        tokens[name] = cluster.command("credentials", "add-token", name, "--role=submit", f"--queue={name}", credentials)
    time.sleep(TOKENS_S_MAX)
    for name, queue in QUEUES.items():
        keys, state, part = cluster.folder / "keys" / name, cluster.folder / name, QueueRecord(record, name)
        state.mkdir()
        part.write(
            "run", seed=dealer.clients.seed, key=(keys / "verifying-key.hex").read_text().strip(), local=True,
            backlog_max=queue["backlog_max"], deadline_s=DEADLINE_S,
        )  # fmt: skip
        bodies, has_blobs = batches.generated(cluster.tutti, state, keys, dealer.clients.seed), "--blobs" in queue["flags"]
        if has_blobs:
            cluster.strangers[name] = blobs.Stranger(cluster, state, keys)
            bodies = cluster.strangers[name].keep_blobs(bodies)
        supply = batches.Supply(bodies, part, has_blobs)
        api = Api(cluster.urls, tokens[name].strip(), part, queue=name)
        clients = cluster.tenants[name] = Clients(api, supply, part, f"{dealer.clients.seed}/{name}")
        add(dealer, name)
        clients.start(PACE * dealer.clients.every_s)
        part.write("pace", every_s=clients.every_s)
        clients.helpers.append(clients.spawn(clients.reread))
        clients.send_next()
        clients.demand_progress("queues", "at first")


def change(dealer, method, name, query, statuses):
    """Repeats a request, each time on any coordinator, until it gets one of these statuses. Returns that."""
    answers = []

    def gets_one():
        answers.append(dealer.clients.api.exchange(dealer.random.randrange(3), method, f"/v1/queues/{name}?{query}"))
        return answers[-1].status in statuses

    dealer.record.demand("queues", f"{method} {name}?{query} gets one of {statuses}", gets_one, RECOVERY_S_MAX)
    return answers[-1].status


def add(dealer, name):
    """With `force`, since it must also be added while workers are down."""
    began, cadence_s = dealer.record.now(), round(PACE * dealer.clients.every_s)
    query = f"cadence={cadence_s}&deadline={DEADLINE_S}&backlog_max={QUEUES[name]['backlog_max']}&force=true"
    change(dealer, "PUT", name, query, [200])
    dealer.cluster.tenants[name].record.write("added", began=began)


def remove(dealer, name):
    """Its clients go on sending, so that the removal races with their uploads."""
    record, began = dealer.cluster.tenants[name].record, dealer.record.now()
    change(dealer, "DELETE", name, "", [204])
    record.write("removed", began=began)


def come_and_go(dealer):
    visitor = dealer.cluster.tenants["visitor"]
    dealer.strike([])
    visitor.send_next(rewind=True)
    time.sleep(dealer.random.uniform(0, 0.1))
    remove(dealer, "visitor")
    for at in range(len(visitor.api.urls)):
        visitor.api.post(at, visitor.supply.last, visitor.new_key(), REWIND)
    dealer.linger()
    add(dealer, "visitor")
    visitor.demand_progress("queues", "after it was added again")


def come_and_go_as_leaders_die(dealer):
    def kill_leader():
        victims = dealer.leader()
        time.sleep(dealer.random.uniform(0, 0.02))
        kill(victims)
        start(victims)

    dealer.strike(dealer.cluster.coordinators)
    with dealer.visitor_lock:
        for step in (remove, add):
            killer = dealer.clients.spawn(kill_leader)
            time.sleep(dealer.random.uniform(0, 0.03))
            step(dealer, "visitor")
            killer.join()
        dealer.cluster.tenants["visitor"].demand_progress("queues", "after it was added again")


def change_settings(dealer):
    """Into the background and out again. The very next list must show each change."""
    dealer.strike([])
    for query, deadline_s in (("background=true", None), (f"deadline={DEADLINE_S}", DEADLINE_S)):
        change(dealer, "PATCH", "rowdy", f"{query}&force=true", [200])
        listed = []
        is_listed = lambda: listed.extend(dealer.clients.api.ask_any("/v1/queues") or []) or listed
        dealer.record.demand("queues", "the queues are listed", is_listed, RECOVERY_S_MAX)
        is_changed = lambda: [queue["deadline_s"] for queue in listed if queue["name"] == "rowdy"] == [deadline_s]
        dealer.record.demand("queues", f"the list shows {query}", is_changed, 0)
        dealer.cluster.tenants["rowdy"].demand_progress("queues", f"with {query}")


def trespass(dealer):
    """Each queue's token tries to read and to touch every other queue, and to change the fleet."""
    tenants, random = dealer.cluster.tenants, dealer.random
    dealer.strike([])
    for name, tenant in tenants.items():
        options, at = {"token": tenant.api.token, "trespasses": True}, random.randrange(3)
        for victim in (other for other in [dealer.clients, *tenants.values()] if other is not tenant):
            reads = ["batches/1", "batches/1/receipt", "batches/1/timeline", "outcomes", "outcomes/stream"]
            for route in [*reads, "key", "keys", "status"]:
                victim.api.get(at, f"/v1/{route}", **options)
            victim.api.post(at, victim.supply.last, victim.new_key(), REWIND, **options)
            victim.api.cancel(at, victim.last_acknowledged, **options)
        for method in ("PUT", "PATCH", "DELETE"):
            tenant.api.exchange(at, method, f"/v1/queues/{name}", **options)
        tenant.api.exchange(at, "POST", "/v1/workers/worker-0/drain", **options)
        for path in ("/v1/queues", "/v1/cluster"):
            tenant.api.get(at, path)


def miss_the_chain(dealer):
    """Empty batches start where the queue ends, but for one bit of the root, or of the payments hash, or of neither."""
    dealer.strike([])
    for clients in (dealer.cluster.tenants[name] for name in ("inkwell", "rowdy")):
        for flipped in (31, 63, None):
            checkpoint = bytes(byte ^ (at == flipped) for at, byte in enumerate(clients.tail))
            batch = clients.supply.empty(checkpoint, dealer.random)
            sender = clients.send(batch, "keyed", rewind=False, persists=False)
            dealer.record.demand("chain", "an empty batch has its outcome", lambda: not sender.is_alive(), RECOVERY_S_MAX)


def watch_others(dealer):
    """The other queues must go on meanwhile, past invalid batches too. With no other fault, the checks also time them."""
    inkwell = dealer.cluster.tenants["inkwell"]
    for _ in range(WATCHED_PROOFS):
        inkwell.send(inkwell.supply.invalid(dealer.random), "keyed", rewind=True)
        if not inkwell.demand_progress("neighbours", f"during {dealer.name}"):
            return
    if dealer.clients.sending.is_set():
        dealer.clients.demand_progress("neighbours", f"during {dealer.name}")


def behave(dealer):
    dealer.strike([])
    watch_others(dealer)


def keep_sending(make_batch, dealer):
    """`rowdy` keeps its backlog full of these, and at the end cancels all that are left."""
    rowdy, over, ids = dealer.cluster.tenants["rowdy"], threading.Event(), []
    dealer.strike([])

    def hammer(at, batch):
        while not over.wait(0.05):
            if (answer := rowdy.api.post(at, batch, rowdy.new_key(), REWIND)).status == 202:
                ids.append(answer.body["batch_id"])

    hammers = [rowdy.spawn(hammer, at, make_batch(rowdy.supply, dealer.random)) for at in range(3)]
    watch_others(dealer)
    over.set()
    for thread in hammers:
        thread.join()
    for batch_id in sorted(ids)[-QUEUES["rowdy"]["backlog_max"] :]:
        is_settled = lambda: rowdy.api.cancel(dealer.random.randrange(3), batch_id).status in (200, 409, 410)
        rowdy.record.demand("cancel", f"batch {batch_id} is cancelled or proven", is_settled, RECOVERY_S_MAX)
    rowdy.demand_progress("neighbours", f"after {dealer.name}")


def hoard_uploads(dealer):
    dealer.strike([])
    answers = streams.abandon(dealer.cluster.tenants["rowdy"], streams.HOARD, partial(watch_others, dealer))
    is_bounded = lambda: any(answer.status == 429 for answer in answers)
    dealer.record.demand("open", f"not all of {streams.HOARD} uploads are let stay open", is_bounded, 0)
    dealer.cluster.tenants["rowdy"].demand_progress("open", "once its open uploads have gone")


def lose_keys(dealer):
    """`visitor` has a saved batch when its keys go from the store and from every worker. It is proven once they are back."""
    cluster, visitor = dealer.cluster, dealer.cluster.tenants["visitor"]
    folder, aside = cluster.folder / "keys/visitor/objects", cluster.folder / "objects.aside"
    dealer.strike([])
    with dealer.workers_lock:
        folder.rename(aside)
        for worker in cluster.workers:
            visitor.send_next()
            kill([worker])
            worker.swap_disk("empty")
            if worker.flag("shared-dir"):
                shutil.rmtree(worker.flag("shared-dir"), ignore_errors=True)
            worker.start()
            cluster.tenants["inkwell"].demand_progress("neighbours", f"after {worker.name} has lost its disk")
        watch_others(dealer)
        aside.rename(folder)
    visitor.demand_progress("neighbours", "once its keys are back")


def with_visitor(fault, dealer):
    with dealer.visitor_lock:
        fault(dealer)


# These come first, each with no other fault beside it.
NEIGHBOURS = {
    "neighbour-calm": behave,
    "neighbour-flood": partial(keep_sending, lambda supply, _: supply.valid()),
    "neighbour-invalid": partial(keep_sending, lambda supply, random: supply.invalid(random)),
    "neighbour-abort": partial(keep_sending, lambda supply, random: supply.poisoned("abort", random)),
    "neighbour-loop": partial(keep_sending, lambda supply, random: supply.poisoned("loop", random)),
    "neighbour-hoard": hoard_uploads,
    "neighbour-keyless": partial(with_visitor, lose_keys),
}
# These are dealt beside all other faults.
QUEUE_FAULTS = {
    "queue-come-and-go": partial(with_visitor, come_and_go),
    "queue-settings": change_settings,
    "queue-trespass": trespass,
    "queue-near-miss": miss_the_chain,
    "queue-flood": NEIGHBOURS["neighbour-flood"],
    "queue-abort": NEIGHBOURS["neighbour-abort"],
}
POISONS = ["neighbour-abort", "neighbour-loop", "queue-abort"]
