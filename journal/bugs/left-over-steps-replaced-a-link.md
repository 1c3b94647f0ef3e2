# Left-over steps replaced a link that led to no file yet

**How it showed.** `circom pack --left-over` named a link to a file on another volume, which was not there yet. It succeeded, but put the steps in the place of the link,
so a producer that read that volume missed them.

**Cause.** The packer of steps resolved a link only if its file existed. [The fix for results](result-replaced-a-link-to-a-new-file.md) did not reach it.

**Fix.** It follows links to their end, and keeps its lock and its other files there too.

**Test.** `left_over_steps_go_where_a_link_leads_though_nothing_is_there_yet`, in `crates/circom/tests/circom/steps.rs`.

**Cost.** The command fails, before it reads a step, if the folder that its link leads to is missing.
