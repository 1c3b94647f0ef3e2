# Links between nodes

## The problem
Every byte that a worker writes counts against 4 KiB a slice, TLS and liveness included, and the replies alone are
1,184 bytes. Links must also be authenticated, and nobody should write a certificate by hand.

## Framing
| Option | Cost of a message beyond its body | |
|---|---|---|
| gRPC over HTTP/2 | 22 (TLS) + 9 (frame) + 5 (prefix), and window updates as the input arrives | those grow with the input, which breaks P4 in principle |
| QUIC | about 20 + frames, and every acknowledgement is a socket write | the same, and worse |
| **TLS 1.3 on TCP, LEB128 length, postcard** | 22 + 1 + 1 | acknowledgements are the kernel's |

The first two rows are counted from their specifications, not built. The last is pinned by a test, as is a handshake of
under 1,200 bytes from the worker. Post-quantum key exchange would double that handshake, so links use X25519.

## Liveness
A heartbeat is a fixed rate, and so a number of bytes that grows with the slice. There is none. TCP keep-alive with a
user timeout finds a machine that is off or cut away, at no cost in writes. It cannot find a paused process, whose kernel
still answers: that is left to the scheduler, which judges progress and has a bounded number of probes.

## Who leads
Workers dial every coordinator and keep all links open, so a change of leader needs no handshake: the new leader sends
its epoch and the worker answers with what it holds. A worker follows the highest epoch *among its open links*. Keeping
the highest ever seen would be the textbook choice, but then replacing a ledger (whose epochs start again) would need
every worker restarted. Nothing is lost: a worker that obeys a deposed leader only wastes time, since the ledger fences
publishing and replies are the same whoever asks.

## Credentials
At first certificates named only a role, and one folder served all workers, so that none could be revoked alone.
[Each worker now has its own](credentials.md).
A worker cannot pose as a coordinator, and cannot reach etcd, which has its own authority.

## Strangers
A cap on connections would let a stranger fill it and shut everyone out. Instead, connections that have not yet
authenticated sit in a lobby of fixed size, and a newcomer evicts the one that has waited longest.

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

## A leader that has lost its workers
The fault harness cut a leader off from every worker but not from the ledger. It kept its seat, and two saved batches had
no proof for the 120 s that the cut lasted. I had assumed that a leader is cut off from everything or from nothing.

| Option | Trouble |
|---|---|
| A leader that is short of workers resigns | If the workers really are down, the seat goes round for ever. |
| It resigns if a standby has more links | A paused worker is still linked, so the same again. And the cut may be between the coordinators too. |
| Beats from the leader, which cost workers no bytes | Quick, but 1,000 writes a second is more CPU than all the leader's other work. |
| **Workers tell the standbys when they have no leader** | Waits for the link to time out: about 10 s. |

With the last, a standby takes the seat once the leader has had too few workers for 2 s while the standby has enough. It
costs a worker 25 bytes to each coordinator when it loses or finds a leader, and nothing otherwise.

"Too few" was `--workers-needed`, whose default later fell from three quarters of the workers to one. A leader that was cut
off from three workers of eight then stayed the leader, though it may refuse batches for want of them. So three quarters is now
a threshold of its own.

A later review found that this could make the coordinators take turns to lead for ever. A standby counted only the workers that it could see
itself. With eight workers, and each coordinator cut off from a different two, every standby saw six workers of which four had a
leader, and took over: a new epoch every 2 s or so, though each leader had all that it needed. Now the leader's heartbeat carries its
own count of linked workers, and a threshold counts only if the leader's count is under it too. So each such change of leader is to a
coordinator with more workers, and there can be only two in a row.
