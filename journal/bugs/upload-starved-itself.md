# On a slow link, a client never saved its batch

**How it showed.** Over 1.6 Mbit/s, a batch of 6 MB took 33 s with one URL. With three, `submit` sent 36 MB in 180 s and gave up, though the cluster was healthy.

**Cause.** The hedge delay and each attempt's timeout assumed 10 MB/s. So three copies shared the link, and each was broken off and started again while it
was still moving.

**Fix.** A body is handed over in chunks of 64 KiB, and both times count from the last. A moving upload holds the others back for at most 40 hedge delays,
since it may be the coordinator that is slow. It is never broken off.

**Test.** `an_upload_that_is_moving_gets_no_rival` and `an_upload_that_is_moving_is_not_timed_out`, on a paused clock.

**Cost.** A coordinator that stalls in the middle of an upload is left one hedge delay after that, and not after the start. One that crawls can hold a batch
for 40 delays: 30 s, and 4 s for each MB. What waits in the connection's buffers counts as sent, so a very slow link still carried [a copy for each coordinator](very-slow-upload-got-rivals.md).
