# `rotate finish` in a machine's copy of the credentials cut that machine off

**How it showed.** A rotation had begun. `tutti credentials rotate finish`, run in a coordinator's own copy, succeeded. That machine then trusted only the new
authorities, which had signed nothing yet: not its own certificate, nor any other node's.

**Cause.** `finish` took the absence of `authority/next-*.pem` to mean that the switch was done, but no machine has that folder. Only `begin` looked for the whole folder.

**Fix.** Every step looks for it. A machine with both roles passes that check, so `switch` and `finish` also refuse if the coordinators' certificate is still an old authority's.

**Test.** `a_rotation_does_not_go_on_in_a_machines_copy_of_the_credentials`, in `crates/net/tests/links.rs`.

**Cost.** If `authority/` is lost between `begin` and `switch`, the rotation goes on only from a backup of the folder.
