# The settler settled a branch that a saved batch was about to abandon

## Who found it
An independent test of the settler's withdrawals found the case of a restore. A reading of its fix found the rest.

## How it showed
Batch 3 rewound behind batch 2, and had no proof: it was new, or a restore had taken it back to waiting. A settler that had never read that proof settled batch 2, which cannot be undone.

## Cause
The settler read only outcomes, and the API did not say that a waiting batch may rewind.

## Fix
`GET /v1/batches/ID` gives `"rewinds": true` for such a batch. The settler reads the waiting batches in each turn. While one may rewind, it sends nothing, and withdraws what it has sent.

The field first repeated what the client had asked for. An independent test showed two faults in that. A client that guards every batch with `--rewind-from` got almost nothing settled, and an id that a restore
had lost behind a waiting batch counted as harmless. So a batch that goes on from the chain's end does not count, and a lost one does.
A second test showed that this end must be that of the last waiting batch which is not cancelled.

The ledger has only a digest of where that batch starts, so the settler cannot tell which proofs it will keep. Waiting at each start for every saved batch would need no field, but a fleet that is down would then hold back sound proofs.

## Cost
A turn makes one more request, and one for each waiting batch. A read of a waiting batch reads one more record. A rewind delays settlement until its outcome, and may cost a withdrawal for each transaction in flight.

## Test
`behind_a_rewind_that_waits` in `settler/tests/chain/unseen.rs`, `a_lost_id_behind_a_waiting_batch_may_have_rewound` and `a_batch_that_waits_shows_whether_it_may_rewind`.

## Beside coordinators of the earlier release

An independent test ran this settler against `55409c0c`, with a rewind and no `--hold-after`. The abandoned batch was settled, as that release's own settler would have done. Such a coordinator has no `rewinds`, and its answer looks just like that for a harmless batch.
The manual's steps, with `--hold-after`, were safe, but it promised the look for a waiting rewind without that condition. It now gives the condition. No code changed: to wait for every saved batch was rejected above.
