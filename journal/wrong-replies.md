# Finding who gave a wrong reply

> **History.** The audit of running products is gone: the final check traces a wrong one like any other reply. The verified
> proof still decides. [docs/scheduling.md](../docs/scheduling.md) has the present design, and [balancing.md](balancing.md)
> the reasons.

The combiner can say which *slice* is wrong. That is not yet a *worker*: after a rescue a slice has several authors,
and the batch itself may be invalid. Two mistakes are ruled out: quarantining a sound worker, and failing a sound batch.

## Options
| | Trouble |
|---|---|
| Quarantine every author of a suspect slice | takes out honest stand-ins; with an invalid batch it takes out everybody in turn |
| Redo the slice elsewhere, and blame the first author if they differ | the second may be the wrong one |
| Ask a third, and take the majority | needs three holders of the key, and a third set of MSMs |
| **Redo it elsewhere, keep what everybody said, and let the verified proof decide** | chosen |

A piece is a pure function of its tag. Once the proof verifies, any reply that had the same tag and other bytes is
proven wrong, and nobody else is touched. That also catches a wrong reply that lost its race and was never used.

## What each verdict costs
| The combiner says | Then | Work redone |
|---|---|---|
| malformed | its sender is convicted at once | that worker's pieces |
| suspect | others redo the slice, and the rounds are replayed | that slice; and all rounds after the first wrong commitment, for every slice |
| the carries do not close | other workers compute each `p_i`, which needs no key and no MSM | 0.8 MSMs a slice, then as above |

The replay needs no code of its own. The proof goes back to round 1, and a round whose challenges come out as before
keeps everything that depended on them. A wrong `[a_i]` is the dear case: it shows only at the end and has spoilt every
challenge, so that batch takes about twice as long. Checking commitments sooner would take an opening in every round.

A batch fails only when the coordinator's own check says so ([checks.md](checks.md)). A refusal orders that check, and
convicts its author if the slice is valid.

A quarantine lasts 30 s, doubles each time up to 16 minutes, and ends when the worker restarts. The worker drops all
that it kept and reads its keys again. A new leader starts with a clean slate.

## What went wrong
- With two workers, a liar and its auditor were doubted equally after each disagreement, so the liar kept the slice
  for ever (seed 3589). The author is now doubted twice as much.
- A worker whose prover gave up was merely passed over, and was asked again in a tight loop (seed 471). Its own word is
  now enough to quarantine it.
- A worker that had refused a slice was barred from auditing it, which left nobody (seeds 8095 and 9514).
- The fault harness restarted a liar as an honest process, and the new process was quarantined for what the old one had
  said of the next batch. Blame now goes to a process, not a name, and a conviction drops that process's replies in
  every open batch. The simulator had missed this because it too kept its liars by name. It now checks it.

## Limits
Naming a broken copy takes the coordinator a witness of every slice, and later outcomes wait for it.
