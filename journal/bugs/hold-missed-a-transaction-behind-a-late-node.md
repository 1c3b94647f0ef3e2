# `--hold-after` withdrew nothing if the Ethereum node was catching up

**Who found it.** An independent test of the settler.

**How it showed.** A settler started with `--hold-after 5` while its node was four settlements behind. The node caught up three seconds later, with batch 6's transaction in its hidden pool. The contract settled 6.

**Cause.** The settler suspects only the next `--in-flight-max` nonces, or two settlers would withdraw each other's transactions for ever. It counted those from its first look, when the node's nonce was old.

**Fix.** The count begins anew when a held or abandoned batch first comes within `--in-flight-max` steps. That happens once for each fork, so it ends.
Two other rules were rejected. A batch that this process did not send shows nothing, since it also sends to the node that is behind. The age of the head needs a right clock.

**Other places.** In a rolling restart, a settler with no hold yet sent the held batch past those nonces. So once the hold's last batch is settled, every taken nonce is withdrawn.
An abandoned batch had the same gap, and has the same fix. A node that is behind by withdrawals alone, and by no settlement, is not noticed.

**Cost.** Up to `--in-flight-max` more withdrawals for each fork at the end of a long backlog.

**Test.** `held_back_beyond_the_steps_in_flight` and `held_back_though_another_settler_sends_it_later`, in the settler's `each_batch_settles_once_whatever_happens`.
