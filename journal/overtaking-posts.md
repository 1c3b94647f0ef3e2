# A chained `POST` waits for the batch that it follows

**The problem.** A `POST` ends at a standby, which is then paused. The client sends its next batch to the leader without waiting for an answer. That batch got the next id, and failed
for breaking the chain, though it was valid. [No leader can know the order of the two requests](bugs/ids-out-of-order.md). But chained batches carry their own order: each starts where the one before it ends.

| Option | The valid batch | What it breaks |
|---|---|---|
| Hold a batch that does not follow the last saved one, then refuse it with 409 | never fails, but its client must handle a new final answer | Promise 18 and the manual say that a replay, a skip and the children of a failed batch are saved, and fail. A correction, which starts at the last proof, would be refused too. A 409 to a `POST` has meant a wrong `rewind-from` |
| Hold it, then save it as before | fails if the pause outlasts the hold | nothing |
| **Hold it, then answer 503 if its predecessor may be held up, and otherwise save it** | is proven, however long the pause | While a coordinator is down, a batch that fits nowhere gets 503 instead of an id and a failure |

The third was chosen. The first two were judged by reading, and not built. Every client already repeats a request after 503, so a program needs no change to get its proof.
A batch that is refused would have failed if it had been saved, so no outage of one coordinator keeps a proof back.

**Which batches are held.** Only those that name no id, do not rewind, and start at a state that the queue does not know. It knows the last proof's end, and both ends of each waiting batch and of the last saved one.
The last saved batch counts even once it has failed. Otherwise a sender that is one batch ahead would get 503 for as long as a coordinator is down, and might never read the failure.

**What may hold a predecessor up.** A coordinator that was silent for 1 s at any time in the hold, or an upload of stated length that began earlier and has not been saved yet, as on a slow link from a standby.
The oldest upload waits for no other, so several batches that fit nowhere cannot refuse each other for ever.

A first version counted every silent coordinator and every open upload. But a planned restart must refuse nothing, not even a replay, and a batch may fill for minutes.
So a coordinator that is asked to stop says so in its last heartbeats, which delays its exit by 250 ms, and an upload of no stated length does not count.

**The hold is 2 s,** and not the 5 s of a named id. A client that gives up after 5 s and sends again would otherwise never get an answer. A lone coordinator holds nothing unless an earlier upload is open.
A held batch keeps its place in its coordinator's line, so the order of uploads that end at one coordinator is unchanged.

**It is in the coordinator, not the scheduler,** since it goes by the ledger's index and by the other coordinators' heartbeats. So the simulator does not run it.

**What is left.** With no proof and no waiting batch, any start may be the genesis, so a chain's second batch can still overtake its first. A batch that ends where it starts can be overtaken too, since its successor follows the batch before it just as well.

**Tests.** The last four in `end_to_end/order.rs`, and `a_chained_post_overtakes_none_that_ended_before_it`.
