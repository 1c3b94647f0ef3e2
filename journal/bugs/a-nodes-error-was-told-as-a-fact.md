# A node's error was told as a fact about the chain

**Found by** an independent test of the programs that Tutti relies on.

**How it showed.** When the node answered "internal error", the wallet said that the chain had no such rollup, or that a recipient had no owner.

**Cause.** The library reports that code as a contract's revert.

**Fix.** An error reaches the library only if it names a revert. Any other is quoted, and the call is repeated. With no transaction on its way, the wallet gives up after a minute. A statement that a lagging node could make untrue names its block.

**Test.** "is not preceded by a node's failure that is told as a fact", in `wallet/tests/transactions.test.ts`.

**Cost.** A mistyped `--rpc` takes a minute to fail, though its first message comes at once.
