# A chained `POST` is saved only where it fits

**The problem.** A `POST` is held up, at a paused standby or on a slow link. The client sends its next batch without waiting for an answer. That batch got the next id, and failed
for breaking the chain, though it was valid. [No leader can know the order of the two requests](bugs/ids-out-of-order.md). But chained batches carry their own order: each starts where the one before it ends.

| Option | The valid batch | What it breaks |
|---|---|---|
| Hold a batch that does not follow the last saved one, then save it | fails if the delay outlasts the hold | nothing |
| Hold it, then answer 503 if its predecessor may be held up, and otherwise save it | [failed in three ways](bugs/post-overtook-in-three-ways.md) | While a coordinator is down, a batch that fits nowhere gets no final answer |
| Always answer 503 | never fails | A replay is repeated for ever |
| Answer 409 at once | never fails | Overlapping `POST`s that worked are refused |
| **Hold it, then answer 429 for a while, and then 409** | never fails | A replay, a skip or a failed batch's child gets no id and no outcome, unless it names its id |

The second was built first, since it changed no answer. It guessed from silences and from the times at which uploads began, and each wrong guess failed a valid batch. A hedged copy began later than the batch that followed it. A reset upload
was nowhere to be seen. A failed batch's end counted as known while that batch was being sent again. The last option replaced it, and the others were judged by reading.

**Where a batch fits.** It rewinds, or it starts where the chain will end if every waiting batch is proven that is not cancelled and keeps the chain. That is a function of the ledger's state alone.
A correction of a batch that still waits does not fit until that batch has failed, and gets 429 until then. To take it at once would also take a batch that has been overtaken by one from the same start.

**Times choose only between true answers.** Both 429 and 409 mean that nothing was saved. The hold of 2 s spares most overlapping batches a repeat. The 409 comes after 5 s, as for a named id. It waits
while a waiting batch has the same start, while an upload of stated length is open that began within 30 s, and for 30 s while a coordinator is silent or [a pipe is open](bugs/repeated-post-got-409-beside-a-pipe.md). The times count from that body's first seal. The answer is 429 and not 503, since a client stays in doubt after a 503.
A held batch keeps its place in its coordinator's line, so a predecessor that ends there later waits out the hold.

**What went.** A coordinator that stops no longer announces that, and exits 250 ms sooner. The first version of this rule had [seven flaws](bugs/post-guard-refused-too-much.md).

**It is in the coordinator, not the scheduler,** since it goes by the ledger's state. So the simulator does not run it. The fault harness sends a batch that is refused in this way again under the next id, so its load still has such failures.

**What is left.** With no proof and no waiting batch, any start may be the genesis. Such a batch gives way to its parent, and to an earlier upload of stated length whose end is not known yet, but overtakes one that the leader has not heard of, which is then refused.
Only a genesis that the cluster is told would cure that.

**Tests.** The last ten in `end_to_end/order.rs`, and `a_chained_post_overtakes_none_that_ended_before_it`.
