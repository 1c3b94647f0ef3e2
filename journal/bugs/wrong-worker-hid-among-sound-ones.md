# A wrong worker hid by sharing its slices with sound ones

## How it showed

Three of 60,000 new runs of the simulator, such as `replay 80003497 --rollups`. One worker of three was always wrong. A batch was replayed
nine times, and sound workers were suspended with it again and again.

## Cause

Every author of a slice that fails is doubted. Balancing went on cutting slices between workers that were doubted equally, and after a replay a slice's
later rounds went to any holder. So each failed slice had the same two authors, and no try showed which was wrong.

## Fix

Once a batch has had a wrong reply, a worker in doubt takes tasks only from a straggler. Among holders that are doubted equally, a slice's
missing replies go to one that wrote its others. So the next slice that fails has one author.

We ran 3,000 fleets of two to five workers, one always wrong. 11 needed eight replays or more before, and none more than six after.
The mean wait changed by under 1%. Of 15,000 others, three needed eight, and none more.

## Test

`a_wrong_worker_cannot_hide_by_sharing_slices_with_sound_ones`, in `simulator/tests/chaos.rs`.

## Cost

The rest of such a batch is less well balanced, if most of its workers are in doubt.

**Found by** the simulator.
