# Clients took a gateway's answers for the cluster's

**Found by** an independent test of the clients' paths.

**How it showed.** A maintenance page with the status 200 ended every wait, and the manual's Python client took one for a save. A gateway's 400 in the form of a problem document hid a saved batch, and so did its 503.
Its 429 silenced all the other coordinators, and its 502 to a `PATCH` brought only more of those.

**Cause.** Each status had a rule of its own for what to believe, and a read's body was parsed only after the retries.

**Fix.** `client/src/answer.rs` sorts every answer, within its attempt. An error is Tutti's if its body has `"source": "tutti"`, and a success if its body has the route's form. An empty success also needs `Tutti-Ledger`.
Any other answer counts as none. The header alone would not do: a 401 lacks it, and a gateway may replace a body and keep the headers. The manual's clients have the same rule.

**Test.** `no_answer_of_a_gateways_ends_any_call` tries 21 statuses with six bodies on each call. `generated_clients_submit_through_the_leaders_death` tries the manual's clients.

**Cost.** A read's body is parsed twice. A wrong URL is reported only at the timeout. A new client waits out an older coordinator's refusals, so upgrade the coordinators first.
