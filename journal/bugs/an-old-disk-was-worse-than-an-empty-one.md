# An old disk was far worse than an empty one

**Who found it.** An independent test of the cluster after years of service.

**How it showed.** A lone coordinator with a disk of two months saved nothing for 273 s, against 5 s with an empty disk. One stale mirror of three made a takeover last 18 s. The stale coordinator also said that the archive stayed behind.

**Cause.** To learn whether an old entry is on the chain, each survey read the indexes down to that entry, one after another, and forgot the answer. The warning looked only for a slot, which the archive had packed.

**Fix.** The walk begins at [a landmark](../ledger-age.md#whether-an-old-entry-is-on-the-chain), from the cache or from an earlier walk, and reads 64 indexes at once. The warning looks for the pack too.

**Cost.** An old disk still reads each missed index twice: to see that its own log was kept, and to fill its cache.

**Test.** `an_old_disk_delays_a_start_little_more_than_an_empty_one_and_blames_no_archive`, and `a_mirror_that_stays_far_behind_slows_no_takeover`.
