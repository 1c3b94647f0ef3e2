# No default chooses a weak curve, a shared chain id or test keys

**Decision.** BLS12-381 is the default curve. What could put funds at risk must be named by a flag: BN254 for real keys, the chain id,
swap, and a change of keys that a rollup's batches would not fit. Each was once a default or a warning.

## The curve

BN254 was the default of `demo`, `up` and `bench`, since it is the faster: 16 s against 28 s for 40,000 payments on 512 machines.
A circom file chose it for real keys with no question, and setup called BLS12-381 the choice "for real funds". Then
[Ethereum's developers' own records](../docs/concepts/security.md#the-curve) showed that they treat BN254 as insecure, and doubt every pairing curve.
A trial's curve tends to become the product's, since accounts and signatures cannot move between curves. So the default changed, at
about 1.8 times the proving time. Setup used to ask for the curve; with a safe default the question is gone.

A folder's `launch.json` names no curve if no flag did. So a missing `--curve` means the curve of the keys that are there, and old folders resume.

`tutti prove CIRCUIT.r1cs WITNESS.wtns` is the hard case. Scripts call it with no flag, and nearly every circuit is for BN254.

| Option | Verdict |
|---|---|
| Refuse, as setup does | It breaks every such script, though a receipt on a laptop puts nothing at risk. |
| Make test keys | Anyone could forge at once, which is worse than any attack known on the curve, and a script would not notice. |
| Only warn | The command would still hand over a contract that is ready to deploy. |
| **Prove, say what is known, and write the contract only for `--curve bn254`** | Chosen. Funds come in through the contract. |

A folder that has a contract goes on getting fresh call data with no flag. Otherwise an old script would send the last proof's call data as if it were the new one's.
The keys are still real ones, and `export-verifier` exports them: that is a second, deliberate command.

`setup --ceremony` takes the ceremony's curve, and prints the caution. `ceremony new` has no default curve, so somebody has named it, and
setup could not choose another.

## The chain id

Real keys got 7, as test keys do, and the same signed payments packed to identical batches for both. So real keys need `--chain-id`.
A random default would be safe too, but wallets must be told the number, and a change of keys must repeat it. An explicit 7 is allowed, with a
line that says what it means, since a rollup that already has it must be able to change keys.

## A change of keys

The documented change of keys gave no `--chain-id`. With the first keys on chain 4242, `add`, `switch` and `remove` all succeeded, the status said
"Nothing is wrong", and the next batch got 422. Between `switch` and `remove` the old keys had hidden the fault, by taking the batches that did not fit.

The leader now compares the two manifests at `add`, so that every client of the API is covered, and before workers fetch anything. It compares the
chain id, the blobs and the curve, the last because setup now has a default for it. To put those in the ledger's record would need a new format, and
the leader has the manifests anyway. Test keys are checked at `switch` too, since going back to a previous set needs no `add`.
A smaller capacity is not refused: most batches may still fit, and the manifests cannot tell.

## Swap

Setup and `prove` warned and went on, while `ceremony contribute` refused. A single party's secret forges alone, so it is the worse one to leak.
All three now share one check and one flag. The price is that a user who is not root, on a laptop with swap, must give `--allow-swap` to the first `prove`.

## Key stores

| Fault | Cure | Rejected |
|---|---|---|
| A password in a URL reached the logs, and the status of any token | Refuse the URL, without showing it | Hiding it wherever a location is printed: one missed place leaks, and the library's errors have the URL too |
| `object_store` took an `https://` host at AWS, R2 or Azure for a signed store, and asked the machine for credentials | The scheme alone picks the client | |
| Without `s3:ListBucket`, an absent file gets 403 | The error names the permission | Taking 403 for "absent": one unreadable record would silently cut a ceremony's chain short |
| A setup's first conditional write was its last step, after hours of work | One such write before the secrets are drawn | |
| One failed write ended a setup | After the first slice, it tries again for 12 hours | Saving the secrets to resume from, which is the leak that all else here avoids |
| A stalled read held a ceremony's job for an hour | Reads end after 45 s of silence, and are tried again | The same limit on writes: a server is silent for as long as an upload lasts |

An answer with no `Content-Length` is still an error, and a file is still one upload of at most 5 GB. None of this was tried against AWS itself.
