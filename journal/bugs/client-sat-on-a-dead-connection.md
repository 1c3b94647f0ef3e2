# A waiting client sat on a dead connection

**Found by** an independent test on 72 machines. After every coordinator had lost power, a client learned of its proofs 8 s after
they were published. Behind a proxy whose connections went mute, it took 49 s.

**The cause.** A long poll is silent when all is well, so the client could not tell a dead one from a quiet one. It left a coordinator only
if *another* answered, and it asked on pooled connections, which had died too. Reads and uploads had the same gap whenever all of a client's
connections died together, or it had only one URL.

**The fix** (`client/src/spare.rs`). An attempt that stands still gets a *spare*: the same request, to the same coordinator, on a new connection. The first copy goes on.

| Request | Gets a spare |
|---|---|
| a long poll | once a second, at each coordinator in turn, and at most every third second at any one. The spare is dropped after a second |
| any other but a batch | after 0.75 s |
| a sealed batch | after four hedge delays and a second for each 10 kB, if its coordinator is ready. With one URL, also once its `/readyz` is mute on old connections and answers on new ones |
| an open batch | never. It moves, and resumes, on that same sign |

After any silence a request uses only new connections, and an open or large batch always does. The kernel probes a quiet connection each second,
so a machine that has restarted resets it. A warning now says that no answer has come, where it said "nothing".

A poll that broke off and was sent again also had only what was left of the first one's time, so `--timeout 10` could end a sound wait. It now gets its whole wait.

**Options that lost,** by reasoning. Polls of one second would each end in a fresh check, which is two round trips to the archive. A spare is dropped
before its wait ends, so it costs the ledger nothing. A second connection that only asks for health says nothing of the first, which may go through another machine.

**The cost.** A waiting client makes one connection and one TLS handshake a second. A large batch takes two more round trips to begin. A save that takes
over four hedge delays gets one more copy of its batch at each coordinator, resumed if it is large.

**What remains.** If only an open batch's own connection dies behind a proxy, the client notices after the seal. The manual's sample clients give a request 30 s.

**The tests** are in `client/tests/dead_connections.rs`, each with one URL and with three, and `a_wait_that_breaks_off_begins_again_with_its_whole_time`.
