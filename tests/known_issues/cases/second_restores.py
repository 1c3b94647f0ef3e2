"""What a second restore, or an archive with unreadable old entries, still gets wrong."""

from bucket import Bucket, error
from cases.second_ledgers import restore
from rig import Cluster, case, run, until


@case
def old_entries_that_give_500_end_no_term(control):
    """A bucket fails every read of twelve old entries in a row, or in the control of none."""
    bucket = Bucket()
    cluster = Cluster(bucket=bucket).start()
    body, coordinator = cluster.generate(), cluster.nodes["c0"]
    for _ in range(12):
        cluster.prove(body)
    coordinator.stop()
    unreadable = [] if control else sorted(key for key in bucket.objects if "/log/" in key)[5:17]
    bucket.refusal, bucket.fault = error(500, "InternalError"), lambda verb, key: verb == "GET" and key in unreadable
    coordinator.log.write_text("")
    coordinator.start()
    has_ended = until(lambda: cluster.submit(body, seconds=1) and "the term is over" in coordinator.said(), 90)
    return not has_ended, f"a term has ended: {has_ended}"


@case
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
    answer = cluster.insist("PUT", "/v1/batches/2", body)
    coordinator.stop()
    restore(cluster, "--archive archive --last-id 2 --from backup")
    coordinator.start()
    cluster.start_worker("w1")
    state = cluster.outcome(2).get("state")
    return (answer.code, state) != (410, "published"), f"the repeat gets {answer}, and batch 2 is then {state}"
