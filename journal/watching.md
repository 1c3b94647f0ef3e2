# What an operator sees

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**The dashboard is a few plain files that poll the public API, and the status names every fault that the cluster is riding out.**
A cluster that hides its faults is one fault away from a stop, with nobody warned. The price is polling, about 500 kB a second for
4,096 slices.

Below, a *stand-in* is a worker that takes over some of a slice.

## Faults that the cluster hides

Writing the alert rules showed a gap: with one ledger member or one standby dead, every route still answered and `tutti status`
said that nothing was wrong, one fault away from a stop. Coordinators now ask each member every few seconds (at first every 3 s),
for the status and a metric, and `tutti status` checks each coordinator itself.

Counters start at zero for every label that an alert reads. Prometheus sees no increase in a series that first appears at
one, so the first failed batch would have raised nothing.

## When the ledger is the trouble

Three answers misled. Each came from code that knew only that a call had failed, or had not yet returned.

- **A stream stayed open and silent for 51 s** on a coordinator that was cut off, since no news looks like no contact. Every
  coordinator already polls the ledger for [its high-water mark](etcd-ledger/rollback.md). Now 3 s without an answer ends streams and
  waits, and fails `/readyz`. An election among the members takes about 1 s, so it ends none.
- **"Check that two members are running", and they were.** One had restarted, and was waiting for the third, as
  [the guard](etcd-ledger/guard.md) requires. The guards' own reports say so, and the coordinator was already collecting them. An error
  that blames the ledger now names the member to start.
- **"Admitting", with the disk full.** Admission asked only the scheduler. It now also asks whether a batch as large as the
  last would fit. That is an estimate, so it is shown and refuses nothing: redb reuses pages inside its file, and refusing
  on the disk's free space alone could refuse for ever. A trial write would be exact, but would take the last free space
  from real batches.

## Following the guide

docs/operating/operations.md was followed on eight network namespaces, with real keys over HTTP, TLS, an unprivileged user, and each
role given only its own credentials, through replacing a coordinator and a restore. The daemons were started by hand, not
by systemd. It found one mistake: a drained worker exits, and the unit's `Restart=always` would have put it straight back
to work.

## The dashboard

The grids, the timeline and the polling rate in this section are as they first were. [The next](#a-dashboard-for-a-fleet) says
what changed for fleets.

The dashboard is plain files inside the program, with no framework and no build step, so building Tutti needs no npm. It reads
only the public API, so it cannot show what a client could not know, and a standby serves it as well as the leader.

It polls. A stream of changes would be lighter, but it would be a second way to describe the cluster, with its own resuming
after a change of leader. A snapshot of 1,000 workers is about 220 kB, and the page asks less often as the cluster grows:
every 0.2 s for a few workers, every 0.7 s for a thousand. With 1,000 workers and 1,024 slices the page's main thread used
4% of a core in headless Chromium. The grids are elements, of which only the changed ones are touched. The timeline has
5,000 bars, so it is a canvas.

Looking at real screenshots changed two things that no test had caught:
- Stand-ins were drawn thick, to be seen among a thousand lines. On a crowded host there were hundreds, and they hid the
  timeline. Their weight now depends on how many there are.
- A slice that had ever had a stand-in was filled in amber, so half of a calm grid looked like trouble and showed no round.
  It is now a ring.

## A dashboard for a fleet

*2027-01-05.* The page was made while looking at 10 workers. We ran it against 512 worker processes, 4,096 slices and
three coordinators on one host, killed 12 workers in mid-proof, and looked. The timeline was five solid blocks. Its text gave three of
some thousands of stand-ins, and named none of the dead. Eight of them shared a host, and their squares were scattered.

### The timeline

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

### Finding the other coordinators

No coordinator knew the others: the ledger names only the leader.

| Option | |
|---|---|
| A flag that lists them | One more list to keep right, in every deployment. |
| Standbys check in with the leader | Our first choice, to keep a record out of the ledger. A list in the leader alone would forget the very coordinator whose death made it leader, so the lists had to be passed back, aged and merged. That took a route and 157 lines. |
| **A key for each in the ledger** | Chosen. Each coordinator writes its own once a second, outside the revision and the backups, in 85 lines. |

Nothing is lost while the ledger is down, since there is no status then. A record has its writer's time, and at first we compared
that with the reader's, so a coordinator whose clock was 6 s behind was shown as down. The reader now notes when it saw the record change.

### When the page's coordinator dies

The page could send the browser to another coordinator, with the token in the fragment. That needs no CORS, but one wrong guess
ends on the browser's error page, with no script left to try again. So it stays, and reads across origins. Only `GET /v1/…` is
shared. The content security policy lost its limit on connections; it still allows no script from outside.

### Cost

The old and the new page watched the same three batches of 4,096 slices side by side, in headless Chromium on a busy host.

| | Old | New |
|---|---|---|
| The main thread, as a share of a core | 4.1%, 3.6%, 3.3% | 2.5%, 2.3%, 2.1% |
| Read from the coordinator, kB a second | 519, 475, 399 | 501, 467, 364 |
| Moving the pointer over the timeline, ms | 31 | 15 |

We expected the old page's 4,096 elements to be slow, and they were not: its trouble was legibility. Part of the gain is only
that the new page asks less often, pausing 0.7 s at 512 workers where the old paused 0.46 s. Most of the traffic is each batch's
timeline, 3.9 to 4.7 MB of JSON. That is no matter at a batch a minute, so it is not compressed.
