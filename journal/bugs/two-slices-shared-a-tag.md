# Two slices shared a tag, and a sound worker was blamed

## How it showed

With certain job numbers, a sound worker was quarantined, or a lone worker never proved the batch. By calculation that came
nine times a year on 512 workers.

## Cause

A report names its slice only by its tag, which had four bytes. When two runs of one worker had the same tag, the leader took
the replies of one for the other's.

## Fix

A tag has eight bytes. Naming the slice beside a short tag would have left collisions between two batches, and between stale and
current challenges. A tag comes from the job's random number and never from the input, so equal inputs do not share one, and a
client can neither aim at a collision nor learn anything from it.

## Test

`slices_whose_tags_begin_alike_are_told_apart`, in `scheduler/tests/tags.rs`, uses job numbers that collided.

## Cost

The protocol's messages change. Four more bytes in every report took one of 64 machines past its 64 KiB under faults. So a tag that
was lately sent on a link is now named by one byte, in a report with no field for usage, and a slice takes slightly fewer bytes than before.
