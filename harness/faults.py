"""The faults. Each is a function that breaks something, waits, and mends it.

Three decks are dealt at once, each shuffled by the seed: one for the workers, one for the queues, and one for all else.
Only the last touches the ledger, and it waits for every copy to work after each fault. Any number of mirrors may forget, and one
member of three or two of five, which the members must hide. The archive itself forgets only in `ARCHIVE_FAULTS`, before and after which
the copies must be level.
"""

import re
import shutil
import signal
import subprocess
import threading
import time
from contextlib import contextmanager
from functools import partial

import bad_bits
import blobs
import fleet
import network
import operations
import partial_faults
import queues
import strangers
import streams
import trials
from checksums import without_checksum
from clients import RECOVERY_S_MAX, REWIND
from cluster import frozen, kill, names, start

# The documents say 3 s. The short run allows twice that, since it must pass on any machine, however crowded.
SILENCE_S_PROMISED, SILENCE_S_MAX = 3, 6
# The time that a client may take to notice that its connection has ended.
DELIVERY_S_MAX = 0.5
QUEUED_POISONS = 4
HOLD_TRIES_MAX = 5
TASKS = ["A", "B", "C", "Z", "R1", "R2", "R3", "H3", "H4", "Values", "Opening"]


class Dealer:
    """Deals one deck, and finds the victims."""

    workers_lock = threading.Lock()  # Held by whoever starts or stops workers.
    visitor_lock = threading.Lock()  # Held by whoever removes the queue `visitor`, or needs it there.

    def __init__(self, cluster, clients, random):
        self.cluster, self.clients, self.record, self.random = cluster, clients, cluster.record, random

    def play(self, deck, enough):
        """Plays the whole deck once, and then on until `enough()`. Stops, and says False, if the cluster is stuck."""
        cards, whole = [], False
        while not (whole and enough()):
            cards = cards or self.random.sample(sorted(deck), len(deck))
            if not self.play_one(cards.pop()):
                return False
            whole = whole or not cards
        return True

    def play_one(self, name):
        time.sleep(self.random.uniform(0, self.clients.every_s))
        self.name = name
        if name in WORKER_FAULTS:
            with self.workers_lock:
                WORKER_FAULTS[name](self)
                recovered = self.demand_ready()
        elif name in TENANT_FAULTS:
            TENANT_FAULTS[name](self)
            self.record.write("mended", fault=name, recovered=not self.record.stuck)
            return not self.record.stuck
        else:
            if name in ARCHIVE_FAULTS:
                self.cluster.demand_level(f"before {name}", RECOVERY_S_MAX)
            (OTHER_FAULTS | OPERATIONS)[name](self)
            start(self.cluster.coordinators + self.cluster.ledgers)
            recovered = self.record.demand(
                "P8", f"the ledger is whole after {name}", self.cluster.ledger_is_whole, RECOVERY_S_MAX
            )
        recovered = recovered and self.clients.demand_progress("P8", f"after {name}") and not self.record.stuck
        if name in ARCHIVE_FAULTS:
            recovered = recovered and self.cluster.demand_level(f"after {name}", RECOVERY_S_MAX)
        self.record.write("mended", fault=name, recovered=recovered)
        return recovered

    def demand_ready(self, hanging=()):
        """Workers that are `hanging` on purpose may be named as hung before anyone has seen the cluster ready."""

        def ready():
            start(self.cluster.workers)
            if not (status := self.clients.status()) or status["workers"].get("quarantined"):
                return False
            hung = named_hung(status) & {worker.name for worker in hanging}
            is_whole = status["workers"]["alive"] + len(hung) == len(self.cluster.workers) and not status["keys_missing"]
            return status["ready"] or hung and is_whole

        return self.record.demand("P8", f"every worker is useful again after {self.name}", ready, RECOVERY_S_MAX)

    def strike(self, nodes, **details):
        self.record.write("fault", fault=self.name, nodes=[node.name for node in nodes], **details)
        self.record.say(f"{self.name}: {names(nodes)} {details or ''}")
        return nodes

    def linger(self):
        time.sleep(self.random.choice([0.2, 1, 2, 2, 4, 7]))

    def view(self):
        return {
            worker["name"]: worker for worker in (self.clients.api.ask_any("/v1/cluster") or {"workers": []})["workers"]
        }

    def busy_workers(self, count=1):
        view, workers = self.view(), self.random.sample(self.cluster.workers, len(self.cluster.workers))
        return sorted(workers, key=lambda worker: not view.get(worker.name, {}).get("slices"))[:count]

    def rack(self):
        """As many workers as the cluster can lose and still admit batches."""
        return self.busy_workers(max(1, len(self.cluster.workers) // 4))

    def leader(self):
        name = self.clients.status().get("leader")
        return [node for node in self.cluster.coordinators if node.name == name] or self.cluster.coordinators[:1]

    def coordinator(self):
        return self.random.sample(self.cluster.coordinators, 1)

    def coordinators(self):
        return self.cluster.coordinators

    def two_coordinators(self):
        return self.random.sample(self.cluster.coordinators, 2)

    def standby(self):
        leader = self.leader()
        return self.random.sample([node for node in self.cluster.coordinators if node not in leader], 1)

    def keepers(self):
        """The nodes without most of which no coordinator can use the ledger."""
        return self.cluster.ledgers or self.cluster.coordinators

    def member(self):
        """One, unless there are none."""
        return self.random.sample(self.cluster.ledgers, min(1, len(self.cluster.ledgers)))

    def two_members(self):
        return self.random.sample(self.cluster.ledgers, 2)

    def members(self):
        return self.cluster.ledgers


def restart(choose, disk, dealer, number=signal.SIGKILL):
    victims = dealer.strike(choose(dealer))
    kill(victims, number)
    dealer.linger()
    for node in victims:
        node.swap_disk(disk)
    start(victims)


def pause(choose, dealer, meanwhile=Dealer.linger):
    victims = dealer.strike(choose(dealer))
    for node in victims:
        node.signal(signal.SIGSTOP)
    meanwhile(dealer)
    for node in victims:
        node.signal(signal.SIGCONT)


def progress(dealer, promise="P8"):
    dealer.clients.demand_progress(promise, f"during {dealer.name}")


def depose(successor_writes, dealer):
    """Freezes the leader while it saves batches, and wakes it once another has used the next id, or has only led."""
    clients = dealer.clients
    if not successor_writes:  # Then nothing but the epoch can tell the old leader that its turn is over.
        clients.quiesce()
    [leader] = dealer.strike(dealer.leader())
    at, batch = dealer.cluster.coordinators.index(leader), clients.supply.valid()
    uploads = []
    for _ in range(2):
        uploads.append(clients.spawn(clients.api.post, at, batch, clients.new_key(), REWIND))
        time.sleep(dealer.random.uniform(0, 0.004))
    leader.signal(signal.SIGSTOP)
    uploads.append(clients.spawn(clients.api.post, at, batch, clients.new_key(), REWIND))

    def replaced():
        answer = clients.api.get(at + 1, "/v1/status")
        return answer.status == 200 and answer.body["leader"] != leader.name

    dealer.record.demand("P8", f"another coordinator leads during {dealer.name}", replaced, RECOVERY_S_MAX)
    if successor_writes:
        clients.api.post(at + 1, clients.supply.valid(), clients.new_key(), REWIND)
    leader.signal(signal.SIGCONT)
    for upload in uploads:
        upload.join()
    clients.sending.set()


def slow(choose, dealer):
    """A fifth of the usual speed."""
    victims, until = dealer.strike(choose(dealer)), time.monotonic() + dealer.random.uniform(3, 8)
    while time.monotonic() < until:
        for number, seconds in ((signal.SIGSTOP, 0.08), (signal.SIGCONT, 0.02)):
            for node in victims:
                node.signal(number)
            time.sleep(seconds)


def fill_disk(choose, dealer):
    """The node comes back on a disk with no room, and later on its own again, which is by then old."""
    [node] = dealer.strike(choose(dealer))
    kill([node])
    node.disk.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "full", node.disk], check=True)
    node.start()
    node.asked_to_exit = True
    progress(dealer)
    kill([node])
    subprocess.run(["umount", "--lazy", node.disk], check=True)
    node.start()


def damage_keys(restarts, dealer):
    [worker] = dealer.strike(dealer.busy_workers(), may_lie=True)
    if restarts:
        kill([worker])
    for path in [path for path in worker.disk.rglob("*") if path.is_file()]:
        try:
            with open(path, "r+b") as file:
                at = file.seek(dealer.random.randrange(path.stat().st_size or 1))
                byte = file.read(1) or b"\0"
                file.seek(at)
                file.write(bytes([byte[0] ^ 4]))
        except FileNotFoundError:
            pass
    worker.start()
    progress(dealer, "P2")


def lie(how, count, dealer):
    """Liars come back as spares, so honest workers are restarted until a liar is given a slice and is caught."""
    misbehaviour = f"{how}:{dealer.random.choice(TASKS)}"
    liars = dealer.strike(dealer.rack()[:count], may_lie=True, misbehave=misbehaviour)
    kill(liars)
    for liar in liars:
        liar.start(f"--misbehave={misbehaviour}")
    for _ in range(5):
        progress(dealer, "P2")
        view = dealer.view()
        caught = any(view.get(liar.name, {}).get("state") == "quarantined" for liar in liars)
        if caught or dealer.record.stuck:
            break
        if not any(view.get(liar.name, {}).get("slices") for liar in liars):
            honest = [worker for worker in dealer.rack() if worker not in liars][: max(1, len(view) // 4 - count)]
            kill(honest)
            start(honest)
    dealer.record.write("liars", nodes=[liar.name for liar in liars], misbehave=misbehaviour, caught=caught)
    kill(liars)
    start(liars)


def lie_together(dealer):
    """Every worker repeats an earlier batch's commitment. That lie is sure to be told, and only the pairing shows it."""
    clients, misbehaviour = (
        dealer.clients,
        "stale:" + dealer.random.choice(["A", "B", "C", "R1", "R2", "R3", "Opening"]),
    )
    with dealer.workers_lock:
        liars = dealer.strike(dealer.cluster.workers, may_lie=True, misbehave=misbehaviour)
        kill(liars)
        for liar in liars:
            liar.start(f"--misbehave={misbehaviour}")
        caught = lambda: clients.status().get("workers", {}).get("quarantined")
        newest = clients.last_acknowledged
        unnoticed = lambda: clients.proofs_after(newest) > 2 * len(liars)
        dealer.record.demand("P2", "a liar is quarantined", lambda: caught() or unnoticed(), RECOVERY_S_MAX)
        dealer.record.write("liars", nodes=[liar.name for liar in liars], misbehave=misbehaviour, caught=bool(caught()))
        kill(liars)
        start(liars)
        dealer.demand_ready()


def accuse_falsely(dealer):
    """Every worker's credential comes back under an invented name, and calls every input invalid."""
    workers, clients = dealer.cluster.workers, dealer.clients
    invented = [f"invented-{dealer.random.getrandbits(32):x}" for _ in workers]
    dealer.strike(workers, may_lie=True, misbehave="refuse", also_named=invented)
    kill(workers)
    for worker, name in zip(workers, invented):
        worker.start("--misbehave=refuse", f"--name={name}")
    caught = lambda: any(worker["state"] == "quarantined" for name, worker in dealer.view().items() if name in invented)
    unnoticed = clients.last_acknowledged + len(workers)
    dealer.record.demand(
        "failures", "a false refusal is caught", lambda: caught() or clients.last_finished > unnoticed, RECOVERY_S_MAX
    )
    kill(workers)
    start(workers)


def hang(how, dealer):
    """A rack's workers answer probes and never finish a task. Those with no slice may never be asked for one."""
    victims = dealer.strike(dealer.rack(), misbehave=how)
    kill(victims)
    for victim in victims:
        victim.start(f"--misbehave={how}")
    dealer.demand_ready(hanging=victims)
    for _ in range(3):
        progress(dealer, "P7")

    def are_named():
        view, named = dealer.view(), named_hung(dealer.clients.status())
        is_idle = lambda name: name in view and view[name]["state"] == "idle" and not view[name]["slices"]
        return all(victim.name in named or is_idle(victim.name) for victim in victims)

    dealer.record.demand("hangs", f"the status names the hung workers during {dealer.name}", are_named, RECOVERY_S_MAX)
    kill(victims)
    start(victims)


def named_hung(status):
    return set(re.split("[,: ]", " ".join(problem for problem in status.get("problems", []) if "hung" in problem)))


def poison(how, dealer):
    """A batch that makes the circuit's code abort or loop on one slice."""
    dealer.strike(dealer.cluster.workers)
    send_poison(how, dealer)


def poison_behind_others(dealer):
    """Batches that make the circuit's code abort, each sent while one or two valid batches are still ahead of it."""
    clients = dealer.clients
    dealer.strike(dealer.cluster.workers)
    for _ in range(QUEUED_POISONS):
        for _ in range(dealer.random.randint(1, 2)):
            clients.api.post(dealer.random.randrange(3), clients.supply.valid(), clients.new_key(), REWIND)
        time.sleep(dealer.random.uniform(0, clients.every_s / 2))
        send_poison("abort", dealer)
        if not dealer.demand_ready():
            break


def send_poison(how, dealer):
    """Takes a poisoned batch to its outcome, and counts the deaths. There must be none."""
    clients, workers = dealer.clients, dealer.cluster.workers
    batch, key, began = clients.supply.poisoned(how, dealer.random), clients.new_key(), dealer.record.now()
    batch_id, deaths, queued = None, 0, False

    def has_outcome():
        nonlocal batch_id, deaths, queued
        for worker in workers:
            deaths += not worker.running()
            worker.start()
        if batch_id is None:
            answer = clients.api.post(dealer.random.randrange(3), batch, key, rewind=True)
            batch_id = answer.body["batch_id"] if answer.status == 202 else None
        seen = batch_id and clients.api.ask_any(f"/v1/batches/{batch_id}")
        queued = queued or bool(seen) and seen["state"] == "accepted"
        time.sleep(0.2)
        return seen and seen["state"] in ("published", "failed")

    dealer.record.demand("poison", f"the batch has an outcome during {dealer.name}", has_outcome, RECOVERY_S_MAX)
    deaths += sum(not worker.running() for worker in workers)
    dealer.record.write("poison", began=began, batch_id=batch_id, deaths=deaths, queued=queued)


def drain(dealer):
    [worker] = dealer.strike(dealer.busy_workers())
    worker.asked_to_exit = True

    def gone():
        dealer.clients.api.exchange(dealer.random.randrange(3), "POST", f"/v1/workers/{worker.name}/drain")
        time.sleep(0.5)
        return not worker.running()

    dealer.record.demand("nodes", f"{worker.name} exits once drained", gone, RECOVERY_S_MAX)
    worker.start()


def partition(choose, peers, way, dealer):
    """Cuts the chosen nodes from `peers`: "both" ways, or only what goes "out" of them or "in" to them."""
    victims = dealer.strike(choose(dealer))
    rest = [node for node in peers(dealer) if node not in victims]
    if way != "in":
        network.cut(victims, rest)
    if way != "out":
        network.cut(rest, victims)
    time.sleep(dealer.random.uniform(2, 8))
    if not any(node.role == "worker" for node in victims):  # With the other deck's victims, too few might be left.
        progress(dealer)
    dealer.record.write("healed", packets_lost=network.heal())


def lose_most_workers(dealer):
    with dealer.workers_lock:
        workers = dealer.cluster.workers
        restart(
            lambda _: dealer.random.sample(workers, len(workers) * 3 // 4),
            dealer.random.choice(["kept", "empty"]),
            dealer,
        )
        dealer.demand_ready()


def lose_everything(disk, dealer):
    """Every node dies at once. They come back in any order, one member and some mirrors on a `disk`."""
    with dealer.workers_lock:
        nodes = dealer.strike(dealer.cluster.nodes)
        kill(nodes)
        for node in dealer.member() + dealer.random.sample(dealer.coordinators(), dealer.random.randint(1, 3)):
            node.swap_disk(disk)
        for node in dealer.random.sample(nodes, len(nodes)):
            node.start()
            time.sleep(dealer.random.uniform(0, 4 / len(nodes)))
        dealer.demand_ready()


def outvote_the_witness(group, disk, dealer):
    """Only two of a group hold a write. Both die, and one returns without it: with the third, it is a majority."""
    witness, forgetful, lagging = dealer.strike(dealer.random.sample(group(dealer), 3))
    forgetful.keep_copy_of_disk()
    if dealer.cluster.isolated:
        network.cut([witness, forgetful], [lagging])
        network.cut([lagging], [witness, forgetful])
    else:
        kill([lagging])
    progress(dealer)
    kill([witness, forgetful])
    forgetful.swap_disk(disk)
    if witness.role == "ledger":
        empty_the_mirrors(dealer)
    start([forgetful, lagging])
    if dealer.cluster.isolated:
        dealer.record.write("healed", packets_lost=network.heal())
    time.sleep(10)
    witness.start()


def empty_the_mirrors(dealer):
    """So that they cannot hide a write that the members lose."""
    kill(dealer.coordinators())
    for node in dealer.coordinators():
        node.swap_disk("empty")
    start(dealer.coordinators())


def go_back(dealer):
    """The only two members that hold some batches return with old disks, so the archive forgets. The leader restarts too."""
    members = dealer.strike(dealer.random.sample(dealer.cluster.ledgers, 3))
    lagging, *pair = members
    kill([lagging])
    for member in pair:
        member.keep_copy_of_disk()
    progress(dealer)
    progress(dealer)
    [leader] = dealer.leader()
    kill([leader, *pair])
    for member in pair:
        member.swap_disk("old")
    start([leader, *members])


def put_folder_back(restarts, dealer):
    """The archive's folder goes back to a snapshot, under coordinators that run on or that restart."""
    archive, coordinators = dealer.cluster.archive, dealer.strike(dealer.coordinators())
    with frozen(coordinators):
        subprocess.run(["cp", "-a", archive, archive.with_suffix(".old")], check=True)
    progress(dealer)
    progress(dealer)
    with frozen(coordinators):
        shutil.rmtree(archive)
        archive.with_suffix(".old").rename(archive)
        kill(coordinators if restarts else [])


def lose_machine(disk, dealer):
    """The leader's machine, which has a member too, comes back on a `disk`."""
    [leader] = dealer.leader()
    restart(lambda _: [leader, dealer.members()[dealer.coordinators().index(leader)]], disk, dealer)


@contextmanager
def held_batch(dealer):
    """Saves one batch on a quiet cluster, and keeps the workers frozen so that it stays unproven. Gives it and its id."""
    clients, workers = dealer.clients, dealer.cluster.workers
    with dealer.workers_lock, clients.meddling:
        for _ in range(HOLD_TRIES_MAX):
            dealer.demand_ready()
            clients.quiesce()
            batch, newest = clients.supply.valid(), clients.insist_on_status()["last_accepted"]
            for worker in workers:
                worker.signal(signal.SIGSTOP)
            clients.send(batch, "keyed", rewind=True)
            is_saved = lambda: clients.last_acknowledged > newest
            is_decided = lambda: is_saved() or clients.leader_refuses()
            dealer.record.demand("P1", "a batch is acknowledged, or rightly refused", is_decided, RECOVERY_S_MAX)
            if is_held := is_saved():
                break
            # The leader noticed the frozen workers before the batch reached it. That batch is proven, and another tried.
            for worker in workers:
                worker.signal(signal.SIGCONT)
        dealer.record.demand("P1", "a batch is acknowledged", lambda: is_held, 0)
        yield batch, newest + 1
        for worker in workers:
            worker.signal(signal.SIGCONT)
        clients.sending.set()


def flip_point(dealer):
    """A bit flips in the leader's copies of a saved batch's point. The circuit takes any point, so no witness shows it."""
    inkwell = Dealer(dealer.cluster, dealer.cluster.tenants["inkwell"], dealer.random)
    inkwell.name = dealer.name
    bad_bits.in_leader(held_batch, inkwell, lambda batch: [len(without_checksum(batch.body)) - blobs.POINT_BYTES])


def cut_off_while_waiting(choose, dealer, timed=False):
    """A coordinator loses the ledger while one client holds its stream of outcomes open, and another a long wait."""
    api, demand = dealer.clients.api, partial(dealer.record.demand, "silence")
    with held_batch(dealer) as (_, batch_id):
        [victim] = dealer.strike(choose(dealer))
        at = dealer.cluster.coordinators.index(victim)
        paths = [f"/v1/outcomes/stream?after={batch_id - 1}", f"/v1/batches/{batch_id}?wait=60"]
        waiters = [dealer.clients.spawn(api.hold_open, at, path) for path in paths]
        time.sleep(1)
        demand("the stream and the wait are open", lambda: all(waiter.is_alive() for waiter in waiters), 0)
        others = [node for node in dealer.members() + dealer.coordinators() if node is not victim]
        network.cut([victim], others)
        network.cut(others, [victim])
        due = time.monotonic() + SILENCE_S_PROMISED
    have_ended = lambda: not any(waiter.is_alive() for waiter in waiters)
    is_unready = lambda: api.get(at, "/readyz").status == 503
    if timed:
        time.sleep(max(0, due - time.monotonic()))
        demand(f"{victim.name} is not ready, {SILENCE_S_PROMISED} s after the cut", is_unready, 0)
        demand(f"{victim.name} has ended the stream and the wait by then", have_ended, DELIVERY_S_MAX)
    has_let_go = lambda: have_ended() and is_unready()
    demand(f"{victim.name} ends the stream and the wait, and is not ready", has_let_go, SILENCE_S_MAX)
    progress(dealer)
    demand("another coordinator is ready", lambda: api.get(at + 1, "/readyz").status == 200, SILENCE_S_MAX)
    dealer.record.write("healed", packets_lost=network.heal())
    demand(f"{victim.name} is ready again", lambda: api.get(at, "/readyz").status == 200, RECOVERY_S_MAX)


def interrupt_rejoin(group, disk, dealer):
    """While one of a group is catching up from a bad disk, it and others are killed, again and again."""
    nodes = group(dealer)
    [victim] = dealer.strike(dealer.random.sample(nodes, 1))
    kill([victim])
    victim.swap_disk(disk)
    for _ in range(4):
        start(nodes)
        time.sleep(dealer.random.uniform(0, 1.5))
        kill(dealer.random.sample(nodes, dealer.random.randint(1, 3)))


def overload(dealer):
    """Clients that ignore Retry-After."""
    clients, until = dealer.clients, time.monotonic() + 4
    batch, _ = clients.supply.valid(), dealer.strike(dealer.cluster.coordinators)

    def hammer(at):
        while time.monotonic() < until:
            clients.api.post(at, batch, clients.new_key() if at % 2 else None, REWIND)
            time.sleep(0.05)

    for thread in [clients.spawn(hammer, at) for at in range(32)]:
        thread.join()


def flood(dealer):
    nodes, stopped = dealer.strike(dealer.cluster.coordinators + dealer.cluster.ledgers), threading.Event()
    ports = [port for node in nodes for port in node.ports]
    floods = [dealer.clients.spawn(strangers.flood, port, dealer.clients.random(), stopped) for port in ports]
    time.sleep(3)
    progress(dealer, "strangers")
    # Links that are already up prove little, so some must be made anew through the flood.
    with dealer.workers_lock:
        victims = dealer.leader() + dealer.busy_workers()
        kill(victims)
        start(victims)
        dealer.demand_ready()
    progress(dealer, "strangers")
    stopped.set()
    for thread in floods + [dealer.clients.spawn(strangers.pry, node, dealer.record) for node in nodes]:
        thread.join()


def idle_flood(dealer):
    """8,000 idle connections a second on each of the leader's ports in turn, against callers that take 100 ms."""
    [leader] = dealer.strike(dealer.leader())
    callers = {
        "api": partial(strangers.slow_client, token=dealer.cluster.token),
        "listen": partial(strangers.slow_worker, certificate=dealer.cluster.certify("slow")),
    }
    for flag, gets_in in callers.items():
        port = int(leader.flag(flag).rpartition(":")[2])
        flooders = strangers.start_idle_flood(port)
        time.sleep(2)
        admitted = [gets_in(port) for _ in range(20)]
        progress(dealer, "strangers")
        per_s = sum(int(flooder.communicate()[0]) for flooder in flooders)
        dealer.record.write("flood", node=leader.name, port=flag, per_s=per_s, admitted=admitted)


def lose_two_members(disk, dealer):
    """Of five members two are dead, and batches must go on. Both come back on a `disk`."""
    victims = dealer.strike(dealer.two_members())
    kill(victims)
    progress(dealer, "five")
    for node in victims:
        node.swap_disk(disk)


def outvote_three_witnesses(dealer):
    """Only three members of five hold a write. They die, and two return with old disks: four now lack the write."""
    witness, *others = dealer.strike(dealer.random.sample(dealer.cluster.ledgers, 5))
    forgetful, lagging = others[:2], others[2:]
    for member in forgetful:
        member.keep_copy_of_disk()
    kill(lagging)
    progress(dealer, "five")
    kill([witness, *forgetful])
    for member in forgetful:
        member.swap_disk("old")
    empty_the_mirrors(dealer)
    start(others)
    time.sleep(10)


def kill_leader_and_rack(dealer):
    """They come back at once, with empty disks."""
    with dealer.workers_lock:
        victims = dealer.leader() + dealer.rack()
        kill(victims)
        for node in victims:
            node.swap_disk("empty")
        start(victims)


def lose_one_too_many(dealer):
    """One worker fewer than the floor is left. New batches must be refused, at any step of a change of keys."""
    clients, floor = dealer.clients, int(dealer.cluster.coordinators[0].flag("workers-needed"))
    with dealer.workers_lock:
        victims = dealer.busy_workers(len(dealer.cluster.workers) - floor + 1)
        kill(victims)
        dealer.record.demand("P6", f"batches are refused during {dealer.name}", clients.leader_refuses, trials.NOTICE_S_MAX)
        for at in range(len(clients.api.urls)):
            clients.api.post(at, clients.supply.last, clients.new_key(), REWIND, too_few_workers=True)
        dealer.demand_ready()


def everyone(dealer):
    return dealer.cluster.nodes


def workers(dealer):
    return dealer.cluster.workers


def minority(dealer):
    return dealer.leader() + dealer.member() + dealer.rack()


DISKS, WAYS = ("kept", "empty", "old"), ("both", "out", "in")
POISONS = {f"poison-{how}": partial(poison, how) for how in ("abort", "loop")} | {"poison-queued": poison_behind_others}
WORKER_FAULTS = {
    **{f"worker-{disk}-disk": partial(restart, Dealer.busy_workers, disk) for disk in DISKS},
    "worker-full-disk": partial(fill_disk, Dealer.busy_workers),
    "worker-pause": partial(pause, Dealer.busy_workers),
    "worker-freeze": partial(pause, Dealer.busy_workers, meanwhile=partial(progress, promise="P7")),
    "worker-slow": partial(slow, Dealer.busy_workers),
    "worker-drain": drain,
    "worker-damaged-keys": partial(damage_keys, True),
    "worker-damaged-keys-live": partial(damage_keys, False),
    "worker-flip": partial(lie, "flip", 1),
    "worker-stale": partial(lie, "stale", 1),
    "workers-flip-alike": partial(lie, "flip", 3),
    "workers-refuse-renamed": accuse_falsely,
    "rack-hang": partial(hang, "hang"),
    "rack-nearly-there": partial(hang, "nearly-there"),
    **POISONS,
    "rack-kill": partial(restart, Dealer.rack, "empty"),
    "rack-pause": partial(pause, Dealer.rack),
    **{f"spot-{how}": partial(fleet.leave, how) for how in ("notice", "killed", "vanishes")},
}
ARCHIVE_FAULTS = {
    "ledger-two-old-disks": go_back,
    "folder-old": partial(put_folder_back, False),
    "folder-old-restarted": partial(put_folder_back, True),
    "bodies-damaged": partial(bad_bits.in_bodies, held_batch),
}
GROUPS = {"ledger": Dealer.members, "mirror": Dealer.coordinators}
OTHER_FAULTS = {
    **ARCHIVE_FAULTS,
    **{f"leader-{disk}-disk": partial(restart, Dealer.leader, disk) for disk in DISKS},
    "leader-terminate": partial(restart, Dealer.leader, "kept", number=signal.SIGTERM),
    "leader-pause": partial(pause, Dealer.leader, meanwhile=progress),
    "leader-depose": partial(depose, True),
    "leader-depose-idle": partial(depose, False),
    "leader-slow": partial(slow, Dealer.leader),
    "coordinator-pause": partial(pause, Dealer.coordinator),
    **{f"mirrors-{disk}-disks": partial(restart, Dealer.coordinators, disk) for disk in DISKS},
    "mirror-full-disk": partial(fill_disk, Dealer.coordinator),
    "mirror-pause-two": partial(pause, Dealer.two_coordinators),
    "mirror-kill-two": partial(restart, Dealer.two_coordinators, "kept"),
    **{f"ledger-{disk}-disk": partial(restart, Dealer.member, disk) for disk in DISKS},
    "ledger-full-disk": partial(fill_disk, Dealer.member),
    "ledger-pause": partial(pause, Dealer.member),
    "ledger-slow": partial(slow, Dealer.member),
    "ledger-pause-two": partial(pause, Dealer.two_members),
    "ledger-kill-two": partial(restart, Dealer.two_members, "kept"),
    **{f"ledger-machine-{disk}-disk": partial(lose_machine, disk) for disk in DISKS},
    **{f"{it}-outvote-{disk}": partial(outvote_the_witness, GROUPS[it], disk) for it in GROUPS for disk in DISKS[1:]},
    **{f"{it}-interrupted-{disk}": partial(interrupt_rejoin, GROUPS[it], disk) for it in GROUPS for disk in DISKS},
    **{f"{it}-bad-bit": partial(bad_bits.on_disk, GROUPS[it]) for it in GROUPS},
    "leader-bad-bit": partial(bad_bits.in_leader, held_batch),
    "queue-leader-bad-point": flip_point,
    "open-abandoned": streams.abandon_one,
    "open-leader-killed": partial(streams.interrupt, Dealer.leader),
    "open-rack-killed": partial(streams.interrupt, Dealer.rack),
    "queue-come-and-go-leader-killed": queues.come_and_go_as_leaders_die,
    "overload": overload,
    "workers-all-stale": lie_together,
    "workers-outage": lose_most_workers,
    **{f"everything-{disk}-disk": partial(lose_everything, disk) for disk in DISKS},
    **{f"cut-leader-{way}": partial(partition, Dealer.leader, everyone, way) for way in WAYS},
    **{f"cut-member-{way}": partial(partition, Dealer.member, everyone, way) for way in WAYS},
    **{f"cut-rack-{way}": partial(partition, Dealer.rack, everyone, way) for way in WAYS},
    "cut-leader-from-members": partial(partition, Dealer.leader, Dealer.members, "both"),
    "cut-waiting-leader": partial(cut_off_while_waiting, Dealer.leader),
    "cut-waiting-leader-timed": partial(cut_off_while_waiting, Dealer.leader, timed=True),
    "cut-waiting-coordinator": partial(cut_off_while_waiting, Dealer.coordinator, timed=True),
    "cut-ledger-answers": partial(partition, Dealer.leader, Dealer.keepers, "in"),
    "cut-leader-from-workers": partial(partition, Dealer.leader, workers, "both"),
    "cut-leader-from-standbys": partial(partition, Dealer.leader, Dealer.coordinators, "both"),
    "cut-answers-to-clients": partial(partition, Dealer.coordinator, lambda _: [network.CLIENTS], "out"),
    "cut-minority": partial(partition, minority, everyone, "both"),
    "strangers": flood,
    "strangers-idle": idle_flood,
    "keys-change-leader-killed": partial(operations.change_keys, kill_leader_and_rack),
    "keys-change-everything-killed": partial(operations.change_keys, partial(lose_everything, "old")),
    "keys-forced": partial(operations.force_keys, held_batch),
    "keys-mixed": operations.mix_keys,
    "keys-change-too-few": partial(operations.change_keys, lose_one_too_many),
    "rotate-everything-killed": partial(operations.rotate, partial(lose_everything, "kept")),
    "revoke": operations.revoke,
    **{f"five-two-{disk}-disks": partial(lose_two_members, disk) for disk in DISKS},
    "five-outvote": outvote_three_witnesses,
    "spot-all-replaced": fleet.replace_all,
    "spot-token-withdrawn": fleet.withdraw_token,
    **{f"zone-{how}": partial(fleet.lose_zone, how) for how in ("killed", "cut", "faded")},
    "zone-slow": fleet.slow_zone,
    **partial_faults.FAULTS,
}
TENANT_FAULTS = queues.NEIGHBOURS | queues.QUEUE_FAULTS
# These come first, with no fault beside them, and must refuse no batch.
OPERATIONS = {
    "keys-change": partial(operations.change_keys, lambda _: None),
    "token-replace": operations.replace_token,
    "rotate": partial(operations.rotate, operations.restart_in_turn),
}


def can_play(name, cluster):
    if name.startswith(("spot-", "zone-")) and not fleet.spot_workers(cluster):
        return False
    if (name.startswith("ledger-") or "member" in name) and not cluster.ledgers:
        return False
    if name.startswith("bucket-"):
        return bool(cluster.bucket)
    if name.startswith("folder-"):
        return cluster.has_folder()
    if name == "bodies-damaged":
        return not cluster.bucket
    if name.startswith(("cut-", "zone-cut", "disk-")) or name.endswith("full-disk"):
        return cluster.isolated
    if name.startswith(("queue-", "neighbour-")):
        return bool(cluster.tenants)
    if name.startswith("five-"):
        return len(cluster.ledgers) == 5
    if name == "ledger-two-old-disks":
        return len(cluster.ledgers) == 3
    return True
