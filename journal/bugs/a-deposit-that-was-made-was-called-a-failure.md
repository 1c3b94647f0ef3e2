# A deposit that was made was called a failure

**Found by** independent tests of the bridge, and of the programs that Tutti relies on.

**How it showed.** The node took a deposit, and then lost its answer, said "already known", or was still indexing receipts. The wallet ended with an error and no hash, so its user deposited again.

**Cause.** Any error after the sending ended the command. A transport also repeated the sending by itself, and the refusal of that repeat was printed as the outcome.

**Fix.** The hash is saved and printed before any node has the transaction. From then on no answer of the node ends the command: only the chain does. A run that follows a killed one finishes its transaction, and does not pay again unasked.

**Test.** "is reported as made, though the node's answers to it are errors" and "is made once, wherever its command is killed", in `wallet/tests/transactions.test.ts`.

**Cost.** One more file in the wallet's folder. A signer that lacks `eth_signTransaction` still sends by itself, so after its lost answer the wallet can only say that the transaction may take effect.
