# A rotation could be made in the copy of a machine with both roles

**How it showed.** On a machine that is a coordinator and a worker, `rotate begin`, `switch` and `finish` all succeeded in its own credentials. No other machine trusted it then.

**Cause.** [The check for the whole folder](rotation-finished-in-a-machines-copy.md) looks for both roles' files. It cannot ask for `authority/`, since a rotation is the way to replace a lost one.

**Fix.** A folder that has `worker/own.pem` and no `authority/` is a machine's copy, and every step refuses it.

**Test.** `a_rotation_does_not_begin_on_a_machine_with_both_roles`, in `crates/net/tests/links.rs`.

**Cost.** Whoever puts a lost folder together from the machines' copies must leave `worker/own.pem` out.

**Found by** testing the fix for a rotation that was finished in a machine's copy.
