# `generate` moved its state on, and then failed to write the batch

**How it showed.** After `tutti generate` met a full disk or a mistyped `--out`, every later batch broke the chain, since it started where
the missing one had ended.

**Cause.** The circuit saved its state and returned the batch, and only then did the command write it.

**Fix.** `Circuits::generate_and_keep` hands the batch over before the state moves. Payments write the undo record, the batch and the state
in that order, as `pack` does. Any other circuit works on a copy of its state.

**Test.** `made_up_payments_do_not_move_on_without_their_batch`.

**Cost.** None. `Circuits::generate_and_keep` takes the place of the method that returned a batch with its blobs.
