# A repeat acknowledged a body that only one group had

**Who found it.** An independent test of the fixes of saves and restores.

**How it showed.** The archive lost an upload's body, and took no write of it. The save ended in doubt, and the coordinator then answered the same request with 202, as a repeat. The mirrors were lost, and so was the batch.

**Cause.** A repeat was answered from the entry, if any one copy had the body. But an entry does not show that its save has ended: its leader may have doubted, or died, before the last look at the body.

**Fix.** Each 202 for a repeat passes one function, on whichever coordinator answers. That function lists the body in the archive and on most mirrors, and fills any gap. After 10 s without success the answer is 503.

**Cost.** The repeat of a waiting batch reads the seal, and lists one folder in each copy. It gets 503 while a group lacks the body and takes no write, even if its first save was sound.

**Test.** `crates/ledger/tests/ledger/repeats.rs`, and the case `a_repeat_is_acknowledged_only_once_the_archive_has_the_body`.
