"""A fleet that changes: spot machines that go and are replaced, and zones that slow down or are lost.

A *spot* worker joined with a token. Its successor has a new name and an empty disk. `faults.py` deals these faults.
"""

import re
import signal
import threading
import time
from functools import partial

import network
from clients import RECOVERY_S_MAX
from cluster import kill, start
from operations import ask_until

# A slow zone's nodes are stopped for so long, again and again. Some stops end a leadership, and some only slow it.
STOPPED_S, RUNNING_S = 0.4, 0.05


def spot_workers(cluster):
    return [worker for worker in cluster.workers if worker.flag("join-token-file")]


def busy_spot_worker(dealer):
    spot = spot_workers(dealer.cluster)
    return next(worker for worker in dealer.busy_workers(len(dealer.cluster.workers)) if worker in spot)


def new_name(dealer):
    return f"worker-{dealer.random.getrandbits(32):08x}"


def leave(how, dealer):
    """A spot worker goes with "notice", is "killed", or "vanishes": then its connections stay open, and say nothing."""
    dealer.demand_ready()  # The other deck may just have started workers, which would not yet catch SIGTERM.
    [worker] = dealer.strike([busy_spot_worker(dealer)])
    if how == "notice":
        give_notice(worker)
    elif how == "killed":
        kill([worker])
    else:
        worker.signal(signal.SIGSTOP)
    demand_forgotten(dealer, [worker.name])
    replace(dealer, [worker])


def replace_all(dealer):
    """One spot worker gets notice, all the others are killed, and their successors join at once."""
    with dealer.workers_lock:
        workers = dealer.strike(spot_workers(dealer.cluster))
        gone = [worker.name for worker in workers]
        give_notice(busy_spot_worker(dealer))
        replace(dealer, workers)
        demand_forgotten(dealer, gone)


def withdraw_token(dealer):
    """A worker joins by a new token, which is then withdrawn. The worker goes on dialling, at a new leader too."""
    cluster, credentials = dealer.cluster, f"--credentials={dealer.cluster.credentials}"

    def token_ids():
        return set(re.findall("join-token-[0-9a-f]+", cluster.command("credentials", "show", credentials)))

    with dealer.workers_lock:
        [worker] = dealer.strike([busy_spot_worker(dealer)])
        usual_file, own_file, older = worker.flag("join-token-file"), cluster.folder / "withdrawn.token", token_ids()
        own_file.write_text(cluster.command("credentials", "add-join-token", credentials))
        [token_id] = token_ids() - older
        worker.set_flag("join-token-file", own_file)
        replace(dealer, [worker])
        if ask_until(dealer, "joining", f"/v1/workers/{token_id}/revoke", 200):
            dealer.record.write("revoked", node=token_id, workers=[worker.name])
        demand_forgotten(dealer, [worker.name])
        kill(cluster.coordinators)
        for node in cluster.coordinators:
            node.swap_disk("empty")
        start(cluster.coordinators)
        dealer.clients.demand_progress("joining", f"without {worker.name}")
        dealer.view()
        worker.set_flag("join-token-file", usual_file)
        replace(dealer, [worker])


def give_notice(worker):
    began = worker.record.now()
    kill([worker], signal.SIGTERM)
    worker.record.write("notice", node=worker.name, began=began, code=worker.child.returncode)


def replace(dealer, workers):
    kill(workers)
    for worker in workers:
        worker.swap_disk("empty")
        worker.rename(new_name(dealer))
    start(workers)
    demand_joined(dealer, [worker.name for worker in workers])
    dealer.demand_ready()
    for worker in workers:  # A successor's old disk is its own.
        worker.keep_copy_of_disk()


def demand_joined(dealer, names):
    def have_joined():
        view = dealer.view()
        return all(name in view and view[name]["transient"] and not view[name]["keys_missing"] for name in names)

    dealer.record.demand("joining", f"{names} join during {dealer.name}", have_joined, RECOVERY_S_MAX)


def demand_forgotten(dealer, names):
    def are_forgotten():
        view = dealer.view()
        return view and view.keys().isdisjoint(names)

    if dealer.record.demand("leaving", f"{names} are forgotten after {dealer.name}", are_forgotten, RECOVERY_S_MAX):
        dealer.record.write("forgotten", nodes=names)


def strike_zone(dealer):
    """The leader's zone, once each zone's workers hold as many keys as there are slices."""

    def is_spread():
        view, status = dealer.view().values(), dealer.clients.status()
        zones = {worker.zone for worker in dealer.cluster.workers}
        held = (sum(worker["keys"] for worker in view if worker.get("zone") == zone) for zone in zones)
        return status and min(held) >= status["circuit"]["shape"]["active"]

    dealer.record.demand("zones", "each zone holds a key for each slice", is_spread, RECOVERY_S_MAX)
    [leader] = dealer.leader()
    return dealer.strike([node for node in dealer.cluster.nodes if node.zone == leader.zone])


def demand_other_leader(dealer, promise, zone):
    def leads_elsewhere():
        leader = dealer.clients.status().get("leader")
        return leader and all(node.name != leader for node in zone)

    dealer.record.demand(promise, f"another zone leads during {dealer.name}", leads_elsewhere, RECOVERY_S_MAX)


def lose_zone(how, dealer):
    """The leader's zone is "killed", "cut" off, or slows down and is then killed: "faded".

    What was saved must be proven with no help. Too few workers may be left to admit more, so machines then join in
    another zone, and new batches must be proven. Those machines get notice once the zone is back.
    """
    cluster, clients = dealer.cluster, dealer.clients
    with dealer.workers_lock:
        zone = strike_zone(dealer)
        rest = [node for node in cluster.nodes if node not in zone]
        if how == "faded":
            slow_down(dealer, zone)
        if how == "cut":
            network.cut(zone, rest)
            network.cut(rest, zone)
        else:
            kill(zone)
        saved = clients.last_acknowledged
        demand_other_leader(dealer, "zones", zone)
        demand = partial(dealer.record.demand, "zones", within_s=RECOVERY_S_MAX)
        demand("the other zones finish the saved batches", lambda: clients.status().get("last_published", -1) >= saved)

        model = spot_workers(cluster)[0]
        relief = [model.sibling(new_name(dealer), rest[0].zone) for node in zone if node.role == "worker"]
        cluster.guests += relief
        start(relief)
        demand_joined(dealer, [worker.name for worker in relief])
        clients.demand_progress("zones", f"during {dealer.name}")

        if how == "cut":
            dealer.record.write("healed", packets_lost=network.heal())
        for node in zone if how == "killed" else []:
            node.swap_disk("empty")
        start(zone)
        kill(relief, signal.SIGTERM)
        demand_forgotten(dealer, [worker.name for worker in relief])
        for worker in relief:
            worker.swap_disk("empty")
        dealer.demand_ready()


def slow_zone(dealer):
    with dealer.workers_lock:
        slow_down(dealer, strike_zone(dealer))
        dealer.demand_ready()


def slow_down(dealer, zone):
    """The zone stays slow until another zone leads, and has proven a new batch."""
    over = threading.Event()

    def stutter():
        while not over.is_set():
            for number, seconds in ((signal.SIGSTOP, STOPPED_S), (signal.SIGCONT, RUNNING_S)):
                for node in zone:
                    node.signal(number)
                time.sleep(seconds)

    stutterer = dealer.clients.spawn(stutter)
    demand_other_leader(dealer, "giving way", zone)
    dealer.clients.demand_progress("giving way", f"during {dealer.name}")
    over.set()
    stutterer.join()
