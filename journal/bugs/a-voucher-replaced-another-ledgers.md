# A leader's voucher replaced another ledger's

**How it showed.** Another ledger's archive took the place of a running cluster's, just after an entry was confirmed. The leader then wrote [its voucher](../vouching.md) over that ledger's, whose restore with no mirror would have given up its last batch.

**Cause.** Every ledger's voucher had the same name. No check before a write can prevent this, since the archive can be replaced between the two.

**Fix.** The name has the ledger's id, so a late write only adds a file that the other ledger never reads.

**Test.** The trial `archive-foreign` of `harness/disks.py`, which meets that moment only now and then. It now allows one added voucher, as it allows one added entry, and still allows no change to a file that was there.

**Cost.** None.

**Found by** CI, before any release had vouchers.
