# A deposit whose wait was stopped was paid again

**Found by** an independent test of the bridge.

**How it showed.** A user interrupted `deposit --wait` and repeated it, as the wallet's page advises. The wallet sent a second deposit and did not mention the first. It also forgot a stopped deposit if another command came before the repeat.

**Cause.** The note of the last transaction was closed at its first receipt, long before the command's result. And the folder had only that one note.

**Fix.** The note is closed after the result is printed, and a repeat with `--wait` follows the earlier transaction. Another command names an unfinished payment and keeps it in a file of its own, which refuses the same call once.

**Test.** "is made once if its wait is stopped, whatever is run next", in `wallet/tests/transactions.test.ts`. The wide test's users no longer take a killed run's "queued" for its result.

**Cost.** A user who stops a deposit and later wants another of the same amount runs the command twice.
