# `status --wait-ready` ignored `--timeout`

**How it showed.** With a coordinator that answered and workers that were dead, it waited for ever and printed nothing.

**Cause.** The timeout bounded each request, and not the loop around them.

**Fix.** It bounds the whole wait. The command then prints the last status, which says what is wrong, and exits with 1. With no `--timeout` it waits as before.

**Test.** `a_wait_for_readiness_ends_at_its_timeout`.

**Cost.** None.
