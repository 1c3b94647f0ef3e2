# One bad bit in `--batch-max` refused every batch

**How it showed.** The default is a power of two, so one bit makes it 0. That coordinator then gave every upload 413, which is final. A bit in
`--upload-time-max` gave 408 in the same way.

**Cause.** The limits lie in memory from the start, and had no checksum.

**Fix.** They have one. It is compared before either refusal, and a mismatch gives 503. The watchdog compares it each second, and restarts the coordinator.

**Test.** `a_bad_bit_in_a_limit_is_not_blamed_on_an_upload`, in `crates/coordinator/src/upload/room.rs`, and
`a_coordinator_with_a_bad_bit_in_its_limits_for_uploads_restarts`, end to end.

**Cost.** A small hash for each queue, each second.
