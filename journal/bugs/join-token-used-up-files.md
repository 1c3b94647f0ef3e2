# A join token's thief could use up a coordinator's open files

**Found by** a review of the known limits.

**How it showed.** By reading: each new key is a new worker, and nothing counted a token's links.

**Cause.** Only the links of one name were bounded.

**Fix.** One token may hold as many links as a lobby has strangers, on top of `--workers`.
The thief can still take an honest label. The token is all that a joined worker has, so its thief is that worker in every way that can be checked.
To put the token into a name would help only between two tokens, and a change of token would then undo a revocation and rename a running worker. That was judged by reading.

**Test.** `one_token_cannot_hold_half_of_the_open_files_or_keep_another_out`.

**Cost.** A fleet on one token that outgrows `--workers` by a quarter of the open files needs a higher limit.
