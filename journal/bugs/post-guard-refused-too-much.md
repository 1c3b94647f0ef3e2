# The rule for chained `POST`s refused too much, and let a failed batch's grandchild be proven

**Who found it.** An independent test of [that rule](../overtaking-posts.md), before any release had it.

| How it showed | Cause | Fix |
|---|---|---|
| A cancelled first batch's child was refused, and its grandchild was proven | Only a saved failure moves the chain's end along | Before the first proof, such a child is saved, and fails |
| A hedged copy got 409 beside the open upload of its parent | A copy that was replaced saw no other upload | Uploads are listed by queue, and copies are told by name |
| Twelve held batches delayed their parent by 24 s | Each hold began after the wait in line | A hold counts from the seal |
| A stale batch got 429 for ever in a busy queue | Any waiting batch counted | Only one with the same start does |
| A batch got 409 while its parent was at a paused standby | Silence no longer counted | It counts for 30 s |
| A body that once got 429 later got 409 at once | It was never forgotten | It is, after 30 s |
| A first batch gave way to its own child | Only the uploads' times were compared | Sealed batches are compared by their states |

**Cost.** While a coordinator is down, a batch that fits nowhere gets its 409 after 30 s.

**Test.** The last four in `end_to_end/order.rs`. The third, fifth and sixth rows were checked on real processes, and have no test of their own.
