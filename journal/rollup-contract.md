# The rollup's contract

**One contract with no proxy holds the ether. Requests wait in a queue, a request that waits seven days freezes it for good, and an account then
leaves with a Merkle path that Solidity hashes itself.** [The manual](../docs/building/rollup-contract.md) has the functions and their gas.

## The problem

The circuit `rollup` takes any deposit, sign-up or exit, for any domain, at any point that the prover names. Only a contract can say which of those are real.
It must also let users out when the operator has gone, and the contracts for `payments` had to keep their behaviour.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The escape | a path of 24 hashes in Solidity: 318,000 gas | A second proof costs 510,000 gas, and needs another circuit, audited keys, and a prover that outlives the operator. The path's price is that the tree's hash is fixed for good |
| The freeze | a function of the oldest request's age | A flag is one more state, and needs somebody to set it. Only a settlement moves the head, and none can once the function is true |
| Paying | a settlement adds to a debt, and `claim` pays | If a settlement paid, one recipient that reverts would stop the queue, and so freeze the rollup |
| A flood of requests | no cap on the queue | A flood could fill a cap, and so keep an exit out. A request costs about 58,000 gas to make and at most 8,900 to serve |
| Sharing code | `SettlementCore` has the state and the verifier's call, and `BlobReader` the openings | Inheriting `BlobSettlement` would have left its `settle` of seven inputs callable, with a fixed operator and no notice |
| Allowing a verifier twice | the first notice stands | A second call would have put an allowed verifier back under notice by accident |
| The constructor's root | a constant | With an argument, a deployer could start with balances that no ether backs |

The split left the ABIs of `Settlement` and `BlobSettlement` as they were. `verifier` and `lastBatchId` now share a word of storage, which no proxy depends on.

A contract that makes requests in a loop saves the 21,000 gas of each transaction and the cold reads, but still writes a new word of 22,100 gas for each.
To freeze a rollup that serves 512 requests every 12 s, it must get 26 million ahead, for about 6·10^11 gas. An operator can also settle more often.

`tutti audit --contract` checks a verifier's code, and a router's storage too. It does not check `Rollup`. That contract's storage changes with every block,
so no root can be expected, and equal code would say nothing of a debt or an allowed verifier that a constructor had left. The manual has users compare the creation code.

## Testing

A real proof of four operations takes seconds, and a game needs hundreds of settlements. So most tests put a stand-in in the verifier's place, whose proof is just its
public inputs. Its prover makes one only for a valid batch, but at any point, for any domain and with any requests, as the circuit does. Each lie comes with true
KZG openings and a proof at the lie's own point, so only the binding can refuse it. The tests commit to blobs with their own few lines, since a short polynomial needs only a few powers.
Three real proofs tie all this to the circuit, the packer and the exported verifier.

The game plays users, reorgs and a cheating operator. It does not predict which transactions revert, since that would be the contract written twice. It checks promises:
the ether's invariant, each user's own wealth, the order of requests, that the published data rebuild the root, and that everyone gets out. The tests play 24 games. Once, 1,500 games with 23,001 settlements and 12,641 reorgs broke no promise.

solc takes 6 s for the contract, so 42 mutants would have taken four minutes. They are planted in one source instead, each behind its own block number, and compile once.
A negative test catches each, and the game catches the 26 that concern the accounting. A mutant that merely dropped a public input would fail every honest batch, and show nothing.
So those take the input from the proof itself, and only a lie exposes them.

The game's first version needed 59 seeds to notice a `claim` that pays before it clears, and 24 for an unchecked path, since few games froze early enough for anyone to try.
Now everyone tries both on the way out. No game changed the verifier at first either, until quiet spells were made to last ten days.

Slither 0.11.6 has 39 findings, in the settlement contracts and in the verifier on both curves. None needed a change. [The script](../tests/analyse_contracts.py) gives each one's reason, and fails on a new one.
Its only finding of high severity takes an `xor` in the verifier for a power.

## Not tested

The worst settlement's gas is a sum of two measurements, since no real proof of 49,152 operations was settled. Gas after Glamsterdam is unknown.
