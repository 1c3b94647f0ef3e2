# A member's new disk missed a blob that was on its way into the log

**Found by** a review of the members' design.

**How it showed.** In the simulation, the only follower with a pushed blob lost its disk and rejoined. The leader's file was then damaged, within the same write. The write succeeded, and the object read as damaged.

**Cause.** A start check fetches only the blobs that the log names, and a follower goes on without a blob that nobody has.

**Fix.** The leader keeps a blob's bytes in memory until its entry is committed, and gives those out if its file is bad.

**Test.** `a_blob_outlasts_a_replaced_disk_and_then_damage_on_the_leaders_within_one_write`.

**Cost.** None: the request held those bytes already.
