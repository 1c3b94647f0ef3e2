"""The way from the earlier chart, which had three ledger members, workers with fixed names and no archive."""

import json
import re
import shlex
import subprocess
import time

from lab import WAIT_MAX_S, eventually, run, say
from release import CHART, EARLIER_IMAGE, IMAGE


def from_the_earlier_chart(world):
    release = world.release("upgrade", "earlier_tutti")
    rollup = release.rollup
    install_earlier(release, world.files["earlier_chart"])
    for _ in range(3):
        rollup.prove([release.api])
    claims = ledger_claims(release)

    release.chart, rollup.tutti = CHART, world.files["tutti"]
    release.refuses("", "set one of archive.url and archive.claim")
    additions = release.make_archive()
    release.refuses(additions, "image.name is still")
    additions += f",image.name={IMAGE}"
    release.refuses(f"{additions},ledger.members=5", "has 3 members")
    release.refuses(additions, "add-join-token")
    release.add_join_token()
    obey(release.refuses(additions, "kubectl delete configmap"))
    advice = release.refuses(additions, "takes a stop")

    rollup.tutti = world.files["earlier_tutti"]
    rollup.prove([release.api])
    say("after six refusals, the earlier release still proves")
    rollup.tutti = world.files["tutti"]
    stopped_at = time.monotonic()
    obey(advice)
    release.refuses(f"{additions},ledger.members=5", "has 3 members")
    release.upgrade(additions)
    rollup.prove(release.urls)
    say(f"the next batch is proven {time.monotonic() - stopped_at:.0f} s after the stop began")
    release.settle(workers=6)
    assert len(release.pods("ledger")) == 3 and ledger_claims(release) == claims
    rollup.check_outcomes(release.urls)
    say("the ledger has its three members, their disks and every proof")

    roll_back_too_far(release)
    assert len(release.pods("ledger")) == 3 and ledger_claims(release) == claims
    go_to_five_members(release)


def install_earlier(release, chart):
    rollup = release.rollup
    names = [f"proofs-worker-{k}" for k in range(8)]
    run(rollup.tutti, "credentials", "add-worker", *names, "--credentials", rollup.credentials)
    release.put_secret("api", "token", "api-ca.pem")
    release.put_secret("worker", "worker", "workers")
    for role in ["coordinator", "ledger"]:
        release.put_secret(role, role)
    release.chart = chart
    release.upgrade(f"image.name={EARLIER_IMAGE}")
    eventually("the earlier release has its workers", lambda: release.status()["workers"]["alive"] == 6)


def roll_back_too_far(release):
    """The earlier program cannot read the upgraded ledger, so the upgrade must have dropped that chart's revision."""
    revision = release.revision()
    charts = [entry["chart"] for entry in json.loads(release.helm("history", "proofs", "--output=json"))]
    assert set(charts) == {charts[-1]}, f"a rollback can still reach an earlier chart: {charts}"
    rollback = ["helm", "rollback", "proofs", "1", f"--namespace={release.namespace}"]
    done = subprocess.run(rollback, capture_output=True, text=True, timeout=WAIT_MAX_S, check=False)
    assert done.returncode != 0 and "release has no 1 version" in done.stderr, done.stderr
    assert release.revision() == revision, "the rollback was applied in part"
    release.settle(workers=6)
    release.rollup.prove(release.urls)
    release.rollup.check_outcomes(release.urls)
    say("a rollback to the earlier chart is refused, and the proving goes on")


def stop(release):
    for component in ["coordinator", "ledger"]:
        release.kubectl("delete", "statefulset", f"proofs-{component}", "--cascade=foreground")


def go_to_five_members(release):
    stop(release)
    release.kubectl("delete", "persistentvolumeclaims", "--selector=app.kubernetes.io/component=ledger")
    release.upgrade("ledger.members=5")
    release.start_ledger("restore")
    assert len(release.pods("ledger")) == 5
    release.rollup.prove(release.urls)
    release.rollup.check_outcomes(release.urls)
    say("the ledger has gone from three members to five, with every proof")


def obey(refusal):
    """Runs the command that a refusal names."""
    run(*shlex.split(re.search(r"Run `(kubectl [^`]+)`", refusal)[1]))


def ledger_claims(release):
    claims = release.get("persistentvolumeclaims", "--selector=app.kubernetes.io/component=ledger")["items"]
    return {claim["metadata"]["uid"] for claim in claims}
