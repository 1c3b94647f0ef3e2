# The wallet waited for ever for a transaction that was gone

**Found by** an independent test of the programs that Tutti relies on. The stuck fee was a known gap.

**How it showed.** After a pool dropped an exit, or a reorg gave a deposit's nonce to another transaction, the wallet stayed silent for good. A transaction whose fee had fallen behind blocked every later command.

**Cause.** The wallet only waited for a receipt.

**Fix.** In each block it checks that the node has the transaction, and sends it again if not. Every five blocks it compares its fees with the going ones, and bids again under the same nonce. It fails once the nonce is used in a finalized block, and no block has one of its hashes.

**Test.** "is sent again if the pool drops it", "follows fees that have left it behind" and "is reported as failed if a reorg gives its nonce to another", in `wallet/tests/transactions.test.ts`.

**Cost.** A waiting wallet follows the market's fees, as far as the account's ether goes.
