# A batch with several endless witnesses kept a small fleet for over 20 minutes

**How it showed.** In the simulator, at the seed 2384 of streams, with checks that crash. Two workers had a batch with six endless slices, which had not failed after half an hour.

**Cause.** A batch fails once *one* slice has crashed in its check, and in a long try on two workers. But whenever the hold lapsed, workers were given all the unbuilt slices,
and began on another. Each such try took the long limit and confirmed nothing, and its crash made a new suspect or raised the limit again.

**Fix.** While a slice has crashed on a worker and in its check, and nobody has built it, no other unbuilt slice is given out (`slices_on_trial`). Nothing has changed in what fails a batch.

**Test.** `a_batch_of_endless_witnesses_keeps_the_fleet_for_under_twenty_minutes`, in `simulator/tests/chaos.rs`. That batch now fails after six minutes, most of which its workers spend hung or slowed by other faults.

**Cost.** A valid batch with a slice that is too slow for the check gets no work on its other unbuilt slices until a worker has built that one.

**Found by** the simulator.
