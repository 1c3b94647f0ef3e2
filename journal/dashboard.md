# A dashboard for a fleet

**The problem.** The page was made while looking at 10 workers. We ran it against 512 worker processes, 4,096 slices and
three coordinators on one host, killed 12 workers in mid-proof, and looked. The timeline was five solid blocks. Its text gave three of
some thousands of stand-ins, and named none of the dead. Eight of them shared a host, and their squares were scattered.

## The timeline
| Option | |
|---|---|
| A line for each slice, as before | 16 slices share a row of pixels, and the slowest paints over the rest. |
| Bands of slices, shaded by how many are done | Not built: it would make the stragglers the faintest thing in the picture. |
| **How many slices each round still awaits** | Chosen. It is the same lines, sorted, and looks alike at 4 slices and at 4,096. |

A slice's number never told anybody anything, and the tooltip still has it. On a timeline recorded on 512 machines, the new
chart shows at once that the quotient round spent 4 of its 9 seconds on a sixth of the slices. The text has one line for each
kind of trouble, gravest first, in place of one for each event.

Screenshots found two faults that no test had. On the crowded host over 400 workers fell silent for a moment in a batch,
and their names buried the 12 that mattered, so a silence that ends now gets one short line. And a cancelled batch was drawn
as if its round had finished, since only slices that replied were counted.

## Finding the other coordinators
No coordinator knew the others: the ledger names only the leader.

| Option | |
|---|---|
| A flag that lists them | One more list to keep right, in every deployment. |
| A key for each in the ledger | A new record, with writes, backups and formats to think about, for something that is only shown. |
| **Standbys check in with the leader** | Chosen. It is one request a second on the link that forwarding already uses, and lives in memory. |

A list in the leader alone would forget the very coordinator whose death made it leader. So the answer to a check-in is the
whole list, and standbys keep it.

## When the page's coordinator dies
The page could send the browser to another coordinator, with the token in the fragment. That needs no CORS, but one wrong guess
ends on the browser's error page, with no script left to try again. So it stays, and reads across origins. Only `GET /v1/…` is
shared. The content security policy lost its limit on connections; it still allows no script from outside.

## Cost
The old and the new page watched the same three batches of 4,096 slices side by side, in headless Chromium on a busy host.

| | Old | New |
|---|---|---|
| The main thread, as a share of a core | 4.1%, 3.6%, 3.3% | 2.5%, 2.3%, 2.1% |
| Read from the coordinator, kB a second | 519, 475, 399 | 501, 467, 364 |
| Moving the pointer over the timeline, ms | 31 | 15 |

We expected the old page's 4,096 elements to be slow, and they were not: its trouble was legibility. Part of the gain is only
that the new page asks less often, pausing 0.7 s at 512 workers where the old paused 0.46 s. Most of the traffic is each batch's
timeline, 3.9 to 4.7 MB of JSON. That is no matter at a batch a minute, so it is not compressed.
