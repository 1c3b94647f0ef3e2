# Under a hold, a stuck settler paid for four withdrawals at each new proof

**Who found it.** An independent test of the settler.

**How it showed.** With `--hold-after`, a node that hides its pool, and a sound batch that lacked its blobs, five held proofs cost 20 withdrawals. The manual says that the nonces are used up once.

**Cause.** A free nonce may be a gap, so the settler uses up those in doubt before it fills one. It went by the bound that each new held proof moves on, and the stuck step left a nonce free each time.

**Fix.** It goes by the bound that stays, as [the other use of free nonces](dropped-transaction-outlived-a-hold.md) does. That bound now also moves for each newly abandoned batch, so no rewind is guarded less.
A second independent test found that this took each proof that came during an obstacle for abandoned, as behind a rewind that waits, and so paid for each. Those no longer count.

**Cost.** None.

**Test.** `a_hold_pays_once_though_a_sound_batch_is_stuck` and `proofs_before_a_waiting_rewind_are_paid_for_once`, in the settler's `each_batch_settles_once_whatever_happens`.
