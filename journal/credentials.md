# Credentials that can change

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**Each worker has a certificate of its own, a revoked name is written to the ledger, tokens have roles, and all of them can be
replaced while the cluster runs.** So a leak does not mean stopping everything. The price is that certificates are long-lived,
that a revoked name is gone for good, and that the list of tokens must be copied to each coordinator. Connections that have shown
no credentials yet wait in [a lobby of fixed size](#strangers). Machines that come and go [join with a token](joining.md) instead.

## The problem

At first all workers shared one certificate and chose their own names, the key that signed it was thrown away, and one token could
do everything. After any leak the only remedy was a new set and a restart of everything at once. Whoever was shown the
dashboard could also drain every worker.

Those certificates named only a role, so none could be revoked alone. The roles remain:
a worker cannot pose as a coordinator, and cannot reach etcd, which has its own authority.

## A certificate for each worker

The worker sends its certificate on every connection, and that counts against its byte budget. So the name had to fit in
the bytes of the old certificate. It took the place of the common name "Tutti". The alternative name and the authority's key
identifier went, and the serial number shrank from 20 bytes to 8.

With a name of 64 bytes, the longest that can be issued, a worker sends 1,074 bytes to connect. With the shared certificate
it sent 1,089. Signatures vary by a byte or two, and a test keeps the first number at or under the second.

Ed25519 keys would save about 50 bytes more, and were not needed.

| How a worker gets it | |
|---|---|
| It asks a coordinator, showing a join token | Good for autoscaling. But the token is a shared secret that makes any name, and every coordinator holds the authority's key. |
| **The operator makes it beforehand** | Nothing new on the network. Names must be known ahead, and they are: from an inventory, or a StatefulSet's ordinals. |

A worker that is given the authority's key certifies itself, as the ledger's members already did. That keeps `tutti up` and
the benchmark, which copies one folder to every machine, as they were.

## Revocation

| Where the list lives | |
|---|---|
| A file on each coordinator, such as a CRL | A coordinator that was down when the file was copied lets the worker back in when it leads. |
| **The ledger** | One write reaches every coordinator, and an empty disk loses nothing. It costs each one read a second. |

| What is revoked | |
|---|---|
| A serial number | A name has several certificates over time, and the operator must find them all. |
| A name, for certificates made before now | It compares the operator's clock with the leader's, and an error lets the worker in. |
| A name, with a command to undo it | Clients retry on several coordinators. One that was paused can deliver an old "undo" after a new "revoke". |
| **A name, for good** | The set only grows, so writes need no order, and a restore can merge two sets. A machine needs a new name afterwards. |

**We first thought that a revocation needed no fence either.** But a deposed leader could then write one after its successor had read
the set, and the successor would go on using that worker for up to a second. Since `36bf065` the write checks the leader's epoch, like any other.

## Rotation

The usual three steps: trust both, switch, drop the old. The question was how a running node takes up new files.

| Option | |
|---|---|
| Every node watches its files | etcd reads its authorities only at start. And closing the old links at one moment would leave the leader with no workers. |
| Every node restarts | Three rolling restarts of 512 workers. |
| **Coordinators and members restart; workers read their files when they connect** | Six restarts for each step. A coordinator's restart ends its old links, one coordinator at a time. |

Our first plan tracked the expiry of every link's certificate, the guards' too. Giving each certificate its authority's
date made that needless: no certificate that a coordinator accepts can expire before the oldest authority that it trusts.
Renewing is then the same procedure as rotating. The price is that certificates are not short-lived.

## Tokens

Tokens are a list of hashes in a file, which coordinators read each second. They are not in the ledger, because a
coordinator must know its callers in order to tell them that the ledger is down. The price is that the list must be copied
to each. The role that a request needs follows from its method and path in one function, and whatever is neither a GET
nor named there needs an admin. So a new route that changes something is closed by default.

*2027-01-05.* Copies of a list can be missing or old, and a test from outside found a fault of each kind.

- With no list, a coordinator started with the token in the file `token`, for the sake of credentials from before there were lists.
  That token may have been removed. The fallback is gone. Starting with no tokens at all was the other choice, but such a coordinator
  would look healthy and deny everyone. So it does not start, and `add-token --new-list` replaces a list that is lost.
- The client took one coordinator's 401 for the cluster's, and a wait for an outcome asks them all. Now it gives up only when every
  coordinator denies the token. The price: with a wrong token and one coordinator down, a command tries until its timeout. It logs
  the 401 after 5 s.

## Under load

Two tests run three coordinators, three members and four workers as real processes, while a client sends one small batch
after another and sees every answer. Each was run twenty times, five at once, on a 32-core machine with a load of 100 to 160.

| | Batches proven | Failed | Requests refused |
|---|---|---|---|
| A worker is revoked; then each coordinator, the leader first, is killed and loses its disk | 413 | 0 | 0 |
| All three authorities and a token are replaced; at the switch a worker is killed, and every restart is a kill | 2,951 | 0 | 0 |

The tests fail on a refusal for want of workers or room. They only print one for want of a leader, since an overloaded
machine can be without one for over 4 s. Credentials that 0.1 made were rotated too, by hand, with the cluster stopped between steps.
Neither test has run with hundreds of workers, or on separate machines.

## Strangers

A *stranger* is a peer with no credentials. A cap on connections would let a stranger fill it and shut everyone out. Instead,
connections that have not yet authenticated sit in a lobby of fixed size, and a newcomer evicts the one that has waited longest.

That lobby held 512. A stranger who opened 8,000 connections a second turned it over in 64 ms, and shut out a client that
took 100 ms over its headers. We had tested strangers who hold connections, and none who keep making them.

| Option | Trouble |
|---|---|
| Evict at random | With 512 places, a 100 ms client survives one time in five. |
| Accept a connection only once it has sent something (`TCP_DEFER_ACCEPT`) | One byte defeats it. |
| Never evict a young connection | The stranger then fills the kernel's queue instead, where nobody can be told apart. |
| Evict from the source address that has the most | No help behind a load balancer, where all share one address. |
| A larger lobby | It only buys time, and costs memory and open files. |

We took the last two, since each covers the other's gap: 8,192 places, or a quarter of the open files. Headers are now
capped at 16 KiB, or that many strangers could hold 2 GiB. The guards had a smaller lobby of their own, and now use this one.

| 8,000 idle connections a second, in the harness | Slow clients let in | Slow workers let in | The leader's memory |
|---|---|---|---|
| 512 places | 0 of 20 | 0 of 20 | 60 MiB |
| 5,000 places (a limit of 20,000 open files) | 20 of 20 | 20 of 20 | 261 to 274 MiB |

A waiting connection costs about 23 KiB, 39 with its headers nearly full, and 64 in the middle of a TLS handshake. Making
its session only after its first byte saved a third for silent ones and nothing in the worst case, so that was dropped.
The harness's first flood passed on the old code: one Python process reached only 3,400 a second. It now fails a run
whose flood is too slow.
