# A mark that could not be read counted as none

**Who found it.** An independent test of the leads that others had left.

**How it showed.** Both groups had gone back, and the mark was unreadable, damaged or not mounted. The coordinator overwrote it, and gave an id out twice.

**Cause.** A damaged mark and a missing one were both taken for a first start.

**Fix.** A coordinator notes on its own disk that it has written a mark. It waits at a damaged mark, and at a missing one if it has that note, and says what to do.

**Cost.** The loss of the mark's disk now keeps that coordinator out of service after its next start, until the operator deletes the note.

**Test.** `a_mark_that_is_unreadable_damaged_or_missing_is_waited_for_and_not_overwritten`.
