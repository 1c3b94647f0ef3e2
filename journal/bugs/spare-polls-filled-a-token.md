# Spare polls filled a token's connections

**Found by** an independent test of the client. While 700 clients waited at one URL, most other requests with their token got 503, though the limit is 1,024 connections.

**The cause.** A poll's [spares](client-sat-on-a-dead-connection.md) go to each coordinator in turn. With one URL it was always that one's turn, so each wait held two connections.

**The fix** (`client/src/spare.rs`). A round has at least three turns, and begins at a random point, so that clients that start together take different turns.

**The cost.** With one URL, a client notices a dead connection within 3 s. A wait still takes 1.33 connections on average, so about 750 clients can wait on one token without refusals.

**The test** is `a_wait_at_one_url_pauses_between_its_spares`.
