"""Commands that are killed, mistyped or meet a dead coordinator, and files as people really save them."""

import json
import os
import re
import sys
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from bucket import Bucket, error
from rig import (
    NO_WORKERS,
    PAYMENTS,
    ROOT,
    TINY,
    Cluster,
    Process,
    attempt,
    case,
    circom,
    copy_payments,
    fixed,
    free_port,
    meanwhile,
    need,
    run,
    wait_for,
)

PACK = "tutti payments pack --state state --genesis accounts.json"
CLOSING_FETCH = """
const send = fetch;
const untilAborted = (signal) =>
    new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
globalThis.fetch = (request, init) =>
    (request.url.includes("closed") ? untilAborted(init.signal) : send(request, init));
"""
STEP_CIRCUIT = """
template T() { signal input step_in[1], value; signal output step_out[1]; step_out[0] <== step_in[0] * value; }
component main {public [step_in]} = T();
"""
DEEP_CIRCUIT = """
function depth(n) {
    var padding[3]; // With other sizes of frame, circom's own calculator runs off the end of its memory.
    if (n == 0) { return 0; }
    return depth(n - 1) + 1;
}
template T() { signal input n; signal d <-- depth(n); signal output out <== d * n; }
component main = T();
"""


@fixed
def the_python_client_stays_with_a_coordinator_that_answers(control):
    """A dead coordinator is listed first, or in the control last. Each try at a paused one would cost 30 s."""
    dead = f"http://127.0.0.1:{free_port()}"
    client = run_the_python_client(dead, control)
    need(client.code == 0, client.said)
    tries = client.said.count(dead)
    return tries <= 1, f"for one batch, the client tried the dead coordinator {tries} times"


class Unavailable(BaseHTTPRequestHandler):
    def do_PUT(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(503)
        self.send_header("Content-Type", "text/html")
        self.send_header("Retry-After", "Fri, 31 Dec 1999 23:59:59 GMT")
        self.end_headers()
        self.wfile.write(b"<h1>Service Unavailable</h1>")


@fixed
def the_python_client_outlasts_a_503_in_html(control):
    """A load balancer with no ready coordinator is listed first, or in the control last. Its `Retry-After` is a date."""
    balancer = HTTPServer(("127.0.0.1", free_port()), Unavailable)
    meanwhile(balancer.serve_forever)
    client = run_the_python_client(f"http://127.0.0.1:{balancer.server_port}", control)
    return client.code == 0, f"the client ends with {client.code}: {client.said[-200:]}"


def run_the_python_client(other_url, is_other_last):
    cluster = Cluster().start()
    page = (ROOT / "docs/building/clients.md").read_text()
    Path("submit.py").write_text(re.search("```python\n(.*?)```", page, re.DOTALL)[1])
    Path("no-hooks.yaml").write_text("post_hooks: []")
    generate = f"-m openapi_python_client generate --path '{ROOT}/docs/openapi.yaml' --config no-hooks.yaml"
    run(f"'{sys.executable}' {generate} --meta none --output-path tutti_client")
    cluster.generate()
    urls = f"{cluster.url},{other_url}" if is_other_last else f"{other_url},{cluster.url}"
    return attempt(f"TUTTI_URL={urls} TUTTI_TOKEN={cluster.token} '{sys.executable}' submit.py batch 1")


@fixed
def a_closed_connection_does_not_end_the_typescript_client(control):
    """Whether Node's `fetch` then stays pending is a race, so this one always does, until its timeout."""
    cluster = Cluster().start()
    page = (ROOT / "docs/building/clients.md").read_text()
    Path("submit.mts").write_text(re.search("```typescript\n(.*?)```", page, re.DOTALL)[1])
    Path("node_modules").symlink_to(ROOT / "tests/js/node_modules")
    run("node_modules/.bin/tsc --noCheck --module nodenext submit.mts")
    Path("closing.cjs").write_text(CLOSING_FETCH)
    cluster.generate()
    urls = cluster.url if control else f"http://closed,{cluster.url}"
    client = attempt(f"TUTTI_URL={urls} TUTTI_TOKEN={cluster.token} node -r ./closing.cjs submit.mjs batch 1")
    return client.code == 0, f"the client ends with {client.code}: {client.said}"


@fixed
def a_submit_that_is_killed_and_run_again_saves_its_batch_once(control):
    """In the control both runs name the id."""
    cluster = Cluster().start("--workers-needed 0", workers=0)
    cluster.generate()
    for name in ("first", "second"):
        submit = Process(name, f"submit batch --wait {cluster.api}" + " --id 1" * control)
        wait_for("the batch to be saved", lambda submit=submit: "as batch" in submit.said())
        submit.kill()
    saved = cluster.status()["last_accepted"]
    return saved == 1, f"the cluster has saved {saved} batches"


def kill_a_submit(cluster):
    submit = Process(f"submit-{cluster.status()['last_accepted']}", f"submit batch --wait {cluster.api}")
    wait_for("the batch to be saved", lambda: "as batch" in submit.said())
    submit.kill()


def submitted_id(cluster, words="batch"):
    return json.loads(run(f"tutti submit {words} {cluster.api}").out)["batch_id"]


@fixed
def a_submit_needs_no_cache_and_merges_no_two_batches(control):
    """A file is in the cache's place, except in the control. A file that is written again is another batch."""
    cluster = Cluster().start("--workers-needed 0", workers=0)
    cluster.generate()
    os.environ.update(TMPDIR=os.getcwd(), XDG_CACHE_HOME=os.path.abspath("cache" if control else "batch"))
    kill_a_submit(cluster)
    ids = [submitted_id(cluster)]
    kill_a_submit(cluster)
    run("cp batch copy && mv copy batch")
    ids.append(submitted_id(cluster))
    return ids == [1, 3], f"the runs that followed a kill got {ids}"


@fixed
def a_submit_that_is_run_again_gives_no_cancelled_id(control):
    """The cancelled batch waits behind another, so it has not failed yet. The control cancels nothing."""
    cluster = Cluster().start("--workers-needed 0", workers=0)
    cluster.save()
    kill_a_submit(cluster)
    if not control:
        run(f"tutti cancel 2 {cluster.api}")
    again = submitted_id(cluster)
    return again == (2 if control else 3), f"the second run got {again}"


@fixed
def a_submit_that_is_run_again_gives_no_abandoned_id(control):
    """An empty batch rewinds to the genesis, or in the control follows the first."""
    Path("payments.json").write_text(json.dumps(copy_payments()[:1]))
    cluster = Cluster("--insecure-test-keys --accounts-max 1000 --rows-log2 15 --payments 1")
    cluster.start("--workers-needed 0", workers=0)
    run(f"{PACK} payments.json --out batch")
    kill_a_submit(cluster)
    cluster.start_worker("w0")
    state = "state" if control else "other --genesis accounts.json"
    run(f"echo '[]' | tutti payments pack --state {state} - --out empty")
    submitted_id(cluster, "empty --wait --rewind")
    again = submitted_id(cluster)
    return again == (1 if control else 3), f"the second run got {again}"


@fixed
def a_submit_that_is_run_again_takes_another_chains_proof_for_no_rewind(control):
    """The queue has changed to keys on another curve, and has proven a batch with them. The control has not."""
    cluster = Cluster(f"{PAYMENTS} --payments 1").start(workers=0, flags="--workers-needed 0")
    cluster.generate()
    kill_a_submit(cluster)
    cluster.start_worker("w0")
    need(cluster.outcome(1)["state"] == "published", "the first batch is not proven")
    if not control:
        run(f"tutti setup --dir . --keys keys/v2 {PAYMENTS.replace('bn254', 'bls12-381')} --payments 1")
        run(f"tutti keys add v2 --force {cluster.api} && tutti keys switch v2 --force {cluster.api}")
        run("mkdir v2 && tutti generate --dir v2 --keys keys/v2 --seed 9 --out other")
        cluster.prove(Path("other").read_bytes())
    before = cluster.status()["last_accepted"]
    again, saved = attempt(f"tutti submit batch {cluster.api}"), cluster.status()["last_accepted"]
    return saved == before, f"{saved} batches are saved: {again.said}"


@fixed
def a_submit_that_is_run_again_beside_a_waiting_rewind_saves_nothing(control):
    """That rewind may yet fail, or keep the first batch. In the control the later batch does not rewind."""
    cluster = Cluster(f"{PAYMENTS} --payments 1").start("--workers-needed 0", workers=0)
    Path("later").write_bytes(cluster.generate())
    kill_a_submit(cluster)
    submitted_id(cluster, "later" if control else "later --rewind")
    again, saved = attempt(f"tutti submit batch {cluster.api}"), cluster.status()["last_accepted"]
    return saved == 2 and (again.code == 0) == control, f"{saved} batches are saved: {again.said}"


@fixed
def a_repeat_with_a_killed_submits_key_ends_that_run(control):
    """But only once it has an answer, so here at its second try. In the control the repeat names no key."""
    cluster = Cluster().start("--workers-needed 0", workers=0)
    cluster.generate()
    kill_a_submit(cluster)
    [note] = Path("cache").rglob("unfinished/*")
    repeat = "batch" if control else f"batch --idempotency-key {note.read_text().split()[0]}"
    Path("wrong").write_text("wrong")
    need(attempt(f"tutti submit {repeat} --url {cluster.url} --token-file wrong").code, "a wrong token is taken")
    is_kept, ids = note.exists(), [submitted_id(cluster, repeat), submitted_id(cluster)]
    return is_kept and ids == [1, 2], f"the note outlasts a refusal: {is_kept}. The repeat and the next run got {ids}"


@fixed
def a_producer_of_steps_seals_a_batch_only_by_its_last_line(control):
    """Only the control's writes that line."""
    circom("step", STEP_CIRCUIT)
    run("tutti setup --dir . --circuit step.r1cs --steps 2 --insecure-test-keys")
    Path("written").write_text('{"step_in": [2]}\n{"value": 3}\n' + '"end"\n' * control)
    pack = attempt("cat written | tutti circom pack --keys keys - --out batch")
    return (pack.code == 0) == Path("batch").exists() == control, f"pack ends with {pack.code}: {pack.said}"


@fixed
def a_producer_that_dies_seals_no_short_batch(control):
    """It dies after the first payment of three. In the control it dies in the middle of a line."""
    first, second = (json.dumps(payment) for payment in copy_payments()[:2])
    Path("written").write_text(f"{first}\n{second[:40] * control}")
    pack = attempt(f"(cat written; kill -9 $BASHPID) | {PACK} - --out batch")
    return pack.code != 0, f"the pipeline ends with {pack.code}: {pack.said}"


@fixed
def an_empty_file_of_payments_is_not_packed_in_silence(control):
    """A failed export leaves such a file. In the control it has left one byte."""
    copy_payments()
    Path("payments.json").write_text("[" * control)
    pack = attempt(f"{PACK} payments.json --out batch")
    return pack.code or re.search("(?i)warning|empty", pack.said), f"pack ends with {pack.code}: {pack.said}"


@fixed
def a_file_in_utf_16_is_read_or_its_encoding_is_named(control):
    """The control is in UTF-8."""
    Path("payments.json").write_text(json.dumps(copy_payments()), encoding="utf-8" if control else "utf-16")
    pack = attempt(f"{PACK} payments.json --out batch")
    return pack.code == 0 or "UTF" in pack.said.upper(), f"pack ends with {pack.code}: {pack.said}"


@fixed
def a_circuit_that_recurses_deeply_is_packed(control):
    """A function recurses 7,000 deep, or in the control 100."""
    circom("deep", DEEP_CIRCUIT)
    Path("input.json").write_text(json.dumps({"n": 100 if control else 7000}))
    run("node deep_js/generate_witness.js deep_js/deep.wasm input.json reference.wtns")
    run("tutti setup --dir . --circuit deep.r1cs --insecure-test-keys --publish-wasm")
    pack = attempt("tutti circom pack --keys keys input.json --out batch")
    need(pack.code == 0 or "call stack exhausted" in pack.said, pack.said)
    return pack.code == 0, f"circom's own calculator gives a witness, and pack ends with {pack.code}: {pack.said}"


@fixed
def its_notes_make_no_batch_too_large(control):
    """One payment between far accounts is made for keys with a cut, and goes to keys with none.

    In the control it is made for the latter, and so has no notes.
    """
    shape, accounts = "--insecure-test-keys --curve bn254 --rows-log2 15", 1 << 20
    cluster = Cluster(f"{shape} --payments 1").start("--workers-needed 0", workers=0)
    run(f"tutti setup --dir . --keys keys/cut {shape} --payments 2 --sizes 2 --accounts-max {accounts}")
    answer = cluster.submit(cluster.generate("default" if control else "cut", f"--fill 1 --accounts {accounts}"))
    need(answer.code in (202, 413), answer)
    return answer.code == 202, f"keys with room for one payment answer {answer}"


@fixed
def a_rewind_that_asks_the_wrong_queue_undoes_no_proven_batch(control):
    """It lacks --queue, except in the control, and `default` has no proof and another chain id."""
    return rewind_with_no_queue(control, "--chain-id 8")


def rewind_with_no_queue(control, setup, is_removed=False):
    cluster = Cluster(f"{PAYMENTS} --payments 1").start()
    cluster.add_queue("other", f"{PAYMENTS} --payments 1 {setup}")
    proven = cluster.prove(queue="other")["public_inputs"][3]
    if is_removed and not control:
        run(f"tutti queue remove other {cluster.api}")
    [state] = [file for file in Path().rglob("*state") if file.is_file()]
    rewind = attempt(f"tutti payments rewind --state {state} {cluster.api}" + " --queue other" * control)
    return rewind.code or json.loads(rewind.out)["payments_hash"] == proven, f"the rewind says: {rewind.said}"


@fixed
def a_rewind_that_asks_a_twin_queue_undoes_no_proven_batch(control):
    """As above, but both queues have the same chain id."""
    return rewind_with_no_queue(control, "")


@fixed
def a_rewind_undoes_no_batch_that_a_removed_queue_has_proven(control):
    """The queue that is asked has the same chain id, and no proof."""
    return rewind_with_no_queue(control, "", is_removed=True)


@fixed
def payments_that_are_cut_again_get_no_proven_batch_pruned(control):
    """The second proven batch's payments are packed again as two batches, which are never sent."""
    first, *rest = copy_payments()
    cluster = Cluster("--insecure-test-keys --accounts-max 1000 --rows-log2 15 --payments 2").start()

    def pack(payments, flags=""):
        Path("payments.json").write_text(json.dumps(payments))
        run(f"tutti payments pack --state state payments.json --out batch {flags}")
        return Path("batch").read_bytes()

    cluster.prove(pack([first], "--genesis accounts.json"))
    cluster.prove(pack(rest))
    if not control:
        run("tutti payments rewind --state state --back 1")
        for payment in rest:
            pack([payment])
    prune = run(f"tutti payments prune --state state --keep 1 {cluster.api}")
    rewind = attempt(f"tutti payments rewind --state state --to 1 {cluster.api}")
    return rewind.code == 0 and json.loads(prune.out)["deleted"] == 1, f"prune says {prune.out}; rewind: {rewind.said}"


@fixed
def a_lost_id_behind_a_waiting_batch_may_have_rewound(control):
    """The backup has batch 1, which waits, and the restore skips id 2. The control asks about batch 1."""
    cluster = Cluster().start("--workers-needed 0", workers=0)
    cluster.save()
    cluster.operate("backup --out backup")
    cluster.destroy("c0")
    run("rm -r archive")
    cluster.operate("restore --yes --waiting prove --from backup --last-id 2")
    cluster.nodes["c0"].start()
    batch = cluster.get(f"/v1/batches/{1 if control else 2}")
    return bool(batch.get("rewinds") or batch.get("lost")) != control, f"it reads as {batch}"


@fixed
def a_mistyped_bucket_deletes_no_finished_contribution(control):
    """The bucket does not exist. In the control it refuses the listing."""
    bucket = Bucket()
    bucket.fault = lambda verb, _: verb == "LIST"
    if not control:
        bucket.refusal = error(404, "NoSuchBucket")
    os.environ.update(bucket.env, AWS_ALLOW_HTTP="true", XDG_CACHE_HOME=os.path.abspath("cache"))
    run("tutti ceremony new ceremony --curve bn254 --slices 2 --rows-log2 8")
    contribute = attempt("tutti ceremony contribute ceremony --name Ada --allow-swap --out s3://uploads/ada")
    need(contribute.code, "the contribution was uploaded")
    is_kept = any(Path("cache").rglob("record"))
    return is_kept, f"the finished table is kept: {is_kept}. {contribute.said[-300:]}"


@fixed
def flat_keys_between_two_sets_hide_no_crossed_fields(control):
    """In the control the last set declares the fields as the first did."""
    step = """template Step() {{ input {0} step_in{1}; signal input x; output {0} step_out{1}; x * x === x;
        step_out{2} <== step_in{2} - x; step_out{3} <== step_in{3} + 1; }}
        component main {{public [step_in]}} = Step();"""
    in_order, crossed = "signal balance; signal count;", "signal count; signal balance;"
    for name, fields in (("named", in_order), ("last", in_order if control else crossed)):
        circom(name, f"bus S() {{ {fields} }} " + step.format("S()", "", ".balance", ".count"))
    circom("flat", step.format("signal", "[2]", "[0]", "[1]"))
    shape = "--insecure-test-keys --steps 4 --rows-log2 8 --circuit"
    cluster = Cluster(f"{shape} named.r1cs").start("--workers-needed 0", workers=0)
    for name in ("flat", "last"):
        run(f"tutti setup --dir . --keys keys/{name} {shape} {name}.r1cs")
    for words in ("add flat", "switch flat --force", "remove first"):
        run(f"tutti keys {words} {cluster.api}")
    added = attempt(f"tutti keys add last {cluster.api}")
    return added.code == 0 if control else "would become its `.count`" in added.said, f"`keys add` says: {added.said}"


@fixed
def a_run_against_another_cluster_leaves_a_killed_submits_key(control):
    """The other cluster has the same keys. The control sends nothing to it."""
    cluster = Cluster().start("--workers-needed 0", workers=0)
    cluster.generate()
    kill_a_submit(cluster)
    if not control:
        run(f"tutti setup --dir other-cluster {TINY}")
        port = free_port()
        flags = f"--api 127.0.0.1:{port} --listen 127.0.0.1:{free_port()} --keys keys --workers 1 --workers-needed 0"
        run("tutti ledger init --archive other-archive --credentials other-cluster/credentials")
        flags += " --credentials other-cluster/credentials --archive other-archive"
        Process("other", f"coordinator --name other --data-dir other {flags}")
        run(f"tutti submit batch --url http://127.0.0.1:{port} --token-file other-cluster/credentials/token")
    again = submitted_id(cluster)
    return again == 1, f"the killed command, run again, has got id {again}"


@fixed
def keys_begin_no_new_chain_with_no_force_though_the_present_ones_are_gone(control):
    """The leader has a new disk, and the present keys' manifest is cut short, and then missing. In the control it is sound."""
    step = """template Step() {{ signal input step_in[{0}], x; signal output step_out[{0}]; x * x === x;
        for (var i = 0; i < {0}; i++) step_out[i] <== step_in[i] + x; }}
        component main {{public [step_in]}} = Step();"""
    shape = "--insecure-test-keys --steps 2 --rows-log2 7 --circuit"
    cluster = Cluster().start("--workers-needed 0", workers=0)
    for length in (1, 2):
        circom(f"state{length}", step.format(length))
    cluster.add_queue("chain", f"{shape} state1.r1cs")
    run(f"tutti setup --dir . --keys keys/longer {shape} state2.r1cs")
    said = []
    for spoil in ("truncate -s 100", "rm"):
        cluster.nodes["c0"].stop()
        run("rm -r c0" if control else f"rm -r c0 && {spoil} keys/chain/manifest.json")
        cluster.nodes["c0"].start()
        cluster.status()
        said.append(attempt(f"tutti keys add longer --queue chain {cluster.api}").said)
    return all("--force" in words for words in said), f"`keys add` says: {said}"


@case
def a_chains_first_batch_is_not_overtaken_by_its_second(control):
    """The first is held up on its way until the second has had an answer. In the control it is not held up."""
    first, *rest = copy_payments()
    cluster = Cluster("--insecure-test-keys --accounts-max 1000 --rows-log2 15 --payments 2")
    cluster.start(NO_WORKERS, workers=0)
    bodies = []
    for payments, flags in ([first], "--genesis accounts.json"), (rest, ""):
        Path("payments.json").write_text(json.dumps(payments))
        run(f"tutti payments pack --state state payments.json --out batch {flags}")
        bodies.append(Path("batch").read_bytes())
    if not control:
        cluster.submit(bodies[1])
    # While the second waits, the first gets 429 and no final answer.
    cluster.start_worker("w0")
    answer = cluster.submit(bodies[0])
    need(answer.code in (202, 409), answer)
    return answer.body.get("batch_id") == 1, f"the first batch gets {answer}"
