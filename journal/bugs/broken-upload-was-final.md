# An upload that a proxy cut short was not sent again

**How it showed.** A proxy ended an upload early, and passed on the answer: 400, "the upload broke off; send it again". `submit -` exited, and did not keep the batch.

**Cause.** The client took every 400 for a malformed batch.

**Fix.** It counts that one as a failed attempt, as it does a 408. The words are now in `tutti-api`, for both sides.

**Test.** `an_upload_that_broke_off_on_its_way_is_sent_again`.

**Cost.** Behind a proxy that cuts every upload, the client tries until its patience ends.

**Found by** testing the fix for [uploads on a slow link](upload-starved-itself.md).
