# A client's batch could pass for the header of a member's database

**How it showed.** A client sent well-framed batches whose bytes looked like bbolt's header, for pages of 16 KiB. A member was killed while one lay at that
place in its file. Its guard said "a page lies past its end", replaced the sound copy, and told the operator to test the machine. Nothing was lost.
It took a batch that was made for the purpose, and luck in where etcd put it. With such bytes written by hand into an
unused page of each running member, all three were called damaged.

**Cause.** A database's second header lies one page in. The guard did not know the page size, so it looked at 4, 16 and 64 KiB, and believed the latest whole header
of all. With pages of 4 KiB, the last two places can hold a batch. [Each scrub](misfiled-record-was-copied.md) reads the file in the same way.

**Fix.** The first whole header gives the page size, and only the two headers for that size count.

**Test.** `a_batch_that_looks_like_a_header_for_larger_pages_is_no_flaw`, in the guard's `disk/database.rs`. It fails without the fix.

**Cost.** None.

**Found by** testing the fix for a running member's damaged file.
