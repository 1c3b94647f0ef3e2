"""Debian machines that boot systemd and run sshd, in systemd-nspawn containers."""

import os
import pathlib
import shutil
import signal
import subprocess

from lab import REPOSITORY, run, say, works

SYSTEM = REPOSITORY / "target/deploy-test/bookworm"
PACKAGES = "systemd,systemd-sysv,dbus,openssh-server,python3,python3-apt,ca-certificates,adduser"
# Where every machine has the test's folder `shared`, as it would have one from NFS.
SHARED = "/srv/shared"
# The machines have no way out, so their only source of packages is a folder that holds Debian's etcd, for the
# earlier release.
LOCAL_SOURCE = r"""
set -e
mkdir /srv/packages && cd /srv/packages
apt-get download etcd-server
for package in *.deb; do
    dpkg-deb --field "$package"
    printf 'Filename: ./%s\nSize: %s\nSHA256: %s\n\n' "$package" "$(stat -c %s "$package")" "$(sha256sum <"$package" | cut -c-64)"
done >Packages
"""


def build_system():
    """Makes the files that every machine starts with, once. It needs the network."""
    if SYSTEM.exists():
        return
    say("making a Debian system for the test's machines")
    draft = SYSTEM.with_suffix(".draft")
    shutil.rmtree(draft, ignore_errors=True)
    draft.parent.mkdir(parents=True, exist_ok=True)
    hook = '--customize-hook=chroot "$1" sh -c "$LOCAL_SOURCE"'
    env = os.environ | {"LOCAL_SOURCE": LOCAL_SOURCE}
    run("mmdebstrap", "--mode=root", "--variant=apt", f"--include={PACKAGES}", hook, "bookworm", draft, env=env, timeout=1200)
    (draft / "etc/apt/sources.list").write_text("deb [trusted=yes] file:/srv/packages ./\n")
    (draft / "etc/machine-id").write_text("")
    (draft / "etc/hostname").unlink(missing_ok=True)
    draft.rename(SYSTEM)


class Machine:
    def __init__(self, name, network, work, ssh_key):
        self.name = name
        self.dir = work / name
        self.root = self.dir / "root"
        self.ssh_key = ssh_key
        self.install()
        self.address = network.add(name, [name])
        self.hosts_file = network.hosts_file
        self.ssh = ["ssh", "-F", "none", "-i", ssh_key, "-oStrictHostKeyChecking=no", "-oUserKnownHostsFile=/dev/null", f"root@{name}"]
        self.cgroups = [own / f"{work.parent.name}-{name}" for own in own_cgroups()]

    def install(self):
        for part in ["root", "upper", "work"]:
            (self.dir / part).mkdir(parents=True)
        layers = f"lowerdir={SYSTEM},upperdir={self.dir}/upper,workdir={self.dir}/work"
        run("mount", "-t", "overlay", "-o", layers, "overlay", self.root)
        run("install", "-D", self.ssh_key.with_suffix(".pub"), self.root / "root/.ssh/authorized_keys")
        (self.root / "etc/hosts").touch()

    def wipe(self):
        run("umount", self.root)
        shutil.rmtree(self.dir)
        self.install()

    def boot(self):
        # With no systemd outside to give each container a cgroup, they would all take the same one.
        def enter_cgroups():
            for cgroup in self.cgroups:
                cgroup.mkdir()
                (cgroup / "cgroup.procs").write_text("0")

        argv = ["systemd-nspawn", "--boot", f"--directory={self.root}", f"--machine={self.name}", "--register=no", "--keep-unit"]
        argv += [f"--network-namespace-path=/run/netns/{self.name}", f"--bind-ro={self.hosts_file}:/etc/hosts"]
        argv += ["--link-journal=no", "--console=pipe", f"--bind={self.dir.parent}/shared:{SHARED}"]
        with (self.dir / "console").open("a") as console:
            self.process = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=console, stderr=console, preexec_fn=enter_cgroups)

    def is_up(self):
        assert self.process.poll() is None, f"{self.name} did not boot; see {self.dir}/console"
        return works(*self.ssh, "true")

    def run(self, command):
        return run(*self.ssh, command).strip()

    def cut_power(self):
        """Kills the machine's systemd, and so all its processes."""
        if self.process.poll() is None:
            children = pathlib.Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text()
            for child in children.split():
                os.kill(int(child), signal.SIGKILL)
            self.process.wait(30)
        for cgroup in self.cgroups:
            for inner, _, _ in os.walk(cgroup, topdown=False):
                os.rmdir(inner)

    def remove(self):
        self.cut_power()
        run("umount", self.root)


def own_cgroups():
    """This process's cgroups, in the hierarchies that systemd tracks its services in."""
    base = pathlib.Path("/sys/fs/cgroup")
    mounts = {"name=systemd": base / "systemd", "": base / "unified" if (base / "unified").exists() else base}
    lines = [line.split(":", 2) for line in pathlib.Path("/proc/self/cgroup").read_text().splitlines()]
    return [mounts[kind] / path[1:] for _, kind, path in lines if kind in mounts and mounts[kind].exists()]
