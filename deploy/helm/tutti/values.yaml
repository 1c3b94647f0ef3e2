# The sizes suit slices of 2^21 rows. docs/operating/kubernetes.md says how to install.

image:
  # Required: where you pushed the image that `cargo xtask image` built, with its tag or digest.
  name: ""
  pullSecrets: []

# Required: the key store, as an http://, https:// or s3:// URL. Put commas between mirrors.
keys: ""
# A Secret whose entries become environment variables of coordinators and workers, such as AWS_ACCESS_KEY_ID.
keysSecret: ""

# The archive, which puts the ledger's changes in order. The cluster stops while it is down, so it must outlast a zone.
# Set one of url, claim and members.
archive:
  # s3://BUCKET/PREFIX. The archive is as secret as the batches, so keep it out of the key store's bucket.
  url: ""
  # Or the name of a ReadWriteMany PersistentVolumeClaim. Make it yourself, so that it outlasts the release.
  claim: ""
  # Or 3 or 5 pods, each on a node of its own: see `ledger` below. Five go on working if one is dead and another restarts.
  members: 0
  # A Secret whose entries become environment variables of the coordinators and the backup's pod alone. They override
  # those of keysSecret, so they must give access to the key store too.
  secret: ""

# A pod that keeps a copy of the ledger a few seconds behind. With archive.members, no other copy outlasts the
# release's disks. Set at most one of url and claim, as for the archive.
backup:
  url: ""
  claim: ""

# The Secrets with the credentials are named PREFIX-api, PREFIX-coordinator, PREFIX-ledger and PREFIX-join.
credentialsPrefix: tutti

# More rollups on the same fleet: each one's name, and its flags for `tutti queue add`. Its keys are in the key store's
# folder of that name. For example: [{ name: inkwell, cadence: 90, deadline: 60 }, { name: archive, background: true }]
queues: []

workers:
  # How many workers run. With autoscaling, the fewest that do, which may be 0.
  replicas: 512
  # A worker's budget in MiB. Keep the pod's limit about a quarter above it.
  memory: 3200
  threads: 1
  resources:
    requests: { cpu: 1, memory: 4Gi }
    limits: { memory: 4Gi }
  # The key cache, which goes with its pod. With no class it is on the node's own disk, and the pod requests this much.
  disk: { size: 10Gi, storageClass: "" }
  # How many a rollout may stop before their successors are ready, and how many may be evicted at once. Keep it below
  # the number of spare workers.
  maxUnavailable: 10%
  # How many more a rollout may start, if the nodes have room.
  maxSurge: 10%
  # How long a rollout watches a new worker that has its keys, before it counts on that worker.
  minReadySeconds: 5
  # The seconds that a worker may take to hand its tasks over. Keep it 5 s below your spot machines' notice.
  drainTimeout: 10
  # A fleet that is too large loses a tenth of its workers every so many seconds.
  shrinkEvery: 30
  autoscaling:
    # Follows tutti_workers_wanted, so that quiet hours run on fewer workers. Off, since pods cost the same on a fixed
    # set of nodes. Turn it on if the load varies and your nodes scale with their pods: journal/chart.md.
    enabled: false
    maxReplicas: 1024
    # More workers than the leader wants, which is already a quarter more than the load takes. 50 covers a zone of three.
    sparePercent: 0
    # Leaves the chart's scaler and its Role out. Off, since nothing then sets the number of workers. Turn it on, in
    # place of `enabled`, if KEDA or the like is to: journal/chart.md.
    external: false
  # The chart makes an account, unless you name your own. For web identity in place of keysSecret, annotate it with a
  # role. That role must not give access to the archive.
  serviceAccountName: ""
  serviceAccountAnnotations: {}
  # Keep it below the coordinators' and the members', so that a growing fleet pushes neither out.
  priorityClassName: ""
  podAnnotations: {}
  podLabels: {}
  extraArgs: []
  nodeSelector: {}
  tolerations: []

coordinators:
  # 1, 3 or 5. Each keeps a mirror of the ledger, and most of them must run. To change the number, see docs/operating/kubernetes.md.
  replicas: 3
  # How often a batch is expected, in seconds, in each queue that has no cadence of its own.
  cadence: 90
  # More names for the API's certificate, such as a load balancer's.
  apiNames: []
  serviceType: ClusterIP
  serviceAnnotations: {}
  resources:
    requests: { cpu: 4, memory: 8Gi }
  # For the mirror: up to 2 GiB of waiting batches, and 4 kB for each proven one. It must sync quickly, and have 10Gi or more.
  disk: { size: 10Gi, storageClass: "" }
  # As for the workers. Here web identity takes the place of archive.secret too.
  serviceAccountName: ""
  serviceAccountAnnotations: {}
  priorityClassName: ""
  podAnnotations: {}
  podLabels: {}
  extraArgs: []
  nodeSelector: {}
  tolerations: []

# The pods of archive.members.
ledger:
  resources:
    requests: { cpu: 1, memory: 2Gi }
  # As for the coordinators, but a member keeps every proven batch's 4 kB for ever.
  disk: { size: 20Gi, storageClass: "" }
  serviceAccountName: ""
  serviceAccountAnnotations: {}
  priorityClassName: ""
  podAnnotations: {}
  podLabels: {}
  extraArgs: []
  nodeSelector: {}
  tolerations: []

# For the Prometheus Operator.
monitoring:
  # These have the coordinators scraped, and add deploy/monitoring/alerts.yml. Off, since Kubernetes refuses both
  # without the operator. Turn them on if you run it: journal/chart.md. One release's alerts cover every release.
  podMonitor: false
  alerts: false
  # The labels by which your Prometheus selects them, such as { release: kube-prometheus-stack }.
  labels: {}
  # With any queue other than `default`: a Secret whose entry `token` was made with `--role read --all-queues`.
  tokenSecret: ""
  # What to put before docs/operating/runbook.md in each alert's link, such as https://git.example/tutti/blob/main/
  repositoryUrl: ""

networkPolicy:
  enabled: true
  # Who may reach the API and /metrics, as a NetworkPolicy's `from`. Empty means anyone.
  apiFrom: []
