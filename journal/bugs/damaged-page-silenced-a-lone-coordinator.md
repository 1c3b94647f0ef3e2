# A damaged page silenced a lone coordinator

**Who found it.** An independent test of [the check for hidden entries](hidden-pack-was-begun-again.md).

**How it showed.** Once the coordinator had found a page of its ledger damaged, each upload hung for a minute, and the status said only that no leader answered.

**Cause.** A file that would not open again counted as a store that had not answered yet. So each call was repeated until its deadline of 60 s, and each try read the whole file.

**Fix.** The store remembers that its last opening found damage. Calls then fail at once, and every 503 names the file and the cure. The error is still that the store is unavailable,
so no reader takes a record for damaged or absent. The coordinator does not replace the file by itself: with no archive, or a damaged one, that file may have the only copy.

**Cost.** None.

**Test.** `a_lone_coordinator_with_a_damaged_page_refuses_and_says_what_to_do`, which also follows the advice.
