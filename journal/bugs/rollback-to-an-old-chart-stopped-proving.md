# `helm rollback` to chart 0.2 reported success, and stopped the proving

**Who found it.** The chart's own test of an upgrade.

**How it showed.** Helm applied the old manifest, whose program cannot read the upgraded ledger, and said that all was well.

**Cause.** Helm renders nothing for a rollback, and runs only the hooks of the revision that it goes to. So the present chart has no say. The operator was told to delete the old revisions by hand.

**Fix.** The upgrade from chart 0.2 drops those revisions itself, once it has succeeded. A hook has the name of each revision's Secret, so Helm deletes that Secret to make way for it.
That needs no Job, and no rights beyond Helm's own. The StatefulSets carry the count of such revisions, so an upgrade that failed and is repeated drops them too.
An admission policy was the other choice, but it needs rights over the whole cluster.

**Cost.** Helm no longer has the old revisions' values, and warns once that it cannot update the last. A release that was upgraded before this fix keeps its old revisions until they are deleted by hand.

**Test.** `roll_back_too_far` in `tests/deploy/chart_upgrade.py`. The fix was tried with Helm 4.2 on a bare API server, with no pods: the rollback succeeded without it, and failed with it.
