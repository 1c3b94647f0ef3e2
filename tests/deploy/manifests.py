"""Checks what the Helm chart renders. It needs neither root nor the program.

usage: manifests.py [EARLIER_CHART]
"""

import pathlib
import shutil
import subprocess
import sys
import tempfile
import tomllib

import yaml
from lab import REPOSITORY, WAIT_MAX_S, run, say
from release import CHART

REQUIRED = "image.name=tutti,keys=https://keys.example,archive.claim=archive"
S3_ARCHIVE = "archive.claim=,archive.url=s3://ledger/archive"
MEMBERS = "archive.claim=,archive.members=5"
VARIANTS = [
    "networkPolicy.enabled=true",
    "queues[0].name=inkwell,queues[0].deadline=60,queues[1].name=archive,queues[1].background=true",
    "workers.autoscaling.enabled=true,keysSecret=s3,coordinators.apiNames={a.example}",
    "networkPolicy.enabled=false,coordinators.replicas=1,workers.extraArgs={--nice=1},workers.maxUnavailable=2",
    f"{S3_ARCHIVE},archive.secret=ledger,workers.serviceAccountName=keys,coordinators.serviceAccountName=ledger",
    f"{MEMBERS},ledger.disk.storageClass=fast,ledger.podLabels.a=b,coordinators.replicas=5,backup.url=s3://backup/a",
    "archive.claim=,archive.members=3,networkPolicy.enabled=false,backup.claim=backup",
    "workers.autoscaling.external=true,workers.disk.storageClass=fast,workers.maxUnavailable=0",
    "workers.podAnnotations.a=b,coordinators.priorityClassName=high,workers.replicas=0",
]
KUBERNETES_RELEASES = ["1.28", "1.35", "1.37"]


def check_all():
    for check in [
        is_valid,
        no_manifest_makes_a_ledger,
        no_manifest_sets_the_number_of_workers,
        no_volume_outlasts_a_worker,
        mistakes_are_refused,
        the_alerts_are_those_of_the_plain_file,
        coordinators_alone_get_the_archive,
        removed_values_are_refused_with_advice,
        there_is_exactly_one_archive,
        every_pod_has_the_same_list_of_copies,
        no_readiness_depends_on_another_pod,
        a_copy_waits_for_the_others_before_it_stops,
        no_pod_has_the_key_of_the_ledgers_authority,
        init_looks_for_an_earlier_ledger,
        the_backup_follows,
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
    """Helm applies any stored manifest again on a rollback, so each `tutti ledger` in one is a member or a backup."""
    for settings in VARIANTS:
        for resource in render(settings):
            spec = resource.get("spec", {}).get("template", {}).get("spec", {})
            for each in spec.get("initContainers", []) + spec.get("containers", []):
                assert "command" not in each, f"a shell could run anything: {each}"
                command = each["args"]
                words = [word for word in command if not word.startswith("--")]
                assert words[0] != "ledger" or words in (["ledger"], ["ledger", "backup"]), command
                assert "init" not in str([each.get(it) for it in ["lifecycle", "livenessProbe", "startupProbe"]]), each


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


def refusal(settings):
    done = subprocess.run(template(settings), check=False, capture_output=True, text=True, timeout=WAIT_MAX_S)
    assert done.returncode != 0, settings
    return done.stderr


def mistakes_are_refused():
    following = "workers.autoscaling.enabled=true"
    for settings, words in [
        ("archive.claim=,archive.members=4", "must be 3 or 5"),
        ("archive.claim=,archive.members=1", "must be 3 or 5"),
        ("coordinators.replicas=2", "add a third"),
        ("coordinators.replicas=4", "must be 1, 3 or 5"),
        ("coordinators.disk.size=1Gi", "at least 10Gi"),
        ("coordinators.disk.size=10239Mi", "at least 10Gi"),
        ("coordinators.disk.size=large", "no size of a disk"),
        ("backup.url=/a", "backup.claim"),
        ("backup.url=s3://a,backup.claim=a", "at most one"),
        ("backup.claim=archive", "another place"),
        (f"{following},workers.autoscaling.maxReplicas=3", "cannot exceed"),
        (f"{following},workers.autoscaling.external=true", "at most one"),
        (f"{following},workers.autoscaling.targetPercent=50", "sparePercent"),
    ]:
        assert words in refusal(settings), (settings, refusal(settings))
    for size in ["10240Mi", "11G", "0.5Ti", "10737418240"]:
        render(f"coordinators.disk.size={size}")


def removed_values_are_refused_with_advice():
    for settings, words in [
        ("archive.claim=,archive.none=true", "set archive.members"),
        ("archive.serveWithout=true", "backup.url"),
        ("ledger.members=5", "ledger.members=null"),
        ("coordinators.extraArgs={--keep-outcomes=9}", "--keep-outcomes is gone"),
        (f"{MEMBERS},ledger.extraArgs={{--memory-mib=2048}}", "--memory-mib is gone"),
        ("queues[0].name=inkwell,queues[0].keep-outcomes=9", "the queue inkwell"),
    ]:
        assert words in refusal(settings), (settings, refusal(settings))


def the_alerts_are_those_of_the_plain_file():
    def rules(settings):
        (resource,) = [it for it in render(f"monitoring.alerts=true,{settings}") if it["kind"] == "PrometheusRule"]
        return resource["spec"]

    assert rules("") == yaml.safe_load((REPOSITORY / "deploy/monitoring/alerts.yml").read_text())
    link = rules("monitoring.repositoryUrl=https://git.example/")["groups"][0]["rules"][0]["annotations"]["runbook_url"]
    assert link.startswith("https://git.example/docs/operating/runbook.md#"), link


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
    for other in [settings, ""]:
        assert "archive" not in str(pod("worker", other))
    assert "archive" not in str(pod("ledger", f"{MEMBERS},archive.secret=archive"))


def there_is_exactly_one_archive():
    for settings in [
        "archive.claim=",
        "archive=null",
        "archive.members=3",
        "archive.url=s3://a",
        "archive.claim=,archive.url=/a",
    ]:
        assert "archive.claim" in refusal(settings), (settings, refusal(settings))
    for settings in ["", S3_ARCHIVE]:
        assert "proofs-ledger" not in str(render(settings)), "a bucket or a folder needs no members"
    assert "TUTTI_ARCHIVE" not in variables("coordinator", MEMBERS)


def every_pod_has_the_same_list_of_copies():
    settings = f"{MEMBERS},backup.claim=backup"
    mirrors = ",".join(f"proofs-coordinator-{k}.proofs-coordinator.rollup.svc:7701" for k in range(3))
    members = ",".join(f"proofs-ledger-{k}.proofs-ledger.rollup.svc:7702" for k in range(5))
    for component in ["coordinator", "backup"]:
        assert variables(component, settings)["TUTTI_COORDINATORS"] == mirrors
    for component in ["coordinator", "backup", "ledger"]:
        assert variables(component, settings)["TUTTI_MEMBERS"] == members
    assert f"--coordinators={mirrors}" in container("worker", settings)["args"]
    flags = {f"--ledger={members}", "--advertise=$(POD_NAME).proofs-coordinator.rollup.svc:7701"}
    assert flags <= set(container("coordinator", settings)["args"])
    assert workload("ledger", settings)["replicas"] == 5


def no_readiness_depends_on_another_pod():
    """From Kubernetes 1.37, a rollout deletes at once every old pod of a Parallel set that is not ready."""
    assert container("coordinator", MEMBERS)["readinessProbe"]["httpGet"]["path"] == "/healthz/disk"
    probe = container("ledger", MEMBERS)["readinessProbe"]["exec"]["command"]
    assert probe == ["tutti", "ledger", "probe", "127.0.0.1:7702"], probe


def a_copy_waits_for_the_others_before_it_stops():
    """Runs each hook in the second pod's environment, with a `tutti` that prints its arguments."""
    with tempfile.TemporaryDirectory() as work:
        pathlib.Path(work, "tutti").write_text('#!/bin/sh\necho "$@"\n')
        pathlib.Path(work, "tutti").chmod(0o755)
        for component, copies in [("coordinator", "TUTTI_COORDINATORS"), ("ledger", "TUTTI_MEMBERS")]:
            known = variables(component, MEMBERS)
            own = {"POD_NAME": f"proofs-{component}-1", "POD_INDEX": "1"}
            env = {name: value for name, value in own.items() if name in known} | {"PATH": f"{work}:/bin"}
            called = run(*container(component, MEMBERS)["lifecycle"]["preStop"]["exec"]["command"], env=env)
            assert called.split() == ["ledger", "await-others", known[copies].split(",")[1], "--timeout=120"], called
            assert pod(component, MEMBERS)["terminationGracePeriodSeconds"] >= 120 + 30


def no_pod_has_the_key_of_the_ledgers_authority():
    assert "ledger/ca.key" not in str(render(f"{MEMBERS},backup.claim=backup"))


def init_looks_for_an_earlier_ledger():
    (settings,) = [it["data"]["tutti.toml"] for it in render("") if it["kind"] == "ConfigMap"]
    folder = tomllib.loads(settings)["ledger"]["init"]["data-dir"]
    assert f"--data-dir={folder}" in container("coordinator", "")["args"]
    mount = {"name": "settings", "mountPath": "/etc/tutti/settings", "readOnly": True}
    assert mount in container("coordinator", "")["volumeMounts"]
    assert variables("coordinator", "")["TUTTI_CONFIG"] == "/etc/tutti/settings/tutti.toml"


def the_backup_follows():
    assert "proofs-backup" not in [it["metadata"]["name"] for it in render(MEMBERS)]
    in_s3 = container("backup", f"{MEMBERS},backup.url=s3://backup/a,archive.secret=buckets")
    assert in_s3["args"] == ["ledger", "backup", "--follow", "--out=s3://backup/a", "--metrics=0.0.0.0:7703"]
    assert in_s3["envFrom"] == [{"secretRef": {"name": "buckets"}}]
    assert "--out=/mnt/tutti-backup" in container("backup", "backup.claim=backup")["args"]
    monitors = [it for it in render("backup.claim=backup,monitoring.podMonitor=true") if it["kind"] == "PodMonitor"]
    (scrape,) = monitors[1]["spec"]["podMetricsEndpoints"]
    assert in_s3["ports"] == [{"name": scrape["port"], "containerPort": 7703}]
    assert scrape["relabelings"][0]["replacement"].startswith("ledger-backup/")
    for component in ["backup", "coordinator"]:
        mounts = container(component, "backup.claim=backup")["volumeMounts"]
        assert {"/mnt/tutti-archive", "/mnt/tutti-backup"} <= {mount["mountPath"] for mount in mounts}


def each_role_has_its_own_account():
    settings = f"{MEMBERS},workers.serviceAccountName=keys,coordinators.serviceAccountName=archive"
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
        for settings in [f"{variant},coordinators.disk.size=10Gi" for variant in VARIANTS]:
            with_reused_values = [reused if word == CHART else word for word in template(settings)]
            assert run(*with_reused_values) == run(*template(settings, "--values", earlier_values)), settings
    say("new values may be missing")


if __name__ == "__main__":
    check_all()
    for chart in sys.argv[1:]:
        new_values_may_be_missing(chart)
