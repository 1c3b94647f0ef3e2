# `submit -` threw a valid batch away if its idempotency key was refused

**How it showed.** With an empty `--idempotency-key`, as from an unset variable, `submit -` failed and kept no copy of what had come down the pipe.

**Cause.** The cluster answers 400 to such a key, and `submit` takes 400 to mean a malformed batch, which is not worth keeping.

**Fix.** `submit` checks the key itself. If it is bad, it reads the pipe to its end, keeps the batch in a file, and sends nothing.

**Test.** `a_piped_batch_with_a_bad_idempotency_key_is_kept_in_a_file`, in `end_to_end/files.rs`.

**Cost.** That error comes only when the pipe has ended.
