"""The way from the earlier chart, which had three ledger members, workers with fixed names and no archive."""

import re
import shlex
import time

import kubernetes
from lab import eventually, run, say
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
    """No chart can refuse a rollback. The earlier program cannot serve today's ledger, and must do it no harm."""

    def has_tried(pod):
        statuses = pod["status"].get("containerStatuses", [])
        return pod["spec"]["containers"][0]["image"] == EARLIER_IMAGE and any("containerID" in it for it in statuses)

    revision = release.revision()
    release.helm("rollback", "proofs", "1")
    for component in ["ledger", "coordinator"]:
        eventually(f"an earlier {component} has started", lambda it=component: any(map(has_tried, release.pods(it))))
    time.sleep(60)  # TRIAL
    print(
        release.kubectl("get", "pods"),
        *(release.kubectl("logs", "--tail=12", f"proofs-{it}") for it in ["ledger-2", "coordinator-2", "worker-0"]),
    )  # TRIAL
    assert not any(
        kubernetes.is_ready(pod) for pod in release.pods("ledger") + release.pods("coordinator") if has_tried(pod)
    )
    release.kubectl("delete", "statefulset", "proofs-coordinator", "proofs-ledger", "--cascade=foreground")
    release.helm("rollback", "proofs", revision)
    release.settle(workers=6)
    release.rollup.prove(release.urls)
    release.rollup.check_outcomes(release.urls)
    say("a rollback to the earlier chart does not work, and rolling forward again loses nothing")


def go_to_five_members(release):
    for component in ["coordinator", "ledger"]:
        release.kubectl("delete", "statefulset", f"proofs-{component}", "--cascade=foreground")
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
