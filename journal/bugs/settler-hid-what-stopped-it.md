# The settler's metrics hid what had stopped it

**Who found it.** An independent test of the settler and the clients.

**How it showed.** With the contract at batch 3 and a new queue at batch 2, the settler reported no lag and no failure. With too little ether for a raise, it reported no failure, and `at_fee_cap`, for which the runbook says to double the caps.

**Cause.** The settler dropped every id up to the contract's, without asking whether the queue had that id. It took any refusal for another settler's transaction, even if the transaction was its own, and recorded the refused bid as made.

**Fix.** The queue must have the contract's last id. A refusal is an error if the settler's own transaction is the one that waits, if the account cannot pay for the bid, or if the caps are too low for the base fee.
Only a raise that the pool took is counted.

**Cost.** Up to six more requests to the node after a refusal.

**Test.** `queue_behind_the_contract` and `too_little_ether_for_a_raise`, in `settler/tests/chain/stalls.rs`.
