# An archive that stalled during a catch-up stopped the ledger

**Who found it.** An independent test of the archive, and a review of the design.

**How it showed.** Under `--serve-without-archive`, no batch was saved for up to 15 minutes.

**Cause.** With the head locked, a catch-up read the log and every waiting body, and each read had 900 s. The start of a term did the same. Nothing limited a wait for the head's lock, unless a standby took over.

**Fix.**

- A catch-up reads the log and the bodies before it takes the lock. If the log has not moved since, it then only writes.
- A catch-up that is not prepared, as at the start of a term, gives each part of a body a few seconds. If it may serve without the archive, it gives the log 4 s. After that it goes on, and prepares its next try. A restored ledger never hurries so, since it must first take in the archive's changes.
- Beside a read of unknown size, a short one is made every 5 s. So a read that was lost in an outage is not waited for after it. Giving the long read up was rejected: a large state behind a narrow link would never be read.
- A term that has made no change for 60 s, while it begins or its head is locked, ends. That time doubles with each stall at one revision, so slow work does finish.

**Cost.** Under the flag, a sound archive whose log takes over 4 s to read is behind for a moment when a catch-up begins unprepared. A read of over 5 s can take twice its bandwidth. The new state is still written under the lock, within the time that its size allows.

**Test.** `crates/ledger/tests/archive/waits.rs`, and on real processes `an_archive_that_stalls_while_it_catches_up_is_served_without`.
