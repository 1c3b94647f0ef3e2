# A plain `init` made a second ledger beside stopped coordinators

**Who found it.** A review of `init`.

**How it showed.** The archive was lost, and every coordinator was stopped. A plain `init` made a new ledger. If most disks were empty too, that ledger gave out ids from 1, though the last mirror ran beside it with the old one.

**Cause.** To `init`, stopped coordinators look like a new cluster's, which are started afterwards. Nobody looked again once they ran.

**Fix.** The first bid of a ledger from a plain `init` is refused while any mirror holds another ledger. So the second ledger serves nobody, and the message says how to keep either. A mirror that stays down looks like a new cluster's dead zone, and is passed over after 10 s.

An independent test then found that the refusal ended as soon as the old mirror was away for 2 s, since nothing remembered it. Each coordinator now remembers such a mirror until it answers without that ledger.

**Still open.** That memory ends with the process. So a coordinator that restarts while the old mirror is down can begin the second ledger. Only the log gives the reason for a refused bid.

**Cost.** One roll call in a new ledger's first bid, if a mirror is silent. A new cluster with one reused disk waits until that disk is moved aside. If that coordinator never returns, the others need a restart.

**Test.** `a_ledger_that_init_made_beside_stopped_coordinators_serves_nobody`, `a_second_ledger_stays_refused_while_the_old_mirror_is_away_and_begins_once_that_is_empty`, and `a_new_ledger_begins_beside_a_dead_mirror_and_beside_a_strange_one_whose_ids_it_skips`.
