# A trial restore called a busy archive damaged

**Who found it.** An independent test of [the planner](../etcd-ledger/recovery.md).

**How it showed.** Beside a cluster that was proving batches, a restore into a scratch folder failed, and called the sound archive damaged or overtaken.

**Cause.** A body that the live ledger had rightly deleted counted as damage. The command also succeeded only once the store was level with a log that kept moving.

**Fix.** A body that is gone fails no replay, unless the archive has gone back. The command succeeds once the store has all that the archive had at its start.

**Cost.** The scratch ledger may lack the body of a batch that was published meanwhile, and the command says so.

**Test.** `a_trial_restore_succeeds_beside_a_busy_ledger`.
