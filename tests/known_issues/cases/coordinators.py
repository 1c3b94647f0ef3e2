"""Coordinators that know too little of each other, or of their past."""

import signal

from cases.second_ledgers import alone
from rig import NO_WORKERS, PAYMENTS, Cluster, fixed, need, run, wait_for


def start_stray_ledger(flags):
    """A second coordinator has a ledger of its own."""
    cluster = Cluster().start(NO_WORKERS, workers=0)
    cluster.save()
    stray = alone(cluster, 1, "second-archive")
    stray.start_ledger()
    stray.start_coordinator(1, f"--workers 1 {flags}")
    wait_for("the stray to lead", lambda: "leading" in cluster.nodes["c1"].said())
    return cluster


@fixed
def a_stray_ledger_that_needs_no_workers_denies_no_batch(control):
    """In the control it needs a worker."""
    answer = start_stray_ledger("" if control else NO_WORKERS).insist("GET", "/v1/batches/1", k=1, seconds=60)
    return answer.code != 404, f"the stray answers {answer}"


@fixed
def a_stray_ledger_gives_no_id_to_a_client_that_names_its_ledger(control):
    """The stray needs no workers. The control asks the first coordinator."""
    cluster = start_stray_ledger(NO_WORKERS)
    how = {"k": 0 if control else 1, "ledger": cluster.status()["ledger_id"]}
    read, upload = cluster.call("GET", "/v1/batches/1", **how), cluster.submit(seconds=0, **how)
    return (read.code, upload.code) == ((200, 202) if control else (503, 503)), f"they get {read}, and {upload}"


@fixed
def a_chained_post_overtakes_none_that_ended_before_it(control):
    """The first goes to a standby that is paused, except in the control, where it has had its answer."""
    cluster = Cluster(f"{PAYMENTS} --circuit payments --slices 2", coordinators=3).start()
    leader = cluster.leader()
    other = (leader + 1) % 3
    cluster.prove()
    standby, first, second = cluster.nodes[f"c{other}"].child, cluster.generate(), cluster.generate()

    def send_first(**how):
        return cluster.insist("POST", "/v1/batches", first, key="first", k=other, **how)

    if control:
        send_first()
    else:
        standby.send_signal(signal.SIGSTOP)
        need(not send_first(seconds=0).code, "a paused coordinator has answered")
    cluster.insist("POST", "/v1/batches", second, key="second", k=leader, seconds=0)
    standby.send_signal(signal.SIGCONT)
    answers = [send_first(), cluster.insist("POST", "/v1/batches", second, key="second", k=leader)]
    ended = [(answer.body["batch_id"], cluster.outcome(answer.body["batch_id"])["state"]) for answer in answers]
    return ended == [(2, "published"), (3, "published")], f"the two batches ended as {ended}"


@fixed
def the_epoch_does_not_fall_with_old_disks(control):
    """Every mirror goes back, and then the archive. The control keeps every disk."""
    cluster, epochs = Cluster(coordinators=3).start(NO_WORKERS, workers=0), []
    cluster.save()

    def with_all_stopped(line):
        for node in cluster.coordinators():
            node.kill()
        run(line)
        for node in cluster.coordinators():
            node.start()
        epochs.append(cluster.status()["epoch"])

    with_all_stopped("mkdir old && cp -a c0 c1 c2 archive old")
    for group in ("c0 c1 c2", "archive"):
        for _ in range(3):
            with_all_stopped("true")
        with_all_stopped("true" if control else f"rm -r {group} && cd old && mv {group} ..")
    return epochs == sorted(set(epochs)), f"the epochs were {epochs}"
