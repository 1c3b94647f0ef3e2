# One bad bit in the leader could lose idempotency keys as it packed them

**How it showed.** In tests that flip one bit.

| The bit was in | What followed |
|---|---|
| the hash of the first key of a page | Other keys went into a pack whose range they were not in, and were forgotten. A repeated request would have got a second id. |
| the pack, between its decoding and its new checksum | The wrong id was saved as a sound one. |
| the pack, on its way to the store | Every copy was damaged. Uploads in its range were refused and backups failed, until a restore. |

**Cause.** Packing rewrites the only record of up to 256 old keys, and nothing checked what it wrote. It tested a key only against the upper end of a pack's range.

**Fix.** Both ends are tested. The old pack and the keys stay under their checksums, and the new pack is worked out from them twice. A leader that gets two results steps
aside. It then reads the pack back, and writes it again if that differs.

**What is left.** If every disk's copy of a pack goes bad later, its keys are gone, and taking them for new would give a batch a second id. So those uploads are refused
until a restore, which loses what came after the backup. [docs/operating/ledger.md](../../docs/operating/ledger.md#rarer-faults) now says how to lose least.

**Test.** `a_bad_bit_in_one_loose_key_puts_no_other_in_the_wrong_pack` and `a_pack_that_is_damaged_on_its_way_to_the_store_is_saved_again`, in
`crates/ledger/tests/pruning.rs`, and `a_bit_that_flips_in_a_decoded_pack_gets_no_new_checksum`, in `requests.rs`.

**Cost.** Each step of packing makes one more read, or two if it splits a pack, while other changes wait.

**Found by** reading the code.
