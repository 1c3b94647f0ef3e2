# Workers went on serving a stolen coordinator after a rotation

**How it showed.** A thief ran a coordinator with stolen credentials, on a copy of the ledger. The operator rotated the authorities, with every
restart that the guide asks for. The workers still proved the thief's batches, and the real cluster refused its own.

**Cause.** A worker looked at its authorities only when it dialled. A rotation counted on each coordinator's restart to end the old links.

**Fix.** Every 2 s a worker verifies the certificate of each link's coordinator against its present `worker/ca.pem`, and ends the link after two failures
in a row. A file that cannot be read ends no link, and nor does a certificate's expiry. The worker also forgets which ledger that
coordinator kept, even if its link had closed before, since a restored copy would go on outranking the real ledger.

**Test.** `a_worker_leaves_a_coordinator_that_a_rotation_has_left_behind` and `the_ledger_of_a_coordinator_that_is_no_longer_trusted_holds_no_worker`, end to end.

**Cost.** For each link, the network's thread reads a small file and checks a signature every 2 s. Nothing is sent. A coordinator that is two steps behind
in a rotation now loses its workers at once, and not only when they next dial.
