# Behind a narrow link to the archive, no large batch was saved

**Who found it.** An independent test of the core.

**How it showed.** With 16 Mbit/s to a sound bucket, every upload of 23 MB got 503, and ended the term.

**Cause.** Each part got the time that 1 MiB needs at 1 MB/s, but 16 parts of each upload shared the link. All timed out together, twice. Writes of states, and the reads that check a body, had the same limit.

**Fix.** Such a call gets time for all the bytes that are under way (`archive/link.rs`). That extra time lasts only while a small write gets through each second.
A first fix went by the probes, which only read, so a frozen file system held every save for 43 s. Fewer parts at once would have slowed every wide link.

**Cost.** One small write a second while the link is full. If only large writes hang, the archive counts as down after about 40 s of a large upload, not 10 s, and later still beside other large uploads.

**Test.** `large_bodies_share_a_narrow_link_and_still_fail_soon_on_a_dead_one`.
