# One slow batch made an idle cluster refuse all others for 15 minutes

## How it showed

One worker of six was dead, and the cadence was twice the calm wait. After one batch at a third of the speed, the cluster refused
every batch for ten cadences.

## Cause

One proof was enough to decide the fleet's speed, and only another proof could correct it.

## Fix

Admission goes by the quicker of the last two proofs, and one batch is tried once a queue has been empty for half a cadence. A
cluster with fewer than `--workers-needed` still refuses all. See
[the design](../admission.md#a-cluster-must-be-able-to-measure-itself-again).

## Test

`crates/simulator/tests/admission.rs`: `one_slow_batch_has_no_other_refused`,
`a_slow_cluster_refuses_but_is_tried_within_a_cadence_and_one_quick_batch_clears_it` and
`a_fleet_that_stays_too_small_refuses_and_its_backlog_stays_short`.

## Cost

A fleet that really is too slow saves a trial batch now and then, which is late.
