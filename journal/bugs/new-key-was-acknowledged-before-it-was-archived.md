# A new idempotency key was acknowledged before the archive had it

**Who found it.** An independent test of the core.

**How it showed.** A client repeated saved batches under new keys, twice each, beside a slow archive. A second copy got 202 while its key's entry was on its way. After a lost disk, that key got a second id.

**Cause.** A look-up trusted any key whose id the archive had. That held only while each key was [saved together with its id](named-id-hid-the-idempotency-key.md).

**Fix.** A key that is found is confirmed with the archive, and read again.

**Cost.** A repeat makes one more probe of the archive, and three more reads. A new batch makes none.

**Test.** `a_new_key_for_an_old_id_is_found_only_once_the_archive_has_it`.
