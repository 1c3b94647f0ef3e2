# A standby reports zeros or nothing for the cluster's figures, so the rules take each one's maximum over the coordinators.
# An alert about one queue has its name in the label `queue`, by which it can be routed to that queue's owner.
# `page` means that batches are late or refused now, or that one restart could stop the ledger; `ticket`, that trouble is near.
# Each `runbook_url` is a path in Tutti's repository. docs/operating/monitoring.md says how to point them at your copy.
groups:
  - name: tutti
    rules:
      - alert: TuttiNoLeader
        expr: sum by (job) (tutti_leading) == 0 or max by (job) (up{job=~"tutti.*"}) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No coordinator leads. Check that one runs, then run `tutti ledger status`.
          runbook_url: docs/operating/runbook.md#tuttinoleader

      - alert: TuttiQueuesUnwatched
        expr: max by (job) (tutti_queues_withheld) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No alert about a queue can fire. Give Prometheus a token made with `--role read --all-queues`.
          runbook_url: docs/operating/runbook.md#tuttiqueuesunwatched

      - alert: TuttiBatchLate
        expr: max by (job, queue) (tutti_oldest_batch_age_seconds) > max by (job, queue) (tutti_deadline_seconds)
        labels: { severity: page }
        annotations:
          summary: A batch of {{ $labels.queue }} has waited past the deadline. The dashboard shows what holds it up.
          runbook_url: docs/operating/runbook.md#tuttibatchlate

      - alert: TuttiDeadlineMissed
        expr: sum by (job, queue) (increase(tutti_deadlines_missed_total[15m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: A proof of {{ $labels.queue }} came after its deadline. `tutti queue list` shows who uses the fleet.
          runbook_url: docs/operating/runbook.md#tuttideadlinemissed

      - alert: TuttiRefusingBatches
        expr: max by (job, queue) (tutti_admitting) == 0 or max by (job, queue) (tutti_admitting_full) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: New batches are refused. `tutti status --queue {{ $labels.queue }}` says why.
          runbook_url: docs/operating/runbook.md#tuttirefusingbatches

      - alert: TuttiInsecureKeys
        expr: max by (job, queue) (tutti_insecure_keys) == 1
        labels: { severity: page }
        annotations:
          summary: The queue {{ $labels.queue }} runs on test keys, so anyone can forge its proofs. Make real ones with `tutti setup`.
          runbook_url: docs/operating/runbook.md#tuttiinsecurekeys

      # Only for a queue that has a deadline, and that got 30 batches in some hour of the last day.
      - alert: TuttiBatchesStopped
        expr: >
          sum by (job, queue) (increase(tutti_batches_accepted_total[15m])) == 0
          and max_over_time(sum by (job, queue) (increase(tutti_batches_accepted_total[1h]))[1d:15m]) >= 30
          and max by (job, queue) (tutti_deadline_seconds) < Inf
        labels: { severity: page }
        annotations:
          summary: The queue {{ $labels.queue }} was busy, and has got no batch for 15 minutes. Check its sequencer.
          runbook_url: docs/operating/runbook.md#tuttibatchesstopped

      - alert: TuttiKeysUnopened
        expr: tutti_key_sets_unopened > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: A coordinator cannot open a set of keys of {{ $labels.queue }}, so as the leader it could not prove with them. See its log.
          runbook_url: docs/operating/runbook.md#tuttikeysunopened

      - alert: TuttiWaitNearDeadline
        expr: >
          sum by (job, queue) (increase(tutti_proofs_near_deadline_total[3h]))
          > 0.01 * sum by (job, queue) (increase(tutti_outcomes_total{state="published"}[3h]))
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Over 1% of the proofs of {{ $labels.queue }} took most of the deadline. Look for slow workers, or start more.
          runbook_url: docs/operating/runbook.md#tuttiwaitneardeadline

      - alert: TuttiBatchFailed
        expr: sum by (job, queue) (increase(tutti_outcomes_total{state="failed"}[15m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: A batch was invalid, broke the chain or was cancelled. `tutti outcomes --queue {{ $labels.queue }}` gives the reason.
          runbook_url: docs/operating/runbook.md#tuttibatchfailed

      - alert: TuttiWorkersMissing
        expr: >
          max by (job) (tutti_workers{state="alive"}) < max by (job) (tutti_workers{state="expected"})
          unless max by (job) (tutti_workers{state="alive"}) >= max by (job) (tutti_workers_wanted)
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: Some workers have been gone for a while. The dashboard names them; restart or replace them.
          runbook_url: docs/operating/runbook.md#tuttiworkersmissing

      - alert: TuttiFleetTooSmall
        expr: >
          max by (job) (tutti_workers{state="alive"}) < 0.9 * max by (job) (tutti_workers_wanted)
          and max by (job) (tutti_workers{state="alive"}) >= max by (job) (tutti_workers{state="expected"})
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: The load has outgrown the fleet. Start more workers, or raise the autoscaler's maximum.
          runbook_url: docs/operating/runbook.md#tuttifleettoosmall

      - alert: TuttiWorkerQuarantined
        expr: max by (job) (tutti_workers{state="quarantined"}) > 0
        labels: { severity: ticket }
        annotations:
          summary: A worker gave a wrong reply. The status names the worker. Check the machine, or replace it.
          runbook_url: docs/operating/runbook.md#tuttiworkerquarantined

      - alert: TuttiSlicesWithoutStandIn
        expr: max by (job, queue) (tutti_slices_without_stand_in) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Only one worker holds the key of some slice of {{ $labels.queue }}. Check that workers can reach the key store.
          runbook_url: docs/operating/runbook.md#tuttisliceswithoutstandin

      - alert: TuttiCoordinatorDown
        expr: up{job=~"tutti.*"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down. Restart or replace it."
          runbook_url: docs/operating/runbook.md#tutticoordinatordown

      - alert: TuttiCoordinatorRestarting
        expr: changes(tutti_start_timestamp_seconds[30m]) > 5
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps restarting. Its log says why."
          runbook_url: docs/operating/runbook.md#tutticoordinatorrestarting

      - alert: TuttiLedgerHalted
        expr: max by (job) (tutti_ledger_halted) == 1
        labels: { severity: page }
        annotations:
          summary: The ledger has halted, since its copies lack changes that were confirmed. Keep every disk, and run `tutti ledger status`.
          runbook_url: docs/operating/runbook.md#tuttiledgerhalted

      - alert: TuttiArchiveDown
        expr: tutti_archive_silence_seconds > 60
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive. While no coordinator can, the cluster has stopped. `tutti status` says why."
          runbook_url: docs/operating/runbook.md#tuttiarchivedown

      - alert: TuttiMirrorDown
        expr: max by (job) (tutti_mirrors_down) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: A coordinator's mirror is down, and a cluster of three cannot spare another. Run `tutti ledger status`.
          runbook_url: docs/operating/runbook.md#tuttimirrordown

      - alert: TuttiLedgerMemberDown
        expr: max by (job) (tutti_ledger_members_down) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: A member of the archive is down, and an archive of three cannot spare another. Run `tutti ledger status`.
          runbook_url: docs/operating/runbook.md#tuttiledgermemberdown

      - alert: TuttiLedgerWarning
        expr: max by (job) (tutti_ledger_warnings) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The ledger works, but has met damage, a repair or an archive that lags. `tutti status` says which.
          runbook_url: docs/operating/runbook.md#tuttiledgerwarning

      - alert: TuttiLedgerFilling
        expr: max by (job) (tutti_ledger_fill_ratio) >= 0.7
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: A disk of the ledger's is {{ $value | humanizePercentage }} full, and full disks refuse batches. Give it room.
          runbook_url: docs/operating/runbook.md#tuttiledgerfilling

      - alert: TuttiBackupBehind
        expr: up{job=~"ledger-backup.*"} unless on (job, instance) tutti_backup_age_seconds < 60
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The backup {{ $labels.instance }} is down, or does not keep up with the ledger. Its log says why.
          runbook_url: docs/operating/runbook.md#tuttibackupbehind

      - alert: TuttiLeaderUnsteady
        expr: sum by (job) (increase(tutti_terms_total[30m])) > 5
        labels: { severity: ticket }
        annotations:
          summary: The leader keeps changing. Check the coordinators' load and network, and the ledger's disks.
          runbook_url: docs/operating/runbook.md#tuttileaderunsteady

      - alert: TuttiCertificatesExpiring
        expr: min by (job) (tutti_authority_expiry_timestamp_seconds) - time() < 90 * 86400
        labels: { severity: ticket }
        annotations:
          summary: The certificates expire in {{ $value | humanizeDuration }}. Rotate the authorities, or finish doing so.
          runbook_url: docs/operating/runbook.md#tutticertificatesexpiring

  - name: tutti-settler
    rules:
      # By ids, since a settler's own count of seconds begins again when it restarts.
      - alert: TuttiSettlementLagging
        expr: max by (job, queue) (tutti_settler_confirmed_batch) < max by (job, queue) (tutti_settler_proven_batch offset 15m)
        labels: { severity: page }
        annotations:
          summary: A proof of {{ $labels.queue }} has waited 15 minutes to be confirmed on chain. See the settler's log.
          runbook_url: docs/operating/runbook.md#tuttisettlementlagging

      - alert: TuttiSettlerFailing
        expr: up{job="settler"} unless on (job, instance) tutti_settler_failing == 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: The settler {{ $labels.instance }} is down, or cannot do its work. Its log says why.
          runbook_url: docs/operating/runbook.md#tuttisettlerfailing

      # By the request's own time, so that it fires even if the settler's node has stopped since.
      - alert: TuttiRequestWaiting
        expr: max by (job, queue) (time() - (tutti_settler_oldest_request_time_seconds > 0)) > 3600
        labels: { severity: page }
        annotations:
          summary: A user's request to {{ $labels.queue }} has waited {{ $value | humanizeDuration }}. After 7 days the contract freezes for good.
          runbook_url: docs/operating/runbook.md#tuttirequestwaiting
