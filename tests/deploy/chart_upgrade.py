"""The way from the earlier chart, whose ledger was on etcd, by the steps in docs/operating/kubernetes.md."""

import json
import re
import shlex
import subprocess
import time

import lab
from lab import WAIT_MAX_S, run, say
from release import CHART, EARLIER_IMAGE, IMAGE, joined

BACKUP = "/scratch/earlier.backup"


def with_an_archive(world):
    release = install_earlier(world, "upgrade", has_archive=True)
    upgrade(world, release, "")
    assert not release.pods("ledger")
    roll_back_too_far(release)


def with_no_archive(world):
    release = install_earlier(world, "upgrade-to-members", has_archive=False)
    release.refuses("", "archive.none is gone")
    upgrade(world, release, "archive.none=false,archive.members=3")
    go_to_five_members(release)


def install_earlier(world, namespace, has_archive):
    release = world.release(namespace, "earlier_tutti")
    release.put_secrets(ledger=["ledger"])
    release.chart = world.files["earlier_source"] / "deploy/helm/tutti"
    archive = release.make_claim("archive") if has_archive else "archive.none=true"
    release.upgrade(f"image.name={EARLIER_IMAGE},ledger.members=3,{archive}")
    init = release.in_coordinator("tutti", "ledger", "init")
    lab.eventually("the earlier ledger is made", lambda: lab.works(*init), lab.ROLLOUT_MAX_S)
    release.settle(workers=6)
    for _ in range(3):
        release.rollup.prove([release.api])
    release.chart = CHART
    return release


def upgrade(world, release, archive):
    rollup, claims = release.rollup, earlier_claims(release)
    release.refuses(archive, "ledger.members is gone")
    values = joined(archive, "ledger.members=null")
    release.refuses(f"{values},coordinators.disk.size=1Gi", "at least 10Gi")
    release.refuses(f"{values},credentialsPrefix=other", "add-join-token")
    obey(release.refuses(values, "too small for their mirrors"))
    release.refuses(values, "image.name is still")
    values += f",image.name={IMAGE}"
    release.refuses(values, "takes a stop and an import")
    rollup.prove([release.api])
    say("after each refusal, the earlier release still proves")

    stopped_at = time.monotonic()
    release.stop("coordinator")
    release.refuses(values, "takes a stop and an import")
    copy = take_backup(release)
    release.stop("ledger")
    release.upgrade(values)
    release.await_copies()
    assert not lab.works(*release.in_coordinator("tutti", "ledger", "init")), "init has gone without the backup"
    with copy.open("rb") as file:
        run(*release.in_coordinator("sh", "-c", f"cat > {BACKUP}"), stdin=file)
    rollup.tutti = world.files["tutti"]
    release.start_ledger("init", f"--from={BACKUP}")
    rollup.prove(release.urls)
    say(f"the next batch is proven {time.monotonic() - stopped_at:.0f} s after the stop began")
    rollup.check_outcomes(release.urls)
    assert earlier_claims(release) == claims
    say("the ledger has every proof, and the earlier disks are kept")


def take_backup(release):
    copy, file = release.rollup.dir / "earlier.backup", "/var/lib/tutti/earlier.backup"
    take = f"rm -f {file} && tutti ledger backup --out {file} >&2 && cat {file}"
    argv = ["kubectl", "exec", f"--namespace={release.namespace}", "proofs-ledger-0", "--", "sh", "-c", take]
    with copy.open("wb") as out:
        subprocess.run(argv, stdout=out, check=True, timeout=WAIT_MAX_S)
    return copy


def roll_back_too_far(release):
    """The earlier program would give ids out again, so the upgrade must have dropped that chart's revision."""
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


def go_to_five_members(release):
    release.refuses("archive.members=5", "changing it takes a stop")
    release.stop("coordinator", "ledger")
    release.refuses("archive.members=5", "The disks of 3 members are left")
    release.kubectl("delete", "persistentvolumeclaims", "--selector=app.kubernetes.io/component=ledger")
    release.upgrade("archive.members=5")
    release.start_ledger("init", "--new-archive")
    assert len(release.pods("ledger")) == 5
    release.rollup.prove(release.urls)
    release.rollup.check_outcomes(release.urls)
    say("the archive has gone from three members to five, with every proof")


def obey(refusal):
    """Runs the command that a refusal names."""
    run(*shlex.split(re.search(r"Run `(kubectl [^`]+)`", refusal)[1]))


def earlier_claims(release):
    claims = release.get("persistentvolumeclaims")["items"]
    return {it["metadata"]["uid"] for it in claims if it["metadata"]["name"].startswith("data-proofs-ledger-")}
