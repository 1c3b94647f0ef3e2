# A failed look at its folder led the wallet to a leaked key

**Found by** an independent test that made single file calls fail. The two faults of `--dir` were known.

**How it showed.** After a sign-up with key number 1, one I/O error made the wallet take its folder for absent, and deposit into the account of key number 0.
Apart from that, `--dir /proc/x` never returned, and the error for a folder that could not be made quoted its path, even a pasted key.

**Cause.** `existsSync` gives false for any failure. Node's recursive `mkdir` loops where a folder that exists refuses with ENOENT.

**Fix.** Only ENOENT means absent, and Biome bans `existsSync`. The folder's JSON files have checksums. The wallet makes parent folders itself, and hides 64 hex digits in any path that it prints.

**Test.** "are refused with any bit flipped, and are absent only if they are not there", in `wallet/tests/records.test.ts`, and "sends nothing on bad input, and repeats no secret", in `guards.test.ts`.

**Cost.** The earlier wallet reads the new files, but checks nothing.
