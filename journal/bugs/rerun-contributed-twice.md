# A contributor's rerun made a second contribution, and never told her the first's fingerprint

**How it showed.** Her run ended before it had printed anything, and the ceremony then had her contribution: she gave no `--out`, or the organiser had accepted
her upload. Run again, the command drew new secrets and printed another fingerprint. With `--out`, that was of a contribution that the ceremony did not have.

**Cause.** [The last fix](contributor-lost-her-fingerprint.md) kept her work, but its folder is named for the chain that she built on. The rerun looked only under the present chain's name.

**Fix.** It also looks for the folder of each contribution in her name. If the record there is the chain's, it asks for `--resume`, which prints that fingerprint and saves nothing.

**Test.** `a_contributor_gets_her_fingerprint_even_if_the_ceremony_has_her_contribution_already`, in `end_to_end/ceremony.rs`.

**Cost.** None.

**Found by** testing the fix for a contributor who never got her fingerprint.
