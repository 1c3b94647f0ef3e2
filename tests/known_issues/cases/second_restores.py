"""What a second restore must not get wrong."""


from cases.second_ledgers import restore
from rig import Cluster, fixed, run, wait_for


@fixed
def a_put_calls_no_id_lost_that_is_then_proven(control):
    """A restore loses id 2 while batch 1 waits, and a backup then turns up. In the control batch 1 is proven first."""
    cluster = Cluster().start("--workers-needed 0", workers=0)
    coordinator = cluster.nodes["c0"]
    cluster.save()
    coordinator.stop()
    run("cp -a archive behind")
    coordinator.start()
    cluster.save(body := cluster.generate())
    coordinator.stop()
    run(f"tutti ledger backup {cluster.ledger} --out backup && rm -r c0/ledger.redb archive && mv behind archive")
    restore(cluster, "--archive archive --last-id 2")
    coordinator.start()
    if control:
        cluster.start_worker("w0")
        cluster.outcome(2)

    def answer_of_the_ledger():
        answer = cluster.call("PUT", "/v1/batches/2", body)
        return answer if "saved nothing" in str(answer) or answer.code not in (0, 408, 429, 503) else None

    answer = wait_for("an answer to the repeat", answer_of_the_ledger)
    coordinator.stop()
    restore(cluster, "--archive archive --last-id 2 --from backup")
    coordinator.start()
    cluster.start_worker("w1")
    state = cluster.outcome(2).get("state")
    expected = (410, "failed") if control else (503, "published")
    return (answer.code, state) == expected, f"the repeat gets {answer}, and batch 2 is then {state}"
