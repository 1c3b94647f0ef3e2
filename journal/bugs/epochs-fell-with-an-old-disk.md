# Epochs fell with an old disk, and an old ticket undid a later change

**Who found it.** Independent tests of the archive and of the core.

**How it showed.** A disk came back that lacked only some elections. The status showed a lower epoch. Once an epoch had come round again, a late copy of an operator's command was taken, and undid a later command.

**Cause.** An election is no change, so the archive had no trace of one. And a ticket named its term by the epoch alone.

**Fix.** A ticket names its term by a random number. And a new leader notes its epoch in the archive's folder `epochs/` before it leads. If that epoch or a later one is there, it bids again above that (`ledger/src/archive/epochs.rs`).

Making each election a change was rejected: a ledger that has lost nothing would then need a replay, or be halted.

A coordinator also bids above every epoch that it has seen. A lone one with no archive takes each epoch but the first from its clock, so its epochs no longer count its terms.
A replicated ledger can still bring an epoch back, if every coordinator restarts too and no archive answers. No ticket rests on that now.

**Cost.** Three calls to the archive at each change of leader. An earlier release ignores the folder.

**Test.** `tutti/tests/end_to_end/epochs.rs`.

## Epochs that began in an outage

An independent test of the core changed leaders during an outage of the archive, under `--serve-without-archive`. The archive came back, and later every node started from an older disk. The epoch fell from 5 to 3.
A term claimed its epoch once, and only logged a failure.

A term now repeats the claim each second while the archive is level, until it succeeds, and again after each catch-up, since an archive that has gone back may have lost the epoch (`ledger/src/term/epoch.rs`).
If the archive has a later epoch, the term ends, and the next bid is above that. An equal one is left alone: it may be the term's own, and a slow archive would otherwise end every term.
That costs one listing for each catch-up. The tests are the last two in `ledger/tests/archive/names.rs`.
