# `ledger mirrors 1` let the only mirrors with a body go

**Who found it.** An independent test of the leads that others had left.

**How it showed.** Mirror 0 had no room for a waiting body, and the command said that the others may go.

**Cause.** A failure to fill a mirror was only logged.

**Fix.** Most of the mirrors that stay must be filled, before the change and again after it, or the command fails.

**Cost.** The command compares the mirrors twice.

**Test.** `no_mirror_may_go_while_the_one_that_stays_lacks_a_body`.
