# An attempt to take or freeze the bridge's ether

*2027-01-10.* A model that wrote none of the bridge read it, and then attacked it as a user, as a thief with the operator's key, and as the governor.
**This is a model's review of about an hour, and no audit. It found no way to take ether from the contract, and no flaw in `Rollup.sol`.**
It found three ways for a stranger to make an honest operator miss the seven days, and eight other faults. All lay in the programs around the contract.

Seven of the eleven came from reading the code behind a promise, and three from trials aimed at one. One showed itself in a run with no faults. The random faults found nothing.
The lesson is that a deadline on the chain makes every limit on the way to the chain a matter of safety: the node's rate, the cadence, and the settler's pace.

## What was found

| Fault | How it showed | The fix, and its check |
|---|---|---|
| The sequencer read up to 1,024 requests, and kept none if one call failed | Behind a node that allows 100 calls a second, it took none of 400 exits in 60 s | It keeps what it has read, and tries again. It then took 256 in 40 s, as fast as the cluster proved them |
| It made blocks however far the settler was behind, and requests waited behind them | With keys of four slots, one address paying itself 0 gwei made 222 blocks while 38 were settled. At that pace the contract freezes after a day and a half, for 0.1 ether of fees | `--unsettled-max`. The same run stays 64 blocks ahead |
| A block with its 512 requests stayed open until its cadence | By reading. At a cadence of 600 s, a freeze takes 516,000 requests, or 14 ether at 1 gwei a gas | The block closes at once. With keys of 520 slots and a cadence of an hour, it took 551 requests in seconds, and a real proof settled the first 512 |
| After a rewind it passed over a request that was in the chain but not final, and dropped what depended on it | A deep reorg changed one user's deposit, and another user lost two acknowledged payments | It waits for that request. Both payments were settled |
| It exited if one look at the chain showed an unknown state | While anvil made a block, it gave one batch's root with another's payments hash, though both calls named a block's hash | Two looks must agree. It outlived three planted wrong roots |
| A newcomer waited while 768 connections were open | Eight addresses, each within its limits, kept a user out for all of 30 s | The address with the most loses its oldest. The user was answered at once |
| The wallet searched for a block by bisecting from block 0 | On a node that has dropped old blocks (EIP-4444), `sign-up`, `balance`, `fetch` and `escape` failed | All four now work there |
| The manual promised an escape from a recent state file, but no command could continue from one | `rebuild` replayed the archive from its first batch | `fetch --after`. An early state and the later batches gave the last root |
| After a failed payment, the wallet told its user to check the balance before going on | By reading. That balance is the sequencer's word, so a liar could hide the payment and have it made twice | It says to count the payment as made: no later nonce can be settled without it |
| The settler's page gave 0.23 ether for a waiting transaction | By reading. 512 requests raise that to 0.74 | The page gives both |
| With a full disk, `pay` made the payment and then failed with only `ENOSPC` | A full disk under the wallet's folder. `sign-up` had the same flaw | Both report what took effect, and `pay` names the next nonce |

## What was read

The contracts, the slot's and the collectors' rows, the group's equation, the packer, `rebuild`, the sequencer and the wallet, and most of the settler. Each of these attacks was worked out on the code, and failed.

| Attack | What stops it |
|---|---|
| Settle the new root plus `r`, so that no path ever matches | The verifier refuses a public input that is not reduced |
| Hide a record in the bridge list behind leading zeros, or choose a key after the point | No record is 0, and the point hashes the new root |
| Settle what the circuit takes and `rebuild` does not | `rebuild` applies only the circuit's rules. It forgives a credit's range, which it checks last |
| Spend the treasury's balance, since its key is 0 | The identity has no table, so it is no key |
| Escape with a neighbour's word, an inner node or an index with no owner | The index chooses the word, the path's length is fixed, and the index is below `accountCount` |
| Get a deposit both refunded and credited | `head` cannot move once the contract is frozen |
| Outrun an exit with a new verifier | The oldest request's age freezes the contract, and nothing older can be put in front. A bar restarts the notice |
| Deploy two contracts with one domain, for 2^48 hashes, and replay a signature | The wallet's key depends on the whole address and the chain |
| Hide a batch from `fetch`, by settling through a contract, twice in a transaction, or under a used id | It goes by `Settled` events and their places, and the root checks the result |

## What was run

Each run had real proofs, on anvil with Osaka's rules, with keys of 4, 16 or 520 slots. The drivers are in [a patch](attempts/bridge-probes.patch) on `5662df6d`.
The change that has a sign-up share a hash's rows came later. It was read, and the odd input, the stolen key and a fifth run of kills, with 295 operations, then held on it too.
In the runs with faults, four users recorded every answer. The record was then compared with the blocks' files, with a state that `fetch` and `rebuild` made from the chain alone, and with the contract's debts and ether.

| Promise | Trial | Verdict |
|---|---|---|
| Nothing acknowledged is lost, and each operation is in the block that was named | 2,784 operations in four runs, two of them after the first fixes. They had 27 stops and kills of the sequencer, 14 kills of the settler, 19 pauses, 31 full disks, 22 reorgs before finality, 6 outages of the node, and 23 attempts to cancel a batch | held |
| The same, after a reorg past finality | One deposit changed, and another was no longer final | broken, then held |
| A bad operation spoils no batch | 49 signatures with secrets and `R8` such as ±1, 8 and the key itself; keys and `R8` with torsion; each field past its range; requests by post; 16 bad bodies | held: all that was taken was settled |
| Every request can be served | Keys off the curve and of small order, and exits and a deposit by the treasury | held |
| An honest operator serves each request in time | The floods above | broken, then held |
| A request is taken once it is final, or a day old | Finality stalled | held |
| The routes have limits | One address got 555 of 13,512 requests in 3 s, and 100 of 150 connections. Silent ones were closed within 12 s | held for one address. For eight it was broken, then held |
| A stolen key can be replaced | A thief with a cluster of its own paid index 2^24 − 1 and the next free index, under a higher id. The governor reset the id, and the operator went on from a rebuilt state | held |
| Everyone gets out after a freeze | After that theft, with repeated ids in the archive, all four accounts escaped and claimed | held: the contract kept just the 77 gwei of the index with no owner |
| The settler follows the governor | The highest id and then id 0, a new operator, and a bar with its notice, all behind a router of two sizes | held: it sent nothing under the old key |
| The sequencer's recipes work | Old blocks deleted; the folder lost, and copies of blocks joined into `returned.json`; the whole cluster restarted | held, but the new folder must be made before `rebuild` |
| The wallet's page works as typed | From `cargo xtask rollup demo` to `fetch` | held |
| A wallet that is killed pays and signs up only once | Ten sign-ups and 14 payments under a timer, with a user who did as the messages said | held, on little evidence: the timer killed only one of each |
| Bad input costs nothing, and shows no secret | About twenty commands, with the key pasted into flags and URLs | held for URLs and `--key-file`. The error for a folder that cannot be made quotes its path |

## What remains

- **The governor can freeze the contract** by barring its only verifier, and the operator by stopping. Neither takes ether by that.
- **Strangers can make the operator spend.** In the flood of payments, 87,600 gwei of fees cost it 24 million gas. [The manual](../docs/building/rollup-contract.md#functions) says so now.
- After a reorg past finality, the contract takes a block whose sign-up [a stranger has copied](bugs/a-reorg-made-the-sequencer-pay-a-stranger.md).
- `fetch` needs a node that has all of the contract's events, even with `--after`.
- `tutti-wallet --dir /proc/x` never returns, since Node's recursive `mkdir` does not.

**Not decided:** a loss of power, full blocks of 49,152 operations, and any real Ethereum node. The lies of a sequencer were only read against the wallet, whose own tests try them.
The hash and the signatures' equation had no cryptanalysis.
