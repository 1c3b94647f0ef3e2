# A running settler never saw that a lost batch had got its proof back

**Who found it.** An independent test of the settler.

**How it showed.** A second restore brought two lost proofs back. The settler went on saying that they were lost, and advised a rewind, until it was restarted.

**Cause.** The settler read each outcome once. Its follower notices a change only of the last outcome that it has read.

**Fix.** While an unconfirmed batch is lost, each read of the queue also reads one page of the lost ids, in turn. If one has an outcome again, the settler reads the queue anew.
At first a failure of that look failed the whole read. A second independent test stopped the settler so, in an outage of the archive. The look now gets 2 s, and may fail.

**Cost.** One more request for each read, until a later batch is confirmed.

**Test.** `a_lost_batch_that_returns` and `a_lost_batch_that_cannot_be_read_again`, in the settler's `each_batch_settles_once_whatever_happens`.
