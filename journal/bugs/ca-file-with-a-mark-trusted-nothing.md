# The settler and the sequencer trusted nothing in a `--ca` file with a byte order mark

**Who found it.** An independent test of the settler.

**How it showed.** With such a file, in UTF-8 or UTF-16, both said "UnknownIssuer", and told the user to give `--ca`. `tutti` read the same file.

**Cause.** [Their other files are decoded](utf-16-was-refused.md), but this one was passed on as bytes. The client took a file in which it found no certificate as an order to trust nobody.

**Fix.** Both decode it as text in which only ASCII counts. The strict reader came first, and refused a comment in Latin-1, as a second test found. The client refuses a CA file with no certificate.

**Other places.** No other program passes a user's file to the client.

**Cost.** None.

**Test.** `an_authority_in_utf_16`, in `settler/tests/chain/stalls.rs`, and `a_ca_file_with_no_certificate_is_refused`. The sequencer's line has no test of its own.
