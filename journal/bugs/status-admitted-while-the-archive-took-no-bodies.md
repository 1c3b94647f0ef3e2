# The status said `admitting` while the archive took no bodies

**Who found it.** An independent test of the answers during [an outage of the archive](../etcd-ledger/archive-outages.md).

**How it showed.** The archive took small writes and refused bodies. Three seconds after each refused upload, the status said `admitting` again, and `/readyz` said 200.

**Cause.** A write of four bytes, to another folder, counted as the end of any fault in writing.

**Fix.** A refused body is a fault of its own. It is an [obstacle](../leader-that-cannot-save.md) until the archive takes a write in `bodies/`, but stops no bid, since only a leader's outcomes make room.
The body's own queue is not `admitting` until the archive has room for a body as large, and takes a part of it. A first fix made that an obstacle too, so one large upload made the coordinator unready for every queue.
Writing all of the body's parts as a test was rejected: it would take the room that those outcomes need. But a bucket tells no free space, so one whose quota had room for a part passed the test.
An archive that tells none is now sent one object of the whole size. A quota refuses that whole, so it takes no room.
An independent test found that a proxy's limit on one request then failed the test for ever. So after a 413 one part is tried, and a coordinator forgets the refusal once any leader has saved a later batch of that queue.

**Cost.** A write of up to 1 MiB a second while the fault lasts. A bucket is sent the body's size instead, with a rest of up to 5 s after each try.

**Test.** `an_archive_that_takes_no_bodies_is_an_obstacle_for_as_long_as_that_lasts`, `a_body_that_is_too_large_for_the_archive_stops_only_its_queue` and `the_status_does_not_admit_while_a_quota_has_no_room_for_a_body`.

**Still open.** Only the coordinator that refused a body knows its size, so its successor admits until it has refused one too (`a_successor_does_not_admit_while_a_quota_has_no_room_for_a_body`).
The successor cannot take the other's word, since the fault may be that machine's alone. It could test the size itself if the coordinators' records had it, which has not been tried.
