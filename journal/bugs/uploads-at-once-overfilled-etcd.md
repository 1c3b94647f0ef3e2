# Uploads that came at once overfilled etcd, and nobody could lead again

**How it showed.** With `--quota-mib 16`, 16 uploads of 3 MB came at once, and etcd raised its no-space alarm. The leader was killed just then. No batch
had been saved, yet every request got 503 from then on. With no kill, all 16 were refused, though two had room.

**Cause.** Each upload checked only that its own body fitted. Only a leader may delete the chunks of unfinished uploads, and a full etcd refuses the write that makes one.
Two more ways led there. A guard's figure of free space replaced the coordinator's own, though it might be older than the latest chunks. And one heartbeat
that got no answer in a full store ended the term, since the refusals that followed left it in doubt.

**Fix.** The bodies that are on their way must fit together. A figure of free space is lessened by the chunks written since the one before. A heartbeat
that is refused for lack of space checks the seat instead, whatever became of its earlier tries.

A store that is over its quota for another reason, such as a lowered `--quota-mib`, still elects nobody until that is raised. To delete chunks without
the seat would risk a body that a live leader is about to acknowledge.

**Test.** `uploads_that_come_at_once_do_not_overfill_the_store`, `a_late_report_of_free_space_does_not_overfill_the_store` and
`a_late_heartbeat_does_not_end_a_term_in_a_full_store`, in the ledger's `room.rs`.

**Cost.** A chunk may count twice for a few seconds, so a ledger that is nearly full refuses a batch a little sooner.

**Found by** testing the fix for the guard's fault tests.
