# `revoke` succeeded for a mistyped name, and published a token

**Who found it.** Independent tests of the operator's tools, and of the clients.

**How it showed.** `tutti revoke` said "is revoked" for a name or a join token's id with one wrong letter, and for an API token's name. A token that the leader's list did not have yet went into the log and every reader's status, and later worked.

**Cause.** Any well-formed name was taken, and a token was known only by the leader's present list.

**Fix.** The leader revokes only a name that it knows: a worker of its term, a listed join token, or one that is revoked already. Any other gets 404 unless it is forced. An unknown name with over 40 hex digits in a row is refused even then. No refusal quotes the name.

`credentials rotate finish` had the same mistake. With no rotation under way, it said that the old certificates open nothing. It now fails.

**Cost.** A worker that has been away since before the leader's term needs `--force`. If its name looks like a token, it also needs `--not-a-token`: only the operator can tell 64 hex digits from a token that the leader has yet to learn. At first such a worker could not be revoked at all, as a second independent test showed.

**Test.** `a_revocation_that_succeeds_shuts_somebody_out`, `a_token_that_is_given_to_revoke_stays_secret`, and end to end `a_name_that_the_leader_does_not_know_is_revoked_only_by_force_and_a_token_never` and `a_rotation_that_has_not_begun_cannot_be_finished`.
