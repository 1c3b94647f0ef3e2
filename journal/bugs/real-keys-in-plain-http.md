# With real keys, the API took tokens and batches in plain HTTP on every address

**Who found it.** An independent test of the operator's tools.

**How it showed.** A coordinator with real keys and no flag for its API answered a token that was sent in the clear to any of its addresses. Only a line of the log warned.

**Cause.** The defaults suited a trial, and nothing tied them to the kind of keys.

**Fix.** Real keys need `--api-tls`, a loopback `--api`, or `--api-plain-http`. One check covers this and the choice of an archive, in all three places where real keys appear: the first keys, a queue's keys at a start, and keys that are added.
Turning TLS on unasked was the other choice. Clients would then have failed with no word of why.

**Cost.** Such a coordinator does not start until it has one of the flags. Each coordinator's record in the roster has one more byte.

The first fix checked only the leader's flags when keys were added, and a second independent test got a standby to take their batches in the clear. The leader now refuses such keys while any running coordinator's flags do not suit them.
One that it could not hear from serves no batches to clients, is not ready, and is named in the status.

**Test.** `real_keys_are_not_served_in_plain_http_on_every_address` and `real_keys_are_not_added_beside_a_standby_in_plain_http`.
