# Five guards started a ledger of three from one disk

**Who found it.** An independent test of the operator's tools, by reading the code.

**How it showed.** With five addresses in `--members`, one disk of a ledger of three and four empty disks, the plan started that disk beside two empty voters, with no `recover`. Those two could elect one of their own, and lose every write.

**Cause.** The plan took its quorum, and the number of disks that may be lost, from the length of the list. `recover` had the same mistake.

**Fix.** No round goes on from a log whose voters have another quorum than the list (`Report::fits_list`). The status names the cause.

**Cost.** Three sound disks under a list of five no longer start either. They were a ledger of three that passed for five.

**Test.** `a_list_of_five_starts_no_ledger_of_three`.
