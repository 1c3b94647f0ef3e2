"""Checks the playbooks' syntax, templates and refusals, and when they take the workers to be ready. It needs no root.

usage: templates.py
"""

import json
import os
import pathlib
import re
import subprocess
import tempfile
import tomllib

from lab import REPOSITORY, WAIT_MAX_S, run, say

PLAYBOOKS = REPOSITORY / "deploy/ansible"
INVENTORY = f"--inventory={PLAYBOOKS}/inventory.example.yml"
OPTIONS = {"stdin": subprocess.DEVNULL, "env": os.environ | {"LC_ALL": "C.UTF-8"}, "cwd": PLAYBOOKS}


def check_all():
    for check in [
        the_syntax_is_right,
        coordinators_alone_get_the_archive,
        members_take_the_archives_place,
        every_role_has_the_same_list_of_coordinators,
        mistakes_and_removed_variables_are_refused,
        an_archive_on_nfs_must_hide_no_new_file,
        a_secret_is_quoted,
        a_worker_knows_its_zone,
        systemd_waits_for_a_drain,
        a_worker_outside_the_inventory_hides_no_dead_one,
        a_cluster_with_no_queue_is_whole_once_its_workers_are_there,
    ]:
        check()
        say(check.__name__.replace("_", " "))


def render(template, host, **variables):
    """Renders on this machine, with that host's variables."""
    with tempfile.TemporaryDirectory() as work:
        rendered = pathlib.Path(work, "rendered")
        task = ["--module-name=template", f"--args=src=templates/{template}.j2 dest={rendered}"]
        extra = json.dumps({"worker_name": host} | variables)
        run("ansible", host, INVENTORY, "--connection=local", *task, f"--extra-vars={extra}", **OPTIONS)
        return rendered.read_text()


def the_syntax_is_right():
    run(
        "ansible-playbook",
        INVENTORY,
        "--syntax-check",
        "site.yml",
        "restart.yml",
        "upgrade.yml",
        "import.yml",
        **OPTIONS,
    )


def coordinators_alone_get_the_archive():
    settings = tomllib.loads(render("tutti.toml", "coordinator-1"))
    assert settings["archive"] == "s3://quillmark-ledger/archive", settings
    assert "ledger" not in settings["coordinator"] and "members" not in settings["ledger"], settings
    assert "archive" not in render("tutti.toml", "worker-a01")
    for place in ["s3://quillmark-ledger/archive", "members", ""]:
        assert "ReadWritePaths" not in render("archive.conf", "coordinator-1", place=place)
    assert '\nReadWritePaths="-/srv/archive"\n' in render("archive.conf", "coordinator-1", place="/srv/archive")


def members_take_the_archives_place():
    settings = tomllib.loads(render("tutti.toml", "coordinator-1", tutti_archive="members", tutti_backup="s3://a/b"))
    members = [f"coordinator-{k}:7702" for k in range(3)]
    assert "archive" not in settings and settings["coordinator"]["ledger"] == settings["ledger"]["members"] == members
    assert settings["ledger"]["member"] == 1, settings
    assert settings["ledger"]["backup"] == {"out": "s3://a/b", "metrics": "0.0.0.0:7703"}, settings


def every_role_has_the_same_list_of_coordinators():
    settings = tomllib.loads(render("tutti.toml", "coordinator-1")) | tomllib.loads(render("tutti.toml", "worker-a01"))
    mirrors = [f"coordinator-{k}:7701" for k in range(3)]
    assert [settings[role]["coordinators"] for role in ["coordinator", "ledger", "worker"]] == [mirrors] * 3, settings
    assert settings["coordinator"]["advertise"] == mirrors[1]


def run_tasks(name, inventory, programs, **variables):
    """Runs a file of tasks for the coordinators, on this machine. Each of `programs` only prints its text."""
    task = {"ansible.builtin.import_tasks": f"{PLAYBOOKS}/tasks/{name}.yml"}
    with tempfile.TemporaryDirectory() as work:
        play = {"hosts": "coordinators", "gather_facts": False, "environment": {"PATH": work}, "tasks": [task]}
        pathlib.Path(work, "play.json").write_text(json.dumps([play]))
        pathlib.Path(work, "inventory.json").write_text(json.dumps(inventory))
        for program, text in programs.items():
            pathlib.Path(work, program).write_text(f"#!/bin/sh\necho '{text}'\n")
            pathlib.Path(work, program).chmod(0o755)
        argv = ["ansible-playbook", f"--inventory={work}/inventory.json", f"{work}/play.json", "--connection=local"]
        argv += [f"--extra-vars={json.dumps(variables)}"]
        return subprocess.run(argv, check=False, capture_output=True, text=True, timeout=WAIT_MAX_S, **OPTIONS)


def refusal(coordinators=3, nfs_options="", **variables):
    """What the check of the inventory says, or None if it passes."""
    inventory = {"coordinators": {"hosts": {f"coordinator-{k}": None for k in range(coordinators)}}}
    done = run_tasks("check-inventory", inventory, {"findmnt": nfs_options}, **variables)
    if done.returncode == 0:
        return None
    return " ".join(re.findall(r'"msg": "(.*)"', done.stdout)) or done.stdout + done.stderr


def mistakes_and_removed_variables_are_refused():
    bucket = {"tutti_archive": "s3://a/b"}
    for variables, words in [
        ({}, "Set `tutti_archive`"),
        ({"tutti_archive": ""}, "Set `tutti_archive`"),
        ({"tutti_archive": False}, "set it to `members`"),
        ({"tutti_archive": "members", "coordinators": 1}, "Members need three or five"),
        (bucket | {"coordinators": 2}, "add a third"),
        (bucket | {"tutti_backup": "s3://a/b"}, "apart from the archive"),
        (bucket | {"tutti_restore": True}, "`tutti_restore` is gone"),
        (bucket | {"tutti_coordinator_settings": {"serve-without-archive": True}}, "gone: serve-without-archive."),
        (bucket | {"tutti_ledger_settings": {"memory-mib": 2048}}, "gone: memory-mib."),
        (bucket | {"tutti_queues": {"a": None, "b": {"keep-outcomes": 9}}}, "gone: keep-outcomes."),
    ]:
        said = refusal(**variables)
        assert words in (said or ""), (variables, said)
    assert refusal(coordinators=1, **bucket, tutti_queues={"a": None, "b": {"deadline": 9}}) is None
    assert refusal(coordinators=5, tutti_archive="members", tutti_backup="/mnt/backup") is None


def an_archive_on_nfs_must_hide_no_new_file():
    for options in ["rw,hard", "rw,nocto,lookupcache=pos"]:
        assert "lookupcache=positive" in (refusal(1, options, tutti_archive="/mnt/archive") or ""), options
    for options in ["", "rw,lookupcache=pos", "rw,lookupcache=none"]:
        assert refusal(1, options, tutti_archive="/mnt/archive") is None, options


def a_secret_is_quoted():
    lines = render("environment", "coordinator-1", variables={"A": 'x "y\\', "B": 7}).splitlines()
    assert lines[1:] == [r'A="x \"y\\"', 'B="7"'], lines


def a_worker_knows_its_zone():
    assert tomllib.loads(render("tutti.toml", "worker-c01"))["worker"]["zone"] == "west"
    assert tomllib.loads(render("tutti.toml", "worker-c01", tutti_zone=2))["worker"]["zone"] == "2"


def systemd_waits_for_a_drain():
    default = render("drain.conf", "worker-a01").splitlines()[-1]
    assert default in (REPOSITORY / "deploy/systemd/tutti-worker.service").read_text().splitlines(), default
    assert "\nTimeoutStopSec=95\n" in render("drain.conf", "worker-a01", tutti_worker_settings={"drain-timeout": 90})


def is_whole(status):
    """Runs the wait for the workers `a` and `b-again` on this machine, where `tutti` only prints `status`."""
    workers = {"a": None, "b": {"tutti_worker_name": "b-again"}}
    inventory = {"coordinators": {"hosts": {"coordinator": None}}, "workers": {"hosts": workers}}
    done = run_tasks("wait-for-workers", inventory, {"tutti": json.dumps(status)}, tutti_wait_seconds=1)
    assert done.returncode == 0 or "RETRYING" in done.stdout, done.stdout + done.stderr
    return done.returncode == 0


def a_worker_outside_the_inventory_hides_no_dead_one():
    ready = {"queues": [{"name": "default"}], "keys": "some", "ready": True}
    assert is_whole(ready | {"alive_workers": ["a", "b-again", "stray"]})
    assert not is_whole(ready | {"alive_workers": ["a", "stray"]})
    assert not is_whole(ready | {"alive_workers": ["a", "b"]})


def a_cluster_with_no_queue_is_whole_once_its_workers_are_there():
    assert is_whole({"queues": [], "alive_workers": ["a", "b-again"]})
    assert not is_whole({"queues": [], "alive_workers": ["a"]})


if __name__ == "__main__":
    check_all()
