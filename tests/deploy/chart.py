"""Runs the Helm chart on a real Kubernetes with six nodes in three zones. Each story has a release of its own."""

import argparse
import subprocess

import chart_faults
import chart_fleet
import chart_install
import chart_upgrade
import kubernetes
import lab
import policies
import sandbox
from lab import run, say
from release import EARLIER_IMAGE, IMAGE, NEXT_IMAGE, Release

FILES = ["tutti", "image", "earlier_tutti", "earlier_image", "earlier_source"]
# The last one leaves a node dead.
STORIES = {
    "install": chart_install.install,
    "upgrade": chart_upgrade.with_an_archive,
    "upgrade-to-members": chart_upgrade.with_no_archive,
    "rollout": chart_fleet.rollout,
    "scaling": chart_fleet.scaling,
    "disks": chart_faults.disks,
    "backup": chart_faults.backup,
    "dead-node": chart_faults.dead_node,
}


class World:
    """What a story is given."""

    def __init__(self, work, files, workers):
        self.work = work
        self.files = files
        self.workers = workers
        images = {IMAGE: files["image"], NEXT_IMAGE: files["image"], EARLIER_IMAGE: files["earlier_image"]}
        self.cluster = kubernetes.Kubernetes(work, ["a", "b", "c"] * 2, images)
        policies.enforce(self.cluster)

    def release(self, namespace, program="tutti"):
        """`program` makes its keys and credentials."""
        return Release(namespace, lab.Rollup(self.files[program], self.work / namespace))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in FILES:
        parser.add_argument(name)
    parser.add_argument("stories", nargs="*", help=f"any of {', '.join(STORIES)} [default: all]")
    parser.add_argument("--workers", type=int, default=20, help="the fleet in the story `rollout`")
    args = parser.parse_intermixed_args()
    if unknown := set(args.stories) - set(STORIES):
        parser.error(f"there is no story {', '.join(unknown)}")

    files = sandbox.enter(kubernetes.PROGRAMS, **{name: getattr(args, name) for name in FILES})
    with lab.folder() as work:
        world = World(work, files, args.workers)
        say(f"{run('kubelet', '--version').strip()} is up, with Helm {run('helm', 'version', '--short').strip()}")
        for name in [name for name in STORIES if name in (args.stories or STORIES)]:
            try:
                STORIES[name](world)
            except Exception:
                subprocess.run(["kubectl", "get", "pods", "-A", "--output=wide"], check=False, timeout=lab.WAIT_MAX_S)
                raise
            say(f"passed: {name}")
            run("kubectl", "delete", "namespace", name, "--wait=false")
        world.cluster.stop()


if __name__ == "__main__":
    main()
