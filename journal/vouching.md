# The leader vouches in the archive for an id before a client hears of it

## The problem

A restore with no mirror left finds an archive that ends in a batch which nothing attests. In one run that batch was acknowledged, and [must be kept](bugs/a-restore-dropped-the-last-entry.md).
In another it lost its slot to a rival, whose traces are gone, and [must be given up](bugs/a-restore-kept-a-loser-whose-rival-left-no-trace.md). The archive's bytes and the operator's flags were the same in both.

The bytes differ only if the archive takes a write after the mirrors have confirmed the entry, and before the answer. So every cure costs such a write, or a question.

## The options

| Option | Result |
|---|---|
| Always keep, or always drop | Each was in the code once, and each is wrong in one run |
| Ask for `--at` | Rejected. Most restores of a busy cluster would stop, with a question that only the batches' contents can answer |
| Compare `--last-id` with the archive's ids | Rejected. Both runs may give the same id, and the manual says to go higher in doubt |
| Write the attesting `Note` at once, and answer after it | Rejected. It needs no new object, but each save would wait for two appends, and quick batches would need a third more entries |
| A marker in the body's folder | Rejected. The sweep would delete it, but a cancel has no such folder |
| **One object, `chain/confirmed-LEDGER`, that names the entry** | **Chosen** |

The first two were run, and the next three were judged by reading.

## The decision

After each entry with an `Accept` or a `Cancel`, a task of the leader's overwrites that object. The answer waits for that write, or for the next entry, which attests this one. It waits a second at most, since the change is saved in any case.
Only a restore reads the object, and only by the entry's hash. So a voucher that is old, damaged or another ledger's can never make a restore keep more.

A folder does not sync the voucher. If the archive's machine loses power between an answer and the next entry, and every mirror is lost, a restore can therefore show that batch as lost. A plain start keeps it, and is all that such a loss needs.

A last proof needs no voucher. Its id has been attested, so any rival is the same proof or a cancel, and `--waiting` speaks for cancels.

## The model

| Search, with no trace of any rival | Without the voucher | With it |
|---|---|---|
| One mirror, an archive's fault, a twin and a restore | Two outcomes for one id | None in 473,310 states, complete |
| One mirror, a twin and two restores | The same | None in 4.7 million states, complete |
| Three mirrors and every fault, 30,000 seeds | 27 such runs | None, and none in 200,000 seeds |

[The results](one-log/models/chosen/results/restoring.txt) have three more complete searches. These runs also found [a flaw in the order of an append's last reads](bugs/second-look-read-the-boundary-first.md).
