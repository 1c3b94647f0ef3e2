# A deposed leader left a failed upload's body and seed in the archive

**Who found it.** An independent test of the core. It is open.

**How it showed.** A leader was cut off from the members while an upload was open, and got the seal just after its successor had begun. The upload got no id, and its files were still in `bodies/` 45 s later.

**Cause.** No fence stops a write of a body, and the old term ends before it deletes its own. The successor looks for stray bodies only in an audit: a second into its term, and then every ten minutes or 256 entries.

**Why it is open.** No cure was built. A second look, 30 s into a term, would cover this case. A paused leader can write at any later time, so only a listing every few seconds would bound the delay.

**Test.** The expected failure is `what_a_deposed_leader_writes_of_an_upload_leaves_the_archive_within_a_minute`. It also shows that the next audit deletes the files.
