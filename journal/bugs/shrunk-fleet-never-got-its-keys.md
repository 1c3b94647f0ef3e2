# A fleet that had shrunk never got some of its keys

**Who found it.** An independent test of the fleet.

**How it showed.** A fleet with a peak of 256 workers went from 24 to 9, where 8 were wanted. 38 keys then had no holder, and none was being fetched. A saved batch got no outcome,
and each new one got 503, "they are being fetched; resubmit in 1 s". In another run one worker was left, full of keys that only large batches use, and it refused every small batch.

**Cause.** For a key with no holder, the leader chose one worker, and only then asked whether that one could make room. Full workers tie, and a fixed hash broke the tie, so the same worker
was chosen for ever while the others kept their spare copies. The same mistake, of looking at only a part of the room, was in two more places: a copy that was still to be fetched was never given up,
and nor was the last copy of a key that the fleet could not use anyway. The simulator missed it because its lost workers always come back before it asks for progress.

**Fix.** The search goes on until it meets a worker that has room, or can give up a spare copy, held or planned. If the fleet has no room for every key, it keeps those of the largest size that fits, among all the sets
that share the SRS. A batch that draining workers can still finish keeps its keys. A batch whose keys cannot fit is told to start more workers, with a hint of 30 s.
Passing the limit on a worker's keys was the other cure. That would fill disks that were sized by the limit. So "enough workers" includes room for the batch's keys, which `workers.wanted` counts.

**Cost.** A fleet with no room for every key may delete last copies of the larger sizes' keys, and fetches them again when it grows. No format changes.

**Test.** The simulator now demands, in every scenario, that some work or some fetch is under way while a saved batch waits and the able workers have room for its keys (`world/progress.rs`).
Without the fix, that check fails `a_saved_batch_is_proven_by_any_fleet_that_has_room_for_its_keys`. The other tests in `crates/simulator/tests/shrinking/` cover the smaller sizes, shared keys, the drain and the hint.
