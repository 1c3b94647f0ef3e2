# A caller was checked once, and then neither bounded nor checked again

**Bound what every caller can hold, and end its connections when its credential ends.**

[Credentials](../credentials.md) decided who got in. They did not at first decide how much a caller could take, or for how long.

## What we learned

- **Bound bytes, connections and time for each caller,** even one with a valid token or certificate, and for each mirror.
- **Removing a credential must close its open connections.**
- **A fallback for a missing list of tokens is a way in.** The fallback for old credentials brought a removed admin token back.
- **Count names, and not links.** One worker's idle links passed for many workers, and forced elections.
- **A name that is used again inherits whatever still points at it,** such as a removed queue's tokens.

## The bugs

Wrong answers:

- [A join token's thief could use up a coordinator's open files](../bugs/join-token-used-up-files.md)
- [A queue's token read the ledger's error](../bugs/tenant-read-the-ledgers-error.md)
- [A queue's token read another queue's name](../bugs/tenant-read-anothers-folder.md)
- [`--queue ..` submitted to the queue `default`](../bugs/a-name-of-dots-reached-another-queue.md)

Who gets in, and what they can do:

- [A removed admin token worked again when the list of tokens was missing](../bugs/removed-token-came-back.md)
- [A removed token went on working](../bugs/removed-token-went-on-working.md)
- [A removed queue's tokens worked for a later queue of that name](../bugs/old-token-reached-a-new-queue.md)
- [`/metrics` showed every queue to every tenant](../bugs/metrics-showed-other-queues.md)
- [A token that may only read could kill a coordinator, or depose the leader](../bugs/read-token-stopped-the-cluster.md)
- [A stranger's silent connections shut a restarted coordinator out of etcd](../bugs/stranger-shuts-the-ledger.md)
- [One worker's certificate could fill a coordinator's memory and open files](../bugs/worker-certificate-filled-memory.md)
- [One worker's idle links forced an election every few seconds](../bugs/idle-links-forced-elections.md)
- [One bad mirror killed coordinators, or kept nodes from starting](../bugs/bad-mirror.md)
- [The dashboard sent a new token to an old thief's address](../bugs/dashboard-sent-token-to-thief.md)
- [A web page of another origin could POST with a token](../bugs/web-page-posted-with-token.md)
- [Workers went on serving a stolen coordinator after a rotation](../bugs/rotation-left-a-thiefs-links-open.md)
- [A list of tokens that was cut short gave a token another queue](../bugs/cut-token-list-opened-another-queue.md)
- [A trial's credentials were committed](../bugs/credentials-in-the-history.md)
- [A rotation after a leak kept the leaked authorities, if one had begun before it](../bugs/repeated-begin-kept-leaked-authorities.md)
- [The archive's errors showed a batch's digest](../bugs/archive-errors-showed-a-digest.md)
- [A join token could race a joined worker for its name](../bugs/join-token-raced-for-a-name.md)
- [Every user of the machine could read packed payments](../bugs/packed-payments-were-readable.md)
- [With real keys, the API took tokens and batches in plain HTTP on every address](../bugs/real-keys-in-plain-http.md)
- [`revoke` succeeded for a mistyped name, and published a token](../bugs/revoke-shut-nobody-out.md)
- [Setup put a plain circuit's wasm in the public key store](../bugs/setup-published-a-wasm.md)
- [One queue's token read another queue's key](../bugs/token-read-another-queues-key.md)

Crashes and hangs:

- [A folder mirror that hung used up a coordinator's threads](../bugs/hung-folder-leaked-threads.md)
- [`rotate finish` in a machine's copy of the credentials cut that machine off](../bugs/rotation-finished-in-a-machines-copy.md)
- [A rotation could be made in the copy of a machine with both roles](../bugs/rotation-began-on-a-machine-with-both-roles.md)

Other broken promises:

- [A worker whose clock said 1970 could not join](../bugs/unset-clock-kept-a-worker-out.md)
