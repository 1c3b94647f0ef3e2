# Joining with a token

*2027-01-08.*

**Each coordinator certifies the holders of a join token with an authority that it makes at its start, keeps in
memory, and alone trusts.** A certificate is renewed only when a new link needs one. A token is withdrawn by revoking its id in the ledger.

## The problem

`add-worker` needs `authority/nodes.key`, which also signs for coordinators, and which no machine should hold. So a spot machine
with a new name could get no certificate. The ways round were bad. One certificate in the machine's image makes every machine the
same worker. And 1,024 ready-made certificates fill 942 KB of a Kubernetes Secret's 1 MiB, which every worker's node can read.

## Who signs

Only the last of these was built. The others fell on paper.

| Design | Why not |
|---|---|
| An intermediate authority for workers, our first plan | The existing roots have a path length of zero, so every cluster would need a rotation first. An intermediate can sign for `coordinator.tutti` unless each verifier enforces constraints, and a coordinator's certificate opens the whole API. |
| A fourth authority, in `coordinator/` | A key at rest that must reach each coordinator, be loaded with no restart, and be rotated. One coordinator's clock would date a certificate that another's checks. |
| The token is a signing key, and the worker certifies itself | No secret is sent, and there is one handshake. But the worker chooses its own dates, so either they mean nothing or its clock matters. |
| The token in each hello, with no certificate | One handshake, but the secret crosses the network on every link, and every worker's link starts as an unauthenticated one. |
| **An authority in each coordinator's memory** | It costs a second handshake with each coordinator, and again after that coordinator restarts. |

The chosen design adds one file, of hashes, so old folders need no migration and rotation has no new step. Joining asks nothing of
the ledger, the leader or the other coordinators. The clock that dates a certificate is the one that checks it, and the worker times
renewal on its monotonic clock.

A short life gains less than it seems to, since the token stays on the machine. What shuts a thief out is withdrawal, which ends open links.
So a link may outlast its certificate. Renewing on a timer would have sent bytes at a fixed rate, for nothing.

## Withdrawal

A list in a file is not enough: a coordinator that was down comes back with its old copy. A token's id is revoked as a worker's
name is, in the same set of the ledger. So backups, the archive and a new leader's first read cover it, with no new record.

## Names

A coordinator keeps a name only while a link has it. A joined worker is known by its key, which lasts as long as its process, so
the same process may dial again and another may not. An ordinary certificate evicts a joined worker, or a token could squat on a fleet's names while the fleet restarts.

Each coordinator decides alone, and one that has just started knows no names. A worker that has found its name in use therefore
waits 2 s between getting a certificate and showing it, so that the holder comes first. A hostile program need not wait, so the holder
also has [a claim](bugs/join-token-raced-for-a-name.md), with which it takes the name back.

## Figures

Bytes that a worker with a name of 64 characters sends for one link, against a budget of 4,096:

| | Connections | Bytes |
|---|---|---|
| with a certificate in hand | 1 | 1,024 |
| to join or renew | 2 | 1,599 |
| to a coordinator that restarted unseen | 3 | 2,623 |

Real processes and three coordinators, on 8 cores of a machine whose load was about 100. These are single runs, unless a row says otherwise.

| | |
|---|---|
| From a worker's start to its third link | 0.12 s |
| The same after SIGKILL, with the same name and an empty disk | 0.12 to 0.13 s, three times |
| 512 workers, from the first start to all 1,536 links | 9.9 s, of which starting the processes took 6.5 s |
| Workers whose clocks were a year ahead and a year behind, by libfaketime | Both linked to all three |
| From `tutti revoke` to a status without the token's 513 workers | 0.23 s |
| A standby's anonymous memory after 10,000 names had joined and linked to it | 5.4 MiB before, 6.7 MiB after. The leader, which saw none of them, went from 5.7 to 6.7 MiB |

## A wrong first draft

The caller's ALPN chooses the TLS configuration, and so the authority. The first draft afterwards read the *agreed* ALPN to tell a
joined certificate from an ordinary one. But TLS 1.3 lets a caller send a second `ClientHello`, after the configuration has been
chosen. If that one dropped the ALPN, a joined certificate might pass for an ordinary one, which no withdrawal ends. This was found by reading, and not tried.
The kind of caller now follows from the configuration that was used.
