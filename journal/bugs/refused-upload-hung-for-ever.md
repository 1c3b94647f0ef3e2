# A refused upload hung for ever

**Found by** an independent test of the clients' paths.

**How it showed.** A batch for the wrong keys, sent with a `Content-Digest`, got no answer if it was refused before its last byte had come.
It kept its room, so a few repeats closed the queue until a restart. A flipped bit did the same, and so did a stall at a standby.

**Cause.** Before a final refusal, a coordinator waits for the body's end and checks the digest. That wait began after the task that
reads the body had been dropped, and the upload's deadline had gone with that task.

**Fix.** The body is read until the request has its answer, and no step follows. A 408 is not final, so it no longer waits for the body.

**Test.** `an_upload_that_is_refused_before_its_end_gets_an_answer_and_gives_its_room_back`, end to end.

**Cost.** None.
