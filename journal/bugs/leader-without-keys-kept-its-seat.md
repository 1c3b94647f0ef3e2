# A leader that lacked one queue's keys kept its seat, and refused all that queue's batches

**How it showed.** One of three coordinators was down while a queue was added. The key store went down, and that coordinator came back and later led.
Every upload to the queue got 503, though both standbys and every worker had its keys.

**Cause.** A coordinator may lead if any queue's keys are open. It stepped aside only for a saved batch, and none could be saved.

**Fix.** A leader resigns if it has refused an upload for that reason alone, and a standby is up. It does not restart, and stands again after 5 s.
If the folder is missing or damaged, it [waits until the other queues are idle](missing-folder-sent-the-seat-round.md), or for a minute.

**Tests.** `a_leader_that_cannot_open_a_queues_keys_says_so_and_gets_them_from_a_standby`, end to end, and
`keys_that_no_coordinator_can_open_cost_ever_fewer_changes_of_leader`.

**Cost.** Every queue has a change of leader. The ledger does not say which keys a standby has, so if none has them, the seat goes round while uploads come.
Each coordinator's gap between handovers therefore doubles, from 15 s to an hour. If the standby dies at that very moment, nobody leads for 5 s.
