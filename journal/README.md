# The journal

Why Tutti is built as it is. Each page opens with a decision as it stands today, and goes on to the problem, the options with
their numbers, what failed, and what we guessed wrong. [ARCHITECTURE.md](../ARCHITECTURE.md) says how the parts fit, and
[bench/results/figures.md](../bench/results/figures.md) has the runs on whole fleets, with the targets that they miss.

Tutti cuts one Plonk circuit into *slices*, which *workers* prove and a *leader* adds up. It was designed for *the real batch*:
40,000 payments, in 2^30 rows, proven within 60 s on ordinary machines that fail.

## The ten decisions that matter most

1. **[The verifier is our own, and frozen](verifier.md),** because no stock Plonk verifier can check 2^30 rows that are committed
   in two variables. The price is that it has no audit and no published proof.
2. **[Proofs are deterministic](determinism.md),** so that any worker can repeat any other's work, the first reply wins, and
   nothing half-done is saved. The price is that workers see the witness unmasked.
3. **[Workers get inputs, never a witness](inputs.md),** because the witness is 96 GiB and the batch 26 MB. The price is that a
   circuit's code runs on every worker, and a slice that moves is built again.
4. **[The kernels are our own, in SIMD](kernels.md),** because the best library took 9 s for an MSM that ours does in about half a
   second. The price is a crate of `unsafe`, with three sets of arithmetic.
5. **[Idle workers steal small tasks](balancing.md),** because each round waits for its slowest machine, whether that is slow,
   paused or dead. The price is about 3% of the work done twice, and eight copies of each key.
6. **[A worker sends at most 4 KiB for a slice, and no heartbeats](byte-budget.md),** so that its traffic grows with neither the
   slice nor the time. The price is our own framing, and a failure detector that must ration its probes.
7. **[Only the leader's own check fails a batch](checks.md),** so that no stolen credential, bug or bad bit in a worker can fail a
   valid one. The price is a child process on the leader, and a witness for each complaint.
8. **[The ledger is etcd, used only through compare-and-set](ledger.md), under [a guard](guard.md),** so that safety rests on no
   clock, and no old or empty disk votes. The price is that each restart copies the database, and needs both other members of
   three.
9. **[Keys come from a ceremony that anyone can audit](ceremony.md),** because whoever knows a setup's secrets can forge any
   state. The price is about an hour and 48 GiB each way for each contributor.
10. **[The real scheduler runs in a deterministic simulator](simulator.md),** because its bugs need three faults at once, and must
    be seen twice to be mended. The price is that no decision may do I/O or read a clock.

## The other decisions

| The proof system | Because | The price |
|---|---|---|
| [The gate has fifth powers](gate.md) | a payment then takes 2.6 times fewer rows | 37% more time for a slice that uses them |
| [Both BN254 and BLS12-381 are served](verifier.md#two-curves) | rollups have the first, and only the second has nearly 120 bits of security | a type parameter through the prover |
| [Only the leader masks a proof](hiding.md) | no key, worker or verifier has to change | the ledger holds secret seeds |
| [The on-chain verifier is written by hand](verifier.md#the-on-chain-verifier-is-written-by-hand) | the file that is reviewed is the one that is deployed | some thousands of gas |

| Circuits | Because | The price |
|---|---|---|
| [Payments keep only Poseidon's S-box inputs on wires, and signatures in slices of their own](payment-circuit.md) | 40,000 must fit in 2^30 rows | derived coefficients, and two templates to cache |
| [A batch is sections of payments, with each hash written once](batch-format.md) | it is 26 MB, not 70, and is split by copying | the packer must guess a slice's size |
| [A batch is bound to its blobs in a few slices of their own](blobs.md) | the point is known only at the seal, and all other slices must start before it | BLS12-381 only, and a third template |
| [circom's constraints are lowered by linear algebra](circom.md#circoms-constraints-are-lowered-by-linear-algebra) | Poseidon takes 164 rows, not 601, with no pattern to trust | soundness depends on a compiler |
| [Any circom circuit is cut into slices as it is](circom.md) | nobody will rewrite a circuit for us | its witness is computed outside the cluster |

| The prover | Because | The price |
|---|---|---|
| [The MSM adds affine points in batches, unsorted](msm.md) | that takes the fewest vector operations | repeated points are slow |
| [Columns stay plain, with two passes for an NTT and one for a formula](ntt.md) | the prover then knows nothing of lanes, in a fifth less memory | an NTT is 15% to 35% slower |
| [Without IFMA, arithmetic runs in lanes of doubles](lanes.md) | it is about three times as fast as portable code | a minute of compiling |
| [The quotient is made coset by coset](quotient.md) | it takes 34 NTTs, not 140 | harder mathematics |
| [A slice keeps four columns, and all else is a cache](slice-memory.md) | one prover must fit any budget, and several circuits | recomputing when memory is short |
| [A slice does less work, but shares no MSM with another](slice-speed.md) | a slice must be moved or blamed alone | a speed-up of 1.1 to 1.2 forgone |

| Scheduling | Because | The price |
|---|---|---|
| [Rollups share a fleet, earliest deadline first](queues.md) | one rollup leaves a large fleet idle most of the time | about 1,500 lines, and only one queue's caches are warm |
| [A batch is proven while it fills](streaming.md) | two fifths of the work needs no challenge | a broken upload is sent again whole |
| [Admission goes by measured speed](admission.md) | a saved batch must be proven, and a count of workers does not say whether it will be in time | only a proof measures that speed |
| [Workers say which keys they hold, and the leader only adds to that](placement.md) | a saved placement is wrong whenever a disk is lost | a new leader first waits to hear from them |
| [Setup picks the size of a slice](shape.md) | the keys fix it for good, and nobody could guess it | a model to fit again when the prover changes |
| [The verified proof decides who was wrong](wrong-replies.md) | of two workers that disagree, either may be | a batch with a wrong commitment takes twice as long |
| [Keys change without a restart](changing-keys.md) | restarts made a proof of 0.4 s wait 12 s | workers keep several sets of keys open |
| [Each of the scheduler's numbers has a test](simulator.md#each-of-the-schedulers-numbers-has-a-test) | otherwise nobody knows which matter | tuning again when the model changes |

| The ledger | Because | The price |
|---|---|---|
| [A standby takes over after 1.2 s without a heartbeat, or sooner if the leader is plainly dead](failover.md) | a wrong takeover costs only time, but a crowded host must not cause them | a paused leader costs the full 1.2 s |
| [A ledger that goes back is halted](rollback.md) | an id must never be given out twice | a sync for each change, and a restore by hand |
| [Each member checks its own copy](damaged-copies.md) | one flipped bit could spread to every disk | slower restarts |
| [Published proofs chain, and a batch can be cancelled](chain.md) | no contract accepts a proof that is built on a failed batch | clients must keep their batches in order |

| Running it | Because | The price |
|---|---|---|
| [Every request is safe to repeat, so clients hedge](client.md) | a paused coordinator looks like a slow one | idempotency keys are kept for good |
| [Each worker has its own certificate, and all credentials can change](credentials.md) | a leak must not mean stopping everything | long-lived certificates |
| [The status names every fault that the cluster rides out](watching.md) | otherwise it is one fault from a stop, unnoticed | polling |
| [A playbook and a chart deploy it](deployment.md) | operators already run Ansible or Kubernetes | the chart is tested only against a stand-in |
| [Two releases can share a cluster](deployment.md#two-releases-can-share-a-cluster) | an upgrade must not be a stop | a new format of the ledger takes two releases |
| [One command runs 1,000 real workers on one host](local-cluster.md) | tests should run what a fleet runs | measures that only a crowded host needs |

| Evidence | Because | The price |
|---|---|---|
| [Real clusters are judged from outside](fault-harness.md) | the simulator has no sockets or disks, and shares its authors' blind spots | few faults, which cannot be replayed |
| [The code is read by people who did not write it](reviews.md) | tests refuse only the cheats that we thought of | it is still not an audit |
| [A gain is timed against an old commit, in turns](baseline.md) | shared hosts vary by nearly two times | old programs must be run again |

## Bugs

Each has a page that says how it showed, its cause, the fix, the test and the cost. What is still open is in
[the known issues](../README.md#known-issues).

### Lost data

- [One bad bit on one member spread to all three, and erased published batches](bugs/bad-bit-spread-in-a-restart.md)
- [One bad bit that the guard did not look at reached all three disks, and stopped the ledger](bugs/bad-bit-in-a-revision.md)
- [An old ledger filled up with deleted bodies, with no fault at all](bugs/compactions-queue-for-ever.md)
- [A guard deleted a copy that held more than the running members](bugs/guard-deletes-the-better-copy.md)
- [A bad bit in a record's name lost a body, gave a wrong receipt, or spoilt a backup](bugs/bad-bit-in-a-name.md)
- [One bad bit in the leader deleted a saved batch's body](bugs/body-swept-by-a-bad-bit.md)
- [One bad bit in the leader deleted outcomes that had to be kept](bugs/outcomes-pruned-by-a-bad-bit.md)
- [`tutti setup` destroyed a cluster's credentials](bugs/setup-replaced-credentials.md)
- [The settings' file beat `--dir`](bugs/settings-beat-the-command-line.md)
- [One disk from another history won after a stop of all](bugs/disk-of-another-history-wins.md)
- [A fourth guard wiped a healthy member again and again](bugs/fourth-guard.md)
- [A backup replaced a later one, and two at once spoilt the file](bugs/backup-replaces-a-later-one.md)
- [Restoring the wrong file erased a halted ledger](bugs/restore-erases-the-ledger.md)
- [The way off a ledger without queues lost its revocations and its chain](bugs/upgrade-loses-revocations.md)
- [One bad bit in a waiting body locked the whole embedded ledger](bugs/bad-bit-in-a-body.md)
- [Two accepts at once deleted a ceremony's only table](bugs/accepts-delete-the-table.md)
- [`payments rewind` undid proven batches, and `prune` deleted the way forward](bugs/rewind-stranded-the-state.md)
- [`tutti outcomes > file` wrote nothing to a full disk, and exited with 0](bugs/outcomes-lost-on-a-full-disk.md)
- [`pack` wrote over its own state, and two packs at once lost one](bugs/pack-destroyed-its-state.md)
- [A pack that failed at its seal lost the last batch's left-over payments](bugs/left-over-payments-lost.md)
- [`circom pack --left-over` replaced whatever file it was given](bugs/left-over-replaces-a-file.md)
- [`generate` moved its state on, and then failed to write the batch](bugs/generate-moved-on-without-its-batch.md)
- [`setup --ceremony` deleted a folder named `work`](bugs/setup-deletes-work.md)
- [`tutti up` deleted a `cluster.json` that was not its own](bugs/up-deleted-a-users-files.md)
- [`tutti up` wrote a test key over a real verifying key](bugs/up-replaced-a-real-verifying-key.md)
- [The sequencer deleted its receipts](bugs/sequencer-deletes-its-receipts.md)
- [A lone coordinator's batches are lost with its disk](bugs/lone-disk-is-the-only-copy.md)
- [A member that is resumed from a snapshot votes with its old disk](bugs/resumed-snapshot-votes.md)
- [A refused upload lost the payments that had come down a pipe](bugs/piped-payments-lost.md)
- [A bad bit in etcd's own records kept the ledger down, or had a sound member replaced](bugs/bad-bit-in-etcds-own-records.md)
- [A guard could delete a copy whose database had just come from the leader](bugs/leaders-database-did-not-count.md)
- [A late copy of an operator's command undid a later one](bugs/late-copy-undid-a-change.md)
- [Adding a removed queue again deleted its outcomes](bugs/queue-that-was-added-again-was-pruned.md)
- [The ids that a restore had skipped pushed real outcomes out of a pruned ledger](bugs/skipped-ids-pruned-real-outcomes.md)
- [The next `pack` destroyed the only copy of a proven batch's blobs](bugs/next-pack-destroyed-blobs.md)
- [Packing an undone batch again emptied the file of left-over payments](bugs/repack-destroyed-left-over.md)
- [A packer that was killed at its seal lost the earlier left-over payments](bugs/killed-pack-lost-left-over.md)
- [A copy that a restore had erased stood for a whole one, which was deleted](bugs/erased-copy-stood-for-a-whole-one.md)
- [A bad bit in etcd's applied index could skip an acknowledged write](bugs/applied-index-skipped-a-write.md)
- [One bad bit in the leader could lose idempotency keys as it packed them](bugs/bad-bit-in-a-pack.md)
- [One bad bit in the leader, in a write that was on its way, lost an acknowledged batch](bugs/bad-bit-on-the-way-to-the-ledger.md)
- [A queue that was added again did not come back with its keys](bugs/queue-that-was-added-again-lost-its-keys.md)
- [`circom pack --left-over` could lose a left-over step](bugs/packers-lose-a-left-over-step.md)
- [A batch was written over its circuit](bugs/a-batch-replaced-its-circuit.md)
- [One bad bit in a key, on its way to etcd, overwrote or deleted another entry](bugs/bad-bit-in-a-key-on-its-way.md)
- [`circom pack --left-over` rounded a step's large integer](bugs/left-over-integer-was-rounded.md)
- [`tutti queue set` pruned a queue's proofs by the coordinators' setting](bugs/settings-pruned-another-queue.md)
- [A contributor who was killed just after her upload never got her fingerprint](bugs/contributor-lost-her-fingerprint.md)
- [A queue whose current keys had moved came back without its previous set](bugs/moved-keys-retired-the-previous-set.md)
- [What had gone to a redirected standard output was erased](bugs/redirected-output-was-erased.md)
- [A backup to the standard output succeeded, and was not there](bugs/backup-replaced-a-stream.md)
- [A backup replaced its link, and not the file that the link led to](bugs/backup-replaced-its-link.md)
- [`submit -` threw a valid batch away if its idempotency key was refused](bugs/bad-key-dropped-a-piped-batch.md)
- [`submit -` threw a valid batch away if a gateway answered 400](bugs/gateway-400-dropped-a-piped-batch.md)
- [Keys that were added again did not keep their chain's last proof until the switch](bugs/keys-added-again-lost-their-last-proof.md)
- [A redirected stream was still erased, under its other names](bugs/other-names-of-a-stream-were-erased.md)
- [After one bad bit in an undo record, `payments prune` deleted recent payments](bugs/prune-deleted-payments-behind-a-bad-record.md)
- [A result replaced a link that led to no file yet](bugs/result-replaced-a-link-to-a-new-file.md)
- [Left-over steps replaced a link that led to no file yet](bugs/left-over-steps-replaced-a-link.md)
- [`site.yml` deleted parts of the operator's own credentials](bugs/playbook-deleted-the-operators-credentials.md)
- [A contributor with a closed standard output got no fingerprint](bugs/fingerprint-went-to-a-closed-output.md)

### Forgeries

- [The audit read another file than the one named, and passed a backdoored key](bugs/audit-read-another-file.md)
- [The audit passed a circom key that had no gates](bugs/audit-passed-a-key-with-no-gates.md)
- [Whoever could write to a contributor's folder chose her secrets](bugs/planted-contribution.md)
- [The compiled program branched on each bit of a contributor's secrets](bugs/branches-on-secrets.md)
- [A step whose `step_in` was private got keys that proved false states](bugs/private-step-in.md)
- [Keys for an old circuit were labelled with the new one's hash](bugs/keys-with-a-newer-hash.md)
- [`ceremony check` passed a destroyed table](bugs/ceremony-check-on-old-notes.md)
- [A ledger in use took a forged manifest](bugs/forged-manifest.md)
- [A single-party setup's time depended on its secrets](bugs/setup-time.md)
- [`tutti audit` said that a contract held the key, without asking it](bugs/audit-vouched-for-an-unasked-contract.md)

### Wrong answers

- [A ledger that had gone back and then grown far was not noticed](bugs/old-mark-is-not-compared.md)
- [A high-water mark that waited for a slow disk was never saved](bugs/mark-not-saved.md)
- [Coordinators that each kept their own ledger gave out the same ids](bugs/separate-ledgers.md)
- [Coordinators took a new ledger before its restore, and gave out id 1 again](bugs/ids-reused-before-restore.md)
- [A lone coordinator with an old or empty disk gave out ids again](bugs/lone-coordinator-reuses-ids.md)
- [A lone coordinator reused ids after its workers had restarted, come late, or been through a rotation](bugs/workers-forget-a-lone-coordinators-mark.md)
- [A queue that a restore had forgotten began again at id 1](bugs/restore-forgets-a-queue.md)
- [Clients went on in silence when ids fell](bugs/clients-follow-falling-ids.md)
- [A standby's damaged copy of an upload was saved and acknowledged](bugs/damaged-upload-acknowledged.md)
- [One bad bit in the leader had a replay proven and published](bugs/replay-proven-by-a-bad-bit.md)
- [One bad bit in the leader's memory failed a valid batch](bugs/leaders-bad-bit-failed-a-batch.md)
- [One bad bit in the leader's circuit refused every valid batch of a queue](bugs/valid-batches-refused-by-a-bad-bit.md)
- [A machine's fault failed a valid batch, on a leader that had proven nothing](bugs/valid-batch-failed-on-a-fresh-leader.md)
- [A valid batch failed after its chain's keys were removed and added again](bugs/pruned-chain-lost-its-end.md)
- [A rewind under a used idempotency key returned the failed id](bugs/rewind-under-a-used-key.md)
- [Setups at the same time overwrote each other's keys](bugs/setups-overwrite-keys.md)
- [`submit` reported a refusal for a saved batch, and `cancel` believed a sign-in page](bugs/client-believes-the-wrong-answer.md)
- [After a change of keys, `--dir` still meant the removed ones](bugs/dir-meant-the-removed-keys.md)
- [After a restore, a batch that had been proven read `failed`](bugs/lost-outcome-reads-failed.md)
- [`tutti verify` accepted receipts that the frozen verifier rejects](bugs/verify-read-receipts-loosely.md)
- [A replicated ledger that went back with all its coordinators gave out an id again, though its workers knew better](bugs/workers-let-an-old-replicated-ledger-pass.md)
- [A coordinator that slept through a restore went on as before it](bugs/restore-between-two-polls.md)
- [A ledger that was lost, or being restored, said that there was no such queue](bugs/no-such-queue-during-a-restore.md)
- [A passing fault of the leader, with one faulty worker, failed a valid batch](bugs/two-faults-failed-a-valid-batch.md)
- [A leader's trouble with its splits was blamed on batches, or stopped the cluster](bugs/a-leaders-trouble-with-its-splits.md)
- [One bad bit in the leader put a wrong verifying key into the ledger](bugs/wrong-key-saved-by-a-bad-bit.md)
- [One bad bit in a queue's name denied the queue, or showed another's outcomes](bugs/queue-denied-by-a-bad-bit.md)
- [One bad bit in `--batch-max` refused every batch](bugs/uploads-refused-by-a-bad-bit.md)
- [A fleet's folder, and a fleet's settings, guessed the keys](bugs/a-fleets-folder-guessed-its-keys.md)
- [`tutti verify` rejected receipts that the frozen verifier accepts](bugs/verify-rejected-odd-json.md)
- [In a cluster of one worker, a worker that had been replaced still confirmed a crash](bugs/replaced-worker-confirmed-a-crash.md)
- [Workers did not halt a replicated ledger that had gone back to before a restore](bugs/snapshot-from-before-a-restore.md)
- [A worker that came late did not halt a replicated ledger that had been made in the place of its own](bugs/late-worker-let-a-new-ledger-pass.md)
- [The sequencer proved an open file that was not the block](bugs/sequencer-proved-a-stale-open-block.md)
- [The sequencer rewound another rollup's chain](bugs/sequencer-took-over-a-chain.md)
- [A second `ceremony accept` called an accepted upload damaged or false](bugs/second-accept-called-the-upload-false.md)
- [A valid upload got 400 for a crash that was not its own](bugs/signals-from-outside-refused-a-batch.md)
- [The repeat of a saved batch got 413](bugs/repeat-was-too-large.md)
- [Uploads got their ids in another order than they ended in](bugs/ids-out-of-order.md)
- [A fleet's settings meant the first keys for ever](bugs/settings-meant-the-first-keys.md)
- [After a restore, a cancel succeeded for a batch whose proof was published](bugs/cancel-after-a-restore.md)
- [A halted ledger gave an id for a repeated upload](bugs/halted-ledger-answered-a-repeat.md)
- [A restore or a backup took a member's folder for an embedded ledger](bugs/restore-into-a-members-folder.md)
- [One crash of an executor had a batch saved under the old keys](bugs/one-crash-chose-the-old-keys.md)
- [An upload that had been saved got 408](bugs/saved-upload-got-408.md)
- [The sequencer still rewound a rollup that was in step with it](bugs/sequencer-took-over-a-chain-in-step.md)
- [Workers did not halt a replicated ledger that had gone back and then grown past their marks](bugs/ledger-grew-past-a-workers-mark.md)
- [`ceremony accept` succeeded for an upload that lacked its last record](bugs/accept-passes-a-cut-upload.md)
- [`--queue ..` submitted to the queue `default`](bugs/a-name-of-dots-reached-another-queue.md)
- [An untrusted certificate hid that a batch may be saved](bugs/an-untrusted-certificate-hid-the-doubt.md)
- [A repeated `ceremony accept` said that an accepted upload was not](bugs/check-lost-its-table-to-an-accept.md)
- [An empty child of a failed first batch freed the chain](bugs/empty-child-freed-the-chain.md)
- [A coordinator could name a ledger that never existed](bugs/identity-from-two-ledgers.md)
- [With a mirror down, keys that were no longer in their folder were put into service](bugs/keys-that-were-on-no-mirror.md)
- [A late copy of a cancel failed a batch that was sent after it](bugs/late-cancel-failed-a-later-batch.md)
- [A sequencer with a rewind pending took another rollup's chain over](bugs/pending-rewind-took-over-a-chain.md)
- [A queue named `first` got the keys of `default`](bugs/queue-named-first.md)
- [After a change of keys, a queue again passed over the keys in its folder](bugs/queue-passed-over-its-folders-keys.md)
- [After a restore with no backup, `default` came back by itself and gave out id 1 again](bugs/restore-restarts-default.md)
- [`export-verifier` wrote the contract of removed keys, if the top of the store had the same](bugs/top-of-the-store-was-taken-for-a-later-set.md)
- [`tutti drain` succeeded for a worker that never heard of it](bugs/drain-of-a-silent-worker-succeeded.md)
- [`keys remove` succeeded with a mistyped name, and removed nothing](bugs/mistyped-keys-were-removed.md)
- [A queue came back with keys that had left their folder](bugs/queue-came-back-with-keys-that-had-moved.md)
- [After a restore, a rival whose proof was published read as plainly failed](bugs/rival-after-a-restore.md)
- [An upload of no stated length was overtaken at its own coordinator](bugs/chunked-upload-was-overtaken.md)
- [A contributor's rerun made a second contribution, and never told her the first's fingerprint](bugs/rerun-contributed-twice.md)
- [`ceremony accept` succeeded for a cut upload on a web server](bugs/cut-upload-on-a-web-server.md)
- [A `--mark-file` that could not be written was only a line in the log](bugs/mark-file-was-never-written.md)
- [The example `overdraft` proved an account that opened below zero](bugs/overdraft-opened-below-zero.md)
- [Commands took retired keys for a queue that had been removed](bugs/removed-queue-meant-retired-keys.md)
- [A reorg of blocks that were not proven yet let the sequencer take another rollup's chain over](bugs/reorg-of-unproven-blocks-took-over-a-chain.md)
- [The sequencer's `rewind N`, run twice, let it take another rollup's chain over](bugs/repeated-rewind-took-over-a-chain.md)
- [After a restore, the sequencer took another rollup's chain over](bugs/skipped-ids-took-over-a-chain.md)
- [A refusal on one queue let the sequencer take any other over](bugs/refusal-gave-leave-for-any-queue.md)
- [After a restore, lists of queues showed too low a last id](bugs/restored-queue-showed-a-low-last-id.md)
- [`helm rollback` could make a second ledger](bugs/rollback-made-a-second-ledger.md)
- [After a restore, the status listed a revocation that the ledger had lost](bugs/status-listed-a-lost-revocation.md)
- [A bad bit in a revoked name revoked a sound worker, or left the cluster with no leader](bugs/bad-bit-in-a-revoked-name.md)
- [Lists of queues said that they admitted batches, while all were refused](bugs/lists-of-queues-said-admitting.md)
- [One killed executor made a batch's outcome name a later payment than the first invalid one](bugs/crash-named-a-later-payment.md)
- [A slice that crashed the circuit's code hid an earlier invalid payment](bugs/crash-hid-an-earlier-invalid-slice.md)
- [The status did not say that the mark could not be saved](bugs/status-hid-an-unsaved-mark.md)

### Who gets in, and what they can do

- [A ledger that had lost only a revocation admitted the worker again](bugs/lost-revocation.md)
- [A removed admin token worked again when the list of tokens was missing](bugs/removed-token-came-back.md)
- [A removed token went on working](bugs/removed-token-went-on-working.md)
- [An `add-token` undid a `remove-token`](bugs/token-changes-at-once.md)
- [A removed queue's tokens worked for a later queue of that name](bugs/old-token-reached-a-new-queue.md)
- [`/metrics` showed every queue to every tenant](bugs/metrics-showed-other-queues.md)
- [A token that may only read could kill a coordinator, or depose the leader](bugs/read-token-stopped-the-cluster.md)
- [A stranger's silent connections shut a restarted coordinator out of etcd](bugs/stranger-shuts-the-ledger.md)
- [One worker's certificate could fill a coordinator's memory and open files](bugs/worker-certificate-filled-memory.md)
- [One worker's idle links forced an election every few seconds](bugs/idle-links-forced-elections.md)
- [A worker that kept sending inventories stopped the queue, and was not named](bugs/flapping-worker.md)
- [One bad mirror killed coordinators, or kept nodes from starting](bugs/bad-mirror.md)
- [The wrong manifest on one mirror got every worker refused](bugs/wrong-manifest-on-a-mirror.md)
- [The dashboard sent a new token to an old thief's address](bugs/dashboard-sent-token-to-thief.md)
- [A web page of another origin could POST with a token](bugs/web-page-posted-with-token.md)
- [Anyone on the machine could read the high-water mark](bugs/mark-is-readable-by-all.md)
- [Anyone on the machine could read a batch that was redirected to a file](bugs/redirected-batch-was-readable-by-all.md)
- [Workers went on serving a stolen coordinator after a rotation](bugs/rotation-left-a-thiefs-links-open.md)
- [A list of tokens that was cut short gave a token another queue](bugs/cut-token-list-opened-another-queue.md)
- [A client's batch could pass for the header of a member's database](bugs/batch-passed-for-a-header.md)
- [A trial's credentials were committed](bugs/credentials-in-the-history.md)
- [A machine kept the credentials of a role that it no longer had](bugs/old-roles-credentials-stayed.md)
- [A rotation after a leak kept the leaked authorities, if one had begun before it](bugs/repeated-begin-kept-leaked-authorities.md)
- [`site.yml` gave one worker's key to all the others](bugs/playbook-spread-a-workers-key.md)

### Crashes and hangs

- [One lost disk, while another member rejoined, stopped the ledger](bugs/lost-disk-during-a-rejoin.md)
- [After a stop of all, one full disk kept two sound members waiting](bugs/full-disk-keeps-the-ledger-down.md)
- [A slow link or slow disks saved no batch at all](bugs/slow-ledger-saves-nothing.md)
- [A full ledger stranded the batches that it had acknowledged](bugs/full-ledger-strands-batches.md)
- [One bad bit in a standby's memory halted a sound ledger](bugs/ledger-halted-by-a-bad-bit.md)
- [Checking an old ledger took hours, and its backup filled the memory](bugs/old-ledger-is-slow-to-check.md)
- [`recover` did nothing when both replacements had new addresses](bugs/recover-at-new-addresses.md)
- [An `init` that was cut short could not be finished](bugs/init-cut-short.md)
- [An embedded ledger whose making was cut short could never be opened](bugs/killed-at-creation.md)
- [A leader with a bad bit in its key led for ever, and proved nothing](bugs/leader-with-a-bad-key.md)
- [A busy queue hid a leader that got nowhere with another](bugs/stuck-queue-hidden-by-a-busy-one.md)
- [A leader whose log blocked kept its seat, and said that it was healthy](bugs/leader-with-a-blocked-log.md)
- [A paused old leader hid a successor that no worker could reach](bugs/a-paused-leader-hid-a-cut-off-one.md)
- [Workers that linked late made a live leader look dead](bugs/late-workers-deposed-a-live-leader.md)
- [While all holders of a slice were wrong, its batch was tried for ever](bugs/all-holders-of-a-slice-were-wrong.md)
- [Two slices shared a tag, and a sound worker was blamed](bugs/two-slices-shared-a-tag.md)
- [An invalid batch held its queue while the key store was down](bugs/check-needs-the-key-store.md)
- [An invalid batch held the queue while every refused slice was checked](bugs/a-check-for-every-refused-slice.md)
- [One queue's abandoned and cancelled batches held other queues' saved ones](bugs/wasted-work-held-other-queues.md)
- [Two batches whose witness hung took every worker out](bugs/hung-witness-took-the-workers.md)
- [A batch could kill every worker, and each coordinator](bugs/a-circuits-code-could-kill-every-node.md)
- [A worker that was refused one thread never dialled again](bugs/a-worker-never-dialled-again.md)
- [A folder mirror that hung used up a coordinator's threads](bugs/hung-folder-leaked-threads.md)
- [A forced switch to keys that were too large ended every worker](bugs/oversized-keys-ended-workers.md)
- [One slow batch made an idle cluster refuse all others for 15 minutes](bugs/one-slow-batch-refused-all.md)
- [A leader that was being stopped refused every batch for 5 s](bugs/stopping-leader-refused-uploads.md)
- [A worker's true mark could halt a sound ledger](bugs/true-mark-halted-a-sound-ledger.md)
- [One bad bit in the first verifying key made a coordinator disown its ledger](bugs/ledger-disowned-by-a-bad-bit.md)
- [One bad bit changed the scheduler's settings until the next restart](bugs/settings-changed-by-a-bad-bit.md)
- [Restarts under a halted ledger filled a member's disk](bugs/restarts-filled-the-disk.md)
- [Of five members, two that hang could keep the other three from starting](bugs/two-hung-members-of-five.md)
- [A batch that crashed on every slice waited for ever, under a leader that had proven nothing](bugs/poisoned-batch-waited-for-a-control.md)
- [A valid batch was held back for up to an hour after its workers were mended](bugs/hold-outlasted-the-crashes.md)
- [After a crash, a late report hid a run that the worker had dropped, and the batch never ended](bugs/late-report-hid-a-dropped-run.md)
- [A wrong worker hid by sharing its slices with sound ones](bugs/wrong-worker-hid-among-sound-ones.md)
- [A damaged mark on a worker's disk shut that worker out for good](bugs/damaged-mark-shut-a-worker-out.md)
- [After a restart, a worker with little memory refused the keys that it had been proving with](bugs/restarted-worker-refused-the-main-keys.md)
- [systemd stopped a daemon along with its executor](bugs/systemd-stopped-a-daemon-with-its-executor.md)
- [One queue's endless witness got another queue's batches refused](bugs/long-tries-got-other-queues-refused.md)
- [Copies of each call swamped a ledger that was merely slow](bugs/copies-swamped-a-slow-ledger.md)
- [Elections never ended if the backlog took long to read](bugs/elections-never-ended.md)
- [On a slow link, a client never saved its batch](bugs/upload-starved-itself.md)
- [After a member had moved, the restart of another stopped the cluster](bugs/moved-member-stopped-the-reads.md)
- [After a worker was revoked, `tutti up` never resumed its cluster](bugs/up-waited-for-a-revoked-worker.md)
- [A guard never started an etcd that was in a relative entry of its PATH](bugs/etcd-on-a-relative-path.md)
- [Each restart could keep another damaged copy, until the disk was full](bugs/damaged-copies-filled-the-disk.md)
- [A ledger that was not pruned outgrew its members' memory](bugs/kept-outcomes-outgrew-the-memory.md)
- [On Kubernetes, an executor that ate memory took its whole container with it](bugs/container-was-killed-with-its-executor.md)
- [A worker's old orders for a proven batch kept it from every other batch](bugs/old-orders-held-a-workers-memory.md)
- [After one long pause, an endless witness could keep a worker for an hour](bugs/one-pause-gave-a-witness-an-hour.md)
- [An executor that was stopped while it was idle held a large upload for 40 s](bugs/stopped-executor-held-an-upload.md)
- [A set of keys that a worker could not open kept the next one out](bugs/unopened-set-kept-its-memory.md)
- [A running member's damaged file passed its scrubs, and ended each member that copied it](bugs/misfiled-record-was-copied.md)
- [`tutti ledger recover` gave up on one slow guard](bugs/recover-gave-up-on-a-slow-guard.md)
- [No coordinator started after a restore with no backup, once the first keys were deleted](bugs/restore-needed-deleted-keys.md)
- [A ledger that was full by its entries could stay full, however it was pruned](bugs/pruning-made-no-room.md)
- [Uploads that came at once overfilled etcd, and nobody could lead again](bugs/uploads-at-once-overfilled-etcd.md)
- [A standby's mark halted a sound ledger after a restore with no backup](bugs/standby-signed-in-the-old-ledgers-name.md)
- [A standby gave no answer to an upload whose splits took over a minute](bugs/standby-gave-up-a-slow-split.md)
- [On a slow link, a client broke off a sealed upload that was moving](bugs/sealed-upload-was-taken-for-silence.md)
- [`tutti outcomes` could not read a long page over a slow link](bugs/slow-answer-was-broken-off.md)
- [A paused coordinator held the workers to a ledger that had been replaced](bugs/paused-coordinator-holds-the-workers.md)
- [A queue came back with keys that were no longer in its folder](bugs/queue-comes-back-with-replaced-keys.md)
- [The sequencer exited at every start if the id of its last receipt was pruned](bugs/sequencer-stops-at-a-pruned-id.md)
- [A batch with several endless witnesses kept a small fleet for over 20 minutes](bugs/endless-witnesses-took-turns.md)
- [One queue's missing folder stops another queue that has the very same keys in its own](bugs/equal-keys-in-two-folders.md)
- [One queue's failed batches filled a pruned ledger for good](bugs/failures-filled-the-ledger.md)
- [After a restore, the ids that an idle queue skipped keep the ledger full for the others](bugs/idle-queue-keeps-a-restored-ledger-full.md)
- [After a switch of keys, a batch that crashed the new circuit got 503 for ever](bugs/new-circuit-crashed-on-old-batches.md)
- [A restore that has overfilled etcd cannot be run again](bugs/overfull-restore-cannot-be-run-again.md)
- [Pruning makes no room in an embedded ledger that has filled its disk](bugs/pruning-frees-no-disk.md)
- [After a right restore, the sequencer said at every start that ids had fallen](bugs/sequencer-took-an-old-id-for-a-fall.md)
- [A ledger that was slow, and over its quota, lost its leader](bugs/slow-and-full-ledger-lost-its-leader.md)
- [A member whose etcd was down kept a pruned ledger full](bugs/stopped-member-kept-the-ledger-full.md)
- [Over a very slow link, a client sent a copy of its batch to each coordinator](bugs/very-slow-upload-got-rivals.md)
- [`rotate finish` in a machine's copy of the credentials cut that machine off](bugs/rotation-finished-in-a-machines-copy.md)
- [After a restore, the sequencer took its own chain for another rollup's](bugs/sequencer-disowned-a-restored-chain.md)
- [`tutti up` waited for ever after the list of tokens was begun again](bugs/up-waited-with-an-unlisted-token.md)
- [One bad bit in a bid stopped elections and backups for good](bugs/bad-bit-in-a-bid.md)
- [A rotation could be made in the copy of a machine with both roles](bugs/rotation-began-on-a-machine-with-both-roles.md)
- [A pruning that had failed waited for an outcome that might never come](bugs/failed-pruning-was-not-retried.md)
- [A leader that lacked one queue's keys kept its seat, and refused all that queue's batches](bugs/leader-without-keys-kept-its-seat.md)
- [No coordinator started from a backup that named only deleted keys](bugs/older-backup-needed-deleted-keys.md)
- [The playbooks waited for a worker that had left the inventory](bugs/playbooks-waited-for-a-removed-worker.md)
- [The playbooks could not apply the cure for a full ledger](bugs/playbooks-could-not-cure-a-full-ledger.md)
- [After a restore and a cancel, the sequencer exited at every start](bugs/sequencer-stuck-on-a-lost-cancel.md)
- [The ledger's guide left the guards' port closed to coordinators](bugs/guards-port-was-closed.md)
- [A restarted member of a ledger with millions of entries takes minutes to join again](bugs/old-ledger-member-joins-late.md)
- [One queue's missing folder sent the seat round, and delayed the others](bugs/missing-folder-sent-the-seat-round.md)
- [A key store that was not mounted stopped a queue, for as long as another was busy](bugs/unmounted-store-stopped-a-queue.md)
- [A leader that was checking slices took that for a standstill, and restarted](bugs/checks-were-taken-for-a-standstill.md)
- [One failed read makes a guard take its disk for damaged until it is restarted](bugs/one-read-error-kept-the-ledger-down.md)
- [A sequencer that was given `--blobs` with a batch in flight exited at every start](bugs/sequencer-stuck-on-gaining-blobs.md)

### Other broken promises

- [During a long upload, batches were admitted on workers that had died](bugs/batches-admitted-on-dead-workers.md)
- [An old leader stopped balancing, and a doubting one overloaded a worker](bugs/balancing-went-wrong-with-age-and-doubt.md)
- [Workers that started early kept four times their share of the keys](bugs/early-workers-kept-too-many-keys.md)
- [A worker with several circuits passed its `--memory`](bugs/idle-circuits-exceed-the-memory.md)
- [The status said that nothing was wrong, with half the workers dead](bugs/status-missed-dead-workers.md)
- [The timeline called a dead worker silent](bugs/silent-workers-death-not-noted.md)
- [One coordinator's old list of tokens aborted `submit --wait`](bugs/stale-tokens-aborted-a-wait.md)
- [The guide advised a prime in which circomlib's gadgets are not valid](bugs/advice-to-change-the-prime.md)
- [A `step_in` that is a bus was refused as an object](bugs/bus-state.md)
- [`status --wait-ready` ignored `--timeout`](bugs/wait-ready-ignored-its-timeout.md)
- [`tutti up` did not resume at once, and could lose a stopped node's port](bugs/up-loses-its-ports.md)
- [Idempotency keys took a pruned ledger past its members' memory](bugs/idempotency-keys-outgrew-the-memory.md)
- [The first pruning of an old ledger slowed every batch](bugs/first-packing-slowed-every-batch.md)
- [A worker with many queues passed its `--memory`](bugs/idle-executors-exceed-the-memory.md)
- [Wrong replies take sound workers past their byte budget](bugs/replays-pass-the-byte-budget.md)
- [Reports of fetched keys take a worker past its byte budget](bugs/key-reports-pass-the-byte-budget.md)
- [During a long upload, the status counted a frozen worker for minutes](bugs/status-counted-a-frozen-worker.md)
- [A batch was refused in the moment that a new leader's last worker joined](bugs/refused-as-the-last-worker-joined.md)
- [On a disk that another program had filled, the status said only to wait](bugs/full-disk-said-to-wait.md)
- [A new leader forgot that an operator had drained a worker](bugs/drain-was-forgotten.md)
- [`rewind` could not take the state forward after the first `pack`](bugs/first-pack-could-not-go-forward.md)
- [An upload with no whole input yet had workers probed at a fixed rate](bugs/upload-with-no-input-was-probed-as-idle.md)
- [A worker took two sets of keys that fitted only without their executors](bugs/sets-fitted-without-their-executors.md)
- [`prune` left an undone batch's payments for ever](bugs/prune-left-undone-payments.md)
- [The benchmark's `node stop` left the workers' marks](bugs/benchmark-kept-the-marks.md)
- [An upload that a proxy cut short was not sent again](bugs/broken-upload-was-final.md)
- [Left-over payments before a list were refused](bugs/left-overs-before-a-list-were-refused.md)
- [`pack` appended its summary to the batch](bugs/pack-appended-its-summary.md)
- [`restart.yml` restarted nodes of a cluster that was not whole](bugs/playbook-restarted-a-cluster-that-was-not-whole.md)
- [`--queue` made `pack` forget the fleet in the settings](bugs/queue-flag-dropped-the-fleets-settings.md)
- [The repeat of a restore that had ended advised a new ledger](bugs/repeated-restore-advised-a-new-ledger.md)
- [Flags from the settings' file skipped the rules between flags](bugs/settings-skipped-the-rules-between-flags.md)
- [The status said `admitting` with fewer workers alive than needed](bugs/status-admitted-with-too-few-workers.md)
- [With no queue, `tutti up` started revoked workers again](bugs/up-with-no-queue-started-revoked-workers.md)
- [Harmless uses of the standard output were refused, and one lost its summary](bugs/harmless-outputs-were-refused.md)
- [A long try that was over let hung workers count for admission](bugs/long-try-excused-a-later-hang.md)
- [A queue that was removed and added again during a save passed its backlog's limit](bugs/returning-queue-passed-its-backlog.md)
- [Blobs were written beside a device](bugs/blobs-beside-a-device.md)
- [`--out -` wrote a file named `-`](bugs/dash-was-a-file.md)
- [A file in an open folder was taken for a stream](bugs/file-in-an-open-folder-was-a-stream.md)
- [The README's block for a lasting cluster failed when it was pasted whole](bugs/readme-failed-when-pasted.md)
- [A worker with a small `--memory` passes it](bugs/small-worker-passes-its-memory.md)
- [A ledger member that restarts needs disk for two copies](bugs/restart-needs-disk-for-two-copies.md)
- [With no time to wait, the playbooks did not check the workers](bugs/playbooks-skipped-the-wait-for-workers.md)
- [`restart.yml` restarted workers while coordinators were down](bugs/playbook-restarted-workers-with-coordinators-down.md)
- [`site.yml` could not add a queue to a cluster that had none](bugs/playbook-could-not-add-the-only-queue.md)

### The tests

- [Five of the leader's defences could be removed, and no test failed](bugs/five-defences-had-no-test.md)
- [Tests failed on a busy machine, with nothing wrong](bugs/tests-that-failed-by-chance.md)
- [The test of a rolling restart would have passed a handover that is sometimes slow](bugs/restart-test-excused-a-slow-handover.md)
- [A test's cluster could lose its ports while it was stopped](bugs/tests-lost-a-stopped-clusters-ports.md)
- [A test waited for the check of a batch that had been proven](bugs/test-of-deaths-lost-its-batch.md)
- [The harness took a due 429 for a broken promise](bugs/harness-dated-a-burst-from-its-uploads-start.md)

## Reading a page

[The glossary](../docs/glossary.md) has the project's words, and [baseline.md](baseline.md#old-versions) the old versions that
figures are compared with. A few more words recur here.

- An *aim* or *target* is a figure that we set ourselves before the work. Each page says whether it was met.
- A *guest* is a virtual machine, and a host's *load* is its load average. A *crawling* worker has been slowed on purpose.
- In a table of options, the one in bold was chosen. A section headed *Rejected* describes a design that lost, or that has been replaced.

## Adding to it

Extend the topic's page, date what you add, and keep its opening and its line above true. When a design is replaced, keep it in
its successor's page as a rejected option, with its numbers. Name an old version by what it did, and give its hash as well.
