"""Checks what the Helm chart renders. It needs neither root nor the program.

usage: manifests.py
"""

import pathlib
import subprocess
import tempfile

import yaml
from lab import REPOSITORY, run, say

CHART = REPOSITORY / "deploy/helm/tutti"
REQUIRED = "image.name=tutti,keys=https://keys.example,archive.claim=archive"
S3_ARCHIVE = "archive.claim=,archive.url=s3://ledger/archive"
VARIANTS = [
    "networkPolicy.enabled=true",
    "queues[0].name=inkwell,queues[0].deadline=60,queues[1].name=archive,queues[1].background=true",
    "workers.autoscaling.enabled=true,keysSecret=s3,ledger.disk.storageClass=fast,coordinators.apiNames={a.example}",
    "networkPolicy.enabled=false,ledger.members=5,workers.extraArgs={--nice=1},workers.maxUnavailable=2",
    f"{S3_ARCHIVE},archive.secret=ledger,workers.serviceAccountName=keys,coordinators.serviceAccountName=ledger",
    "archive.claim=,archive.none=true",
]
KUBERNETES_RELEASES = ["1.28", "1.35"]


def check_all():
    for check in [
        is_valid,
        no_manifest_makes_a_ledger,
        an_autoscaled_set_has_its_count,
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


def stateful_set(component, settings):
    sets = {it["metadata"]["name"]: it for it in render(settings) if it["kind"] == "StatefulSet"}
    return sets[f"proofs-{component}"]["spec"]


def pod(component, settings):
    return stateful_set(component, settings)["template"]["spec"]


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
            for command in (it["args"] for it in spec.get("initContainers", []) + spec.get("containers", [])):
                assert command[0] != "ledger" or all(word.startswith("--") for word in command[1:]), command


def an_autoscaled_set_has_its_count():
    assert stateful_set("worker", "workers.autoscaling.enabled=true,workers.replicas=7").get("replicas") == 7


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
        done = subprocess.run(template(settings), check=False, capture_output=True, text=True)
        assert done.returncode != 0 and "archive.claim" in done.stderr, (settings, done.stderr)
    assert "--no-archive" not in container("coordinator", "")["args"]
    assert "--no-archive" in container("coordinator", "archive.claim=,archive.none=true")["args"]
    assert "TUTTI_ARCHIVE" not in variables("coordinator", "archive.claim=,archive.none=true")


def each_role_has_its_own_account():
    settings = "workers.serviceAccountName=keys,coordinators.serviceAccountName=archive"
    accounts = [pod(component, settings).get("serviceAccountName") for component in ["worker", "coordinator", "ledger"]]
    assert accounts == ["keys", "archive", None], accounts


def a_rollout_waits_without_min_ready_seconds():
    """Older Kubernetes ignores that field in a Parallel set, so the wait must be part of becoming ready."""
    assert container("worker", "workers.minReadySeconds=45").get("startupProbe", {}).get("initialDelaySeconds") == 45
    wait = stateful_set("coordinator", "")["minReadySeconds"]
    assert container("coordinator", "")["readinessProbe"].get("initialDelaySeconds") == wait


if __name__ == "__main__":
    check_all()
