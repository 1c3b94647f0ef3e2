# The settler waited for old outcomes, and for a hung folder

**Who found it.** An independent test of the settler and the clients.

**How it showed.** A restarted settler settled nothing while one old file of the archive was out of reach. With a read of blobs that hung, the settler and its metrics stood still, with no warning.

**Cause.** Each start read the queue from its first outcome. The read of blobs had no time limit, and the metrics change only after a turn. Every other wait in a turn has a limit.

**Fix.** The settler reads from the last confirmed batch on. A read of blobs is given up after 5 s, and tried again. Its thread cannot be stopped, so at most 16 may hang.
With only one, a folder that was mounted afresh would never be read again.

**Cost.** A folder must deliver a batch's blobs, at most 768 KiB, within 5 s.

**Test.** `old_outcomes_out_of_reach` and `hung_blobs`, in `settler/tests/chain/stalls.rs`.
