# A stranger's silent connections shut a restarted coordinator out of etcd

**This is not fixed.**

**How it showed.** A caller with no certificate held a thousand silent connections to each member's client port. A coordinator that restarted saved nothing for as long as they were held.

**Cause.** etcd waits for a client's handshake with no time limit, and accepts no more connections than its limit on open files allows. It has no flag to change that.

**Fix.** None yet. The guard should hold that port, keep callers in its lobby until they have shown a certificate, and pass them on to an etcd that listens only on this machine.
It must end TLS itself for that, so every body is copied once more, and a member whose guard is paused stops serving. Several fault tests pause a guard in order to hear
its damaged etcd, and need another way first. Until then, keep the ledger's ports behind a firewall.

**Test.** `silent_connections_do_not_shut_a_new_client_out`, in the guard's fault tests, is expected to fail.

**Cost.** None.
