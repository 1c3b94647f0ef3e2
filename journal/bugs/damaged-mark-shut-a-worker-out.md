# A damaged mark on a worker's disk shut that worker out for good

**How it showed.** With 2 MiB of zeros in place of its saved mark, a worker dialled again and again, and never got work.

**Cause.** It began each link with the whole file. The coordinator hangs up on a message of that size, so it never sent a new mark.

**Fix.** A worker reads at most 256 KiB of the file. The coordinator ignores those bytes, and its own mark replaces them.

**Test.** `a_worker_whose_saved_mark_is_damaged_gets_a_new_one`, end to end.

**Cost.** None.
