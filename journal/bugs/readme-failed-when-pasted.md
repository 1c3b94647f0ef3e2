# The README's block for a lasting cluster failed when it was pasted whole

**How it showed.** It gave three errors, and no receipt.

**Cause.** It began with `tutti up &`, so `generate` ran before the keys were made. Only a comment said to wait.

**Fix.** `tutti up --detach` returns once the cluster is ready. [The options](../local-cluster.md#the-pages-commands-are-run-as-a-test) are with the local cluster.

**Test.** `every_block_works_when_it_is_pasted`, in `end_to_end/pages.rs`.

**Cost.** One more command, `tutti down`.
