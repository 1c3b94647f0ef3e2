# Checks of resuming, and of the quick takeover

*2027-01-10. A model that had written none of the code made these checks. They are no audit.*

**Faults at the seal gave no wrong answer, loss or leak. Narrow links, with no fault at all, showed two bugs.** Every node was a process of its own, in a network namespace on one host of 32 cores, at a load of 25 to 350.

## Faults at the seal

Five clients sent bodies of 3.5 MiB to four queues, each with a token of its own. The circuit was tiny, and every body had its own public inputs, so each answer could be held against the outcomes.

- **Three clients spoke HTTP,** and half the time did not repeat a request. They sent whole bodies, slow ones, and the rest of broken ones, from right and wrong offsets. Often two bodies raced for one id, or shared a key.
  Another token asked for the offset before each resumption.
- **Two were `tutti submit`,** one of them that of 7d0ced82, with files and pipes.
- **Each fault came within 0.15 s of a seal.** The leader was killed, stopped, frozen, emptied, or cut off in one direction, in both, or from one standby. Or its successor was frozen too, or a standby or all were killed.

| Archive | Coordinators | Faults | Batches saved | The command's longest wait for its id |
|---|---|---|---|---|
| folder | 3 | 12 | 194 | 0.8 s |
| members | 3 | 38 | 540 | 2.6 s |
| folder | 5 | 38 | 552 | 1.2 s |
| folder, at 6fbc25f5 | 3 | 24 | 348 | 1.2 s |

No body had two ids, each 202 named its own body's proof, no body was saved after only refusals, and the other token always got the offset 0. The proofs of the last three runs were verified.
In the two runs that then rested for 25 s, the bodies had left every disk, and the standbys' extra executors had ended.

Twelve uploads were carried into the next term, half of them with other bytes in the end, and half each with a folder and with members. Right after the 202, every coordinator was killed and emptied. Each batch was proven, with its own public inputs.

Four chained batches of `rollup`, of 2,000 payments and 1.2 MB, lost their leaders in four ways. One followed an invalid body under the same id. Three went on with a standby's split, of one chunk. All four proofs verified, and chained.

## Links, with no fault

| Link | What happened |
|---|---|
| Each coordinator sends 1 Gbit/s, through a FIFO of 12 or 60 ms | No change of leader, in 57 batches of 40 MiB |
| The same at 100 Mbit/s | The lead went round. [That is fixed](slow-leader.md#a-leader-that-fills-its-own-link) |
| The same at 20 Mbit/s, with 300 ms | Five changes in 12 s. Two batches of 8 MiB took 35 s, where the link allows 13.4 |
| 10% of the packets between coordinators are lost | One change in a minute, as with the earlier half second of silence |
| A sound link, and members, for 18 minutes beside builds and tests | No change of leader, in 988 batches at a load of up to 348. No zone was left out |
| One client sends 12 MiB at 20 Mbit/s | 5.7 s, and 5.4 s for 7d0ced82, which sends no trial |
| Three share that link | 19 to 26 s, and 16 s for 7d0ced82. Each sent 1.3 to 1.7 times its body, against 1.05 |

The last row is the price of [the trials](resuming.md#when-the-client-turns), which came after d09cc4b6: that commit's client takes 16 s too. The first guess was that a trial beats one slow second of the upload, and so brings a second copy.
That was wrong: the crate made one attempt in each of 75 uploads, and comparing a trial with the upload's mean speed gained nothing. The extra bytes match two to four trials of 1 MiB. A trial that has timed out is probably sent all the same,
from the socket's buffer. The command's worst figure, 1.7, was not traced. The trials have since been bounded.

## The ledger's mend

Each kind of object in the archive and in a mirror was cut short, had a bit flipped, or was deleted, while the coordinators were stopped. `tutti ledger mend` gave back the same bytes, except for the archive's deleted label, where it named the cure.
The status failed for each cut or deleted object but the last entry, which changed nothing for clients. That ledger had no pack.

## Small things, still open

- A coordinator prefers an owner's longest partial upload, even one that was refused. So for 15 s a corrected body under the same id may have to be sent whole.
- `GET /v1/queues/NAME/uploads/N` gives the offset 0 for a queue that does not exist, where the API's description says 404. That is fixed.

## Not tried

Long round trips, since the host's kernel could delay no packets. A bucket, TLS or a proxy before the API, a restore during an upload, and more than 256 MiB of partial uploads. The scheduler's changes were not aimed at.
