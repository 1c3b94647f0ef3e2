# Two releases in one cluster

## The problem
The handshake wanted equal protocol versions, so every upgrade was a stop. The ledger had the opposite flaw. Its records had gained
a cancel flag since 0.1, and the test that pins the ledger's format had simply been changed to match, under the same format. 0.1 would have opened such
a ledger, ignored the flag, and proven a cancelled batch.

## Messages
| | |
|---|---|
| Only ever add fields, and skip what is unknown, as protobuf does | It cannot express a changed reply or task, which is our commonest change. Field tags also cost bytes of a worker's budget. |
| **Agree on the newest version that both ends know** | It covers any change, and costs one byte. A contributor must keep the old form for one release. |

The guards use the same number, through TLS's own choice of protocol.

## The ledger
| | |
|---|---|
| A command that finalises an upgrade, as in Kafka and CockroachDB | A new format is usable one release sooner. But it is one more step to forget, must learn that every coordinator is upgraded, and ends the way back. |
| **Write only what the release before can read** | No command and no state. A new format takes two releases. |

The format's number sits beside the progress, which every coordinator reads several times a second, so even one that is running
notices a format that it cannot read. 0.1 does not look there, so the record of the ledger's verifying key changed too, to a form that 0.1 refuses. Each format is pinned as a file of keys
and values rather than as a digest, so that the test can also read every older one.

## Testing it with no earlier release
| | |
|---|---|
| Build the last tag | It needs git's history, and there is no such tag yet. |
| One program with a flag that lowers its version | Both sides would share every bug, and today there is no lower version to speak. |
| **Build a made-up next release from a changed copy of the source** | Two real programs. It tests what cannot be mended later: that this release puts up with its successor. |

That test cannot notice a change that breaks the *earlier* release, since both programs have it. The pinned bytes do that, and a
release is tested against the real program of the one before.

The second build takes about ten minutes of processor time, since only our own crates are built again. In twelve runs on an
overloaded machine the test proved 100 to 200 batches each, and no request got a 503.

## Keys from 0.1
0.1's test keys and ours gave the same verifying key for the payments circuit, so a converter of manifests looked possible. It was
not written: it would have to vouch that each circuit is unchanged, and circom's are not. Those keys are refused.
