"""Starts a test again as the root of user, network, mount and process namespaces of its own.

Outside them that user is nobody's, so a kubelet inside can change no setting, control group or file of the machine. The
network has no route out, and no process outlives the test. Giving the namespace its range of users takes the real root.
"""

import os
import pathlib
import shutil
import subprocess
import sys

import lab
from lab import run

# The first id inside, the first outside, and how many.
USERS = "0 1900000000 65536"
INSIDE = "TUTTI_DEPLOY_TEST_SANDBOX"
# The sandbox's root may be unable to enter your home folder, so all that it reads is mounted here.
VIEW = pathlib.Path("/mnt")
PROGRAMS = VIEW / "bin"


def enter(programs, **files):
    """Returns only inside the sandbox, where `programs` are on the PATH. Gives the path of each of `files` there."""
    if INSIDE in os.environ:
        del os.environ[INSIDE]
        run("mount", "-t", "tmpfs", "tmpfs", "/run")
        return {name: VIEW / name for name in files}

    lab.isolate()
    shown = files | {"repository": lab.REPOSITORY}
    for program in programs:
        shown[f"bin/{program}"] = shutil.which(program) or sys.exit(f"{program} is not on the PATH")
    for name, source in shown.items():
        show(pathlib.Path(source), pathlib.Path("/run/view", name))
    run("mount", "--rbind", "/run/view", VIEW)

    holder = subprocess.Popen(["unshare", "--user", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    assert holder.stdout.readline(), "this machine allows no user namespace"
    for table in ["uid_map", "gid_map"]:
        pathlib.Path(f"/proc/{holder.pid}/{table}").write_text(USERS)

    script = VIEW / "repository" / pathlib.Path(sys.argv[0]).resolve().relative_to(lab.REPOSITORY)
    argv = ["nsenter", "--user", f"--target={holder.pid}", *as_machine("python3", "-B", script, *sys.argv[1:])]
    variables = {INSIDE: "1", "PATH": f"{PROGRAMS}:/usr/sbin:/usr/bin:/sbin:/bin", "LC_ALL": "C.UTF-8"}
    sys.exit(subprocess.run(argv, check=False, cwd="/", env=variables).returncode)


def as_machine(*argv):
    """The command that runs `argv` with a network, mounts and processes of its own. Killing it ends them all."""
    namespaces = ["--net", "--mount", "--pid", "--uts", "--ipc", "--fork", "--mount-proc", "--kill-child"]
    return ["unshare", *namespaces, "catatonit", "--", *argv]


def show(source, target):
    target.parent.mkdir(parents=True, exist_ok=True)
    if source.is_dir():
        target.mkdir()
    else:
        target.touch()
    run("mount", "--bind", "-o", "ro", source, target)
