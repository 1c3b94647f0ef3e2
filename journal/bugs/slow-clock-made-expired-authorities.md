# A rotation on a slow clock made expired authorities

**Who found it.** An independent test with wrong clocks.

**How it showed.** `switch` signed with them, and a restarted coordinator could not rejoin. The same test found that a killed step leaves a temporary file, which may hold a key.

**Cause.** No step looked at the new authorities' date.

**Fix.** `switch` refuses authorities that have expired, and `begin` replaces them. `begin` also refuses a date before 2026. Each command that locks the folder deletes such temporary files.

**Cost.** None.

**Test.** `authorities_that_a_slow_clock_has_made_never_sign_and_are_replaced`, `a_key_that_a_killed_step_was_writing_goes_with_the_next_command`.
