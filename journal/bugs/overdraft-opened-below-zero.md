# The example `overdraft` proved an account that opened below zero

**How it showed.** A first batch that opened at -5, with the entries 10 and 1, was published.

**Cause.** The circuit checked the range of each balance after an entry, and never that of the opening one.

**Fix.** Each slice also checks the balance that enters it. In slice 0 that is the opening balance.

**Test.** `an_account_cannot_open_below_zero`, in the example.

**Cost.** It is another circuit, so the example needs new keys. A slice needs at least 2^9 rows, where 2^8 did.
