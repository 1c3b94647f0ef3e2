# A joined worker's name follows from its key

**Problem.** A joined worker chose its name, and a coordinator knew names only by its open links. So at each restart of a coordinator, any holder of the token could race for a name.
[Claims](bugs/join-token-raced-for-a-name.md) settled most races. They took a rank, a minute of contest, a second name in ALPN and a key that had to survive rotations, and still left one bug and one limit.

| Option | Verdict |
|---|---|
| Mend the claims, by joining again after the minute | Not built. It adds a handshake at a fixed time, and a silent worker still loses its name |
| A record for each name in the ledger | Not built. Spot machines would leave records for ever |
| The plain name if it is free, and a suffix otherwise | Not built. The race for the plain name stays |
| **The label, and a fingerprint of the key** | Chosen. No two workers want one name, so the table of holders, the evictions and the refusal "in use" go too |

The coordinator adds the fingerprint after the handshake, so a worker sends no more bytes than before. It has 80 bits, since a token's holder may try keys at leisure.

**What it costs.** A key lasts as long as its process, so a restart gives a new name. Three things had relied on the name outlasting that, and now go by the label:

- The scheduler gives a new name the record of an absent worker with its label. So a quarantine goes on, and a worker that is told to restart is known again.
- A revoked name shuts out its label. Otherwise a restart would undo the revocation. A thief who joins under an honest label can thus have an operator revoke that label, but the cure for a thief is to withdraw the token.
- `drain` takes a label that only one connected worker has.
