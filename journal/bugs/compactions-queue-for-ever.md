# An old ledger filled up with deleted bodies, with no fault at all

**How it showed.** A replicated ledger with 350,000 keys and room for 40 bodies was full after some dozens of batches, though each
was published before the next came.

**Cause.** The guard asked etcd for a compaction each second. etcd answers before it does the work, which walks every key, and it
queues such requests without limit. Past about 90,000 keys one takes more than a second, so the queue grew for ever, and a deleted body
was freed ever later.

**Fix.** The guard of etcd's leader asks for the next compaction only when every member that works has finished the earlier ones
(`upkeep.rs`). It asks each member, since a slower follower would have its own queue, and it asks before and not after, so that a new
leader does not add to the old one's queue. Lifting the "no space" alarm has its own loop, and does not wait. A request that is lost is made
again, since a full ledger takes no write that would bring another. No test loses one: it takes an election within that very call.

**Test.** `upkeep::a_compaction_is_asked_for_only_when_the_last_is_done` and `upkeep::compactions_go_on_without_a_member_that_is_paused_or_down`, in the guard's fault tests.

**Cost.** One more small entry in etcd's log for each member, each second. A body is freed up to two compactions after its deletion.
