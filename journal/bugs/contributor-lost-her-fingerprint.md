# A contributor who was killed just after her upload never got her fingerprint

**How it showed.** The upload was whole, but the command was killed before it had printed anything. Run again, it drew new secrets, computed another table,
and then said that the upload's place "already holds a ceremony".

**Cause.** Her folder of work, with the only record that is surely hers, was deleted before the fingerprint was printed.

**Fix.** It is deleted afterwards. A rerun finds the record and asks for `--resume`, which saves the same upload again and prints its fingerprint.
The fingerprint is not read from the upload, since whoever can write there could have put a contribution in her name.

**Test.** `a_contributor_whose_run_ends_after_her_upload_still_gets_her_fingerprint`, in `end_to_end/ceremony.rs`.

**Cost.** A caller of `Ceremony::contribute` must now call `discard_work` once it has succeeded.
