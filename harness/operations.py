"""What operators do to a running cluster: change its keys, and replace its certificates and tokens.

Each follows the steps of docs/operating/changing-keys.md or docs/operating/credentials.md.
`between` is called after each step, to break something there.
"""

import json
import shutil
import signal
import time

import batches
import strangers
from clients import RECOVERY_S_MAX
from cluster import kill, start

# Coordinators read their list of tokens each second.
TOKENS_S_MAX = 3


def make_key_sets(cluster, circuit):
    """Two more sets beside `first`: `second` has its capacity in slices of another size, and `smaller` has less room.

    Returns the fewest slices that either has in use.
    """
    other_rows_log2 = 16 if circuit["rows_log2"] == 15 else 15
    shapes = {
        "second": (circuit["capacity"], other_rows_log2),
        "smaller": (circuit["capacity"] - 1, circuit["rows_log2"]),
    }
    slices = []
    for name, (capacity, rows_log2) in shapes.items():
        store = cluster.folder / "keys" / name
        flags = [f"--keys={store}", "--curve=bn254", f"--payments={capacity}", f"--rows-log2={rows_log2}"]
        cluster.command("setup", *flags, "--chain-id=7", "--allow-swap", f"--credentials={cluster.credentials}")
        key = (store / "verifying-key.hex").read_text().strip()
        manifest = json.loads((store / "manifest.json").read_text())
        slices.append(manifest["shape"]["active"])
        arrangement = {field: manifest["params"][field] for field in ("capacity", "per_slice", "hash_slices")}
        cluster.record.write("key-set", name=name, key=key, cut=manifest["params"].get("cut"), **arrangement)
    return min(slices)


def ask_until(dealer, promise, path, status):
    """Repeats a request, each time on any coordinator, until it gets this status."""

    def gets_it():
        return dealer.clients.api.exchange(dealer.random.randrange(3), "POST", path).status == status

    return dealer.record.demand(promise, f"{path} gets {status} during {dealer.name}", gets_it, RECOVERY_S_MAX)


def step_path(name, step, force=False):
    """`first` has test keys, which follow the other sets' real ones only by force."""
    return f"/v1/keys/{name}/{step}" + "?force=true" * (force or name == "first")


def switch(dealer, name, force=False):
    """Waits for the workers first, so that the record pins down the moment of the switch."""
    api, record = dealer.clients.api, dealer.record
    is_fetched = lambda: ((api.ask_any("/v1/keys") or {}).get("fetching") or {}).get("ready")
    if not force:
        record.demand("keys", f"the workers hold both sets during {dealer.name}", is_fetched, RECOVERY_S_MAX)
    began = record.now()
    ask_until(dealer, "keys", step_path(name, "switch", force), 204)
    record.write("key-switch", name=name, began=began)


def next_key_set(cluster):
    """The names of the current set, and of the one to go to. They change places."""
    cluster.key_sets.reverse()
    return reversed(cluster.key_sets)


def change_keys(between, dealer):
    dealer.strike(dealer.cluster.nodes)
    old, new = next_key_set(dealer.cluster)
    ask_until(dealer, "keys", step_path(new, "add"), 204)
    between(dealer)
    switch(dealer, new)
    between(dealer)
    dealer.clients.demand_progress("keys", f"after the switch to {new}")
    ask_until(dealer, "keys", f"/v1/keys/{old}/remove", 204)
    between(dealer)


def force_keys(held_batch, dealer):
    """A switch that no worker is ready for, while a batch waits under the old keys. Those must not be removable."""
    dealer.strike(dealer.cluster.nodes)
    old, new = next_key_set(dealer.cluster)
    with held_batch(dealer):
        ask_until(dealer, "keys", step_path(new, "add"), 204)
        switch(dealer, new, force=True)
        ask_until(dealer, "keys", f"/v1/keys/{old}/remove", 409)
    ask_until(dealer, "keys", f"/v1/keys/{old}/remove", 204)


def mix_keys(dealer):
    """Switches to keys that the usual batches do not fit, sends a few that do among them, and goes back."""
    cluster, clients, usual = dealer.cluster, dealer.clients, dealer.cluster.key_sets[0]
    dealer.strike(cluster.nodes)
    state = cluster.folder / "smaller"
    state.mkdir(exist_ok=True)
    bodies = batches.generated(cluster.tutti, state, cluster.folder / "keys/smaller", clients.seed)
    ask_until(dealer, "keys", "/v1/keys/smaller/add", 204)
    switch(dealer, "smaller")
    # The first is off the chain that both sets share, and must fail for it.
    for rewind in (False, True, True):
        sender = clients.send(clients.supply.aside(next(bodies)), "keyed", rewind, persists=rewind)
        dealer.record.demand("keys", "a smaller batch has its outcome", lambda: not sender.is_alive(), RECOVERY_S_MAX)
    switch(dealer, usual)
    ask_until(dealer, "keys", "/v1/keys/smaller/remove", 204)


def rotate(restart, dealer):
    """Replaces the authorities. `restart` restarts the members and the coordinators, as each step needs."""
    cluster, demand = dealer.cluster, dealer.record.demand
    dealer.strike(cluster.nodes)
    old = shutil.copy(cluster.certify("old"), cluster.folder / "old.pem")

    def is_nobody_old():
        credentials = dealer.clients.status().get("credentials")
        return credentials and not credentials["workers_on_old_authority"]

    for step in ("begin", "switch", "finish"):
        if step == "finish":
            demand("rotation", "no worker is on the old authority", is_nobody_old, RECOVERY_S_MAX)
        cluster.command("credentials", "rotate", step, f"--credentials={cluster.credentials}")
        restart(dealer)
    new = cluster.certify(f"new-{dealer.random.getrandbits(32):x}")
    for node in cluster.coordinators:
        port = int(node.flag("listen").rpartition(":")[2])
        demand("rotation", f"{node.name} takes a new certificate", lambda: strangers.is_let_in(port, new), 15)
        demand("rotation", f"{node.name} refuses an old certificate", lambda: not strangers.is_let_in(port, old), 0)


def restart_in_turn(dealer):
    for node in dealer.cluster.ledgers + dealer.cluster.coordinators:
        kill([node], signal.SIGTERM)
        node.start()
        dealer.record.demand("P8", "the ledger is whole", dealer.cluster.ledger_is_whole, RECOVERY_S_MAX)
        if node.role == "coordinator":
            at = dealer.cluster.coordinators.index(node)
            is_back = lambda: dealer.clients.api.get(at, "/readyz").status == 200
            dealer.record.demand("P8", f"{node.name} is ready again", is_back, RECOVERY_S_MAX)
            dealer.demand_ready()


def revoke(dealer):
    """A revoked worker goes on dialling while the coordinators lose their disks. It then returns under a new name."""
    cluster = dealer.cluster
    with dealer.workers_lock:
        [worker] = dealer.strike(dealer.busy_workers())
        worker.asked_to_exit = True
        if ask_until(dealer, "revocation", f"/v1/workers/{worker.name}/revoke", 200):
            dealer.record.write("revoked", node=worker.name)
        dealer.view()
        kill(cluster.coordinators + [worker])
        for node in cluster.coordinators:
            node.swap_disk("empty")
        start([worker] + cluster.coordinators)
        worker.asked_to_exit = True
        for _ in range(2):
            dealer.clients.demand_progress("revocation", f"without {worker.name}")
            dealer.view()
        kill([worker])
        worker.swap_disk("empty")
        worker.rename(f"{worker.name}b")
        dealer.demand_ready()


def replace_token(dealer):
    """Tries a token of each lesser role, and then moves all clients to a new one while a stream is open on the old."""
    cluster, clients, api = dealer.cluster, dealer.clients, dealer.clients.api
    places, demand = range(len(dealer.strike(cluster.coordinators))), dealer.record.demand
    change = lambda *words: cluster.command("credentials", *words, f"--credentials={cluster.credentials}").strip()
    names = {role: f"{role}-{dealer.random.getrandbits(32):x}" for role in ("read", "submit", "admin")}
    tokens = {role: change("add-token", name, f"--role={role}") for role, name in names.items()}
    time.sleep(TOKENS_S_MAX)
    for at in places:
        for role in ("read", "submit"):
            options = {"token": tokens[role], "role": role}
            api.get(at, "/v1/status", **options)
            api.cancel(at, clients.last_acknowledged + 1000, **options)
            for path in ("workers/worker-0/drain", "workers/worker-0/revoke", "keys/smaller/add"):
                api.exchange(at, "POST", f"/v1/{path}", **options)
        api.post(at, clients.supply.last, rewind=True, token=tokens["read"], role="read")

    old, stream = api.token, clients.spawn(api.hold_open, dealer.random.choice(places), "/v1/outcomes/stream?after=1000000")
    time.sleep(1)
    cluster.token = api.token = tokens["admin"]
    time.sleep(1)
    demand("tokens", "the stream is open", stream.is_alive, 0)
    for name in (cluster.token_name, names["read"], names["submit"]):
        change("remove-token", name)
    cluster.token_name = names["admin"]
    demand("tokens", "a removed token's stream is closed", lambda: not stream.is_alive(), TOKENS_S_MAX)
    time.sleep(TOKENS_S_MAX)
    for at in places:
        for token in (old, tokens["read"], tokens["submit"]):
            api.get(at, "/v1/status", token=token)
