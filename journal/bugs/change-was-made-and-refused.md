# A change was made, and was answered "Nothing was changed"

**Found by** an independent test of the API.

**How it showed.** The leader saved a change and died. The standby asked the next leader, whose tickets differ, and passed its 412 on.

**Cause.** The standby forgot that its first try was in doubt.

**Fix.** After such a try, any answer to a change but a success becomes 503, and says that the change may have been made.

**Test.** `a_change_whose_answer_was_lost_with_its_leader_is_not_said_to_have_changed_nothing`, end to end.

**Cost.** One more round trip after a leader's death.
