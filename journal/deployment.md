# Deploying a fleet

*Begun on 2027-01-04, and last changed on 2027-01-08.*

**We ship an Ansible playbook and a Helm chart.** Operators already run those tools. [chart.md](chart.md) covers the chart's workers, its scaler and its test.
An upgrade is a rolling restart, since [two releases can share a cluster](#two-releases-can-share-a-cluster).

## The problem

The guide worked, but for 512 machines an operator had to script all of it: copy a program, sort the
credentials by role, number the ledger's members, and restart in a safe order. Operators already run Ansible or Kubernetes,
so we wrote for those.

## Who creates the ledger

The guard never infers a new cluster from empty disks, since they may mean a lost ledger. A tool that runs `tutti ledger init`
whenever it finds none would undo that rule. So the playbook does it only when told to, and the chart never does.

| In the chart | What happened |
|---|---|
| A hook after the install | It cannot work: `--wait` runs hooks after the pods are ready, and no member is ready before the ledger exists. |
| A Job, rendered only on install | A rollback applies the stored manifest, Job and all. Argo CD renders every sync as an install. |
| That Job, with its command in a ConfigMap that each upgrade's hook disarms | A release that was never upgraded stayed armed. On a real API server, a rollback of an uninstall made a new ledger, and id 149 was followed by id 1. |
| **No Job. The operator runs `init` in a coordinator's pod** | Chosen. No stored manifest can do it again. That pod already has the members, the credentials and the archive, so `restore` is the same one line. |

The price is one more command, and that `helm install --wait` waits for it. With an archive, `init` replays a lost ledger, so the Job would have been safe again, but
only for those who have an archive. Dropping the Job also dropped the hook that disarmed an earlier revision's ConfigMap, so the chart refuses to run while that ConfigMap exists.

## What only an API server shows

Schemas and rendering passed a chart with two faults. [One was in the count of workers](chart.md#who-sets-the-number-of-workers).

**A larger disk failed half-way.** A StatefulSet's claims cannot change, and Helm had by then applied the other resources.

| | |
|---|---|
| Render the running set's claims again | The upgrade succeeds, and the new size is silently ignored. |
| A hook that deletes the set and grows the claims | It needs `kubectl` in the image, and rights to delete the ledger's set. |
| **Refuse while rendering, and name the steps** | Chosen. Nothing has changed when it fails. |

## Waiting between pods

Older Kubernetes ignores `minReadySeconds` in the rollout of a `Parallel` set (its issues 119234 and 112307). `OrderedReady` cannot be set on a set that exists. So the coordinators' wait is also a
probe's delay, which is part of becoming ready on every release, and which evictions heed too. We read this in those issues, and did not run an old controller.

## Alerts that misfired

| Alert | Fault | Now |
|---|---|---|
| `TuttiWaitNearDeadline` | It took a quantile of a histogram, which interpolates, and stops at the last bucket. It fired for 91 s under a deadline of 180 s, and was silent for 299 s under 300 s. | The leader counts the proofs past 85% of their own deadline. Buckets a tenth apart would have taken over 100 series for each queue, and still erred by a tenth. |
| `TuttiLeaderUnsteady` | A lone coordinator that restarts is in its first term at every scrape, and `increase` sees no reset from 1 to 1. | A new alert counts the changes of each coordinator's start time. |
| `TuttiNoLeader` | The example settings served TLS, and the example scraper spoke plain HTTP. | Both use TLS, and a test compares them. |

## When a ledger member is ready

| Probe | What a node's drain then does |
|---|---|
| its port is open | A member listens on the guard's port while it still copies the ledger, so a second could be evicted too soon. |
| **all three work** (`tutti ledger status --quick`) | Chosen. No eviction while any member is out. |

The price is that one dead member makes all three look unready. Nothing routes by their readiness, so only people notice.
Members have no liveness probe. One that restarts needs both the others, so a probe that killed slow members could turn a
slow ledger into a stopped one.

## The image

It holds no distribution, only the files that we need from Debian's packages, with their licences and package records. It
has to hold etcd 3.4, which was then all that the guard accepted, and `setpriv` and `sh`, through which the guard starts etcd. It is 29 MB
compressed. Building it pulls nothing and needs no daemon, so the test runs the very image that is shipped.

## The playbooks under load

With one client sending batches of 4 slices of 2^12 rows, on a busy 32-core machine, no batch failed. The client retries by
itself, so a refusal would show only as a longer wait.

| Meanwhile | Batches in each run | Worst wait in each |
|---|---|---|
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

## Two cargo features

`circom` and `s3` are on by default. Without them a build takes 295 packages in place of 340, and leaves out wasmtime, which
is the slowest to compile. Such a program says which feature it lacks when it is given a `.r1cs` file, a circom circuit's
keys or an `s3://` URL. `cargo xtask lint` checks that it compiles. The end-to-end tests need both features.

## Two releases can share a cluster

*2027-01-05.*

**Nodes agree on the newest version of the messages that both know, and a release writes to the ledger only what the release
before it can read.** So an upgrade is a rolling restart, with a way back and no command to finalise it. The price is that a
contributor keeps each old message for one release, and that a new format of the ledger takes two.

The handshake wanted equal protocol versions, so every upgrade was a stop. The ledger had the opposite flaw. Its records had
gained a cancel flag since 0.1, and the test that pins the ledger's format had simply been changed to match, under the same
format. 0.1 would have opened such a ledger, ignored the flag, and proven a cancelled batch.

### Messages

| | |
|---|---|
| Only ever add fields, and skip what is unknown, as protobuf does | It cannot express a changed reply or task, which is our commonest change. Field tags also cost bytes of a worker's budget. |
| **Agree on the newest version that both ends know** | It covers any change, and costs one byte. A contributor must keep the old form for one release. |

The guards use the same number, through TLS's own choice of protocol.

### The ledger

| | |
|---|---|
| A command that finalises an upgrade, as in Kafka and CockroachDB | A new format is usable one release sooner. But it is one more step to forget, must learn that every coordinator is upgraded, and ends the way back. |
| **Write only what the release before can read** | No command and no state. A new format takes two releases. |

The format's number sits beside the progress, which every coordinator reads several times a second, so even one that is running
notices a format that it cannot read. 0.1 does not look there, so the record of the ledger's verifying key changed too, to a form
that 0.1 refuses. Each format is pinned as a file of keys and values rather than as a digest, so that the test can also read every
older one.

### Testing it with no earlier release

| | |
|---|---|
| Build the last tag | It needs git's history, and there is no such tag yet. |
| One program with a flag that lowers its version | Both sides would share every bug, and today there is no lower version to speak. |
| **Build a made-up next release from a changed copy of the source** | Two real programs. It tests what cannot be mended later: that this release puts up with its successor. |

That test cannot notice a change that breaks the *earlier* release, since both programs have it. The pinned bytes do that, and a
release is tested against the real program of the one before.

The second build takes about ten minutes of processor time, since only our own crates are built again. In twelve runs on an
overloaded machine the test proved 100 to 200 batches each, and no request got a 503.

### Keys from 0.1

0.1's test keys and ours gave the same verifying key for the payments circuit, so a converter of manifests looked possible. It was
not written: it would have to vouch that each circuit is unchanged, and circom's are not. Those keys are refused.
