# A spare doubled a slow upload

**Found by** an independent test of the client. Behind a relay of 100 kB/s, a batch of 1.6 MB was sent nearly twice, and the client ran out of time.

**The cause.** The socket's buffers took the whole body at once. The upload then seemed to stand still, and got a [spare](client-sat-on-a-dead-connection.md) that shared its link.

**The fix** (`client/src/spare.rs`). Stillness alone counts only once the whole body could have crossed a link of 10 kB/s.

**The cost.** A batch of over about 270 kB times out before that. If only its own connection dies, or all do after every coordinator has a copy, the client waits 30 s or more,
as it did before there were spares. It still asks the next coordinator, and with one URL it still sends a spare when `/readyz` goes mute on old connections.

**The test** is `a_batch_that_may_still_be_in_a_relay_gets_no_spare`.
