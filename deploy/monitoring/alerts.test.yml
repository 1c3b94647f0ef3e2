# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s

tests:
  - name: a healthy leader and its standby raise nothing, nor does a quick failover
    interval: 10s
    input_series:
      - { series: 'up{job="tutti", instance="a"}', values: "1x200" }
      - { series: 'tutti_leading{job="tutti", instance="a"}', values: "1x99 0x100" }
      - { series: 'tutti_leading{job="tutti", instance="b"}', values: "0x100 1x99" }
      - { series: 'tutti_admitting{job="tutti", queue="default", instance="a"}', values: "1x99 stale" }
      - { series: 'tutti_admitting{job="tutti", queue="default", instance="b"}', values: "_x100 1x99" }
      - { series: 'tutti_deadline_seconds{job="tutti", queue="default", instance="a"}', values: "60x200" }
      - { series: 'tutti_oldest_batch_age_seconds{job="tutti", queue="default", instance="a"}', values: "30x200" }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 30m, exp_samples: [] }

  - name: too few workers make batches late and refused
    interval: 1m
    input_series:
      - { series: 'tutti_leading{job="tutti"}', values: "1x30" }
      - { series: 'tutti_admitting{job="tutti", queue="default"}', values: "1 0x30" }
      - { series: 'tutti_workers{job="tutti", state="alive"}', values: "512 300x30" }
      - { series: 'tutti_workers{job="tutti", state="expected"}', values: "512x30" }
      - { series: 'tutti_deadline_seconds{job="tutti", queue="default"}', values: "60x30" }
      - { series: 'tutti_oldest_batch_age_seconds{job="tutti", queue="default"}', values: "0+60x30" }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="TuttiBatchLate"}', value: 1 }
          - { labels: '{alertname="TuttiRefusingBatches"}', value: 1 }
          - { labels: '{alertname="TuttiWorkersMissing"}', value: 1 }

  - name: a fleet is judged by the workers that are wanted, and by its largest batches
    interval: 1m
    input_series:
      - { series: 'tutti_workers{job="tutti", state="expected"}', values: "128x120" }
      - { series: 'tutti_workers_wanted{job="tutti"}', values: "40x30 120x30 160x60" }
      - { series: 'tutti_workers{job="tutti", state="alive"}', values: "40x60 128x60" }
      - { series: 'tutti_admitting{job="tutti", queue="default"}', values: "1x120" }
      - { series: 'tutti_admitting_full{job="tutti", queue="default"}', values: "1x35 0x25 1x60" }
    promql_expr_test:
      - { expr: "count(ALERTS)", eval_time: 30m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 55m
        exp_samples:
          - { labels: '{alertname="TuttiRefusingBatches"}', value: 1 }
          - { labels: '{alertname="TuttiWorkersMissing"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples: [{ labels: '{alertname="TuttiFleetTooSmall"}', value: 1 }]

  - name: a ledger member that stays down pages, and one that restarts does not
    interval: 1m
    input_series:
      - { series: 'tutti_ledger_members_down{job="tutti"}', values: "0 1x2 0x5 1x10" }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 10m, exp_samples: [] }
      - expr: count by (severity) (ALERTS{alertstate="firing"})
        eval_time: 17m
        exp_samples: [{ labels: '{severity="page"}', value: 1 }]

  - name: each queue is held to its own deadline, and a background queue to none
    interval: 1m
    input_series:
      - { series: 'tutti_deadline_seconds{job="tutti", queue="quick"}', values: "10x30" }
      - { series: 'tutti_deadline_seconds{job="tutti", queue="slow"}', values: "600x30" }
      - { series: 'tutti_deadline_seconds{job="tutti", queue="background"}', values: "+Inf+0x30" }
      - { series: 'tutti_oldest_batch_age_seconds{job="tutti", queue="quick"}', values: "20x30" }
      - { series: 'tutti_oldest_batch_age_seconds{job="tutti", queue="slow"}', values: "300x30" }
      - { series: 'tutti_oldest_batch_age_seconds{job="tutti", queue="background"}', values: "9000x30" }
      - { series: 'tutti_deadlines_missed_total{job="tutti", queue="quick"}', values: "0+1x30" }
      - { series: 'tutti_deadlines_missed_total{job="tutti", queue="slow"}', values: "0x30" }
      - { series: 'tutti_admitting{job="tutti", queue="quick"}', values: "1x30" }
      - { series: 'tutti_admitting{job="tutti", queue="slow"}', values: "0x30" }
    promql_expr_test:
      - expr: count by (alertname, queue) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="TuttiBatchLate", queue="quick"}', value: 1 }
          - { labels: '{alertname="TuttiDeadlineMissed", queue="quick"}', value: 1 }
          - { labels: '{alertname="TuttiRefusingBatches", queue="slow"}', value: 1 }

  # Every wait is 91 s under a deadline of 180 s in `roomy`, and 299 s under 300 s in `tight`.
  - name: a wait is judged by its deadline, and not by its bucket
    interval: 1m
    input_series:
      - { series: 'tutti_deadline_seconds{job="tutti", queue="roomy"}', values: "180x30" }
      - { series: 'tutti_batch_wait_from_seal_seconds_bucket{job="tutti", queue="roomy", le="90"}', values: "0x30" }
      - { series: 'tutti_batch_wait_from_seal_seconds_bucket{job="tutti", queue="roomy", le="180"}', values: "0+1x30" }
      - { series: 'tutti_batch_wait_from_seal_seconds_bucket{job="tutti", queue="roomy", le="+Inf"}', values: "0+1x30" }
      - { series: 'tutti_outcomes_total{job="tutti", queue="roomy", state="published"}', values: "0+1x30" }
      - { series: 'tutti_proofs_near_deadline_total{job="tutti", queue="roomy"}', values: "0x30" }
      - { series: 'tutti_deadline_seconds{job="tutti", queue="tight"}', values: "300x30" }
      - { series: 'tutti_batch_wait_from_seal_seconds_bucket{job="tutti", queue="tight", le="180"}', values: "0x30" }
      - { series: 'tutti_batch_wait_from_seal_seconds_bucket{job="tutti", queue="tight", le="+Inf"}', values: "0+1x30" }
      - { series: 'tutti_outcomes_total{job="tutti", queue="tight", state="published"}', values: "0+1x30" }
      - { series: 'tutti_proofs_near_deadline_total{job="tutti", queue="tight"}', values: "0+1x30" }
    promql_expr_test:
      - expr: count by (queue) (ALERTS{alertname="TuttiWaitNearDeadline", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{queue="tight"}', value: 1 }]

  - name: more than one proof in a hundred must be near the deadline
    interval: 1m
    input_series:
      - { series: 'tutti_outcomes_total{job="tutti", queue="rarely", state="published"}', values: "0+110x30" }
      - { series: 'tutti_proofs_near_deadline_total{job="tutti", queue="rarely"}', values: "0+1x30" }
      - { series: 'tutti_outcomes_total{job="tutti", queue="often", state="published"}', values: "0+90x30" }
      - { series: 'tutti_proofs_near_deadline_total{job="tutti", queue="often"}', values: "0+1x30" }
    promql_expr_test:
      - expr: count by (queue) (ALERTS{alertname="TuttiWaitNearDeadline", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{queue="often"}', value: 1 }]

  - name: a lone coordinator that keeps restarting is noticed, though it is in its first term at every scrape
    interval: 1m
    input_series:
      - { series: 'tutti_terms_total{job="tutti", instance="looping"}', values: "1x30" }
      - { series: 'tutti_start_timestamp_seconds{job="tutti", instance="looping"}', values: "0+60x30" }
      - { series: 'tutti_start_timestamp_seconds{job="tutti", instance="upgraded"}', values: "0x10 600x20" }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="TuttiCoordinatorRestarting", instance="looping"}', value: 1 }]

  - name: with every coordinator down there are no metrics, and still an alert
    interval: 1m
    input_series:
      - { series: 'up{job="tutti", instance="a"}', values: "1 0x10" }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="TuttiNoLeader"}', value: 1 }
          - { labels: '{alertname="TuttiCoordinatorDown"}', value: 1 }

  - name: a scraper that is not shown the queues is noticed
    interval: 1m
    input_series:
      - { series: 'tutti_queues_withheld{job="tutti", instance="a"}', values: "0x5 1x5" }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="TuttiQueuesUnwatched"})', eval_time: 4m, exp_samples: [] }
      - { expr: 'count(ALERTS{alertname="TuttiQueuesUnwatched"})', eval_time: 9m, exp_samples: [{ labels: "{}", value: 1 }] }

  - name: a failed batch is noticed, for a while
    interval: 1m
    input_series:
      - { series: 'tutti_outcomes_total{job="tutti", queue="default", state="failed"}', values: "0x20 1x40" }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="TuttiBatchFailed"})', eval_time: 25m, exp_samples: [{ labels: "{}", value: 1 }] }
      - { expr: 'count(ALERTS{alertname="TuttiBatchFailed"})', eval_time: 55m, exp_samples: [] }

  - name: a halt pages at once, though only one coordinator has seen it
    interval: 1m
    input_series:
      - { series: 'tutti_ledger_halted{job="tutti", instance="a"}', values: "0x4 1x5" }
      - { series: 'tutti_ledger_halted{job="tutti", instance="b"}', values: "0x10" }
    promql_expr_test:
      - { expr: "count(ALERTS)", eval_time: 4m, exp_samples: [] }
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="TuttiLedgerHalted", severity="page"}', value: 1 }]

  - name: a coordinator that stays without the archive is named, and a short silence is not
    interval: 1m
    input_series:
      - { series: 'tutti_archive_silence_seconds{job="tutti", instance="a"}', values: "0 45 0x8 30+60x10" }
      - { series: 'tutti_archive_silence_seconds{job="tutti", instance="b"}', values: "0.5x20" }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 10m, exp_samples: [] }
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples: [{ labels: '{alertname="TuttiArchiveDown", instance="a"}', value: 1 }]

  - name: a mirror that stays down pages, and one that restarts does not
    interval: 1m
    input_series:
      - { series: 'tutti_mirrors_down{job="tutti", instance="a"}', values: "0 1x2 0x5 1x10" }
      - { series: 'tutti_mirrors_down{job="tutti", instance="b"}', values: "0x20" }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 10m, exp_samples: [] }
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 17m
        exp_samples: [{ labels: '{alertname="TuttiMirrorDown", severity="page"}', value: 1 }]

  - name: a warning of the ledger's that stays is noticed, and one that soon passes is not
    interval: 1m
    input_series:
      - { series: 'tutti_ledger_warnings{job="tutti", instance="leader"}', values: "0x20" }
      - { series: 'tutti_ledger_warnings{job="tutti", instance="standby"}', values: "0 1x2 0x5 2x10" }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 10m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 17m
        exp_samples: [{ labels: '{alertname="TuttiLedgerWarning"}', value: 1 }]

  - name: a ledger is noticed from 70% full
    interval: 1m
    input_series:
      - { series: 'tutti_ledger_fill_ratio{job="tutti", instance="leader"}', values: "0.69x10 0.7x10" }
      - { series: 'tutti_ledger_fill_ratio{job="tutti", instance="standby"}', values: "0x21" }
    promql_expr_test:
      - { expr: "count(ALERTS)", eval_time: 10m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples: [{ labels: '{alertname="TuttiLedgerFilling"}', value: 1 }]

  - name: a backup that is stuck, down and restarted by turns is noticed, and is not taken for a coordinator
    interval: 1m
    input_series:
      - { series: 'up{job="ledger-backup", instance="a"}', values: "1x19 0x3 1x10" }
      - { series: 'tutti_backup_age_seconds{job="ledger-backup", instance="a"}', values: "1x15 61+60x3 stale _x3 Inf+0x10" }
    promql_expr_test:
      - { expr: "count(ALERTS)", eval_time: 15m, exp_samples: [] }
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 28m
        exp_samples: [{ labels: '{alertname="TuttiBackupBehind"}', value: 1 }]

  - name: certificates are noticed 90 days before they expire
    interval: 1m
    input_series:
      - { series: 'tutti_authority_expiry_timestamp_seconds{job="tutti", authority="ledger"}', values: "7776600x30" }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="TuttiCertificatesExpiring"})', eval_time: 5m, exp_samples: [] }
      - { expr: 'count(ALERTS{alertname="TuttiCertificatesExpiring"})', eval_time: 15m, exp_samples: [{ labels: "{}", value: 1 }] }

  - name: a busy queue whose batches stop is noticed, and a quiet or a background queue is not
    interval: 1m
    input_series:
      - { series: 'tutti_batches_accepted_total{job="tutti", queue="busy"}', values: "0+1x60 60x120" }
      - { series: 'tutti_batches_accepted_total{job="tutti", queue="quiet"}', values: "0x30 1x150" }
      - { series: 'tutti_batches_accepted_total{job="tutti", queue="background"}', values: "0+1x60 60x120" }
      - { series: 'tutti_deadline_seconds{job="tutti", queue="busy"}', values: "60x180" }
      - { series: 'tutti_deadline_seconds{job="tutti", queue="quiet"}', values: "60x180" }
      - { series: 'tutti_deadline_seconds{job="tutti", queue="background"}', values: "Inf+0x180" }
    promql_expr_test:
      - { expr: "count(ALERTS)", eval_time: 70m, exp_samples: [] }
      - expr: count by (alertname, queue) (ALERTS)
        eval_time: 170m
        exp_samples: [{ labels: '{alertname="TuttiBatchesStopped", queue="busy"}', value: 1 }]

  - name: settlement that falls behind is noticed, and the wait for confirmations is not
    interval: 1m
    input_series:
      - { series: 'tutti_settler_proven_batch{job="settler", queue="default"}', values: "3+1x60" }
      - { series: 'tutti_settler_confirmed_batch{job="settler", queue="default"}', values: "0+1x30 30x30" }
    promql_expr_test:
      - { expr: "count(ALERTS)", eval_time: 40m, exp_samples: [] }
      - { expr: 'count(ALERTS{alertname="TuttiSettlementLagging"})', eval_time: 45m, exp_samples: [{ labels: "{}", value: 1 }] }

  - name: a settler that is down and failing by turns is noticed, and is not taken for a coordinator
    interval: 1m
    input_series:
      - { series: 'up{job="settler", instance="a"}', values: "1x15 0x6 1x10" }
      - { series: 'tutti_settler_failing{job="settler", instance="a", queue="default"}', values: "0x15 stale _x6 1x10" }
    promql_expr_test:
      - { expr: "count(ALERTS)", eval_time: 15m, exp_samples: [] }
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 28m
        exp_samples: [{ labels: '{alertname="TuttiSettlerFailing"}', value: 1 }]

  - name: a request that is an hour old is noticed, and an empty queue of requests is not
    interval: 1m
    input_series:
      - { series: 'tutti_settler_oldest_request_time_seconds{job="settler", queue="late"}', values: "0x9 600x70 0x10" }
      - { series: 'tutti_settler_oldest_request_time_seconds{job="settler", queue="empty"}', values: "0x90" }
    promql_expr_test:
      - { expr: "count(ALERTS)", eval_time: 70m, exp_samples: [] }
      - expr: count by (alertname, queue) (ALERTS)
        eval_time: 71m
        exp_samples: [{ labels: '{alertname="TuttiRequestWaiting", queue="late"}', value: 1 }]
      - { expr: "count(ALERTS)", eval_time: 85m, exp_samples: [] }
