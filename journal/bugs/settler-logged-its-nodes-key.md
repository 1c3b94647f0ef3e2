# The settler logged its node's key

**Who found it.** An independent test of the settler and the clients.

**How it showed.** A gateway answered 503 with `Retry-After`, and a page that repeated the URL's path. The settler logged that page.

**Cause.** The settler hid the body of one kind of HTTP error, and alloy has a second kind for answers with that header. A JSON-RPC error that quoted the key was logged too.

**Fix.** Neither kind's body is shown. The token, and each part of the URL that has six bytes or more, are struck from every error of the node or the signer.

**Cost.** None.

**Test.** `troubles`, in `settler/tests/chain/faults.rs`, has both kinds of answer.
