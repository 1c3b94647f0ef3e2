# `tutti verify` rejected receipts that the frozen verifier accepts

**How it showed.** A true receipt with `NaN`, `Infinity`, `1e999` or half a surrogate pair beside its statement, or with `-0` for id 0, got
different verdicts. The verifiers are promised to agree. Of 12,000 generated receipts with odd JSON, they differed on 1,894.

**Cause.** serde takes less than Python's `json`. And Python bounds a file in characters, not bytes.

**Fix.** `python_json.rs` reads what Python reads, with its limit of 4,300 digits for an integer. They now differ on none of the 12,000.
A key's file may have around it all that Python strips.

**Test.** `odd_json_is_read_if_the_frozen_verifier_reads_it`.

**Cost.** A parser of our own, of 150 lines. It follows Python with a UTF-8 locale and the default limit on digits. A key's file of over 16 MiB is still refused.
