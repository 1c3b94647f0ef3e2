"""What an earlier release has left behind, or cannot read."""

import shutil
from pathlib import Path

from cases.held_outcomes import restore_without_the_first_outcome
from cases.security import add_token
from rig import EARLIER, PAYMENTS, TINY, Cluster, case, fixed, need, needs_earlier, run, unpack_earlier_keys, wait_for

TWO_SIZES = f"{PAYMENTS} --payments 3 --sizes 2"


@case
@needs_earlier
def one_queues_token_reads_no_key_that_an_earlier_release_kept_for_another(control):
    """A set of keys that the token's queue has retired is deleted from the key store, except in the control."""
    cluster = Cluster(program=EARLIER).start()
    cluster.add_queue("other", TWO_SIZES)
    digest = cluster.prove(cluster.generate("other", "--fill 1"), "other")["key"]
    run(f"{EARLIER} setup --dir . --keys keys/retired {TINY.replace('--slices 2', '--slices 4')}")
    for step in ("add retired --force", "switch retired --force", "switch first --force", "remove retired"):
        run(f"{EARLIER} keys {step} --timeout 240 {cluster.api}")
    if not control:
        shutil.rmtree("keys/retired")
    cluster.nodes["c0"].kill()
    shutil.rmtree("c0")  # It has copies of the manifests. The archive gives the ledger back.
    cluster.change_release("tutti")
    cluster.nodes["c0"].start()
    token = add_token(cluster, "office --role read --queue default")
    answer = cluster.insist("GET", f"/v1/queues/default/key?digest={digest}", token=token)
    need(answer.code in (200, 404), answer)
    return answer.code != 200, f"a token of `default` asks for a key of `other`, and gets {answer.code}"


@case
@needs_earlier
def steps_that_an_earlier_release_packed_run_under_no_other_wasm(control):
    """The step breaks an assert of `strict`, which it is packed for. The cluster has `lax`, except in the control."""
    cluster = Cluster()
    unpack_earlier_keys("strict" if control else "lax")
    Path("steps.json").write_text('{"step_in": [1], "steps": [{"a": 8, "b": 2, "step_out": [5]}]}')
    run(f"{EARLIER} circom pack steps.json --keys strict --out batch")
    answer = cluster.start().submit(Path("batch").read_bytes())
    need(answer.code in (202, 400, 422), answer)
    state = need(cluster.outcome(1), "no outcome")["state"] if answer.code == 202 else "refused"
    return state != "published", f"the batch is {state}"


@case
@needs_earlier
def a_step_back_stops_no_queue_whose_lost_outcome_waits_to_be_proven_again(control):
    """In the control, that outcome is proven again before the step back."""
    cluster, _ = restore_without_the_first_outcome()
    coordinator, worker = cluster.nodes["c0"], cluster.nodes["w0"]
    if not control:
        cluster.change_release(EARLIER)
    worker.start()
    if control:
        need(cluster.outcome(2), "the first batch is not proven again")
        cluster.change_release(EARLIER)

    def final_answer():
        answer = cluster.submit(seconds=0)
        return (answer.code == 202 or "this queue is stopped" in coordinator.said()) and answer

    answer = wait_for("the earlier release to serve, or to give up", final_answer)
    return answer.code == 202, f"a batch gets {answer}"


@case
def a_backup_has_only_the_kinds_of_item_that_a_build_without_an_archive_reads(control):
    """`0ae5b47` knows seven kinds. A batch is proven at the smaller size, except in the control."""
    cluster = Cluster(TWO_SIZES).start()
    cluster.prove(cluster.generate(flags=f"--fill {3 if control else 1}"))
    cluster.nodes["c0"].stop()
    run(f"tutti ledger backup --out backup {cluster.ledger}")
    items, kinds = Path("backup").read_bytes()[16:-32], set()
    while items:
        kinds.add(items[4])
        items = items[4 + int.from_bytes(items[:4], "little") :]
    return max(kinds) < 7, f"the backup has items of the kinds {sorted(kinds)}"


@fixed
@needs_earlier
def a_standby_acknowledges_no_new_key_that_an_earlier_leader_has_dropped(control):
    """The leader runs the earlier release, except in the control."""
    cluster = Cluster(coordinators=2, members=3, program="tutti" if control else EARLIER)
    cluster.start_ledger()
    cluster.start_coordinator(0, "--workers 1 --workers-needed 0")
    cluster.wait_for_earlier_release()
    cluster.save(body := cluster.generate())
    cluster.program = "tutti"
    cluster.start_coordinator(1, "--workers 1 --workers-needed 0")

    def final_answer():
        answer = cluster.call("PUT", "/v1/batches/1", body, k=1, key="new")
        return (answer.code == 202 or "until it is upgraded" in str(answer)) and answer

    if (repeat := wait_for("an answer", final_answer)).code != 202:
        return not control, f"the repeat gets {repeat}"
    again = cluster.insist("POST", "/v1/batches", body, k=1, key="new")
    return again.body.get("batch_id") == 1, f"the key got id 1, and then {again}"


@case
@needs_earlier
def a_step_back_proves_no_batch_with_zeros_for_its_seed(control: bool) -> tuple[bool, str]:
    """The archive's copy of the body is away during a replay, except in the control. Only the drawn seed gives one proof."""
    cluster = Cluster().start("--workers-needed 0", workers=0)
    coordinator = cluster.nodes["c0"]
    cluster.save()
    coordinator.stop()
    run("cp -a archive waiting")
    coordinator.start()
    worker = cluster.start_worker("w0")
    proof = need(cluster.outcome(1), "the batch is not proven")["proof"]
    coordinator.kill()
    worker.kill()
    run("rm -r c0 archive && cp -a waiting archive")
    if not control:
        run("find archive/*/bodies -type f -delete")
    run(f"tutti ledger restore --archive archive {cluster.ledger} && cp -a waiting/. archive")
    cluster.change_release(EARLIER)
    coordinator.start()
    worker.start()
    is_same = need(cluster.outcome(1), "the earlier release gives no outcome").get("proof") == proof
    return is_same, f"the earlier release makes the proof of the drawn seed: {is_same}"
