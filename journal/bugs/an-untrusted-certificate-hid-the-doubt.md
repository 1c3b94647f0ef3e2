# An untrusted certificate hid that a batch may be saved

**How it showed.** An upload was sent whole and got no answer. Its retry met a certificate that the client does not trust, as after a
rotation. `tutti submit` spoke only of the certificate, and did not give the idempotency key. Submitting again could save the batch twice.

**Cause.** When no coordinator could be trusted, the client returned `Error::Settings`, whatever had become of earlier attempts.

**Fix.** If an earlier attempt may have been acted on, it returns `Error::InDoubt`. `submit` then says that the batch may be saved, and
under which key.

**Test.** `an_upload_stays_in_doubt_when_its_retry_meets_an_untrusted_certificate`, end to end.

**Cost.** The client's `Error` has one more variant.
