# `payments rebuild` took blobs twice, out of order or in part

**Who found it.** An independent test of what proofs say, and of the user's own files.

**How it showed.** The command for the last batch was run again, as after a kill, and that batch was applied twice. Two batches in the wrong order passed too, and so
did a file that lacked its last blob. Each time `rebuild` exited with 0, and saved a state that no proof had reached.

**Cause.** Blobs have no nonces, and `rebuild` checked only the funds. The docs left it to the user to compare the result with the contract's.
A rebuild that failed also left the undo records of the files before.

**Fix.** A batch's point hashes the payments hashes at its two ends. `rebuild` checks it wherever a file's name or its openings have it. Blobs from a chain
have neither, so `--ends-at` takes the contract's root and payments hash. If nothing vouches for the last file, the command fails and names that flag.
Undo records go to a folder of their own, and join the log only once every check has passed. A point does not show a wrong genesis: only `--ends-at` does.

**Cost.** A script that rebuilds from bare files must give `--ends-at`. A file that has a point costs one commitment for each blob.

**Test.** End to end, `a_rebuild_refuses_blobs_that_are_repeated_skipped_or_cut_short`.

## The fix refused blobs that were named by their hash

**Who found it.** An independent test of this fix.

**How it showed.** A file named by its versioned hash was refused, even with the right `--ends-at`.

**Cause.** Any name of 32 bytes was taken for a point.

**Fix.** With `--ends-at` no point is read, since the end vouches for every file. Without it, the refusal names that flag.

**Cost.** With `--ends-at`, a refusal no longer says which file is out of place.

**Test.** The same test.
