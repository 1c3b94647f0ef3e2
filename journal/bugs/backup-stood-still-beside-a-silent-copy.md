# A following backup stood still while one copy was silent

**Who found it.** An independent check of a record of requests.

**How it showed.** With one coordinator paused, and batches proven in under 2 s, it copied nothing for 218 s.

**Cause.** Each reading waited for the silent copy, so the bodies that waited in it were gone, and the round began again.

**Fix.** A round that begins again asks only the copies that have just answered. Every fourth try also copies the entries, so that proofs do not wait for bodies.

**Cost.** Beside a silent mirror the backup was 6 s behind at worst, in one run.

**Test.** `a_follower_keeps_up_with_quick_batches_while_a_copy_is_silent`.
