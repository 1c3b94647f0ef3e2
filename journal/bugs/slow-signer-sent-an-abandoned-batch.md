# After a stall of its signer, the settler sent a batch that had been abandoned meanwhile

**Who found it.** An independent test of the clients.

**How it showed.** A remote signer took 20 s over batch 2. Meanwhile batch 3 rewound behind it, and was proven. The settler then sent batch 2, and a block took it before the next turn could withdraw it.

**Cause.** A turn read the queue once, at its start. Each later call to the node or the signer may take 60 s, and so may a folder of blobs.

**Fix.** Signing and sending are two steps, and between them the settler reads the queue again. It sends only if the route still begins with the batches that it planned for.
That covers first sends, repeats, raised fees and changes of verifier. A withdrawal is safe at any time, so it has no such check. A limit on the age of the first read would have been simpler, but a signer that is always slow would then get nothing settled.

**Cost.** One more read of the queue for each transaction. A rewind at that moment sets `failing` for one turn. A node that sits on a transaction after it was sent can still beat the withdrawal, which `--hold-after` prevents.

**Test.** `a_rewind_while_the_signer_stalls`, in `settler/tests/chain/unseen.rs`.
