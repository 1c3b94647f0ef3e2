"""Runs the Ansible playbooks over SSH, on three coordinators and three racks of workers that boot systemd.

usage: playbook.py TUTTI DEBIAN_PACKAGE NEXT_DEBIAN_PACKAGE EARLIER_TUTTI EARLIER_SOURCE [STORY...]
"""

import contextlib
import json
import os
import pathlib
import re
import subprocess
import sys

import lab
import templates
from lab import eventually, run, say
from machines import SHARED, Machine, build_system

COORDINATORS = ["coordinator-0", "coordinator-1", "coordinator-2"]
RACKS = {"a": ["worker-a1", "worker-a2"], "b": ["worker-b1", "worker-b2"], "c": ["worker-c1"]}
WORKERS = sum(RACKS.values(), [])
SERVICES = [(host, service) for host in COORDINATORS for service in ["tutti-ledger", "tutti-coordinator"]]
SERVICES += [(host, "tutti-worker") for host in WORKERS]
TUTTI = "tutti {} --config /etc/tutti/tutti.toml"
URLS = [f"https://{host}:7700" for host in COORDINATORS]
PLAYBOOK_MAX_S = 900


def main(tutti, package, next_package, earlier_tutti, earlier_source, *stories):
    if not stories:
        templates.check_all()
    build_system()
    lab.isolate()
    with lab.folder() as work:
        network = lab.Network(work)
        run("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", work / "key")
        if "life" in (stories or ["life"]):
            with fleet(network, work / "life", tutti, package, "members") as (ansible, machines, rollup, boot):
                life(ansible, machines, rollup, boot, package, next_package)
        earlier_package = with_earlier_files(package, earlier_tutti, earlier_source, work)
        for story, archive in [("import-to-a-folder", f"{SHARED}/archive"), ("import-to-members", False)]:
            if story in (stories or [story]):
                with fleet(network, work / story, earlier_tutti, earlier_package, archive) as (ansible, machines, rollup, _):
                    imports(ansible, machines, rollup, earlier_source, tutti, package)
                    if archive:
                        refills_from_the_archive(ansible, machines, rollup)


@contextlib.contextmanager
def fleet(network, work, tutti, package, archive):
    """New machines, with keys and credentials that `tutti` has made."""
    for folder in ["archive", "backup"]:
        (work / "shared" / folder).mkdir(parents=True)
        (work / "shared" / folder).chmod(0o777)  # The user `tutti` does not exist yet.
    with contextlib.ExitStack() as cleanup:

        def boot(name):
            machine = Machine(name, network, work, work.parent / "key")
            cleanup.callback(network.remove, name, machine.address)
            machine.boot()
            cleanup.callback(machine.remove)
            return machine

        machines = {name: boot(name) for name in COORDINATORS + WORKERS}
        rollup = lab.Rollup(tutti, work)
        eventually("the machines are up", lambda: all(machine.is_up() for machine in machines.values()))
        yield Ansible(work, package, rollup, archive), machines, rollup, boot


def life(ansible, machines, rollup, boot, package, next_package):
    ansible.set(tutti_backup=f"{SHARED}/backup")
    installs(ansible, machines, rollup)
    takes_back_another_roles_credentials(ansible, machines)
    spares_the_operators_credentials(ansible, machines, rollup)
    gives_no_worker_anothers_key(ansible, machines, rollup)
    moves_to_release(ansible, machines, rollup, next_package)
    moves_to_release(ansible, machines, rollup, package)
    moves_to_another_build(ansible, machines, rollup, package)
    keeps_a_rack_that_cannot_be_spared(ansible, machines)
    stops_nothing_while_a_member_is_down(ansible, machines, rollup)
    stops_nothing_while_another_role_is_down(ansible, machines)
    checks_the_workers_with_no_time_to_wait(ansible, machines)
    replaces_and_adds_machines(ansible, machines, rollup, boot("worker-c2"))
    rotates_and_revokes(ansible, machines, rollup)
    restores_from_the_backup(ansible, machines, rollup)
    removes_the_package(machines["worker-c1"])
    goes_on_without_a_worker(ansible, machines, rollup, RACKS | {"c": ["worker-c2"]})
    cures_a_cluster_that_refuses_batches(ansible, machines)
    adds_a_queue_where_there_is_none(ansible, machines)


def with_earlier_files(package, earlier_tutti, earlier_source, work):
    """Makes the earlier release's package: today's, with the earlier program and units."""
    files, earlier = work / "earlier", work / "earlier.deb"
    run("dpkg-deb", "--raw-extract", package, files)
    run("install", earlier_tutti, files / "usr/bin/tutti")
    run("rm", "--recursive", files / "lib/systemd/system")
    run("cp", "--recursive", f"{earlier_source}/deploy/systemd", files / "lib/systemd/system")
    run("install", f"{earlier_source}/deploy/debian/prerm", files / "DEBIAN")
    run("dpkg-deb", "--build", "--root-owner-group", "-Znone", files, earlier)
    return str(earlier)


def imports(ansible, machines, rollup, earlier_source, tutti, package):
    ansible.succeeds("site.yml", "-e", "tutti_new_cluster=true", playbooks=pathlib.Path(earlier_source, "deploy/ansible"))
    for _ in range(3):
        rollup.prove(URLS)

    before = outages(machines)
    ansible.set(tutti_package=package, tutti_program=tutti)
    if not ansible.variables["tutti_archive"]:
        ansible.refuses("set it to `members`", "import.yml")
        ansible.set(tutti_archive="members")
    for args in [["upgrade.yml"], ["site.yml", "-e", "tutti_new_cluster=true"], ["site.yml", "--limit=workers"]]:
        ansible.refuses("Run import.yml", *args)
    ansible.refuses("with no --limit", "import.yml", "--limit=coordinator-0")
    assert outages(machines) == before, "a refusal has stopped something"
    rollup.prove(URLS)
    say("after each refusal, the earlier release still proves")

    # A setting that no program knows ends the run after the stop and the install, and before the import.
    ansible.refuses("failed to validate", "import.yml", "-e", json.dumps({"tutti_coordinator_settings": {"unknown": 1}}))
    ansible.refuses("Run import.yml", "site.yml", "-e", "tutti_new_cluster=true")
    rollup.tutti = tutti
    ansible.succeeds("import.yml")
    rollup.prove(URLS)
    rollup.check_outcomes(URLS)
    assert "ca.key" not in machines["coordinator-1"].run("ls /etc/tutti/credentials/ledger")
    assert machines["coordinator-0"].run("cd /var/lib/tutti-ledger && echo earlier*") == "earlier.backup.imported"
    say("an import that was cut short is finished, and the ids and the proofs go on")

    before = outages(machines)
    for playbook in ["import.yml", "site.yml"]:
        ansible.succeeds(playbook)
    assert outages(machines) == before, "a second run has stopped something"
    rollup.prove(URLS)
    rollup.check_outcomes(URLS)
    say("a second import changes nothing")


def installs(ansible, machines, rollup):
    ansible.succeeds("site.yml", "-e", "tutti_new_cluster=true")
    rollup.prove(URLS)
    assert machines["worker-a1"].run("cd /etc/tutti/credentials && ls */*").split() == ["worker/ca.pem", "worker/own.pem"]
    assert machines["coordinator-0"].run("ls /etc/tutti/credentials").split() == ["api-ca.pem", "coordinator", "ledger", "token"]
    assert machines["coordinator-0"].run("ls /etc/tutti/credentials/ledger").split() == ["ca.pem", "cert.pem", "key.pem"]
    eventually("the backup has begun", (ansible.work / "shared/backup/chain/label").exists)
    assert "gc_thresh3" in machines["coordinator-0"].run("cat /etc/sysctl.d/30-tutti.conf")
    for host, role in [("coordinator-0", "coordinator"), ("worker-a1", "worker")]:
        environment = machines[host].run(f"cat /proc/$(systemctl show --value --property MainPID tutti-{role})/environ")
        assert f"AWS_REGION={role}s-region" in environment.split("\0"), f"{host} lacks its environment"
    queues = json.loads(machines["coordinator-0"].run("tutti queue list --json --config /etc/tutti/tutti.toml"))
    assert [(queue["name"], queue["deadline_s"]) for queue in queues] == [("default", 60), ("inkwell", None)], queues
    say("a batch is proven on the new cluster")

    changes = re.findall(r"changed=(\d+)", ansible.succeeds("site.yml"))
    assert changes == ["0"] * len(machines), f"a second run changed something: {changes}"
    say("a second run changes nothing")


def takes_back_another_roles_credentials(ansible, machines):
    hosts, listing = ["coordinator-0", "worker-a1"], "find /etc/tutti/credentials | sort"
    before = [machines[host].run(listing) for host in hosts]
    # As if each had once had both roles.
    one, other = [machines[host].root / "etc/tutti/credentials" for host in hosts]
    run("cp", "--archive", *one.iterdir(), other)
    run("cp", "--archive", other / "worker", one)
    ansible.succeeds("site.yml", f"--limit={','.join(hosts)}")
    assert [machines[host].run(listing) for host in hosts] == before, "a machine has kept another role's credentials"
    say("a machine loses the credentials of a role that it no longer has")


def spares_the_operators_credentials(ansible, machines, rollup):
    worker, listing = machines["worker-a1"], "find /etc/tutti/credentials | sort"
    folder = worker.root / "etc/tutti/credentials"
    # As if Ansible ran on this worker, with that folder as `tutti_credentials`.
    parts = [part for part in rollup.credentials.iterdir() if part.name != "worker"]
    run("cp", "--archive", *parts, folder)
    before = worker.run(listing)
    ansible.succeeds("site.yml", "--limit=worker-a1")
    assert worker.run(listing) == before, "some of the operator's own credentials were deleted"
    run("rm", "--recursive", *(folder / part.name for part in parts))
    say("the operator's own credentials are spared")


def gives_no_worker_anothers_key(ansible, machines, rollup):
    other, stamp = machines["worker-b1"], "stat --format='%i %y' /etc/tutti/credentials/worker/own.pem"
    # As if Ansible ran on worker-a1, and had put that worker's key into the operator's folder.
    planted = rollup.credentials / "worker/own.pem"
    run("cp", rollup.credentials / "workers/worker-a1.pem", planted)
    before = other.run(stamp)
    ansible.succeeds("site.yml", "--limit=worker-b1")
    assert other.run(stamp) == before, "a worker's certificate was replaced, if only for a while"
    planted.unlink()
    say("no worker is given another's key")


def moves_to_release(ansible, machines, rollup, package):
    before = outages(machines)
    with rollup.load(URLS):
        ansible.succeeds("upgrade.yml", "-e", f"tutti_package={package}")
    after = outages(machines)
    assert all(after[service] != before[service] for service in SERVICES), "a service was not restarted"

    turns = [[service] for service in SERVICES if service[0] in COORDINATORS]
    turns += [[(host, "tutti-worker") for host in hosts] for hosts in RACKS.values()]
    for turn, next_turn in zip(turns, turns[1:]):
        back = max(after[service][1] for service in turn)
        assert back < min(after[service][0] for service in next_turn), f"{next_turn} stopped before {turn} was back"

    release = run("dpkg-deb", "--field", package, "Version").strip()
    for host, machine in machines.items():
        assert machine.run("dpkg-query --show --showformat='${Version}' tutti") == release, host
    releases = json.loads(machines["coordinator-1"].run(TUTTI.format("status --json")))["releases"]
    assert list(releases) == [release.split("+")[0]], releases
    say(f"every service was restarted, each in its turn, and runs {release}")


def moves_to_another_build(ansible, machines, rollup, package):
    """The other build has the same version, and a program that differs in its last bytes."""
    files, other = ansible.work / "other-build", ansible.work / "other-build.deb"
    run("dpkg-deb", "--raw-extract", package, files)
    with (files / "usr/bin/tutti").open("a") as program:
        program.write("another build")
    run("dpkg-deb", "--build", "--root-owner-group", "-Znone", files, other)
    for wanted in [other, package]:
        moves_to_release(ansible, machines, rollup, wanted)
        for host, machine in machines.items():
            is_other = machine.run("tail -c 13 /usr/bin/tutti | grep -c 'another build' || true").strip() == "1"
            assert is_other == (wanted == other), f"{host} has kept its build"
    say("another build of the same version is installed, and the first one again")


def keeps_a_rack_that_cannot_be_spared(ansible, machines):
    before = outages(machines)
    assert "Rack one has 5 of the 5 workers" in ansible.run("restart.yml", "--limit=workers", "-e", "tutti_rack=one").stdout
    assert outages(machines) == before, "a rack was restarted that the cluster cannot do without"


def stops_nothing_while_a_member_is_down(ansible, machines, rollup):
    lost = machines["coordinator-2"]
    others = {name: machine for name, machine in machines.items() if machine is not lost}
    before = outages(others)
    with rollup.load(URLS):
        lost.cut_power()
        assert ansible.run("restart.yml", "-e", "tutti_wait_seconds=2").returncode != 0
        assert outages(others) == before, "something was restarted while a ledger member was down"
        lost.boot()
        eventually("it is back by itself", lambda: lab.works(*lost.ssh, "tutti ledger status --config /etc/tutti/tutti.toml"))
    rollup.prove(URLS[2:])
    say("with a machine down nothing is restarted, and it comes back by itself")


def stops_nothing_while_another_role_is_down(ansible, machines):
    for host, service, limit in [
        ("worker-c1", "tutti-worker", "coordinators"),
        ("coordinator-2", "tutti-ledger", "worker-a1"),
        ("coordinator-2", "tutti-coordinator", "worker-a1"),
    ]:
        machines[host].run(f"systemctl stop {service}")
        before = outages(machines)
        assert ansible.run("restart.yml", f"--limit={limit}", "-e", "tutti_wait_seconds=14").returncode != 0
        assert outages(machines) == before, f"something was restarted while {service} was down on {host}"
        machines[host].run(f"systemctl start {service}")
        for check in ["ledger status", "status --wait-ready"]:
            command = f"tutti {check} --config /etc/tutti/tutti.toml"
            eventually("the cluster is whole", lambda: lab.works(*machines["coordinator-0"].ssh, command))
    say("with a worker, a ledger member or a coordinator down, no other role is restarted")


def checks_the_workers_with_no_time_to_wait(ansible, machines):
    def is_ready():
        return json.loads(machines["coordinator-0"].run("tutti status --json --config /etc/tutti/tutti.toml"))["ready"]

    machines["worker-c1"].run("systemctl stop tutti-worker")
    eventually("the worker is missed", lambda: not is_ready())
    before = outages(machines)
    assert ansible.run("restart.yml", "--limit=coordinator-0", "-e", "tutti_wait_seconds=1").returncode != 0
    assert outages(machines) == before, "a coordinator was restarted while a worker was down"
    machines["worker-c1"].run("systemctl start tutti-worker")
    eventually("the cluster is whole", is_ready)
    say("even with no time to wait, nothing is restarted while a worker is down")


def replaces_and_adds_machines(ansible, machines, rollup, new_worker):
    replaced = machines["coordinator-0"]
    with rollup.load(URLS):
        replaced.cut_power()
        replaced.wipe()
        replaced.boot()
        eventually("the new machines are up", lambda: replaced.is_up() and new_worker.is_up())
        ansible.write_inventory(RACKS | {"c": RACKS["c"] + [new_worker.name]})
        ansible.succeeds("site.yml")
        ansible.succeeds("restart.yml", "--limit=coordinators")
    workers = json.loads(replaced.run("tutti status --json --config /etc/tutti/tutti.toml"))["workers"]
    assert workers["alive"] == workers["expected"] == len(WORKERS) + 1, workers
    say("a coordinator is replaced by an empty machine, and a worker is added")


def rotates_and_revokes(ansible, machines, rollup):
    def tutti(command):
        return machines["coordinator-0"].run(f"tutti {command} --config /etc/tutti/tutti.toml")

    before = json.loads(tutti("status --json"))["credentials"]
    with rollup.load(URLS):
        for step in ["begin", "switch", "finish"]:
            run(rollup.tutti, "credentials", "rotate", step, "--credentials", rollup.credentials)
            ansible.succeeds("site.yml")
            ansible.succeeds("restart.yml", "--limit=coordinators")
        tutti("revoke worker-c1")
        machines["worker-c1"].run("systemctl stop tutti-worker")
        inventory = json.loads((ansible.work / "inventory.json").read_text())
        inventory["all"]["children"]["workers"]["hosts"]["worker-c1"]["tutti_worker_name"] = "worker-c1-again"
        (ansible.work / "inventory.json").write_text(json.dumps(inventory))
        ansible.succeeds("site.yml")
    after = json.loads(tutti("status --json"))["credentials"]
    assert after["expires_at"] > before["expires_at"] and not after["rotating"] and after["revoked"] == ["worker-c1"], after
    say("the authorities are rotated, and a revoked worker's machine is back under a new name")


def lose_every_coordinator(machines):
    lost = [machines[host] for host in COORDINATORS]
    for machine in lost:
        machine.cut_power()
    for machine in lost:
        machine.wipe()
        machine.boot()
    eventually("the new machines are up", lambda: all(machine.is_up() for machine in lost))


def refills_from_the_archive(ansible, machines, rollup):
    lose_every_coordinator(machines)
    ansible.succeeds("site.yml")
    rollup.prove(URLS)
    rollup.check_outcomes(URLS)
    say("with every coordinator's disk lost, the ids and the proofs come back from the archive")


def restores_from_the_backup(ansible, machines, rollup):
    last_id = len(rollup.proofs)
    status = [*machines["coordinator-0"].ssh, TUTTI.format(f"ledger status --json --from {SHARED}/backup")]
    eventually("the backup has every proof", lambda: lab.backup_has_proofs(status, last_id))
    lose_every_coordinator(machines)
    ansible.refuses("Wait until the archive and every mirror work", "site.yml", "-e", "tutti_wait_seconds=4")
    assert not machines["coordinator-0"].run("find /var/lib/tutti-coordinator -name label"), "a ledger has made itself"
    restore = f"ledger restore --from {SHARED}/backup --last-id default={last_id} --last-id inkwell=0 --yes"
    machines["coordinator-0"].run("systemd-run --wait --pipe --quiet --uid=tutti " + TUTTI.format(restore))
    ansible.succeeds("site.yml")
    rollup.prove(URLS)
    rollup.check_outcomes(URLS)
    say("with every member and mirror lost, no ledger makes itself, and the ids and the proofs come back from the backup")


def removes_the_package(worker):
    worker.run("dpkg --remove tutti")
    assert worker.run("systemctl is-active tutti-worker || true") == "inactive"
    say("removing the package stops its service")


def goes_on_without_a_worker(ansible, machines, rollup, racks_left):
    ansible.write_inventory(racks_left)
    with rollup.load(URLS):
        ansible.succeeds("site.yml")
        ansible.succeeds("restart.yml", "--limit=coordinators")
    workers = json.loads(machines["coordinator-0"].run("tutti status --json --config /etc/tutti/tutti.toml"))["workers"]
    assert workers["alive"] == workers["expected"] == len(sum(racks_left.values(), [])), workers
    say("a worker that is gone for good has left the inventory, and is no longer expected")


def cures_a_cluster_that_refuses_batches(ansible, machines):
    def is_admitting():
        return json.loads(machines["coordinator-0"].run(TUTTI.format("status --json") + " || true"))["admitting"]

    # The inventory still asks for three.
    for host in COORDINATORS:
        nine = r"sed -i -E 's/^(workers|workers-needed) = [0-9]+$/\1 = 9/' /etc/tutti/tutti.toml"
        machines[host].run(f"{nine} && systemctl restart tutti-coordinator")
        eventually("the coordinator is back", lambda: lab.works(*machines[host].ssh, TUTTI.format("ledger status")))
    assert not is_admitting()
    ansible.succeeds("upgrade.yml", "--limit=coordinators")
    eventually("batches are admitted", is_admitting)
    say("a cluster that refuses batches is given the setting that cures it")


def adds_a_queue_where_there_is_none(ansible, machines):
    def tutti(command):
        return machines["coordinator-0"].run(f"tutti {command} --config /etc/tutti/tutti.toml")

    for queue in ["inkwell", "default"]:
        tutti(f"queue remove {queue}")
    some = {host: machines[host] for host in ["coordinator-1", "worker-a1"]}
    before = outages(some)
    assert "Add a queue" in ansible.run("upgrade.yml").stdout and outages(some) == before
    ansible.succeeds("restart.yml", f"--limit={','.join(some)}")
    assert all(times != before[service] for service, times in outages(some).items()), "a service was not restarted"

    # The ledger was restored, so it cannot tell whether a removed queue has given out more ids than it knows of.
    advice = "would begin at 1. If no queue of that name has given out that id, add it with --new"
    ansible.refuses(advice, "site.yml", "--limit=coordinator-0")
    assert json.loads(tutti("queue list --json")) == [], "a queue was added in spite of the refusal"
    usual = ansible.variables["tutti_queues"]
    ansible.set(tutti_queues={"inkwell": usual["inkwell"] | {"new": True}})
    ansible.succeeds("site.yml", "--limit=coordinator-0")
    assert [queue["name"] for queue in json.loads(tutti("queue list --json"))] == ["inkwell"]
    ansible.set(tutti_queues=usual)
    changes = re.findall(r"changed=(\d+)", ansible.succeeds("site.yml", "--limit=coordinator-0"))
    assert changes == ["0"], f"a run without `new` changed something: {changes}"
    say("a cluster with no queue is restarted, and its restored ledger gets one only with `new`, which it needs once")


def outages(machines):
    """When each service last began to stop, and when it last started. The machines share one monotonic clock."""

    def outage(host, service):
        times = ["ActiveExitTimestampMonotonic", "ActiveEnterTimestampMonotonic"]
        return [int(machines[host].run(f"systemctl show --value --property {time} {service}")) for time in times]

    return {(host, service): outage(host, service) for host, service in SERVICES if host in machines}


class Ansible:
    def __init__(self, work, package, rollup, archive):
        self.work = work
        self.variables = {
            "ansible_user": "root",
            "ansible_ssh_private_key_file": str(work.parent / "key"),
            "ansible_ssh_common_args": "-F none -oStrictHostKeyChecking=no -oUserKnownHostsFile=/dev/null",
            "tutti_package": package,
            "tutti_program": str(rollup.tutti),
            "tutti_credentials": str(rollup.credentials),
            "tutti_keys": rollup.keys_url,
            "tutti_archive": archive,
            "tutti_coordinator_environment": {"AWS_REGION": "coordinators-region"},
            "tutti_worker_environment": {"AWS_REGION": "workers-region"},
            "tutti_coordinator_settings": {"workers-needed": 3},
            "tutti_worker_settings": {"memory": 256, "threads": 1},
            "tutti_queues": {"inkwell": {"keys-folder": "first", "background": True, "backlog-max": 4}},
            "tutti_wait_seconds": lab.WAIT_MAX_S,
        }
        self.write_inventory(RACKS)

    def set(self, **variables):
        self.variables |= variables
        self.write_inventory(self.racks)

    def write_inventory(self, racks):
        self.racks = racks
        groups = {
            "coordinators": {"hosts": {host: None for host in COORDINATORS}},
            "workers": {"hosts": {host: {"tutti_rack": rack} for rack, hosts in racks.items() for host in hosts}},
        }
        (self.work / "inventory.json").write_text(json.dumps({"all": {"vars": self.variables, "children": groups}}))

    def run(self, *args, playbooks=lab.REPOSITORY / "deploy/ansible"):
        argv = ["ansible-playbook", "--inventory", self.work / "inventory.json", *args]
        env = os.environ | {"ANSIBLE_HOME": str(self.work / "ansible"), "LC_ALL": "C.UTF-8"}
        # Ansible shares connections by the host's name, so tests that run at once would reach each other's machines.
        env["ANSIBLE_SSH_CONTROL_PATH_DIR"] = str(self.work / "ssh")
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        done = subprocess.run(argv, cwd=playbooks, env=env, text=True, timeout=PLAYBOOK_MAX_S, **pipes)
        with (self.work / "ansible.log").open("a") as log:
            log.write(done.stdout)
        return done

    def refuses(self, words, *args):
        done = self.run(*args)
        assert done.returncode != 0 and words in done.stdout, done.stdout

    def succeeds(self, *args, **options):
        done = self.run(*args, **options)
        assert done.returncode == 0, done.stdout
        return done.stdout


if __name__ == "__main__":
    main(*sys.argv[1:])
