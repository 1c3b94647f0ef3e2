# An upload outlives its leader

*Begun on 2027-01-10.*

**Every coordinator keeps the chunks that its mirror is sent, and a standby splits them as they come. A client that has lost its coordinator sends another only the rest, under the
digest of what it leaves out. The next leader goes on with its own split, and with the chunks that the copies have.** The price is a second copy of each large body in each
coordinator's memory for 15 s, up to 256 MiB, and up to 16 more executors on a standby.

## The problem

[An open batch](streaming.md) was one slow request, and after any break the client sent it again from its start. In the run of sixteen rollups, the loss of the leader's zone cost 1.4 s for that,
and a fleet with no time to spare never won the second back. Before it could begin, the client needed 1 to 1.25 s to notice a frozen leader. Yet each mirror already had all but the last MiB.

## The floor

After a fault at the seal, what must remain is the election, the bytes that only the lost leader had, and the batch's late work. With chunks of 1 MiB those bytes take 8 ms at 1 Gbit/s. So "no byte twice" is not
reached: a client sends again the part of a chunk that had not been passed on, and whatever it wrote to the dead leader. Flushing short chunks would save at most those 8 ms, for more objects in the archive. Not built.

## What each step gains

`tutti-hollow --slices 512 --workers 64 --body-mb 40 --fill-time 12 --split-ms 10 --threads 4` has three real coordinators with a folder, and workers that sleep. The 10 ms for each MB that is split are an assumption.
[A patch](attempts/resuming-steps.patch) switches the steps, so *none* is today's program with today's election. All rows ran at once, **on 32 cores with a load average of 70 to 190**, so differences under about half
a second are noise. Each cell is the median of three waits from the seal to the proof, in seconds, with the worst. A calm batch took 0.81 to 0.95 s in every row.

| Steps, with a client at 1 Gbit/s | Killed 0.3 s before the seal | at the seal | 0.1 s after | Frozen 0.3 s before | at the seal | 0.1 s after | MB sent again | MB stored |
|---|---|---|---|---|---|---|---|---|
| none | 2.29 (2.99) | 3.13 (4.27) | 1.81 (1.85) | 3.15 (3.73) | 3.09 (3.15) | 1.34 (1.40) | 40 | 199 |
| only resuming | 2.58 (3.96) | 3.82 (4.26) | 1.38 (2.09) | 3.23 (5.98) | 3.01 (3.26) | 1.36 (1.41) | 1.2 | 199 |
| only turning at once | 1.98 (3.66) | 2.90 (3.30) | 1.76 (1.95) | 2.11 (2.51) | 2.13 (2.31) | 1.21 (1.36) | 40 | 199 |
| turning and resuming | 2.09 (3.51) | 2.49 (3.51) | 1.39 (2.11) | 2.42 (3.54) | 2.20 (2.30) | 1.25 (1.42) | 1.2 | 199 |
| and the standby's split | 2.02 (2.53) | 2.51 (2.55) | 1.31 (1.35) | 1.60 (1.84) | 1.73 (1.90) | 1.03 (1.06) | 1.2 | 199 |
| **and the carried chunks** | 1.20 (2.04) | 2.37 (2.58) | 1.04 (1.49) | 1.42 (2.76) | 1.49 (1.57) | 1.00 (1.05) | 1.2 | 82 |
| none, at 100 Mbit/s | 4.50 (5.51) | 4.61 (4.76) | 1.50 (1.80) | 5.26 (5.35) | 5.20 (5.39) | 1.36 (1.65) | 40 | 199 |
| **all, at 100 Mbit/s** | 1.41 (2.26) | 1.79 (2.04) | 1.31 (1.82) | 1.62 (1.73) | 1.53 (1.66) | 1.01 (1.08) | 1.2 | 82 |

The last two columns are for a kill at the seal. *Stored* is what the two surviving coordinators wrote, which is 80 MB in a calm trial. Most batches were saved within 0.1 s of the seal, so the later faults met no upload.

- **Resuming alone gains no time at 1 Gbit/s.** We had expected 0.3 s. But the split of the whole body takes as long as sending it, and ran beside that. Resuming is what lets the standby's split be used.
- **A kill at the seal still added 1.4 s, and 1.0 s in the other row, against an aim of 0.7 s.** That was not explained. In a traced run of four kills with a fill of 2 s, the median from the seal to the id was 0.51 s, and the worst 1.19 s.
  There, 0.06 to 0.49 s passed between the term's start and the use of the standby's split. In that time the prefix is hashed up to five times, by the client and two coordinators.

**On a quiet machine the aim is met,** so that miss was the load's. With a fill of 2 s and 21 trials of each, a kill at the seal added 0.22 to 0.38 s at the medians of three runs, and 0.52 s at worst. A freeze added 0.52 to 0.54 s, and 0.60 s at worst.
A kill's id comes after 0.25 to 0.39 s. In the logs of a busier run, 0.1 to 0.27 s passed from the term's start to the standby's split, and 0.07 to 0.11 s more to the save. So hashing the prefix is the largest part that is left.

## What the client says

| Option | |
|---|---|
| The IETF's draft as it stands | Its upload resource is named in a 104 answer, which hyper's server cannot send. Its offset may never fall, so every byte would have to be saved before it counted. |
| Send to two coordinators from the start | It doubles the client's link for every batch. |
| **The draft's fields, on a resource that the id or the key names** | The offset is a hint. The client keeps the whole body, as it always did. |

An offset alone could join the start of one body to the end of another: a client that packs a batch again keeps its id. So the request has the SHA-256 of the bytes that it leaves out, and the coordinator
hashes what it holds when it is used, and not when it came. That also covers a bad bit in between. From there on the request is an ordinary upload whose first bytes came from memory, so it needs no state of its own.
A standby that passes an upload on to a new leader uses the same two requests.

A partial upload is found by the digest of its token, its queue, and its id or key. The leader passes that on as a hint, so the ledger stores nothing new. A hint that is late, a chunk that is missing and a full memory each cost only time.

## When the client turns

| Option | |
|---|---|
| A shorter timeout | A busy leader would lose its uploads, and its early work with them. |
| A long poll at each other coordinator, for the next term | It also fires when the client's own coordinator is a sound standby, and misses a term that began before the upload. |
| **`/readyz` says the role.** Once its own coordinator is late, the client asks the others who leads | The election decides, so there is no false alarm to tune. A leader that is cut off but still answers says `cut-off`. |

A coordinator that answers at once but takes a body slowly looks just like a slow link of the client's. A second copy of the batch would tell them apart, but it would replace the first copy's job at the leader.
So the client sends another coordinator a MiB of zeros, and moves if that goes twice as fast.

A trial that has timed out is still sent whole, from the socket's buffer. So a client with a slow link of its own [spent a quarter more bytes, or worse](takeover-checks.md#links-with-no-fault). A full trial now follows only
a first one that has kept up with the upload, and that has a sixteenth of the upload's last period. Batches of 12 MiB shared 20 Mbit/s, and the two clients ran side by side:

| Clients | With full trials at once | Now | With no trials, at 7d0ced82 |
|---|---|---|---|
| 3 | 19.0 and 18.8 s; 1.25 bodies each | 16.2 and 16.5 s; 1.06 and 1.09 | 16.0 s; 1.05 |
| 5 | 35.1 s; 1.38 | 26.9 s; 1.06 | not run |

At first that small trial had only 62 ms, so a client that was 80 ms away never left a crawling coordinator: 16 MiB took 36 s, and not 5. An empty trial now opens the connection, and
the small one may take that trial's time too. The far client then took 5 to 7 s, and a slow client sent 1.1 bodies. The tests in `client/src/crawl.rs` force both cases, on modelled links and a virtual clock.

## The job is new

We had planned to go on under the same job. That is unsafe. Workers may hold inputs from the bytes beyond the offset, where the client may now send others, and their sound replies would then convict them. With a named id
they may also have had challenges from a seed that died with the leader. So the job is new, and workers [compare each input and keep their early work](streaming.md#the-same-body-a-second-time), as before. What that leaves is
that the new leader sends each input again. An order that names an input by its digest would spare that. Not built.

## The chunks are carried

A `Term` names the uploads that its bidder holds. The new leader lists each copy's folder once, and sends what is missing. A chunk's name has its hash, so a different body under the same name is as safe as the same one.
A `Drop` used to keep every carried upload for the whole term, so an abandoned body would have stayed on disk. It now spares a carried upload by its number, like any other, and the term gives one up after 15 s.

Writing the test of a narrow link showed a fault: each upload kept eight chunks on their way to a copy, and each write has 60 s. So two bodies on a link of 0.2 MB/s timed each other out. (We had guessed 10 s, and a first test on a wider link passed without the cure.) All uploads now share one window for each
copy, which narrows with slow writes. Objects under a chunk's size pass it.

## One machine for a request's fate

Four loops were nested: over leaders, changes of keys, sets of keys, and executors. `Fate` (`scheduler/src/fate.rs`) now decides each step, and one loop carries the steps out, for direct and forwarded requests alike.
One behaviour changed: after its client has hung up, a request makes no further try. The simulator runs each request through the same `Fate`, and checks against the real ledger that no refused request has saved its batch.
Its client still chooses its own pauses, and it splits nothing, so only unit tests and real processes cover the tries at splitting.
