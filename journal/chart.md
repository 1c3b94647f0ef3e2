# A chart for a fleet that changes

*2027-01-08.*

**Workers are a Deployment that joins by token, a pod of our own sets their number, and the chart is tested on a real Kubernetes.** The price is one more pod with one
right, and that each new worker fetches its keys afresh.

The figures are from Kubernetes 1.34.3 on one shared machine of 32 cores, under a load average of 80 to 235, with 4 slices of 2^12 rows. Each is from one run, unless several are given.

## Why a worker took 62 s to replace

The workers were a StatefulSet, which replaces one pod at a time: 8.8 hours for 512. With `minReadySeconds: 30` we had expected 32 s each.

| `minReadySeconds` | From a deletion until the new pod is ready | From one deletion to the next |
|---|---|---|
| 30 | 1 to 2 s | 40, 63, 62 s |
| 10 | 1 to 3 s | 16, 20, 22 s |

The wait is paid twice. The controller asks to look again after `minReadySeconds` whenever a pod is unavailable, and its queue keeps only the earliest such request. So the timer starts at the old pod's
deletion, and fires when the new pod has been ready for 28 s. The controller then waits another 30 s.

## Rolling out in groups

A rollout takes about `100% / (maxUnavailable + maxSurge)` rounds, whatever the fleet's size. If a worker needs 60 s for its keys, a round is at least 65 s with `minReadySeconds: 5`, and 10 s more if
the old pod must first make room. So 15 minutes allow twelve rounds, and `maxUnavailable` must be 10% for nodes that are full. The earlier 5% would take twenty.

| Fleet | Kubelets | Time |
|---|---|---|
| 20, with the members and coordinators rolling too | real | 69 and 63 s, with never fewer than 18 ready. The worst batches took 2.2 and 1.4 s |
| 512, with room for more pods | simulated: ready after 60 s, gone after 10 s | 346 s |
| 512, with no room | the same | 848 s |

The rows for 512 used the real chart, scaler, API server, scheduler and controllers, with a script in the kubelet's place. The machine could not run 512 real pods: runc gives each container a
kernel keyring, and the test's user may have 200. Nothing was timed with keys of real size.

A delay cannot tell a good worker from one with a wrong token, and a rollout that is this fast would then stop the fleet in minutes. So `worker --ready-file` says when a worker follows a leader and has its keys.
Workers with too little memory to open the keys now stall a rollout at its first group, with 18 of 20 still proving.

## Who sets the number of workers

| Option | Outcome |
|---|---|
| A HorizontalPodAutoscaler, and `replicas` left out while it is on | Turning it on reset the count to 1. |
| The same, with the running count rendered from `lookup` | Argo CD cannot look up. A rollback set an old count. Helm 4 failed part-way, over who owns the field. It also needs a metrics adapter, and in 1.34 an alpha gate to start from zero. |
| KEDA | Starts from zero, but has the same two owners, and needs KEDA and Prometheus to be up. We could not run KEDA. `autoscaling.external` leaves the count to it. |
| Two Deployments: a fixed floor, and the rest | One owner each. But lowering the floor stops those workers before the others start. Not built. |
| **No count in any manifest, and `tutti autoscale` always runs** | Chosen. A fixed fleet is one whose limits are equal. |

On Helm 4.2, with no `--force-conflicts`, the fleet went 3, 6, 2, 6, 2, 6, 4 through upgrades and rollbacks, and no worker that was to stay was replaced. In two runs, the worst of about 200 batches took 2.6 and 3.4 s.
From no workers, a batch was proven 10 s after autoscaling was turned on.

Autoscaling is off by default, since it saves nothing on a fixed set of nodes. The PodMonitor and the alerts are off, since an API server without the Prometheus Operator refuses them. The chart links to the one
`alerts.yml`, and does not copy it.

## Five members, without changing a ledger of three

A plain default of 5 would give five addresses to a ledger of three, whenever the user's values do not name the number. So the default is `auto`: the list in the running StatefulSet, or else the claims that
outlast it, or else five. Where nothing can be looked up, the chart refuses to guess. The upgrade from chart 0.2 kept three members and every proof, and the next batch was proven 15, 13, 13 and 15 s after the stop began.

No chart can refuse a rollback, since Helm applies the stored manifest. After a rollback to chart 0.2 no worker could connect. After a stop as well, etcd 3.4 refused each disk. Rolling forward lost nothing. The upgrade now [drops those revisions](bugs/rollback-to-an-old-chart-stopped-proving.md).

## Zones

A pod cannot read its node's labels. A Deployment for each zone would not move a lost zone's workers elsewhere, and asking the API server would give every worker a right over the whole cluster. Kubernetes copies the zone to
the pod's labels, by default from 1.35, so the chart reads that label. On older releases a worker has no zone.

## A dead node

A node with a member, a coordinator and workers lost power, and two more members were then restarted in turn. In two runs the worst batch took 1.8 and 1.3 s, the second with the leader on that node. The workers were replaced after 89 and 81 s: about 50 s
until Kubernetes gives a node up, and 30 s of toleration in place of the default 300 s.

The first version of that test took the leader's status as the sign that a restarted member had joined. That view is seconds old, so the test stopped a third member, and the ledger with it.
Only `tutti ledger status` asks the members themselves.

## The test

A script used to play the kubelet, which could show no rollout, scaling or dead node. Six real nodes start in 10 to 30 s, each in network and process namespaces of its own, so a dead node really falls silent.
Only the network policies are still enforced by our own code.
