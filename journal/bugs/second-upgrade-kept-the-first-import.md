# A second upgrade kept the first import

**Who found it.** An independent test of the operator's tools.

**How it showed.** After going back and upgrading again on members, `init` ignored its `--from`. A cancelled batch was proven, and a revocation was gone.

**Cause.** `init` returned as soon as it saw a label, and the manual did not name the members' folder.

**Fix.** `init` fails if the old data that it is shown has a later epoch or id than the import. The earlier program changes nothing after a restart without a new epoch, so no new field is needed.

**Cost.** A repeated `init` reads the old data that is still there.

**Test.** `an_init_fails_if_the_old_ledger_has_gone_on_since_its_import`.
