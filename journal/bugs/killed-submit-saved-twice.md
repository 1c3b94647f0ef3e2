# A `submit` that was killed and run again saved its batch twice

**Who found it.** An independent test of the clients.

**How it showed.** `tutti submit batch --wait` was killed after the save. The second run saved the batch again, and reported that it broke the chain, though the first had its proof.

**Cause.** Each run drew its own idempotency key, and kept it only in memory. The Rust client takes its key from the caller, and a pipe cannot be sent again.

**Fix.** The key is written to a locked note before the upload, and the note is deleted once the answer is printed (`tutti/src/unfinished.rs`). A note is named by the file's path, time and digest,
the queue, and the choice of rewinding. A run that inherits a key checks that its batch has not failed, and is neither cancelled nor behind a rewind, and otherwise takes a new key.
For that the API now shows `cancelled` on a waiting batch, and the circuit's `state_length`.

A key from the digest alone needs no note, but would merge equal empty batches.

**Cost.** Three syncs and one more hash for each file. With no writable folder, `submit` prints the key and goes on. A run with none of the first run's folders
cannot be told from a second, equal batch. A coordinator of an earlier release does not show that a waiting batch is cancelled, so through it such an id can come back.

**Test.** `a_submit_that_is_killed_and_run_again_saves_its_batch_once`, and the six cases after it.

An independent test of this fix found that the advised repeat with `--idempotency-key` left the note, so the next run got the old id. The first cure deleted the note before that repeat was sent,
and another independent test got the file saved twice when the repeat failed too. The note now goes only once the repeat has printed its answer.

A rerun also sent the file again if it could not tell whether the first batch stood: a later rewind waited, or an outcome was deleted or lost. With `--rewind`, the second copy abandoned the later proofs.
The check had two values, and took "unknown" for "void". It now has three, and on "unknown" the command saves nothing, and fails with the first batch's id. A user who does want a second copy must then give an id or a key.
That run leaves the first run's note, so a later plain run on the same untouched file again speaks of the first batch, and saves nothing.

## A run against another cluster deleted the note

**Who found it.** An independent test of the clients, from a lead of an earlier one.

**How it showed.** A `submit --rewind` was killed, and the same file then went to a staging cluster. The first command, run again, saved the batch a second time, and that abandoned a later proof.

**Cause.** The note did not name its cluster, so any run that got an answer deleted it.

**Fix.** Each token has its own notes. A run with none copies the key of another token's killed run, once, since the token may have been replaced.
The first fix had the tokens share a note. A second independent test then saved a file twice with two killed runs, and found that reading the token a second time hung on a pipe.
URLs and authorities would not do: both change within one cluster, and two clusters can share either.

**Cost.** A note stays, at about 200 bytes, if its own token is never used again.

**Test.** `a_run_against_another_cluster_leaves_a_killed_submits_key`, and `a_run_with_another_token_takes_a_key_once_and_leaves_it`.

## A rerun looked for its note in only one place

**Who found it.** An independent test of the clients.

**How it showed.** A rerun saved the file again if the killed run had found the cache's disk full, or had started beside another run of that file which had since ended.

**Cause.** The killed run's note was in the temporary folder, or had the number 1. The rerun could make a new note in the cache under the number 0, and looked no further.

**Fix.** A run first looks for its token's unlocked notes, of any number, in both folders.

**Cost.** One or two more listings of a small folder. Another token's key is still borrowed only within one folder.

**Test.** `a_run_finds_the_key_of_one_that_was_killed_beside_another_or_in_the_second_folder`.
