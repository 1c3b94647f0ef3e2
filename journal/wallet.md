# A wallet that believes the chain, and counts for itself

*2027-01-10.* No library signed on Jubjub with our hash, so nobody could use a rollup without writing Rust. Now there is [a TypeScript wallet](../wallet/README.md).
It trusts its Ethereum node, and neither the sequencer nor the beacon node. Every file that it keeps can be found again, but for a random secret.
[A later page](wallet-reads-the-chain.md) replaces its reading of events, and its wait for a transaction.

## Decisions

Options without a figure were judged by reasoning, and not built.

| Question | Chosen | Not chosen |
|---|---|---|
| Who counts nonces? | The wallet. If the sequencer's count differs, it stops until the user gives `--nonce`. That one rule covers a lost answer, a dropped promise, a second computer and a lie. | Taking the sequencer's nonce, as wallets do from a node. A sequencer could then answer "refused", keep the signature, and give the next nonce to the retry: the user pays twice. A log of signed operations with a state for each, which says no more than the count. |
| How is the account found? | By the key's `Requested` event, which has the key as a topic for this. The index is remembered, and checked against the contract at each use, so a reorg needs no case of its own. | Storing the index once the sign-up is final. A wallet that is killed in that quarter of an hour would sign up and pay again. |
| Where do the events begin? | At the block with the time of request 0, by a binary search over headers. | A `--from-block` flag, which users do not know. A search with `eth_getCode`, which needs an archive node. |
| Which signatures make a key? | Only the owner's own ECDSA signature, given twice alike. Otherwise the secret is random. | Hashing any answer. A contract wallet may answer `0x`, or with signatures that it publishes, and every such user would get a key that anyone can guess. |
| What checks a blob? | Its commitment, by rust-eth-kzg's native binding: 2.1 s of CPU to load, and then 60 ms a blob. Only `fetch` loads it, and only if a batch is new. | micro-eth-signer, in plain JavaScript: 0.03 s to load, but 660 to 920 ms a blob. A full rollup's week has 302,400 blobs, which is 5 hours of CPU against 55 or more. The opening in the settlement's calldata, which binds nothing once a liar knows the point. |
| What names an archive's files? | The block and the event's place in it. Only finalized blocks are fetched, so a file is never taken back, and the folder is its own record of what is missing. | Batch ids, which may repeat after `setOperator`. |
| Where do the keys come from? | The `Requested` events, which `rebuild` reads from `keys.json`. | The bridge list in the calldata, which an operator can hide behind a contract. Decoding the blobs in TypeScript, which would write the encoding twice. |
| How does the local rollup serve blobs? | A small server in front of anvil speaks the real API, with slots. | A second way in the wallet. Anvil has the route, but takes a block's number for a slot, and has no `/eth/v1/config/spec`. |
| How is the settler packaged? | In a Debian package of its own, with its own user. | In `tutti`'s package. Every worker would carry alloy, and the daemons' user could read the operator's key. |
| What does the alert watch? | The time of the oldest request, which Prometheus compares with its own clock. | Its age by the last block, which stops growing when the settler's node does. |

The times are of one core of a busy machine, on three random blobs each.

## What went wrong

- **The gas estimate was sent as the limit.** A request costs more once the queue is not empty, so another user's request could have made ours run out of gas. The limit now has half as much again.
  A first test of that race passed without the fix: the very first request fills empty storage, and so overestimates.
- **`fetch` rewrote `keys.json` from whatever events the node gave.** A node that had pruned its receipts would have emptied a good archive. The count of events must now equal the contract's `tail`.
- **The search for the first event began in the middle of the chain,** which a node may have dropped (EIP-4444). A refusal now counts as "earlier", and the one block before the answer confirms that.
- **After a disagreement on the nonce, the wallet said "check your balance".** That balance is the same liar's. A later nonce settles only after the earlier one, so it now says to count the payment as made.
- **A recent state did not stand in for the old part of an archive,** though the design promised that. `fetch --after` takes only the later batches.
- **The first lock file failed `npm ci`.** It was only ever installed over, and lacked the KZG library's packages for other platforms, which its newest version could not be had with. The version before has them all.

## What is not known

`fetch` has run only against that small server, and `--signer-url` only against a mock. The wallet cannot raise the fee of a transaction that is stuck.
It cannot tell a recipient that a payment is settled without the sequencer's word: that takes `fetch`, `rebuild` and `path`.
