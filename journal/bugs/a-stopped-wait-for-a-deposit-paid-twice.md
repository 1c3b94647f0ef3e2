# A deposit whose wait was stopped was paid again

**Found by** an independent test of the bridge.

**How it showed.** A user interrupted `deposit --wait` and repeated it, as the wallet's page advises. The wallet sent a second deposit and did not mention the first. It also forgot a stopped deposit if another command came before the repeat.

**Cause.** The note of the last transaction was closed at its first receipt, long before the command's result. And the folder had only that one note.

**Fix.** The note is closed after the result is printed, and a repeat says that the earlier transaction took effect, and fails. Another command names an unfinished payment and keeps it in a file of its own, which refuses the same call once.

**What failed.** A repeat with `--wait` first followed the earlier transaction. It cannot tell a stopped run from a live one, or from one that the user has forgotten, so it reported deposits that it had not made.

**Test.** "is made once if its wait is stopped, whatever is run next", in `wallet/tests/transactions.test.ts`. The wide test's users no longer take a killed run's "queued" for its result. They no longer repeat an amount, so that test cannot see a deliberate repeat being refused.

**Cost.** A user who stops a deposit and later wants another of the same amount runs the command twice.
