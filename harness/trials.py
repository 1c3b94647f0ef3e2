"""Experiments on an otherwise quiet cluster, for the promises that a storm would blur: P4 to P7, the chain and cancels."""

import signal
import time

import meter
from clients import RECOVERY_S_MAX, REWIND
from cluster import kill, start

STALL_S = 6
NOTICE_S_MAX = 15


def metered(dealer, fault, calm_s=0):
    """One batch alone, with the workers' sockets and CPU read before and after. Returns its wait."""
    clients, record, workers = dealer.clients, dealer.record, dealer.cluster.workers
    dealer.name, epoch = f"metered-{fault}", clients.status().get("epoch")
    victims = dealer.busy_workers(len(workers))[1:] if fault == "stall" else dealer.busy_workers(fault != "calm")
    written, cpu_s, began = meter.bytes_written(workers), meter.cpu_s(workers), record.now()
    sender = clients.send_next()
    if victims:
        time.sleep(calm_s * dealer.random.uniform(0.3, 0.8))
        for worker in dealer.strike(victims):
            kill([worker]) if fault == "kill" else worker.signal(signal.SIGSTOP)
    if fault == "stall":  # The proof cannot end, and the one worker that runs must stay quiet however long it takes.
        time.sleep(STALL_S)
        for worker in victims:
            worker.signal(signal.SIGCONT)
    sender.join(RECOVERY_S_MAX)
    wait_s, batch_id = record.now() - began, clients.last_acknowledged
    record.write(
        "trial", fault=fault, batch_id=batch_id, wait_s=wait_s, finished=not sender.is_alive(),
        written=[written, meter.bytes_written(workers)], cpu_s=[cpu_s, meter.cpu_s(workers)],
        epochs=[epoch, clients.status().get("epoch")], timeline=clients.api.ask_any(f"/v1/batches/{batch_id}/timeline"),
    )  # fmt: skip
    if victims:
        for worker in victims:
            worker.signal(signal.SIGCONT)
        record.write("mended", fault=dealer.name, recovered=dealer.demand_ready())
    return wait_s


def chain(dealer):
    """Each way to break the chain, once, and a cancel that is in time and one that is too late."""
    clients, record, workers = dealer.clients, dealer.record, dealer.cluster.workers
    submit = lambda batch, rewind=False: clients.submit(batch, clients.new_key(), 0, rewind)[0]

    def cancel_a_waiting_parent(*family):
        """Returns the child's id, or None if the leader noticed that its workers were paused, and refused a batch."""
        for worker in workers:
            worker.signal(signal.SIGSTOP)
        parent, child = (clients.submit(batch, clients.new_key(), 0, False, retries=False)[0] for batch in family)
        if parent:
            clients.api.cancel(1, parent)
        for worker in workers:
            worker.signal(signal.SIGCONT)
        return parent and child

    def steps():
        first, second, third = (clients.supply.valid() for _ in range(3))
        child = None
        while not child and not clients.stopped.is_set():
            clients.await_outcome(proven := submit(first, REWIND), 0)
            clients.await_outcome(submit(first), 0)
            clients.await_outcome(submit(third), 0)
            child = cancel_a_waiting_parent(second, third)
        clients.await_outcome(child, 0)
        clients.api.cancel(2, proven)
        clients.await_outcome(submit(first, REWIND), 0)
        clients.send_spoilt_family(dealer.random.random())

    trial = clients.spawn(steps)
    record.demand("chain", "each batch of the trial has its outcome", lambda: not trial.is_alive(), RECOVERY_S_MAX)


def overload(dealer, backlog_max):
    """A burst that gives up when refused, then one patient client that does as Retry-After says."""
    clients = dealer.clients
    burst, patient = [clients.supply.valid() for _ in range(backlog_max + 4)], clients.supply.valid()
    senders = [
        clients.spawn(clients.api.post, at, batch, clients.new_key() if at % 2 else None, REWIND)
        for at, batch in enumerate(burst * 2)
    ]
    for sender in senders:
        sender.join()
    clients.api.post(0, *clients.keyed[-1])
    clients.send(patient, "keyed")
    clients.quiesce()


def outage(dealer):
    """One worker too few. New batches must be refused, old keys honoured, and what was saved proven afterwards."""
    clients, record, dealer.name = dealer.clients, dealer.record, "one-worker-too-few"
    needed, newest = clients.insist_on_status()["workers"]["needed"], clients.last_acknowledged
    clients.send_next()
    record.demand("P1", "a batch is acknowledged", lambda: clients.last_acknowledged > newest, RECOVERY_S_MAX)
    victims = dealer.strike(dealer.busy_workers(len(dealer.cluster.workers) - needed + 1))
    kill(victims)
    record.demand("P6", "the status says that batches are refused", clients.leader_refuses, NOTICE_S_MAX)
    for at in range(len(clients.api.urls)):
        clients.api.post(at, clients.supply.valid(), clients.new_key(), REWIND, too_few_workers=True)
        clients.api.post(at, *clients.keyed[-1])
    start(victims)
    record.write("mended", fault=dealer.name, recovered=dealer.demand_ready() and clients.quiesce())


def rolling_restart(dealer):
    """Restarts nodes one at a time under load, as docs/operating/operations.md says to. Nothing may be refused."""
    clients, cluster, record, dealer.name = dealer.clients, dealer.cluster, dealer.record, "rolling-restart"
    for node in dealer.busy_workers(2) + dealer.leader() + cluster.coordinators + cluster.ledgers:
        time.sleep(dealer.random.uniform(0, clients.every_s))
        kill(dealer.strike([node]), signal.SIGTERM)
        clients.send_next()  # So that one always meets the gap.
        node.start()
        whole = record.demand("P8", "the ledger is whole", cluster.ledger_is_whole, RECOVERY_S_MAX)
        recovered = whole and dealer.demand_ready() and clients.demand_progress("P8", f"after restarting {node.name}")
        record.write("mended", fault=dealer.name, recovered=recovered)
