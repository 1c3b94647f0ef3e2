"""Checks what the Helm chart renders. It needs neither root nor the program.

usage: manifests.py [EARLIER_CHART]
"""

import pathlib
import shutil
import subprocess
import sys
import tempfile

import yaml
from lab import REPOSITORY, WAIT_MAX_S, run, say
from release import CHART

REQUIRED = "image.name=tutti,keys=https://keys.example,archive.claim=archive,ledger.members=5"
S3_ARCHIVE = "archive.claim=,archive.url=s3://ledger/archive"
VARIANTS = [
    "networkPolicy.enabled=true",
    "queues[0].name=inkwell,queues[0].deadline=60,queues[1].name=archive,queues[1].background=true",
    "workers.autoscaling.enabled=true,keysSecret=s3,ledger.disk.storageClass=fast,coordinators.apiNames={a.example}",
    "networkPolicy.enabled=false,ledger.members=3,workers.extraArgs={--nice=1},workers.maxUnavailable=2",
    f"{S3_ARCHIVE},archive.secret=ledger,workers.serviceAccountName=keys,coordinators.serviceAccountName=ledger",
    "archive.claim=,archive.none=true",
    "workers.autoscaling.external=true,workers.disk.storageClass=fast,workers.maxUnavailable=0",
    "workers.podAnnotations.a=b,ledger.podLabels.a=b,coordinators.priorityClassName=high,workers.replicas=0",
]
KUBERNETES_RELEASES = ["1.28", "1.35"]


def check_all():
    for check in [
        is_valid,
        no_manifest_makes_a_ledger,
        no_manifest_sets_the_number_of_workers,
        no_volume_outlasts_a_worker,
        mistakes_are_refused,
        the_alerts_are_those_of_the_plain_file,
        coordinators_alone_get_the_archive,
        an_archive_is_declined_only_by_name,
        each_role_has_its_own_account,
        a_rollout_waits_without_min_ready_seconds,
    ]:
        check()
        say(check.__name__.replace("_", " "))


def template(settings, *flags):
    return ["helm", "template", "proofs", CHART, "--namespace=rollup", "--set", f"{REQUIRED},{settings}", *flags]


def render(settings, *flags):
    return [resource for resource in yaml.safe_load_all(run(*template(settings, *flags))) if resource]


def workload(component, settings):
    sets = {it["metadata"]["name"]: it for it in render(settings) if it["kind"] in ["StatefulSet", "Deployment"]}
    return sets[f"proofs-{component}"]["spec"]


def pod(component, settings):
    return workload(component, settings)["template"]["spec"]


def container(component, settings):
    return pod(component, settings)["containers"][0]


def variables(component, settings):
    return {variable["name"]: variable.get("value") for variable in container(component, settings)["env"]}


def is_valid():
    with tempfile.TemporaryDirectory() as work:
        rendered = pathlib.Path(work, "rendered.yaml")
        for settings in VARIANTS:
            run("helm", "lint", "--strict", CHART, "--set", f"{REQUIRED},{settings}")
            rendered.write_text(run(*template(settings)))
            for release in KUBERNETES_RELEASES:
                run("kubernetes-validate", "--strict", "--kubernetes-version", release, rendered)


def no_manifest_makes_a_ledger():
    """Helm applies any stored manifest again on a rollback, so the only `tutti ledger` in one is a member's."""
    for settings in VARIANTS:
        for resource in render(settings):
            spec = resource.get("spec", {}).get("template", {}).get("spec", {})
            for each in spec.get("initContainers", []) + spec.get("containers", []):
                assert "command" not in each, f"a shell could run anything: {each}"
                command = each["args"]
                assert command[0] != "ledger" or all(word.startswith("--") for word in command[1:]), command


def no_manifest_sets_the_number_of_workers():
    for settings in VARIANTS:
        assert "replicas" not in workload("worker", settings), settings
    assert {"--workers-min=7", "--workers-max=7"} <= set(container("scaler", "workers.replicas=7")["args"])
    following = "workers.autoscaling.enabled=true,workers.replicas=0"
    assert {"--workers-min=0", "--workers-max=1024"} <= set(container("scaler", following)["args"])
    assert "--workers=1024" in container("coordinator", following)["args"]


def no_volume_outlasts_a_worker():
    for settings in VARIANTS:
        kinds = {kind for volume in pod("worker", settings)["volumes"] for kind in volume}
        assert kinds <= {"name", "emptyDir", "ephemeral", "secret"}, kinds
    assert container("worker", "")["resources"]["requests"]["ephemeral-storage"] == "10Gi"


def mistakes_are_refused():
    following = "workers.autoscaling.enabled=true"
    for settings, words in [
        ("ledger.members=auto", "cannot see whether a ledger exists"),
        ("ledger.members=4", "must be 3, 5 or auto"),
        (f"{following},workers.autoscaling.maxReplicas=3", "cannot exceed"),
        (f"{following},workers.autoscaling.external=true", "at most one"),
        (f"{following},workers.autoscaling.targetPercent=50", "sparePercent"),
    ]:
        done = subprocess.run(template(settings), check=False, capture_output=True, text=True, timeout=WAIT_MAX_S)
        assert done.returncode != 0 and words in done.stderr, (settings, done.stderr)


def the_alerts_are_those_of_the_plain_file():
    def rules(settings):
        (resource,) = [it for it in render(f"monitoring.alerts=true,{settings}") if it["kind"] == "PrometheusRule"]
        return resource["spec"]

    assert rules("") == yaml.safe_load((REPOSITORY / "deploy/monitoring/alerts.yml").read_text())
    link = rules("monitoring.repositoryUrl=https://git.example/")["groups"][0]["rules"][0]["annotations"]["runbook_url"]
    assert link.startswith("https://git.example/docs/runbook.md#"), link


def coordinators_alone_get_the_archive():
    folder = variables("coordinator", "")["TUTTI_ARCHIVE"]
    assert {"name": "archive", "mountPath": folder} in container("coordinator", "")["volumeMounts"]
    assert {"name": "archive", "persistentVolumeClaim": {"claimName": "archive"}} in pod("coordinator", "")["volumes"]

    settings = f"{S3_ARCHIVE},keysSecret=keys,archive.secret=archive"
    assert variables("coordinator", settings)["TUTTI_ARCHIVE"] == "s3://ledger/archive"
    assert [source["secretRef"]["name"] for source in container("coordinator", settings)["envFrom"]] == [
        "keys",
        "archive",
    ]
    for component in ["worker", "ledger"]:
        assert "archive" not in str([pod(component, settings), pod(component, "")]), component


def an_archive_is_declined_only_by_name():
    for settings in [
        "archive.claim=",
        "archive=null",
        "archive.none=true",
        "archive.url=s3://a",
        "archive.claim=,archive.url=/a",
    ]:
        done = subprocess.run(template(settings), check=False, capture_output=True, text=True, timeout=WAIT_MAX_S)
        assert done.returncode != 0 and "archive.claim" in done.stderr, (settings, done.stderr)
    assert "--no-archive" not in container("coordinator", "")["args"]
    assert "--no-archive" in container("coordinator", "archive.claim=,archive.none=true")["args"]
    assert "--serve-without-archive" not in container("coordinator", "")["args"]
    assert "--serve-without-archive" in container("coordinator", "archive.serveWithout=true")["args"]
    assert "TUTTI_ARCHIVE" not in variables("coordinator", "archive.claim=,archive.none=true")


def each_role_has_its_own_account():
    settings = "workers.serviceAccountName=keys,coordinators.serviceAccountName=archive"
    accounts = [pod(component, settings).get("serviceAccountName") for component in ["worker", "coordinator", "ledger"]]
    assert accounts == ["keys", "archive", "proofs-ledger"], accounts
    made = [
        it["metadata"]
        for it in render("coordinators.serviceAccountAnnotations.role=a")
        if it["kind"] == "ServiceAccount"
    ]
    assert [it["name"] for it in made if it.get("annotations") == {"role": "a"}] == ["proofs-coordinator"], made


def a_rollout_waits_without_min_ready_seconds():
    """Older Kubernetes ignores that field in a Parallel set, so the wait must be part of becoming ready."""
    wait = workload("coordinator", "")["minReadySeconds"]
    assert container("coordinator", "")["readinessProbe"].get("initialDelaySeconds") == wait


def new_values_may_be_missing(earlier_chart):
    """`helm upgrade --reuse-values` renders with the earlier values.yaml. What that lacks must get today's default."""
    earlier_values = pathlib.Path(earlier_chart, "values.yaml")
    with tempfile.TemporaryDirectory() as work:
        reused = shutil.copytree(CHART, pathlib.Path(work, "tutti"))
        shutil.copy(earlier_values, reused)
        for settings in VARIANTS[:3]:
            with_reused_values = [reused if word == CHART else word for word in template(settings)]
            assert run(*with_reused_values) == run(*template(settings, "--values", earlier_values)), settings
    say("new values may be missing")


if __name__ == "__main__":
    check_all()
    for chart in sys.argv[1:]:
        new_values_may_be_missing(chart)
