# A contributor with a closed standard output got no fingerprint

**How it showed.** `ceremony contribute … >&-` succeeded, printed no fingerprint, and deleted [the work that could have told it again](contributor-lost-her-fingerprint.md).

**Cause.** Rust opens `/dev/null` in the place of a closed standard output, so printing does not fail.

**Fix.** If the standard output is `/dev/null`, the fingerprint goes to the standard error. Whoever discards both has asked for silence.

**Test.** `a_contributor_whose_standard_output_is_closed_still_gets_her_fingerprint`, in `end_to_end/ceremony.rs`.

**Cost.** None.
