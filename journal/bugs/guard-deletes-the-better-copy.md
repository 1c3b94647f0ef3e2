# A guard deleted a copy that held more than the running members

**How it showed.** Two members came back with old disks, and the ledger halted. An operator put the good disks back one at a time, and each
guard deleted its own in order to join the ledger that lacked their batches. One machine resumed from a snapshot with its memory did the same
with no operator: three published batches left all three disks.

**Cause.** A guard took two working members, and later a new copy with sound checksums, as proof that its old copy was not needed. Neither shows
that they have what it has. Also, each copy that was set aside replaced the one before, and a database with no log beside it was deleted unread.

**Fix.** Every copy that goes out of use is renamed, to a number of its own. It is deleted only if the ledger is not halted and has passed the last
*milestone* of the copy's database and the last of its log (`copies.rs`). A milestone is a revision, whose digest covers every change before it, or a restore.
Any other copy, unless [one that is kept has all its changes](restarts-filled-the-disk.md), moves to `set-aside/`, which no guard deletes, and the status says so. docs/operating/ledger.md says how to go on from one, and forbids resuming a snapshot's memory.

Comparing the lengths of logs would not do: heartbeats soon carry a ledger that went back past any index. Keeping each copy until the next
restart would not do either, since nothing halts a ledger while no coordinator remembers better.

**Test.** `copies::a_disk_that_holds_more_than_the_running_members_is_kept_and_can_be_gone_on_from`, in the guard's fault tests.

**Cost.** The previous copy is read once more after a rejoin. Copies in doubt take disk until an operator deletes them. The guards' report has a new field.
