# A lone coordinator with `--no-archive` was never ready

**Who found it.** An independent test of recovery.

**How it showed.** A lone coordinator whose ledger had had an archive was started with `--no-archive`. It saved and proved batches, but `/readyz` stayed at 503, so a readiness probe never passed.

**Cause.** With no archive to ask, the coordinator recorded the archive's coverage as unknown. Readiness took that to hold it up, though its answers to clients went on.

**Fix.** `Ledger::is_held_up_by_archive` no longer counts that refusal for an embedded ledger that was given no archive.

**Cost.** None.

**Test.** `a_lone_coordinator_that_was_told_to_go_without_its_archive_is_not_held_up`.
