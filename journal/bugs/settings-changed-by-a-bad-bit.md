# One bad bit changed the scheduler's settings until the next restart

**How it showed.** With a bit flipped in a setting, the leader went on with the wrong value. One bit makes the default `--backlog-max` 0, which refuses
every batch. One in `--deadline` would have outcomes counted as late in the ledger.

**Cause.** The settings lie in memory from the start, and had no checksum. Nothing else notices, since no batch waits.

**Fix.** They have one. Each second, the leader compares the scheduler's settings with it, and each queue's with those. A mismatch restarts it.

Not changed: `--check-time` and `--check-memory`. A check that passes a limit fails no batch, unless a control passes and a worker crashes on the slice too.

**Test.** `a_leader_with_a_bad_bit_in_its_settings_restarts`, end to end.

**Cost.** A small hash each second.
