"""Secrets that leak, and defaults that are not safe."""

import json
import os
import re
import shutil
import stat
from pathlib import Path

from bucket import Bucket
from rig import (
    NO_WORKERS,
    PAYMENTS,
    TINY,
    Cluster,
    Process,
    attempt,
    case,
    circom,
    copy_payments,
    fixed,
    need,
    needs_root,
    run,
    until,
    wait_for,
)

BLS12_381_ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001


def add_token(cluster, flags):
    token = run(f"tutti credentials add-token --dir . {flags}").out
    wait_for("the new token to work", lambda: cluster.call("GET", "/v1/status", token=token).code == 200)
    return token


@fixed
@needs_root  # It listens on the default address, so it must have a network of its own.
def real_keys_are_not_served_in_plain_http_on_every_address(control):
    """The control gives --api."""
    cluster = Cluster(TINY.replace("--insecure-test-keys", "--allow-swap"))
    cluster.apis = [7700]
    cluster.start_ledger()
    flags = f"--listen 127.0.0.1:{cluster.links[0]} --keys keys --archive archive --workers 1 --workers-needed 0"
    node = cluster.start_node("coordinator", "c0", flags + " --api 127.0.0.1:7700" * control)
    wait_for("the API, or a refusal", lambda: not node.runs() or cluster.call("GET", "/v1/status").code == 200)
    if not node.runs():
        return need("--api-tls" in node.said(), node.said()), node.said()
    answer = cluster.call("GET", "/v1/status", host="127.0.0.2")
    return not answer.code, f"a token that is sent in plain HTTP to another of its addresses gets {answer.code}"


@fixed
def a_revocation_that_succeeds_shuts_somebody_out(control):
    """The worker's name has one letter wrong, except in the control."""
    cluster = Cluster().start()
    revoke = attempt(f"tutti revoke {'w0' if control else 'W0'} {cluster.api}")
    is_out = until(lambda: not cluster.status()["workers"]["alive"], 3)
    is_out = is_out and not until(lambda: cluster.status()["workers"]["alive"], 20)
    return revoke.code or is_out, f"revoke ends with {revoke.code}, and the worker is out: {is_out}. {revoke.said}"


@fixed
def a_token_that_is_given_to_revoke_stays_secret(control):
    """The coordinator gets the list with that token only afterwards. In the control it has the list already."""
    cluster = Cluster().start()
    reader = add_token(cluster, "office --role read")
    shutil.copytree("credentials", "operator")
    if control:
        admin = add_token(cluster, "second --role admin")
    else:
        admin = run("tutti credentials add-token second --role admin --credentials operator").out
    revoke = attempt(f"tutti revoke {admin} {cluster.api}")
    if not control:
        os.replace("operator/coordinator/tokens", "credentials/coordinator/tokens")
    wait_for("the admin's token to work", lambda: cluster.call("GET", "/v1/status", token=admin).code == 200)
    is_shown = admin in str(cluster.insist("GET", "/v1/status", token=reader))
    return not is_shown, f"revoke ends with {revoke.code}; a reader's status has a working admin token: {is_shown}"


@fixed
def one_queues_token_reads_no_key_of_another(control):
    """It asks for the key of the other queue's smaller size. In the control it asks for the larger."""
    cluster = Cluster().start()
    cluster.add_queue("other", f"{PAYMENTS} --payments 3 --sizes 2")
    token = add_token(cluster, "office --role read --queue default")
    digest = cluster.prove(cluster.generate("other", f"--fill {3 if control else 1}"), "other")["key"]
    answer = cluster.insist("GET", f"/v1/queues/default/key?digest={digest}", token=token)
    need(answer.code in (200, 403, 404), answer)
    return answer.code != 200, f"a token of `default` asks for a key of `other`, and gets {answer.code}"


@fixed
def an_archives_errors_log_no_digest_of_a_batch(control):
    """The bucket refuses a body, whose names have its hashes. In the control it refuses nothing."""
    bucket, digests = Bucket(), set()
    cluster = Cluster(bucket=bucket).start()

    def refuse_bodies(verb, key):
        is_body = verb == "PUT" and "/bodies/" in key
        digests.update(re.findall("[0-9a-f]{64}", key) if is_body else [])
        return is_body and not control

    bucket.fault, body, leader = refuse_bodies, cluster.generate(), cluster.nodes["c0"]
    answer = cluster.submit(body, seconds=0)
    need(answer.code == 202 or "AccessDenied" in str(answer), answer)
    shown = f"{answer} {cluster.status()} {leader.said()}"
    logged = [digest for digest in need(list(digests), "no body is named by a digest") if digest in shown]
    return not logged, f"the log, the status or the answer has these digests of bodies: {logged}"


@fixed
def bodies_that_a_refused_delete_leaves_are_named_and_deleted_later(control):
    """The bucket refuses deletes until the leader has stopped. In the control it refuses nothing."""
    bucket = Bucket()
    cluster = Cluster(bucket=bucket).start()

    def bodies():
        return [key for key in list(bucket.objects) if "/bodies/" in key]

    bucket.fault = lambda verb, key: verb in ("DELETE", "POST") and not control
    cluster.prove(cluster.generate())
    is_named = until(lambda: control or "delet" in str(cluster.status()["problems"]), 60)
    need(control or bodies(), "the bodies were deleted all the same")
    cluster.nodes["c0"].stop()
    bucket.fault = lambda verb, key: False
    cluster.nodes["c0"].start()
    return is_named and until(lambda: not bodies(), 60), f"the status named them: {is_named}; left: {len(bodies())}"


@fixed
def only_their_owner_can_read_packed_payments(control):
    """The umask is the usual 022. In the control it is 077."""
    os.umask(0o077 if control else 0o022)
    Path("payments.json").write_text(json.dumps(copy_payments()))
    run("tutti payments pack --state state --genesis accounts.json payments.json --out batch")
    mode = Path("batch").stat().st_mode
    return not mode & stat.S_IROTH, f"the batch, with its signatures, has the mode {stat.filemode(mode)}"


@fixed
def pack_keeps_the_mode_of_its_output(control):
    mode = 0o600 if control else 0o640
    Path("payments.json").write_text(json.dumps(copy_payments()))
    Path("batch").touch()
    Path("batch").chmod(mode)
    run("tutti payments pack --state state --genesis accounts.json payments.json --out batch")
    now = stat.S_IMODE(Path("batch").stat().st_mode)
    return now == mode, f"the file had the mode {mode:o}, and has {now:o}"


@fixed
def real_keys_are_not_added_beside_a_standby_in_plain_http(control):
    """The standby listens on every address. In the control it has --api-plain-http."""
    os.environ["TUTTI_ALLOW_SWAP"] = "true"
    cluster = Cluster(coordinators=3).start()
    name = f"c{(cluster.leader() + 1) % 3}"
    standby = cluster.nodes[name]
    standby.words = standby.words.replace("--api 127.0.0.1", "--api-plain-http " * control + "--api 0.0.0.0")
    standby.words = standby.words.replace(f"--name {name}", "--name exposed")
    standby.restart()
    wait_for(
        "the standby", lambda: any(it["name"] == "exposed" and it["up"] for it in cluster.status()["coordinators"])
    )
    run("tutti setup --dir . --keys keys/real --circuit random-plain --slices 2 --rows-log2 6")
    add = attempt(f"tutti queue add real --force {cluster.api}")
    need(add.code == 0 or "plain HTTP" in add.said, add.said)
    return (add.code == 0) == control, f"queue add ends with {add.code}: {add.said}"


@fixed
def setup_publishes_no_wasm_that_it_was_not_given(control):
    """A wasm with a private constant lies near the .r1cs, except in the control."""
    salt = 0x5EC2E75EC2E75EC2E75EC2E75EC2E75EC2E7
    template = f"signal input value; signal output out; signal salt <-- {salt}; out <== (value + salt) * salt;"
    circom("salted", f"template T() {{ {template} }} component main = T();")
    forms = [(salt * scale % BLS12_381_ORDER).to_bytes(32, "little") for scale in (1, 1 << 256)]

    def has_salt(file):
        return file.is_file() and any(form in file.read_bytes() for form in forms)

    need(has_salt(Path("salted_js/salted.wasm")) and not has_salt(Path("salted.r1cs")), "the salt is misplaced")
    if control:
        shutil.rmtree("salted_js")
    setup = run("tutti setup --dir . --circuit salted.r1cs --allow-swap")
    leaks = [str(file) for file in Path("keys").rglob("*") if has_salt(file)]
    return not leaks or "wasm" in setup.said, f"these files of the public key store have the constant: {leaks}"


@case
def revoking_a_joined_worker_spares_one_that_has_its_label_by_another_token(control):
    """In the control, the two workers have different labels."""
    cluster = Cluster().start(NO_WORKERS, workers=0)

    def join(folder: str, label: str) -> Process:
        run(f"tutti credentials add-join-token --dir . > {folder}.token")
        flags = f"--join-token-file {folder}.token --credentials credentials --coordinators {cluster.mirrors[0]}"
        return Process(folder, f"worker --name {label} --data-dir {folder} --keys keys --memory 600 --threads 1 {flags}")

    def working() -> list[str]:
        return [name for name in cluster.worker_states() if name not in gone]

    gone: list[str] = []
    other = join("other", "elsewhere" if control else "spot")
    gone += wait_for("the first worker", working)
    revoked = run(f"tutti revoke {gone[0]} {cluster.api}")
    wait_for("the revocation", lambda: "revoked" in other.said())
    honest = join("honest", "spot")
    wait_for("the second worker's try", lambda: "is revoked" in honest.said() or working())
    return "is revoked" not in honest.said(), f"{revoked.said} The second worker says: {honest.said().splitlines()[-1:]}"
