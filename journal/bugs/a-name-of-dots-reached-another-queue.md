# `--queue ..` submitted to the queue `default`

**How it showed.** `tutti submit --queue ..` got an id from the queue `default`. `tutti generate --queue .` took that queue's keys.
`tutti credentials add-worker ..` made a certificate whose name no request of the client could revoke.

**Cause.** The client escapes every name, so `a/../b`, `a?x` and `%2e` already reached their own routes. But a URL resolves `.` and `..`
even when they are escaped, so `v1/queues/%2E%2E/batches` became `v1/batches`. A folder's path resolves them too.

**Fix.** The client sends no request whose path has a segment that is `.`, `..` or empty, which covers queues, sets of keys and workers.
Commands check a queue's name before they look for its keys, and `add-worker` refuses the two names.

**Test.** `a_name_that_would_lead_to_another_route_is_not_sent` in the client, and `dots_name_neither_a_queue_nor_a_worker`, end to end.
`a_queues_name_reaches_its_route_whole` pins the escaping.

**Cost.** None. To revoke a certificate that already has such a name, call the route with `curl --path-as-is`.
