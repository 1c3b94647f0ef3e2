# A replay erases a lone coordinator's only sound copy of a body

**Who found it.** An independent test of the operator's tools, from the code. It then showed on real processes.

**How it shows.** A batch waits, `ledger.redb` is lost, and so is the archive's copy of the body. The replay deletes the sound file in `bodies/`. The batch then waits for its client to send it again, and fails if none does.

**Cause.** A replay into an empty store first erases all contents, and an embedded store counts the files of bodies among those. Only the lost file had named them.

**Not fixed.** The replay would have to keep those files, and match them to the archive's records by their digests, also after a replay that is cut short. That was not tried.
The manual now has the operator move `bodies/` aside with the file.

**Test.** The expected failure `a_replay_keeps_a_lone_coordinators_only_sound_copy_of_a_body`.
