# A worker whose errors cancelled got a sound worker quarantined

## Who found it

An end-to-end test, once, by chance.

## How it showed

A liar answered each slice with the commitment of the slice before. The sound worker fell silent, the liar redid every slice, and the proof verified. The sound worker was then quarantined.

## Cause

The leader judged every other reply by those in the proof. But a proof vouches only for each commitment's sum over all slices, and the liar's added up to the right sum.

## Fix

Before the last round is combined, the scheduler lists who would be convicted, and by which slices' replies (`rounds/accusations.rs`). If the proof verifies, the combiner checks the opening equation of just those slices.
Replies that fail it, or that share a sum with other slices, convict nobody. The proof is published all the same, since it is right.

To fail the proof, and so have the liar convicted, was rejected: a lone liar would then stall a batch that has its proof.

## Cost

One pairing check for each accusation, and at most four for a worker, only in a batch that has conflicting replies. A wrong reply that comes while the last round is being combined no longer convicts its sender.

## Test

`a_liar_whose_errors_cancel_gets_no_sound_worker_convicted` in the scheduler, and `commitments_whose_errors_cancel_give_a_proof_and_do_not_hold_alone` in the prover.
