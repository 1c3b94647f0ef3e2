"""Workers that join with a token."""

import signal

from rig import Cluster, Process, fixed, run, wait_for


@fixed
def a_joined_worker_keeps_its_name_at_the_restart_after_a_switch_of_authorities(control):
    """The worker is paused until another has joined under its name. The control has a restart, but no switch."""
    cluster = Cluster()
    run("tutti credentials add-join-token > join.token && tutti credentials rotate begin")
    cluster.start("--workers-needed 0", workers=0)

    def join(machine):
        words = f"worker --name spot --data-dir {machine} --join-token-file join.token --credentials credentials"
        words += f" --coordinators 127.0.0.1:{cluster.links[0]} --keys keys --threads 1 --memory 600"
        worker = Process(machine, words)
        cluster.wait_ready(1)
        return worker

    owner = join("owner")
    owner.child.send_signal(signal.SIGSTOP)
    if not control:
        run("tutti credentials rotate switch")
    cluster.nodes["c0"].restart()
    other = join("other")
    owner.child.send_signal(signal.SIGCONT)
    refused = wait_for("a refusal", lambda: [worker.log.stem for worker in (owner, other) if "in use" in worker.said()])
    return "owner" not in refused, f"the name is refused to {refused}"
