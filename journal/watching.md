# What an operator sees

## The dashboard
[dashboard.md](dashboard.md) says what changed for fleets: the grids, the timeline and the polling rate below are as they first were.

It is plain files inside the program, with no framework and no build step, so building Tutti needs no npm. It reads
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

## Faults that the cluster hides
Writing the alert rules showed a gap: with one ledger member or one standby dead, every route still answered and
`tutti status` said that nothing was wrong, one fault away from a stop. Coordinators now ask each member every 3 s, for the
status and a metric, and `tutti status` checks each coordinator itself.

Counters start at zero for every label that an alert reads. Prometheus sees no increase in a series that first appears at
one, so the first failed batch would have raised nothing.

## Following the guide
docs/operations.md was followed on eight network namespaces, with real keys over HTTP, TLS, an unprivileged user, and each
role given only its own credentials, through replacing a coordinator and a restore. The daemons were started by hand, not
by systemd. It found one mistake: a drained worker exits, and the unit's `Restart=always` would have put it straight back
to work.

## When the ledger is the trouble
Three answers misled. Each came from code that knew only that a call had failed, or had not yet returned.

- **A stream stayed open and silent for 51 s** on a coordinator that was cut off, since no news looks like no contact. Every
  coordinator already polls the ledger for [its high-water mark](rollback.md). Now 3 s without an answer ends streams and
  waits, and fails `/readyz`. An election among the members takes about 1 s, so it ends none.
- **"Check that two members are running", and they were.** One had restarted, and was waiting for the third, as
  [the guard](guard.md) requires. The guards' own reports say so, and the coordinator was already collecting them. An error
  that blames the ledger now names the member to start.
- **"Admitting", with the disk full.** Admission asked only the scheduler. It now also asks whether a batch as large as the
  last would fit. That is an estimate, so it is shown and refuses nothing: redb reuses pages inside its file, and refusing
  on the disk's free space alone could refuse for ever. A trial write would be exact, but would take the last free space
  from real batches.
