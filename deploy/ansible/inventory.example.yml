# Every machine must be able to resolve the coordinators' names as they are written here.
all:
  vars:
    # On the machine that runs Ansible: what `cargo xtask dist` and `tutti setup` made.
    tutti_package: /srv/tutti/tutti_0.2.0_amd64.deb
    tutti_credentials: /srv/tutti/quillmark/credentials
    tutti_keys: http://keys.internal:8000

    # The ledger's archive: in S3, or a folder that all the coordinators have mounted. It is as secret as the batches.
    # The cluster stops while it is down, so it must outlast a zone. Or write `members`, and the coordinators' machines keep it.
    tutti_archive: s3://quillmark-ledger/archive
    # A bucket or a folder that is kept a few seconds behind the ledger. With members, no other copy outlasts those machines.
    # tutti_backup: s3://quillmark-backup/ledger
    # Variables for S3, unless the machines have roles. Keep secrets in ansible-vault. A worker's must not open the archive.
    tutti_coordinator_environment: { AWS_REGION: us-east-1 }
    # tutti_worker_environment: { AWS_REGION: us-east-1 }

    # Any other flags, which can also differ by group or by host.
    tutti_coordinator_settings: { deadline: 60 }
    tutti_worker_settings: { memory: 3200 }

    # More rollups on the same fleet, each with its flags for `tutti queue add`. Its keys are in the store's folder of that name.
    # tutti_queues:
    #   inkwell: { cadence: 90, deadline: 60 }
    #   archive: { background: true }

  children:
    # One, three or five. Each keeps a mirror of the ledger, whose number is its place in this list: never reorder them.
    coordinators:
      hosts:
        coordinator-0:
        coordinator-1:
        coordinator-2:

    # Workers of one rack are restarted together, and do not stand in for each other. By default each is its own rack.
    # Each key has a holder in every zone. Leave tutti_zone out if the fleet is in one place.
    workers:
      hosts:
        worker-a[01:32]: { tutti_rack: a, tutti_zone: east }
        worker-b[01:32]: { tutti_rack: b, tutti_zone: east }
        worker-c[01:32]: { tutti_rack: c, tutti_zone: west }
        worker-d[01:32]: { tutti_rack: d, tutti_zone: west }
