# Checks of forwarded replies, and of a thousand queues

*2027-01-10. A model that had written none of the code made these checks. They are a model's review, and no audit.*

**No run lost a batch, gave a wrong answer or blamed a sound worker. One bad bit could stop a queue, and two changes for narrow links had costs that nobody had measured.**
Every node was a process of its own, on one host of 32 cores at a load of 60 to 200. The programs were builds of `5cef3e58` and of the hour around it.

The code that was read first: the forwarding and the inheriting, the leader's backlog, the client's trials, the bound on batches in progress, the workers' resident sets,
the pool of splitters, long polls, readiness, the state's checksums, and the packer's checked pages.

## What was found

| Find | How it showed | Now |
|---|---|---|
| A top bit of a public input that flipped in the leader's memory stopped that queue until the leader was restarted. The word was outside its field, and the check took that for the machine's trouble, for ever. The bug was older than these changes | The harness, with the seed 90311. Then every time, with that bit aimed at | Fixed: the batch is proven within 2 s |
| A client 80 ms or more from the cluster never left a coordinator that crawled. Its small trial had less time than a new connection takes | 16 MiB, at 500 KB/s to the first coordinator, took 36 s. Before the small trial it took 5 s | Fixed: 5 to 7 s. On its own link of 20 Mbit/s a client still sends only 1.1 bodies for each |
| A leader that is paused while a body fills its link is replaced late, since its backlog excuses up to 1 s of silence | 1.3 to 1.4 s at 100 Mbit/s. At 1 Gbit/s 0.45 to 0.56 s, where it was 0.29 to 0.41 | [A known issue](../docs/known-issues.md#in-the-ledger) |
| The harness looked for a batch's last fields where its checksum now is. So every run with several queues crashed in its audit, and the fault that aims at the blobs' point missed | The same seed | Fixed |
| `?wait=nan` was held for ten minutes | By reading | Refused |

The backlog also counts inputs for workers, at 1 MB/s in a term that has saved no body. So a new leader that hands out large inputs should be replaced just as late on any link. That was read, and not run.

## The promises

The numbers are those of [the promises](../docs/concepts/promises.md).

| Promise | What was run | Verdict |
|---|---|---|
| 6, 9, 11: right answers from inherited replies | 103 chained batches of `payments` with two sizes, whose leaders were killed or paused up to three times each, mostly with their zones' workers. Among them were liars that lived on or died with the leader, cancels, invalid batches, and changes of keys. Open uploads were followed by the same body, a smaller one, or a mended one | Held. Each proof verified and chained, and only liars were quarantined |
| 1, 2, 7: bursts | 12 bursts of 200 seals among 1,000 queues with a folder, and 12 of 300 among 400 with members. In mid-burst the leader was killed, paused or cut off, or all coordinators and members were killed. Thirty followers used long polls | Held: no id twice, no gap, and each outcome had its own body's public inputs. One proof of each burst was verified |
| 16: no starving | A queue beside 25 open uploads, 20 queues of crashing batches, 21 with no keys, or 20 floods | Held. Beside floods a background batch waited one cadence. Twelve queues of hanging batches cost another 10 s once, as before |
| Sets that leave memory | 48 sets on both curves, all at once and eight times over, on workers with 100 MiB | Held. A worker and its executors kept under 40 MiB of their own, also after 3,000 further batches |
| 14: a slow leader | Its link narrowed from 1 Gbit/s to 5 Mbit/s, or it ran for 50 ms in each 300, while bodies flowed | As before: 0.4 s and 2.4 s |
| 14: a paused leader | See above | **Broken on narrow links** |
| One bad bit | 120 bits anywhere in a saved batch in the leader's memory | Held, but for the bit above |
| 25: stored data | Folders of `7d0ced82` on etcd, and of `2e430442` with a folder and with members. Each had four queues, one of them removed, a failure, and six waiting batches | Held, with the generator's state |
| 25: the packer's state | States of `payments` and of `rollup` from `2e430442`: 94 kills after a save had begun, some beside a reader, and 500 damaged pages | Held. No false alarm and no wrong batch. With the one page put back, each file was whole. Damage to a header was harmless or refused |
| Long polls | Odd parameters, a foreign or removed token, a removed queue, and each coordinator paused or cut off | Held. A follower was at most 0.8 s late |
| All that the harness checks | Seeds 90312 to 90314, with a folder, sizes, queues, open uploads and churn: over 120 faults. Sixteen trials of lost disks, from 93000 | Held. With the seed 90311, in 52 faults, each violation came from the top bit or from the crashed audit |
| `tutti size --cadence` | Eleven odd values | A forecast, or a clear error |

**Not decided:** a zone with long round trips, since the host's kernel could not delay packets; forwarded replies at the target's size; and a restore under a standby that holds replies.
That no mask or witness leaks was only read: a parcel has the replies and digests of the inputs, and goes to coordinators that hold the bodies anyway.

## The changed tests

Each removed line of the tests since `2e430442` was read, but for the circuit's forgeries and the wallet's tests, which [the bridge's checks](bridge-checks.md) are nearer to.

| Change | Judgement |
|---|---|
| `probe_overdue_factor` over 200 seeds, and `crowded_load` over 64 | As strict: the bound of 5% is the same, and more seeds hide nothing. Both gains are just under 7%, so a retiming could fail either. Both have [new cases](simulator.md#the-numbers-that-earn-least) since |
| The referee allows a halt at a hole | Narrow. The halt must name a slot that the archive lost while no mirror had it and nobody had heard of it |
| The referee puts a destroyed pack back | Narrow. Only if no copy had it sound at the loss of both groups, and after the check that the restore kept all that it could |
| The referee takes a key's answer from any moment of its read | Sound, and already the rule for outcomes. An answer older than the view, or from another chain, still fails |
| The expected failure for the leader's zone is gone | Its bound is now that of the test for any zone |
| The harness on readiness | Stricter: a 429 must have been foretold |
| `a_set_of_keys_that_a_worker_cannot_open_keeps_no_memory_from_the_next` | Weaker. Sets now take turns, so the test no longer shows that the second set had lacked room |
