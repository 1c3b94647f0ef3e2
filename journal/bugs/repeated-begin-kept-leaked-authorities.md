# A rotation after a leak kept the leaked authorities, if one had begun before it

**How it showed.** `rotate begin` had been run, and waited for the clients. The operator's folder then leaked, and she took the three steps. Each succeeded,
and the thief's copy still made a worker that was admitted.

**Cause.** `begin` keeps the new authorities that it finds, so that it can be run again if it is cut short. Its output was that of a first `begin`.

**Fix.** The command fails if an earlier `begin` has run to its end. It says how to go on, and that after a leak this rotation must be followed by another.
It does not make fresh authorities instead: an operator who repeated it by mistake, and then switched, would cut off every machine that has the earlier ones.

**Test.** `a_rotation_that_has_begun_is_not_passed_off_as_a_new_one`, end to end.

**Cost.** A script that repeats `begin` gets an error.

**A `begin` that was cut short** at first still kept what it had made, and succeeded. Now the next `begin` takes those certificates out of the trusted files,
deletes their keys, and makes new ones. No machine can depend on them, since the operator copies files only after a step has succeeded. The one
exception is an authority that a `switch` has begun to sign with, which stays. The same test checks that none of the earlier three is trusted after any later step.
