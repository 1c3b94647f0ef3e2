# `ceremony accept` succeeded for an upload that lacked its last record

**How it showed.** An upload had its contributor's table, but not his record, which is written last. `accept` exited with 0, and said that the
ceremony had all of the upload's contributions already. He was not in the ceremony.

**Cause.** It came with [the fix that lets an accept be run again](second-accept-called-the-upload-false.md). That looks only at the upload's chain, and
one that lacks its last record is a part of the ceremony's.

**Fix.** A true repeat has the table of its own last record, so `accept` now demands that.

That missed an upload that was cut in the folder of an earlier one, whose table was still there. So an upload is also refused if it has the table of a later
contribution than its last record. A web server's folders cannot be listed, so [there it cannot tell](cut-upload-on-a-web-server.md).

**Test.** `an_upload_that_lacks_its_last_record_gets_an_error` and `an_upload_that_was_cut_short_in_the_folder_of_an_earlier_one_gets_an_error`, in `end_to_end/ceremony.rs`.

**Cost.** A repeat needs the upload's table, and not only its records.
