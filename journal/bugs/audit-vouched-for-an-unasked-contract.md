# `tutti audit` said that a contract held the key, without asking it

**How it showed.** The file of settings had `contract`, and no `rpc`. The audit passed, and said that the contract holds the key.

**Cause.** The file's values reach clap as defaults, for which it checks no `requires`. The call was skipped without `rpc`, and the claim was printed from `contract` alone.

**Fix.** A contract with no endpoint is refused, now [by the settings](settings-skipped-the-rules-between-flags.md).

**Test.** The audits in `a_ceremony_on_bn254_gives_keys_that_pass_their_audit_and_prove_payments`, in `end_to_end/ceremony.rs`.

**Cost.** None.
