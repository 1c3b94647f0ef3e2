# Deploying the one log

**A pod is ready when its own disk and port work, and it waits for the other copies before it stops. The upgrade imports a backup that the earlier program takes at the stop.**

## Taking turns in Kubernetes

From Kubernetes 1.37, a rollout deletes at once every old pod of a `Parallel` StatefulSet that is not ready (its pull requests 137666 and 139466, read and not run).
The earlier chart's members were all unready while one was down, so the first step of a rollout would have stopped them all.

| Option | Verdict |
|---|---|
| Keep "ready while all work", with `OrderedReady` | After a stop of all, the first member waits for the others, which never start |
| `OnDelete`, and steps by hand | `helm upgrade` would change no pod, and say that it had |
| **Own readiness, and a `preStop` hook that waits for the others** | Chosen. The hook also covers evictions. It holds a bad image for only two minutes a pod, and the API's Service may pick a coordinator that answers 503 |

## What the upgrade imports

| Source | Verdict |
|---|---|
| The earlier archive alone | A cluster with none, or one that served on without it, needs a second procedure |
| A member's etcd file | It needs every coordinator's mark too, and those lie on other pods' disks |
| **A backup by the earlier program, after its coordinators have stopped** | Chosen. One procedure serves every cluster. The earlier archive adds its pruned outcomes |

The chart cannot run that, since a hook would need `kubectl` and the right to delete StatefulSets. So the chart refuses, and names the steps. `import.yml` does it all.

## No empty ledger beside earlier data

`init` always gets its coordinator's data folder, where an earlier mark refuses an empty ledger. In the chart it also gets `--from` while any earlier member's claim is left, from a ConfigMap, so that
deleting those claims restarts no pod. The new members' claims have another name. That leaves the earlier disks untouched, and frees the number of members. `site.yml` refuses a machine that has the earlier
program, or earlier data and no mirror.

## Watching the backup

| Option | Verdict |
|---|---|
| The backup leaves a note on each mirror, and the coordinators warn of an old one | It needs no port and no setting. But it is one more stored thing, which someone must delete when the backup is retired, and a backup that never worked leaves none |
| The coordinators read the backup's end | They need not be able to reach it |
| **`backup --follow --metrics`, and an alert on `up` and on the backup's age** | Chosen, as for the settler. The age is infinite until the first round has ended, so a loop of restarts does not look young. A pod that is never scheduled has no `up`, and so no alert |

A cluster with three members was restored from a backup that had followed into SeaweedFS 4.18, after every member and mirror was emptied, and all 20 proofs came back.
`ledger status --from` found each proof there within 1.1 s, but for one that took 14 s. That one was not traced, and the machine's load was about 100.

## What has run

All eight stories of the chart pass on Kubernetes 1.34, with six workers in `rollout`, and with the upgrades from `7d0ced82`. Only the test had to change: it knew a worker by its pod's name, which is now only the label.
The playbooks pass too, in four runs. The first met a mistake of the test two steps before the end of `life`: it gave `workers-needed` more than `workers`. Those two steps then passed on a fresh fleet.
The test's Debian packages were packed by hand, from the same files as `cargo xtask dist` packs. The playbooks wait with `ledger status --quick`, since they ask every 2 s.

## Not solved

- Kubernetes ignores zones when it shrinks the fleet. A cure needs a scaler that may annotate pods.
