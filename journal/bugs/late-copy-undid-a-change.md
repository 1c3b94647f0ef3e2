# A late copy of an operator's command undid a later one

**How it showed.** The link to one coordinator of three was slow. `tutti queue set --keep-outcomes 1` succeeded through another, and so did its correction to
1000. Then the first copy arrived, and outcomes were pruned for good. A late `queue remove` took out a queue that had been added again.

**Cause.** The client hedges every request, and cannot call a copy back. These changes are safe to repeat only until the next one.

**Fix.** Changes to a queue or its keys, and drains, carry a *ticket* in the header `Tutti-Ticket`. It names the term, and how many changes the queue has had
in it. The leader compares it under a lock, just before the write, and answers any other with 412 and the right one. Each attempt first sends a ticket that is never
right. So a change is made only with a ticket that a waiting client has fetched, and each confirmed change puts all earlier tickets out of date.

| Other fix | Trouble |
|---|---|
| Do not hedge changes | a copy that has timed out can arrive late too |
| The leader remembers each request's id | the next leader does not |
| A deadline in the request | rests on two clocks |
| A version in the queue's record | a new format, and a change that changes nothing would have to be written |

**Test.** `a_late_copy_of_a_change_does_not_undo_the_next_change`, in `end_to_end/forwarding.rs`.

**Cost.** Each such command takes one more round trip. A request without the header is carried out whenever it arrives, as before.
