"""Checks the playbooks' syntax, and what their templates render for the example inventory. It needs no root and no hosts.

usage: templates.py
"""

import json
import os
import pathlib
import subprocess
import tempfile
import tomllib

from lab import REPOSITORY, run, say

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
        [*check, "--extra-vars=tutti_archive="], check=False, capture_output=True, text=True, **OPTIONS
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


if __name__ == "__main__":
    check_all()
