# A file in an open folder was taken for a stream

**How it showed.** `payments pack --out /dev/fd/3/FILE 3<FOLDER` failed if `FILE` was not there. If it was, the batch went after the one that it had, and the state moved on.

**Cause.** Every name that starts with `/dev/fd` counted as a stream, and since [the last fix](other-names-of-a-stream-were-erased.md) that packer appends to streams.

**Fix.** Only a name directly in `/dev/fd` counts.

**Test.** `a_file_in_an_open_folder_is_no_stream`, in `end_to_end/files.rs`.

**Cost.** None.

**Found by** testing the fix for a stream's other names.
