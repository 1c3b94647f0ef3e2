# Over a very slow link, a client sent a copy of its batch to each coordinator

**How it showed.** Over 800 kbit/s, a batch of 6 MB took 66 s with one URL, and 180 s with three, which may be past `--timeout`.

**Cause.** A slow link takes a body in bursts, and its buffers hide the last of it. Any pause of one hedge delay passed for a stall.
And an upload that never paused still got rivals after 40 delays.

**Fix.** An upload may stand still for as long as it has been moving. If some of its body is unsent, the client also asks `/readyz`, as for an open batch, and
sends a copy only if another coordinator answers: after a second if its own does not, and otherwise after four more delays. One that keeps moving holds the
others back for half the client's patience, if that is more than 40 delays. That batch now takes 65 s with three URLs, and is sent once.

**Test.** In `client/tests/slow_link.rs`, `a_very_slow_upload_keeps_its_link_to_itself`, `an_upload_that_has_long_been_slow_may_pause_for_longer` and
`an_upload_that_stands_still_half_way_gets_a_rival`.

**Cost.** A coordinator that is paused in the middle of a large upload is left a second later, or after as long as the upload had taken. One that crawls can hold a batch
for half of `--timeout`, and so can any stall behind a gateway that does not pass `/readyz` on, until the attempt times out. The client still cannot tell a crawling coordinator from its own link,
so an upload that needs more than half of `--timeout` gets rivals then.

**Found by** testing the fix for [uploads on a slow link](upload-starved-itself.md).
