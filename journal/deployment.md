# Deploying a fleet

**The problem.** The guide worked, but for 512 machines an operator had to script all of it: copy a program, sort the
credentials by role, number the ledger's members, and restart in a safe order. Operators already run Ansible or Kubernetes,
so we wrote for those, and added no flag or code to the daemons.

## Who creates the ledger

The guard never infers a new cluster from empty disks, since they may mean a lost ledger. A tool that runs `tutti ledger init`
whenever it finds none would undo that rule. So the playbook does it only when told to, and the chart only on install.
A Helm hook was the obvious place, and cannot work: `--wait` runs hooks after the pods are ready, and no member is ready
before the ledger exists. It is a plain Job.

## When a ledger member is ready

| Probe | What a node's drain then does |
|---|---|
| its port is open | A member listens on the guard's port while it still copies the ledger, so a second could be evicted too soon. |
| **all three work** (`tutti ledger status --quick`) | Chosen. No eviction while any member is out. |

The price is that one dead member makes all three look unready. Nothing routes by their readiness, so only people notice.
Members have no liveness probe. One that restarts needs both the others, so a probe that killed slow members could turn a
slow ledger into a stopped one.

## Workers as a StatefulSet

A Deployment rolls faster, but each new pod has a new name and an empty disk, and must fetch all its keys again. In a
StatefulSet it keeps both. The price is a rollout of one pod at a time: over four hours for 512.

## The image

It holds no distribution, only the files that we need from Debian's packages, with their licences and package records. It
has to hold etcd 3.4, which the guard insists on, and `setpriv` and `sh`, through which the guard starts etcd. It is 29 MB
compressed. Building it pulls nothing and needs no daemon, so the test runs the very image that is shipped.

## Testing without Kubernetes

Schemas do not catch a wrong flag, a missing library or a port that the policy forgot. So `tests/deploy/pods.py` plays the
kubelet for the few fields that the chart uses. It gives a replaced pod a new address, as Kubernetes does, because a client
that resolved a name only once would pass any other test. It is our own reading of those fields, and
[the guide](../docs/kubernetes.md#what-is-tested) lists what it leaves out.

With one client sending batches of 4 slices of 2^12 rows, on a busy 32-core machine, no batch failed. The client retries by
itself, so a refusal would show only as a longer wait.

| Meanwhile | Batches in each run | Worst wait in each |
|---|---|---|
| The chart's 10 pods are replaced in turn | 94, 104, 102 | 0.8, 0.4, 0.4 s |
| `restart.yml` restarts 11 services | 45, 56, 56 | 0.2, 0.2, 0.2 s |
| A coordinator's machine is replaced, and a worker added | 78, 80, 82 | 0.7, 0.9, 0.4 s |

The median wait was 0.1 to 0.3 s. Such small slices test the order of steps, and not how long real keys take to move.

## What we got wrong

- We took `/healthz` to answer as soon as the process runs. A coordinator listens only once it has reached the ledger, so it
  needs a startup probe, or a liveness probe would kill it during every install.
- The playbook first refreshed apt's lists only if they looked a day old. A new machine's empty lists look fresh, and etcd
  was not found.
- Under `cargo xtask`, cargo rebuilt everything above `ring` after each plain `cargo build`: 1 min 52 s. `cargo run` puts its
  package's name in the environment, which ring's build script watches. `cargo xtask` now drops those variables.
