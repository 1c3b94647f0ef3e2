# Blobs were written beside a device

**How it showed.** With blobs, `payments pack --out /dev/fd/1` failed on a terminal: it could not write `/dev/fd/1.blobs`. `generate` failed with a pipe too,
and tried to write `/dev/null.blobs` for `--out /dev/null`.

**Cause.** The packer took only pipes and the standard output for streams, and did not know a terminal for the latter. `generate` knew no streams at all.

**Fix.** For any stream, the blobs and their openings are only in `STATE.blobs`, and the command names their file.

**Test.** `a_batch_that_goes_to_a_device_has_its_blobs_beside_the_state`, in `end_to_end/files.rs`.

**Cost.** None.
