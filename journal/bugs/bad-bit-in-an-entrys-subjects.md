# One bad bit in memory gave a key a second id

**Found by** an independent test of leads that other tests had left.

**How it showed.** A bit flipped in the list of ids and keys that is kept beside each entry. A repeat got a new id. The damage also went into the next pack's index, under a sound hash.

**Cause.** That list was outside the entry's hash.

**Fix.** An entry keeps only a short hash of each subject, with their sum. If the sum is wrong, or a hash matches, the look-up decodes the entry's checked bytes. An index is made from those bytes alone.

**Test.** `no_bad_bit_in_an_entrys_prints_hides_a_subject`.

**Cost.** One hash for each subject. The entries take less memory than before.
