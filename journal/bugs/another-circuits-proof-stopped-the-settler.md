# An old proof of another circuit stopped the settler

**Who found it.** An independent test of the settler and the clients.

**How it showed.** A queue proved one trial batch of `random`, and then changed to keys for payments. The settler of a new contract settled none of the payments.

**Cause.** A new contract's settler reads the queue from its start, and any proof that it could not parse ended the read. [An old empty batch](settler-stopped-for-good.md) stopped it in a like way: no later proof needed either.

**Fix.** Such a proof is an error only while it is the queue's last, as with a wrong `--queue`.

**Cost.** None.

**Test.** `proof_of_another_circuit`, in `settler/tests/chain/stalls.rs`.
