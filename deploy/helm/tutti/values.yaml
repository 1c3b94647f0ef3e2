# The sizes suit slices of 2^21 rows. docs/kubernetes.md says how to install.

image:
  # Required: where you pushed the image that `cargo xtask image` built, with its tag or digest.
  name: ""
  pullSecrets: []

# Required: the key store, as an http://, https:// or s3:// URL. Put commas between mirrors.
keys: ""
# A Secret whose entries become environment variables of coordinators and workers, such as AWS_ACCESS_KEY_ID.
keysSecret: ""

# The ledger's archive, from which a ledger that has lost its disks is restored. Set one of url, claim and none.
archive:
  # s3://BUCKET/PREFIX. The archive is as secret as the batches, so keep it out of the key store's bucket.
  url: ""
  # Or the name of a ReadWriteMany PersistentVolumeClaim. Make it yourself, so that it outlasts the release.
  claim: ""
  # Or go without. That saves a bucket and a write for each change, but a ledger that loses most of its disks then loses
  # batches. Turn it on only for a trial. See docs/ledger.md.
  none: false
  # A Secret whose entries become environment variables of the coordinators alone. They override those of keysSecret,
  # so they must give access to the key store too.
  secret: ""

# The Secrets with the credentials are named PREFIX-api, PREFIX-coordinator, PREFIX-ledger and PREFIX-worker.
# The last needs a certificate for every worker pod that may ever run: see docs/kubernetes.md.
credentialsPrefix: tutti

# More rollups on the same fleet: each one's name, and its flags for `tutti queue add`. Its keys are in the key store's
# folder of that name. For example: [{ name: inkwell, cadence: 90, deadline: 60 }, { name: archive, background: true }]
queues: []

workers:
  # How many workers the cluster has when all is well. Autoscaling only adds to them.
  replicas: 512
  # A worker's budget in MiB. Keep the pod's limit about a quarter above it.
  memory: 3200
  threads: 1
  resources:
    requests: { cpu: 1, memory: 4Gi }
    limits: { memory: 4Gi }
  # The key cache. It is safe to lose. To change any disk of a running release, see docs/kubernetes.md.
  disk: { size: 10Gi, storageClass: "" }
  # How many may be evicted at once. Keep it below the number of spare workers.
  maxUnavailable: 5%
  # A worker listens on nothing, so it counts as ready once it has had this long to load its keys.
  minReadySeconds: 30
  autoscaling:
    # Needs the external metric tutti_workers_for_cadence: see docs/kubernetes.md.
    # Adds workers when the cadence needs them. Off, since it takes a metrics adapter and spare certificates. Turn it
    # on, with those in place, if the load varies. The gain was not measured. No journal entry covers the switch;
    # journal/credentials.md says why the certificates come first.
    enabled: false
    # Each needs a certificate in the Secret beforehand.
    maxReplicas: 1024
    # The share of the workers that the cadence should take. The rest are spares.
    targetPercent: 85
  # An account of your own, for web identity in place of keysSecret. It must not give access to the archive.
  serviceAccountName: ""
  extraArgs: []
  nodeSelector: {}
  tolerations: []

coordinators:
  replicas: 3
  # How often a batch is expected, in seconds, in each queue that has no cadence of its own.
  cadence: 90
  # More names for the API's certificate, such as a load balancer's.
  apiNames: []
  serviceType: ClusterIP
  resources:
    requests: { cpu: 4, memory: 8Gi }
  # For the high-water mark, by which a ledger that has gone back is noticed.
  disk: { size: 1Gi, storageClass: "" }
  # An account of your own, for web identity in place of keysSecret and archive.secret.
  serviceAccountName: ""
  extraArgs: []
  nodeSelector: {}
  tolerations: []

ledger:
  # 3 or 5, each on a node of its own. Five go on working if one is dead and another restarts. Never change it on a
  # ledger that exists: see docs/ledger.md.
  members: 3
  # A member keeps to 1 GiB, unless --memory-mib is in extraArgs: see docs/ledger.md.
  resources:
    requests: { cpu: 1, memory: 2Gi }
  # It must sync quickly.
  disk: { size: 20Gi, storageClass: "" }
  extraArgs: []
  nodeSelector: {}
  tolerations: []

networkPolicy:
  enabled: true
  # Who may reach the API and /metrics, as a NetworkPolicy's `from`. Empty means anyone.
  apiFrom: []
