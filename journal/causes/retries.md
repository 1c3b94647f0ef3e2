# A retried request has several copies, and several fates

**One attempt's answer says nothing of the others, and a late copy can arrive at any time.**

[Clients hedge](../client.md), standbys forward, and neither can call a request back. Timeouts also assumed a fast link.

For the order of batches, the cure is that [the client names each id](../named-ids.md).

## What we learned

- **"Safe to repeat" holds only until the next change.** A late copy of a command undid a later command.
- **Keep the doubt.** After an attempt with no answer, a refusal of the next attempt does not mean that nothing was saved.
- **Time the silence, and not the transfer.** Over 1.6 Mbit/s, three copies of one upload shared the link, and none ever ended.
- **Order cannot rest on arrival.** A leader cannot know of an upload that ended at a paused coordinator.

## The bugs

Lost data:

- [A late copy of an operator's command undid a later one](../bugs/late-copy-undid-a-change.md)

Wrong answers:

- [A `POST` overtook the batch before it, in three more ways](../bugs/post-overtook-in-three-ways.md)
- [A change was made, and was answered "Nothing was changed"](../bugs/change-was-made-and-refused.md)
- [A standby blamed a whole upload for its own link](../bugs/standby-blamed-an-upload-for-its-link.md)
- [Clients took a gateway's answers for the cluster's](../bugs/gateways-answers-were-final.md)
- [A killed `submit --rewind` that was run again abandoned later proofs](../bugs/rerun-rewind-abandoned-later-proofs.md)
- [A refused upload hung for ever](../bugs/refused-upload-hung-for-ever.md)
- [Clients went on in silence when ids fell](../bugs/clients-follow-falling-ids.md)
- [A rewind under a used idempotency key returned the failed id](../bugs/rewind-under-a-used-key.md)
- [`submit` reported a refusal for a saved batch, and `cancel` believed a sign-in page](../bugs/client-believes-the-wrong-answer.md)
- [The repeat of a saved batch got 413](../bugs/repeat-was-too-large.md)
- [Uploads got their ids in another order than they ended in](../bugs/ids-out-of-order.md)
- [An upload that had been saved got 408](../bugs/saved-upload-got-408.md)
- [An untrusted certificate hid that a batch may be saved](../bugs/an-untrusted-certificate-hid-the-doubt.md)
- [A standby said that a request had saved nothing, though that request had saved the batch](../bugs/forgotten-id-ended-a-doubt.md)
- [A deposed leader left a failed upload's body and seed in the archive](../bugs/deposed-leader-left-a-body.md)
- [A late copy of a cancel failed a batch that was sent after it](../bugs/late-cancel-failed-a-later-batch.md)
- [`tutti drain` succeeded for a worker that never heard of it](../bugs/drain-of-a-silent-worker-succeeded.md)
- [An upload of no stated length was overtaken at its own coordinator](../bugs/chunked-upload-was-overtaken.md)
- [A named id hid the idempotency key](../bugs/named-id-hid-the-idempotency-key.md)
- [A key whose own text had quotes shadowed another key](../bugs/escaped-key-shadowed-a-quoted-key.md)
- [A batch that `submit` called refused was saved by another copy](../bugs/refused-batch-was-saved-by-another-copy.md)
- [A lost body's ten minutes were longer, began again, and ended as an operator's cancel](../bugs/lost-bodys-ten-minutes-began-again.md)
- [A body that was lost for a second time did not get its ten minutes](../bugs/second-loss-of-a-body-got-no-time.md)
- [A repeat with a new key got 404 in a removed queue](../bugs/repeat-got-404-in-a-removed-queue.md)
- [A `submit` that was killed and run again saved its batch twice](../bugs/killed-submit-saved-twice.md)

Crashes and hangs:

- [A leader that was being stopped refused every batch for 5 s](../bugs/stopping-leader-refused-uploads.md)
- [On a slow link, a client never saved its batch](../bugs/upload-starved-itself.md)
- [A standby gave no answer to an upload whose splits took over a minute](../bugs/standby-gave-up-a-slow-split.md)
- [On a slow link, a client broke off a sealed upload that was moving](../bugs/sealed-upload-was-taken-for-silence.md)
- [`tutti outcomes` could not read a long page over a slow link](../bugs/slow-answer-was-broken-off.md)
- [Over a very slow link, a client sent a copy of its batch to each coordinator](../bugs/very-slow-upload-got-rivals.md)
- [One paused or crawling coordinator held the clients for minutes](../bugs/clients-went-back-to-a-dead-coordinator.md)
- [A gateway's 404 passed for the cluster's word that it has no such batch](../bugs/gateways-404-denied-a-batch.md)
- [A repeat brought no lost body back while a member was down](../bugs/repeat-needed-every-member.md)
- [The TypeScript client exited in silence behind a proxy](../bugs/typescript-client-exited-in-silence.md)
- [Uploads got no answer while the archive failed every write](../bugs/uploads-got-no-answer-from-a-failing-archive.md)

Other broken promises:

- [One coordinator's old list of tokens aborted `submit --wait`](../bugs/stale-tokens-aborted-a-wait.md)
- [`status --wait-ready` ignored `--timeout`](../bugs/wait-ready-ignored-its-timeout.md)
- [A new leader forgot that an operator had drained a worker](../bugs/drain-was-forgotten.md)
- [An upload that a proxy cut short was not sent again](../bugs/broken-upload-was-final.md)
- [The documented Python client died on a load balancer's 503](../bugs/python-client-died-on-html.md)
- [A waiting client sat on a dead connection](../bugs/client-sat-on-a-dead-connection.md)
- [A spare doubled a slow upload](../bugs/spare-doubled-a-slow-upload.md)
- [Spare polls filled a token's connections](../bugs/spare-polls-filled-a-token.md)
- [The repeat of a saved batch got 413 just after a restart](../bugs/repeat-got-413-after-a-restart.md)
- [A repeated `POST` got 409 beside a pipe](../bugs/repeated-post-got-409-beside-a-pipe.md)
