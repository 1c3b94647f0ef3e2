"""Checks the playbooks' syntax, their templates, and when they take the workers to be ready. It needs no root and no hosts.

usage: templates.py
"""

import json
import os
import pathlib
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
        an_archive_is_declined_only_by_name,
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
    run("ansible-playbook", INVENTORY, "--syntax-check", "site.yml", "restart.yml", "upgrade.yml", **OPTIONS)


def coordinators_alone_get_the_archive():
    settings = tomllib.loads(render("tutti.toml", "coordinator-1"))
    assert settings["archive"] == "s3://quillmark-ledger/archive" and "no-archive" not in settings["coordinator"], (
        settings
    )
    assert "archive" not in render("tutti.toml", "worker-a01")
    assert "ReadWritePaths" not in render("archive.conf", "coordinator-1")
    assert '\nReadWritePaths="-/srv/archive"\n' in render("archive.conf", "coordinator-1", tutti_archive="/srv/archive")


def an_archive_is_declined_only_by_name():
    settings = tomllib.loads(render("tutti.toml", "coordinator-1", tutti_archive=False))
    assert "archive" not in settings and settings["coordinator"]["no-archive"] is True, settings
    assert "ReadWritePaths" not in render("archive.conf", "coordinator-1", tutti_archive=False)

    check = ["ansible-playbook", INVENTORY, "site.yml", "--check", "--connection=local", "--limit=coordinator-1"]
    done = subprocess.run(
        [*check, "--extra-vars=tutti_archive="],
        check=False,
        capture_output=True,
        text=True,
        timeout=WAIT_MAX_S,
        **OPTIONS,
    )
    assert done.returncode != 0 and "Set `tutti_archive`" in done.stdout, done.stdout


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
    task = {"ansible.builtin.import_tasks": f"{PLAYBOOKS}/tasks/wait-for-workers.yml"}
    with tempfile.TemporaryDirectory() as work:
        play = {"hosts": "coordinators", "gather_facts": False, "environment": {"PATH": work}, "tasks": [task]}
        pathlib.Path(work, "play.json").write_text(json.dumps([play]))
        pathlib.Path(work, "inventory.json").write_text(json.dumps(inventory))
        pathlib.Path(work, "tutti").write_text(f"#!/bin/sh\necho '{json.dumps(status)}'\n")
        pathlib.Path(work, "tutti").chmod(0o755)
        argv = ["ansible-playbook", f"--inventory={work}/inventory.json", f"{work}/play.json", "--connection=local"]
        argv += ["--extra-vars=tutti_wait_seconds=1"]
        done = subprocess.run(argv, check=False, capture_output=True, text=True, timeout=WAIT_MAX_S, **OPTIONS)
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
