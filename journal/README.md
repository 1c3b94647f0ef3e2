# The journal

Why Tutti is built as it is. Each page opens with a decision as it stands today, and goes on to the problem, the options with
their numbers, what failed, and what we guessed wrong. [ARCHITECTURE.md](../ARCHITECTURE.md) says how the parts fit, and
[bench/results/figures.md](../bench/results/figures.md) has the present figures. Each link in the list and the tables below is a decision that still stands.

Tutti cuts one Plonk circuit into *slices*, which *workers* prove and a *leader* adds up. It was designed for *the real batch*:
40,000 payments, in 2^30 rows, proven within 60 s on ordinary machines that fail. [The cut tree](cut-tree.md) has since made those payments take fewer rows.

## The eleven decisions that matter most

1. **[The verifier is our own, and frozen](verifier.md),** because no stock Plonk verifier can check 2^30 rows that are committed
   in two variables. The price is that it has no audit and no published proof.
2. **[Proofs are deterministic](determinism.md),** so that any worker can repeat any other's work, the first reply wins, and
   nothing half-done is saved. The price is that workers see the witness unmasked.
3. **[Workers get inputs, never a witness](inputs.md),** because the witness is 96 GiB and the batch 26 MB. The price is that a
   circuit's code runs on every worker, and a slice that moves is built again.
4. **[The kernels are our own, in SIMD](kernels.md),** because the best library took 9 s for an MSM that ours does in about half a
   second. The price is a crate of `unsafe`, with three sets of arithmetic.
5. **[Idle workers steal small tasks](balancing.md),** because each round waits for its slowest machine, whether that is slow,
   paused or dead. The price is about 3% of the work done twice, and six or eight copies of each key.
6. **[A worker sends at most 4 KiB for a slice, and no heartbeats](byte-budget.md),** so that its traffic grows with neither the
   slice nor the time. The price is our own framing, and a failure detector that must ration its probes.
7. **[Only the leader's own check fails a batch](checks.md),** so that no stolen credential, bug or bad bit in a worker can fail a
   valid one. The price is a child process on the leader, and a witness for each complaint.
8. **[The ledger is one log, ordered by an archive and mirrored on every coordinator](one-log/README.md),** so that either group of
   copies may forget, and no recovery merges histories. The price is that most coordinators must run, and that a restore gives up more.
9. **[Members on Raft are only an archive](one-log/members.md),** because operators with plain machines own no bucket, and one archive
   machine stopped everything. The price is a start check of our own, and a cold start that needs every member.
10. **[Keys come from a ceremony that anyone can audit](ceremony.md),** because whoever knows a setup's secrets can forge any
    state. The price is about an hour and 48 GiB each way for each contributor.
11. **[The real scheduler runs in a deterministic simulator](simulator.md),** because its bugs need three faults at once, and must
    be seen twice to be mended. The price is that no decision may do I/O or read a clock.

## The other decisions

| The proof system | Because | The price |
|---|---|---|
| [The gate has fifth powers](gate.md) | a payment then takes 2.6 times fewer rows | 37% more time for a slice that uses them |
| [Both BN254 and BLS12-381 are served](verifier.md#two-curves) | rollups have the first, and only the second had nearly 120 bits of security, by estimates from before December 2026 | a type parameter through the prover |
| [Only the leader masks a proof](hiding.md) | no key, worker or verifier has to change | the ledger holds secret seeds |
| [No default chooses a weak curve, a shared chain id or test keys](safe-defaults.md) | each could put funds at risk with no word | a default that proves 1.8 times slower, and more flags |
| [The on-chain verifier is written by hand](verifier.md#the-on-chain-verifier-is-written-by-hand) | the file that is reviewed is the one that is deployed | some thousands of gas |

| Circuits | Because | The price |
|---|---|---|
| [Payments keep only Poseidon's S-box inputs on wires, and signatures in slices of their own](payment-circuit.md) | 40,000 must fit in 2^30 rows | derived coefficients, and two templates to cache |
| [A batch hashes the top of the accounts' tree twice, and a memory argument ties the payments to it](cut-tree.md) | a full batch then takes 1.7 times less work | more rules that nobody has audited, and notes in the batch |
| [A second circuit, `rollup`, shares all but its rows with `payments`](rollup-circuit.md) | a payment then takes 6,600 rows, not 14,400 | new wallets, and constructions that nobody has audited |
| [One contract holds a rollup's ether, and freezes if a request waits a week](rollup-contract.md) | users must get out with no operator and no prover | the tree's hash is fixed for good, and an escape needs an archive of blobs |
| [A plain slice of `rollup` checks its signatures by one equation](signature-groups.md) | a signature then takes 3,070 rows, not 6,180 | an argument that no paper covers, and a hash for each slot of padding |
| [A test reads from `rollup`'s rows what they determine](determined.md) | a missing link passes every honest batch | it sees only a small circuit, and not whether a value is right |
| [A batch is proven at the smallest size that holds it](sizes.md) | a batch of one payment cost what a full one did | a verifying key for each size, and a router on chain |
| [The packer works in vector lanes, and never pads early](packer.md) | a full batch took 28 CPU-seconds to pack, and now takes 9 to 10 | a client must seal at the capacity |
| [Little is left for the seal, and small groups share their formulas](packer-seal.md) | a formula was compiled for each small group, and the blobs waited for the seal | a packer that is killed can leave a draft behind |
| [The state is tiles in redb, which are read when they are needed](state.md) | each batch rewrote every account | a full batch writes 0.4 GB of a full tree, and a copy needs the lock |
| [The mempool's open block is its write-ahead log](sequencer.md) | one recovery serves both circuits | a restart closes the open block early |
| [A batch is sections of payments, with each hash written once](batch-format.md) | it is 26 MB, not 70, and is split by copying | the packer must guess a slice's size |
| [A batch is bound to its blobs in a few slices of their own](blobs.md) | the point is known only at the seal, and all other slices must start before it | BLS12-381 only, and a third template |
| [circom's constraints are lowered by linear algebra](circom.md#circoms-constraints-are-lowered-by-linear-algebra) | Poseidon takes 164 rows, not 601, with no pattern to trust | soundness depends on a compiler |
| [Any circom circuit is cut into slices as it is](circom.md) | nobody will rewrite a circuit for us | its witness is computed outside the cluster, unless it is made of steps |
| [Workers compute the witness of circom's steps](circom-in-the-cluster.md) | the client's CPU falls about a thousand times, and a worker's rises by 60%, or by 4% if it may skip asserts | a bad step is found after the save, and nodes run a user's wasm |

| The prover | Because | The price |
|---|---|---|
| [The MSM adds affine points in batches, unsorted](msm.md) | that takes the fewest vector operations | repeated points are slow |
| [Columns stay plain, with two passes for an NTT and one for a formula](ntt.md) | the prover then knows nothing of lanes, in a fifth less memory | an NTT is 15% to 35% slower |
| [Without IFMA, arithmetic runs in lanes of doubles](lanes.md) | it is about three times as fast as portable code | a minute of compiling |
| [The quotient is made coset by coset](quotient.md) | it takes 34 NTTs, not 140 | harder mathematics |
| [A slice keeps four columns, and all else is a cache](slice-memory.md) | one prover must fit any budget, and several circuits | recomputing when memory is short |
| [A slice does less work, but shares no MSM with another](slice-speed.md) | a slice must be moved or blamed alone | a speed-up of 1.1 to 1.2 forgone |
| [A worker's idle threads help its running tasks](many-cores.md) | cores stood idle at the end of each round | an MSM that eight threads share takes 4 to 10% more CPU |
| [Small sets of keys stay warm beside the first](warm-sets.md) | their batches took a fifth more CPU | the first set has up to a third less room for shifted copies |
| [Without IFMA, keys on BLS12-381 hold each coordinate as a pair](pairs.md) | a product of pairs takes fewer products of limbs | a second form of the field, with its own bounds |

[The scheduler's rules in full](scheduler-rules.md) are on one page, with the module that holds each.

| Scheduling | Because | The price |
|---|---|---|
| [Early work waits while sealed batches fill the fleet, and starts at its home](sealed-work-first.md) | in the simulator, the largest rollup then waits up to 0.4 s less | the gaps between rounds stay empty |
| [Only a batch with another behind it saves cores, and a slow zone is dropped at once](tail.md) | in the simulator, 19 seeds of 20 then keep every wait within 10 s on 72 machines | no margin: the other takes 10.13 s |
| [A crowded fleet works for throughput, and small batches pass a large one](slowest-batches.md) | in the simulator, 15 of 16 queues then keep 12 s through the loss of a zone | the largest rollup waits up to 38 s |
| [Rollups share a fleet, earliest deadline first](queues.md) | one rollup leaves a large fleet idle most of the time | about 1,500 lines, and only one large set of keys is warm |
| [A batch is proven while it fills](streaming.md) | two fifths of the work needs no challenge | a client must keep the body until its answer |
| [An upload outlives its leader](resuming.md) | each mirror already has all but its last MiB | one more copy of each large body in each coordinator's memory |
| [Admission goes by measured speed](admission.md) | a saved batch must be proven, and a count of workers does not say whether it will be in time | only a proof measures that speed |
| [Workers say which keys they hold, and the leader only adds to that](placement.md) | a saved placement is wrong whenever a disk is lost | a new leader first waits to hear from them |
| [Every zone holds every key, six copies are enough, and a far, lossy or narrow zone is left out](zones.md) | it was luck whether a key survived a zone in enough places | a zone that has recovered stays out for up to seven probes |
| [A new machine is promised its home slices, and fetches their keys first](new-machines.md) | a newcomer lacked its share of the work nine batches later | its first task ends a second later |
| [A joined worker is forgotten once it has gone](leaving.md) | spot machines never return, and the dead counted as holders of keys | a notice just before a seal costs as much as a kill |
| [One damped number, from whole proofs' core-seconds, tells an autoscaler the fleet's size](scaling-signal.md) | the earlier gauge was 0 with no workers, and under each new leader | a fleet that nobody grows has a longer backlog for five minutes |
| [A worker with many slices sends sums, and keeps the parts](grouped-replies.md) | a machine's bytes grew with its cores | a lost worker's unsent sums are computed again |
| [Setup picks the size of a slice](shape.md) | the keys fix it for good, and nobody could guess it | a model to fit again when the prover changes |
| [The verified proof decides who was wrong](wrong-replies.md) | of two workers that disagree, either may be | a batch with a wrong commitment takes twice as long |
| [A batch that is set back twice has each reply confirmed](cross-checking.md) | a third replay passes the byte budget | twice the work for the rest of that batch |
| [One state machine says whose fault a crash is](inquiry.md) | over twenty bugs came of that question, and its states had no names | it saves no lines, and two waits must stay |
| [Keys change without a restart](changing-keys.md) | restarts made a proof of 0.4 s wait 12 s | workers keep several sets of keys open |
| [A tick waits until the links have been read, and is followed by a rest](slow-ticks.md) | slow ticks crowded out reports, so sound workers looked dead | a busy leader finds a stopped worker later |
| [One pure scheduler has its own thread, with the links and the combiner on others](leader-scale.md) | one thread did TLS, decoding and scheduling for every report | the leader's work is spread, and is no less |
| [The scheduler decides each seal, a batch with a named id is proven during its save, and standbys read bodies ahead](seal.md) | the rounds waited for the save, and a new leader for the body | a failed save may waste a proof, and standbys need memory |
| [Each of the scheduler's numbers has a test](simulator.md#each-of-the-schedulers-numbers-has-a-test) | otherwise nobody knows which matter | tuning again when the model changes |

| The ledger | Because | The price |
|---|---|---|
| [After a restore only proofs, revocations and idempotency keys return](one-log/records.md) | joining settings and chains was where the bugs came from | the next batch after a lost id must ask to rewind |
| [Every copy is a store with a few calls](one-log/stores.md) | a folder, a bucket, a mirror and the members then pass one suite | a write may land twice, or late |
| [A mirror syncs once for an entry, and once for a body of any size](one-log/syncs.md) | a modest disk makes 30 syncs a second, and a tiny batch took 12 | a format for mirrors that earlier versions refuse |
| [Members keep old names in a tree of pages, and bodies in their journal](one-log/members-store.md) | old members never started, and a batch cost 11 to 48 syncs | all members upgrade together, and only scrubbing checks old files |
| [An earlier ledger is imported, and is changed only to shut the earlier program out](one-log/import.md) | the import can then be killed and run again | one stop, and no way back after the first new id |
| [The evidence of a loss is kept in every copy, and each reader judges it anew](evidence.md) | a halt that lived in one process ended with that process | a restore needs every mirror, or `--lost` |
| [Packs are found by their numbers, and a copy notes how many it has](ledger-age.md) | a listing, a walk and the cache each grew with the ledger | a pack that vanishes from an old ledger is missed for days |
| [An append looks at the archive again after the mirrors have answered](one-log/pauses.md) | a paused leader could confirm an entry that the copies had replaced | one more round trip for each save |
| [A coordinator serves published outcomes from its mirror, and checks freshness for all else](one-log/coordinator.md) | an outcome never changes, so an outage of the archive need not hide it | any other read costs two round trips to the archive |
| [A chained `POST` is saved only where it fits](overtaking-posts.md) | every guard that guessed from times made a valid batch fail | a batch that fits nowhere is refused, and gets no id |
| [A node checks its whole circuit at every start, and keeps no cache of that](cold-start.md) | the check takes 0.12 s once it allocates nothing for each link | a restarted worker still does a batch's early work again |
| [A request pays only for the busy queues](many-queues.md) | a cluster has 1,000 queues | a set of keys that has left memory is built again for its next batch |
| [Describing many queues takes one pass](status-of-many-queues.md) | a stranger's `/metrics` slowed every proof | a reading still passes over the workers for each SRS |
| [The scheduler's work follows the batches in hand, and queues that share keys have lanes](many-rollups.md) | with 121 rollups on 1,000 machines, a lost zone cost a wait of 16 s | more keys on disk and in memory; measured only on a busy host |
| [The real log runs under the model's faults, on a virtual clock](one-log/simulation.md) | a model checks rules, and not code | nothing in the ledger may use a thread or a clock of its own |
| [A leader that cannot save is replaced by a standby that can](leader-that-cannot-save.md) | a heartbeat needs far less than a save does | probes twice a second |
| [The settler replaces an abandoned transaction with a call that changes nothing](withdrawals.md) | a settled batch cannot be undone | a batch may bid only half of each cap |
| [A slow leader gives way to a far quicker one](slow-leader.md) | a slow zone kept its heartbeats going, and every save and round crossed its path | a leader that only loses packets stays for half a minute |
| [The leader forwards its replies to the standbys](forwarding.md) | a third of the workers are lost with the leader, and all their work was done again | a few MB for each batch to each standby, and a hash of each input |
| [Most coordinators depose a leader after 0.35 s, and none counts its own stalls](takeover.md) | each tenth of a second with no leader is a tenth on the worst wait | coordinators need round trips under 0.3 s |
| [The leader vouches in the archive for an id before a client hears of it](vouching.md) | a restore could not tell an acknowledged last batch from a loser | one more write for each save |
| [A fault is a limit only if two runs look the same and need different answers](limits.md) | three bugs had been called unavoidable | each limit needs its argument |
| [Published proofs chain, and a batch can be cancelled](chain.md) | no contract accepts a proof that is built on a failed batch | clients must keep their batches in order |

| Running it | Because | The price |
|---|---|---|
| [Every request is safe to repeat, so clients hedge](client.md) | a paused coordinator looks like a slow one | idempotency keys are kept for good |
| [The client names each batch's id, and a rewind names the chain's end](named-ids.md) | order must depend on no timing, and only the ledger can check where a chain ends | a client must count its ids |
| [One crate writes every file of a user's](files.md) | each command's own writer had the same bugs | about 50 ms more to read 40,000 payments exactly |
| [Only "not found" means absent](absent-files.md) | one failed `stat` emptied a state | a command stops at a fault that it used to pass |
| [The fixes of losses may cost time](cost-of-the-loss-fixes.md) | no check may come before the step that it vouches for | a tenth more for a save, and five round trips in place of three with a distant bucket |
| [Each worker has its own certificate, and all credentials can change](credentials.md) | a leak must not mean stopping everything | long-lived certificates |
| [Each coordinator certifies joining workers with an authority in its memory](joining.md) | a spot machine needs a certificate, and no machine should hold the cluster's authority | a second handshake, and each coordinator decides alone which names are in use |
| [A batch ends with its packer's checksum](batch-checksum.md) | a trailer did not pass proxies, and `curl` sent no digest | a batch that is packed again has other bytes |
| [A joined worker's name follows from its key](joined-names.md) | any holder of the token could race for a name | a restart gives a new name, so quarantine and revocation go by the label |
| [A pod's readiness is its own, and it waits for the other copies before it stops](one-log/deployment.md) | Kubernetes 1.37 deletes all unready old pods at once | a Service may pick a coordinator that answers 503 |
| [The status names every fault that the cluster rides out](watching.md) | otherwise it is one fault from a stop, unnoticed | polling |
| [A playbook and a chart deploy it](deployment.md) | operators already run Ansible or Kubernetes | two sets of files to keep, and to test |
| [The chart's workers are a Deployment, and a pod of our own sets their number](chart.md) | a StatefulSet took a minute to replace each worker, and a count in a manifest has two owners | one more pod, and each new worker fetches its keys afresh |
| [The settler stores nothing, and each step's nonce follows from the chain](settler.md) | a crash, a rival and a reorg are then one case | the operator's account may send nothing else |
| [The wallet believes only the chain, and counts its own nonces](wallet.md) | a sequencer could otherwise have a payment signed twice | on a new computer, the user confirms the nonce once |
| [The wallet reads one block by its hash, and judges a transaction by its hash](wallet-reads-the-chain.md) | nodes lag, prune and fail | it waits where it used to answer |
| [The sequencer concludes only from a firm block](reading-the-chain.md) | a lagging node looks like a reorg | a deep reorg is noticed only once it is final |
| [One command runs 1,000 real workers on one host](local-cluster.md) | tests should run what a fleet runs | measures that only a crowded host needs |

| Evidence | Because | The price |
|---|---|---|
| [Real clusters are judged from outside](fault-harness.md) | the simulator has no sockets or disks, and shares its authors' blind spots | few faults, which cannot be replayed |
| [Every disk is lost at once, on many small clusters](disk-trials.md) | the archive must give back all that clients were told, on real processes | disks in memory, and no S3, slow archive or power loss |
| [The leader is measured against workers that sleep, and whose proofs still verify](hollow-workers.md) | no one host can be a fleet of thousands | those workers share the leader's host |
| [The code is read as an attacker and a newcomer would read it](reviews.md) | tests refuse only the cheats that we thought of | it is still not an audit |
| [A gain is timed against an old commit, in turns](baseline.md) | shared hosts vary by nearly two times | old programs must be run again |
| [The kernels are compiled as smaller functions, and CI's steps overlap](build-time.md) | a first build took about 50 minutes of CPU | it still takes about 40, against an aim of 25 |
| [The manual has a budget of words, which a test holds](manual.md) | it had grown to 86,000 words, with a sentence for each bug | the finer rules are now beside the code and in the journal |
| [CI's steps share one pool that counts cores](ci-pool.md) | stages waited for each other, and builds starved the tests with real timeouts | each step must declare its cores |
| [Modules import each other in no circle](circles.md) | a crate can then be read from the bottom up | some types live apart from their main users |

## The ledger that was replaced

[One log](one-log/README.md) replaced etcd, its guard, and an archive beside them. [That design has a folder](etcd-ledger/README.md), whose first page says what it taught.

## Past runs

- [Runs on whole fleets](fleet-runs.md), from version 0.1 on, with the targets that each missed. The hosts mattered as much as the code.
- [A cheaper batch of `rollup`](cheaper-rollup.md): a worker's profile, two changes that give about 1.04 times, a third that would have changed the keys, a second pass for 1.02, and the MSMs that run without copies.
- [MSMs on a worker whose cores are all busy](busy-cores.md): shifted copies do gain there, but were made more slowly than homes moved.
- [The whole job on one machine](one-machine.md), against `7d0ced82` and the baseline: `rollup` takes about 2.1 times less CPU, and `random` is as fast as it was.
- [The target on real machines](target-run.md): 72 machines of Zen 5 keep every wait within 7.7 s through the loss of the leader's zone, and Zen 4 is too slow for that.
- [Where the time goes](where-the-time-goes.md) on 72 machines with `rollup`: the cores are busy, and the long tail is a tenth of the wait.
- [Towards twice the limit](twice-the-limit.md): on the same 72 machines, the new program is hardly quicker than the old when calm, and 5 s quicker after the coordinators' loss of power.
- [Sixteen rollups on separate machines](slot-run.md), with a proof due in every slot.
- [A model's attempt to forge against `rollup`, and to lose its state](rollup-checks.md). It found no forgery, and one bug in the state's file.
- [A model's attempt to take or freeze the bridge's ether](bridge-checks.md). The contract held, and a stranger had three ways to make an honest sequencer miss its deadline.
- [Checks of the promises](promise-checks.md). The latest lost no batch and met no wrong answer. In the earlier ones, cases that were aimed at one weakness found more bugs than random faults did.
- [Checks of resuming, and of the quick takeover](takeover-checks.md). Faults at the seal broke nothing, and narrow links showed two bugs.
- [Checks of forwarded replies, and of a thousand queues](many-queues-checks.md). Nothing was lost or wrong, and one bad bit could stop a queue.

## Bugs, by their cause

Each bug has a page in [bugs/](bugs), which says how the bug showed, its cause, the fix, the test and the cost. A bug's page describes the code of
its time. [The known issues](../docs/known-issues.md) are what is open today. Each page below lists the bugs that had one cause.

| The cause | What we learned |
|---|---|
| [Each command wrote its files in its own way](causes/writing-files.md) | Write every file through one piece of code, which tells a file from a stream once. |
| [Nothing outside the ledger knew how far the ledger had got](causes/ledger-went-back.md) | Only a memory outside the lost disks can show that a ledger has gone back. |
| [A restored ledger answered as if it knew what it had lost](causes/restores.md) | A backup is always behind, and every answer after a restore must allow for that. |
| [A read that failed was taken for an answer](causes/absent-or-unknown.md) | Absent, damaged and unknown are three values, and nothing may be decided on unknown. |
| [The settler was tested alone, against a lax node](causes/settling.md) | Test a connector against each real peer's rules, and together with the programs on either side of it. |
| [The guard judged etcd's disks from outside](causes/guarding-etcd.md) | Keep an old copy until the new copy is known to hold all of it. |
| [The ledger's whole history was kept in etcd](causes/history-in-etcd.md) | etcd suits a small, bounded set of keys, and history belongs elsewhere. |
| [Large bodies shared one store with the ledger's small, urgent writes](causes/full-or-slow-ledger.md) | Keep room and time for the writes that end a batch or elect a leader. |
| [A bit flipped in a value that nothing checked](causes/bad-bits.md) | Check whole paths, since a list of single values to protect has no end. |
| [A set of keys was named by its folder](causes/keys-by-folder.md) | Name keys by their digest, and treat a folder as a hint of where to find them. |
| [A crash can be the batch's fault or the machine's](causes/whose-crash.md) | Fail a batch only on evidence from several machines, and keep that inquiry in one place. |
| [The example sequencer had to work out whose chain it was on](causes/sequencer-rewinds.md) | A rewind should name the state that it expects, so that the ledger can compare. |
| [A retried request has several copies, and several fates](causes/retries.md) | One attempt's answer says nothing of the others, and a late copy can arrive at any time. |
| [A check vouched for something other than what it had read](causes/unchecked-claims.md) | Read an input once, and check the very bytes that are used. |
| [A caller was checked once, and then neither bounded nor checked again](causes/access.md) | Bound what every caller can hold, and end its connections when its credential ends. |
| [A worker's budget left something out](causes/budgets.md) | Count everything that is resident or sent, and measure the whole process. |
| [Work grew with the age of the ledger](causes/age.md) | Nothing on a running path may list, read or hold all that the ledger has ever had. |
| [The leader's picture of the cluster was stale, partial or a worker's word](causes/leaders-view.md) | Judge nodes by the work that they finish, for each queue, and show the same facts in every view. |
| [Settings, playbooks and launchers assumed the first, healthy run](causes/settings-and-deployment.md) | Test the tools on a cluster that has changed or is broken, and run the documents' commands. |
| [A test raced a timer, or could not fail](causes/tests.md) | Wait for events, and take a defence out to see its test fail. |

## Reading a page

[The glossary](../docs/concepts/glossary.md) and [the code's list](../docs/internals/words.md) have the project's words, and [baseline.md](baseline.md#old-versions) the old versions that
figures are compared with. A few more words recur here.

- An *aim* or *target* is a figure that we set ourselves before the work. Each page says whether it was met.
- A *guest* is a virtual machine, and a host's *load* is its load average. A *crawling* worker has been slowed on purpose.
- In a table of options, the one in bold was chosen. A section headed *Rejected* describes a design that lost, or that has been replaced. [attempts/](attempts) has the code of some, as patches.

## Adding to it

Extend the topic's page, date what you add, and keep its opening and its line above true. When a design is replaced, keep it in
its successor's page as a rejected option, with its numbers. Name an old version by what it did, and give its hash as well.

Give a bug a short page in `bugs/`, and list that page under its cause in `causes/`. Say how the bug was found, and not by whom.
