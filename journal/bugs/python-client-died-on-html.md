# The documented Python client died on a load balancer's 503

**Who found it.** An independent test of the clients.

**How it showed.** Behind HAProxy, a restart of the lone coordinator ended the client with `JSONDecodeError`. Its batch was saved.

**Cause.** The generated code parses the body of every status that the API describes, before the client can look at that status. A balancer's error is HTML.

**Fix.** A hook raises each error before the generated code sees it. The TypeScript and Rust clients already keep such a body as text.

**Cost.** None. Whoever copied the earlier client should copy it again.

**Test.** `the_python_client_outlasts_a_503_in_html`.
