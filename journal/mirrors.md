# Mirrors of the key store

## The problem
With real keys every worker needs the store, and there was only one. A server that trickled held a fetch for up to an hour.
Worse, a node that had all its keys on disk could not restart while the store was down, for want of the manifest.

| Option | |
|---|---|
| Fail over after a timeout | When 64 workers saturate the mirrors, every download is slow, and each gives up what it had. |
| Race all mirrors | Each key crosses the network once for each mirror, even when all is well. |
| Fetch ranges of one key from several | The fastest, but a wrong hash then names no mirror. |
| **Hedge: ask the next as well when one is slow** | Chosen. Nothing is given up until another has won. |

None of the others was built. An object's hash picks the first mirror, which spreads the load with no coordination. The
manifest has no hash to check, so it follows the operator's order.

`status` learns of trouble in two ways. A worker reports what its own fetches met, which is the only way to know of a wrong
object or a slow path. Coordinators also read each mirror's manifest every 10 s, since a worker with an empty disk cannot
connect, and so cannot report, while the store is down.

[On 64 machines](ceremony-trial.md#from-empty-disks-to-the-first-proof), three bad mirrors ahead of a good one delayed the
first proof by about a second.

Each node keeps the manifest and the shared objects in its own folder. The manifest's copy is asked last, so new keys in the
store win over it, unless the store then takes more than 2 s. The node is then turned away for having other keys.
