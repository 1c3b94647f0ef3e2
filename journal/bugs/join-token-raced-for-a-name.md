# A join token could race a joined worker for its name

**Who found it.** A review of the design.

**How it showed.** A coordinator restarted, and another holder of the token dialled first under a joined worker's name. That worker was then refused.

**Cause.** A coordinator knows names only by its open links.

**Fix.** With each certificate a worker gets a claim to its name, under a key that follows from the coordinator's TLS key and name. For a minute after a start, a claim from before that start takes the name back.
Between two claims, the later wins if its name was taken outside such a minute, since the earlier holder had really left. Otherwise the earlier wins, so a racer gains nothing for the next restart.

A record for each name in the ledger was the other choice. But a joined worker must leave nothing there, and its name must be free as soon as its process ends.

**Cost.** About 60 bytes for each join. Claims are agreed on in ALPN, so either end may be of the release before, and then has only the old protection. A token can still connect any number of workers under other names, as it is meant to.

**Test.** `a_joined_worker_keeps_its_name_at_a_coordinator_that_restarts`, and the tests after it.

## The restart after `rotate switch`

**How it showed.** The switch replaces the coordinators' TLS key. So at the next restart no claim was good, and a racer kept the name.

**Fix.** `switch` writes the earlier key for claims as a line of the new `coordinator/key.pem`. A coordinator checks claims with both keys, and gives each back under the new one. `finish` deletes the line,
so a stolen key makes claims for just as long as its certificate is trusted.

A key in the coordinator's `--data-dir` would be lost with its disk, and would outlast a rotation after a theft. A claim that carries a certificate and a signature would need no secret, but would add hundreds of bytes to each join.
A file of its own would have to be added to every way of copying credentials. None of those was built.

**Cost.** One line in `key.pem`, which earlier releases pass over. A switch by an earlier release's program gives no such line.

**Test.** `a_joined_worker_keeps_its_name_at_each_step_of_two_rotations`, `a_claim_from_before_a_finished_rotation_takes_no_name`, and on real processes `a_joined_worker_keeps_its_name_at_the_restart_after_a_switch_of_authorities`.

## A worker that comes late

No fix is possible for a worker that stays silent long enough. A coordinator cannot tell it from a machine that has vanished, whose name promise 225 makes free. A successor may then rightly take that name,
and promise 132 lets no token take it from the successor. A longer contest only moves the line.

## A former holder takes its name back

**Who found it.** An independent test of the security promises, from a lead of an earlier one.

**How it showed.** A worker was frozen. Its successor took the name in a coordinator's first minute, and kept it. In the first minute after the next restart, the frozen worker woke, and the successor was shut out.

**Cause.** A name that is taken in such a minute keeps its low rank for as long as its link lasts.

**Fix.** The claims are gone, with their ranks, their minute and their key. [A name now follows from the worker's key](../joined-names.md), so there is nothing to race for. That also ends the limit on a worker that comes late.

**Test.** `no_token_takes_another_workers_name` replaces the tests that this page names.
