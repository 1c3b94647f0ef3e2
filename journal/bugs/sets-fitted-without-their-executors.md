# A worker took two sets of keys that fitted only without their executors

**How it showed.** A worker of eight threads had 4 MiB more than either of two small sets needs alone. It opened both, and so kept
eight more executors, for which it had no room.

**Cause.** [Idle executors counted](idle-executors-exceed-the-memory.md) in how many runs a set may hold, which is never less than one.
They did not count in whether the sets fit together.

**Fix.** A worker starts a set's executors before that check, and counts what they take. It remembers that, so a set which does not fit
does not start them again at each try.

**Test.** `two_sets_of_keys_fit_only_with_their_idle_executors`, end to end.

**Cost.** A worker with little memory may refuse a set that it took before. It says what `--memory` it needs.

**Found by** reading the code.
