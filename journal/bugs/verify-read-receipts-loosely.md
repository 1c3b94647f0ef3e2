# `tutti verify` accepted receipts that the frozen verifier rejects

**How it showed.** A receipt with a true statement, which gave `state` or `key` twice or had more than 64 brackets, got different verdicts.

**Cause.** The fields beside the statement were skipped, and not read.

**Fix.** The whole file is read by the frozen verifier's rules: no field twice in any object, and at most 64 of `[` and `{`.

**Test.** `the_fields_beside_the_statement_are_read_as_the_frozen_verifier_reads_them`.

**Cost.** None. That left `tutti verify` [the stricter on odd JSON](verify-rejected-odd-json.md).
