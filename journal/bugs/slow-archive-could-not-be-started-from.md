# A slow archive could not be started or restored from

**Who found it.** An independent test of the archive.

**How it showed.** With a sound archive at 0.4 s a call, restarted coordinators never served, and a restore failed with "no answer in 1s".

**Cause.** A whole probe had 1 s, and a first probe is three calls in a row.

**Fix.** The listing of the top folders and the read of the log's end each have a limit of their own. That is 2 s by default, 1 s under `--serve-without-archive`, and 10 s for a lone coordinator.

**Cost.** A first read of the log's end is still two calls. So a replicated ledger starts only from an archive that answers within 1 s, or 0.5 s under the flag.

**Test.** `a_slow_archive_can_be_started_and_restored_from`.
