# A bad bit emptied a page, and an idempotency key was lost

**Who found it.** An independent test of the core.

**How it showed.** One member lagged, and all stopped. A second lost its disk, and on the third a bit made a page's count 0. The ledger went on from that copy, and a repeated batch got a second id.

**Cause.** The guard checks a count against the offset of the first key, and a page with no elements has no first key. That held for leaves and for branches.

**Fix.** Only a leaf that is a tree's root may be empty (`guard/src/disk/tree.rs`).

**Cost.** With one disk lost, one damaged and one behind, the guards wait for `tutti ledger recover`.

**Test.** `a_bad_bit_that_empties_a_page_is_a_flaw`.
