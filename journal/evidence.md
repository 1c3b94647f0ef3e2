# Evidence of a loss is stored, and a recovery reads all that survives

## The problem

Independent tests found over a dozen bugs around a restore, and most were one mistake. Something that showed a later id or a longer log had been seen, and was then forgotten, or was within reach, and was passed over.
The seeded runs had missed those bugs, because their operator made no slip, and no coordinator restarted in a halt.

## The decision

**One type, `Evidence`, is a confirmed entry with the ids given out by then.** A mark, a coordinator's memory, an earlier version's mark, a backup's end and the abandoned entries of an era all become that type.
One pure function, `Evidence::is_kept_by`, says whether a chain keeps it: the chain has the entry, or a later restore has skipped its ids. Whoever finds evidence that is not kept writes it to every copy, and each survey reads it.

**One reading, `Pool::abandoned`, finds all that lies off a chain,** by hash, in slots, in packs and among what was set aside. The restore, `restore --from`, the status and the leader use it.

## The options

| Option | Result |
|---|---|
| Store the halt itself, and have a restore clear it | Rejected. A passing fault of reading has halted the ledger for a moment, and would then do so for good. A stored fact is judged anew, so the halt ends when the entry can be read again |
| Carry the evidence in heartbeats, or in a mirror's head | Rejected. It would not outlast a restart of all, and a new message would break a rolling upgrade |
| A folder of its own for the evidence | Built first. It cost each survey one more call to each copy. On a full link of 20 Mbit/s that was enough for a standby to accuse a sound leader. So the evidence lies under `log/`, in the listing that a survey makes anyway |
| Every coordinator watches the archive for evidence | Built first. It broke the bound on an idle standby's calls. Now each watches its own disk, and only the leader the archive |
| Salvage any proof that verifies, attested or not | Rejected. Such a proof may have lost its slot to a cancel, and the model refuses it (`FoundTakesUnproven`). A restore keeps it if the operator says that nobody cancelled |
| Count every unattested id of a closed era as evidence | Rejected for the archive. A leader that a restore deposes can fill one more slot there, so a restore beside a running cluster would halt it. A mirror takes no such entry, so there it counts |
| Have a second restore keep a longer log whenever the first has saved no batch | Built first. A batch that had shown as lost was then proven, which an older test forbids: its client may have sent it again. So the longer log wins by itself only if nobody has led |
| Store the last entry of each rival history, and halt at any abandoned id beyond the restore's | Built first. It [halted right copies](bugs/right-copies-did-not-end-a-halt.md) for a history that had served nobody, and [stopped upgraded ledgers](bugs/upgrade-stopped-restored-ledgers.md) that had long passed those ids |
| Stop a restore at any damage | Only for what a disk fails to read, since that may pass. Bytes with a wrong hash will not get better, so the plan names them |

Evidence also keeps a restore from [trusting the last entry](bugs/a-restore-kept-a-loser.md) of an archive that has gone back.

Another ledger's evidence [stays its finder's](bugs/wrong-mark-halts-for-good.md), who takes it back once the operator has taken that mark away.

A restore still merges nothing. Waiting batches and settings beyond a hole are given up, and the plan names each queue whose settings or keys go back.

## The test

`crates/ledger/tests/simulation/recovery.rs` loses both groups, and plays an operator who gives too low an id or an old backup, repeats a restore, and brings disks and backups late. In each halt, coordinators restart, pause or are cut off,
while the operator runs `mend`, `backup`, `init`, `mirrors` and `status`. Its referee reads the stored objects by itself.

**On the code from before these fixes, 173 of 300 seeds failed.** In 141 a restore passed over a mirror, in 18 the status succeeded in a halt, and in 11 later ids halted nothing. In 3 nobody led at the end, which was not looked into.

**With the fixes, the 20,000 seeds from 1,000,000 all passed.** They had 33,632 restores, 10,956 refusals, 24,637 late disks and backups, 7,455 halts with 7,256 restarts in those, and 58,721 proofs that came back.
That run came before two small changes: the narrower rule for a longer log, and stricter failures of `mend` and `init --new-archive`.
Seven of an earlier 2,800 seeds had failed by a fault of the referee, which remembered the cancel of an id that a slip had let go to another batch.

The referee asks for a proof only if that proof is attested, and if the first restore has skipped its id. A later id may have gone to another batch since.
