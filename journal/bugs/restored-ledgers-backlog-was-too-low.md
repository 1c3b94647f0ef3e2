# After a restore with `--last-id`, the status's `backlog` can be too low

**Who found it.** An independent check of every promise.

**How it showed.** Under load, 13 of about 1,400 statuses had a `backlog` below `last_accepted` less `last_published`, in each of two runs, though no id was lost. With no restore, none did.

**Cause.** By the code, a restored ledger's status shows the smaller of the ledger's open ids and the scheduler's backlog, and reads those at different moments (`coordinator/src/api/status.rs`).

**Still open.** No fix was tried. The status could take the skipped ids that are still open from the ledger's own count.

**Test.** None shows it every time.
