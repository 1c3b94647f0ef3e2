# The build without an archive refuses a backup that has a smaller size's key

**Who found it.** An independent test of the operator's tools.

**How it showed.** After one proof at a smaller size, `0ae5b47` said that a fresh backup was not whole.

**Cause.** A backup has [an item for each such key](a-smaller-sizes-key-left-with-its-set.md). That kind of item came with no new format, and `0ae5b47` refuses any kind that it does not know.

**Still open.** Both earlier builds read every item of a file. `0ae5b47` fails on these items, and `55409c0c` takes the keys from nowhere else. So no one file serves both.
The keys could follow the last field of the head, which both builds pass over. But a restore by `55409c0c` would then drop them in silence, and old receipts could be left with no key.
A refusal by the older build is the smaller harm. This was judged by reading both readers, and not built.

**Test.** The expected failure `a_backup_has_only_the_kinds_of_item_that_a_build_without_an_archive_reads`.
