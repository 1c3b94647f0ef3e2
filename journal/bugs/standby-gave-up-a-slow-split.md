# A standby gave no answer to an upload whose splits took over a minute

**How it showed.** An upload that hangs its split was sent to a standby, with `--check-time 35`. Its connection was closed after two minutes with no
answer, where the leader itself said 400. A very busy machine had shown the same with the default limit.

**Cause.** A standby waited 60 s for the leader's answer, whatever time the splits were allowed. It then sent the upload again, which was split again.

**Fix.** It also waits for as long as an executor is waited for, twice. It goes by its own `--check-time`, so give every coordinator the same.
An upload that waits longer still, behind many that hang, gets no answer as before.

**Test.** `a_standby_waits_for_the_answer_to_an_upload_that_hangs_its_split`, in `end_to_end/splitting.rs`.

**Cost.** If a leader keeps its seat and its link, and never answers, the standby tries again after 580 s by default, where it did after 60 s.
That takes something like a proxy that hangs. A leader that is replaced, or a link that is dead, shows within seconds as before.

**Found by** testing the fix for [crashes that were not a batch's own](signals-from-outside-refused-a-batch.md).
