# Each command wrote its files in its own way

**Write every file through one piece of code, which tells a file from a stream once.**

Fourteen source files renamed or persisted a file themselves, and four followed symbolic links by their own rules. The two packers
each had their own protocol for a seal. So a fix reached one writer, and the same bug was then found in the next.

The cure is [one crate that writes every file of a user's](../files.md).

## What we learned

- **One writer, and not one rule that every writer must remember.** The fix for links that lead to no file yet was made for results, and again for left-over steps.
- **Compare files, and not their names.** The standard output has many names, such as `-`, `/dev/stdout` and `/proc/self/fd/1`, and each list of them missed one.
- **Put the only copy on disk before the step that can fail.** A killed process cannot put a file back from memory, and a pipe cannot be read twice.
- **Never replace or delete a file unread.** A name such as `work` or `cluster.json` does not show that the file is Tutti's.
- **A command that reads, changes and replaces a file needs a lock.**

## The bugs

Lost data:

- [`tutti setup` destroyed a cluster's credentials](../bugs/setup-replaced-credentials.md)
- [`payments rewind` undid proven batches, and `prune` deleted the way forward](../bugs/rewind-stranded-the-state.md)
- [`tutti outcomes > file` wrote nothing to a full disk, and exited with 0](../bugs/outcomes-lost-on-a-full-disk.md)
- [`pack` wrote over its own state, and two packs at once lost one](../bugs/pack-destroyed-its-state.md)
- [A pack that failed at its seal lost the last batch's left-over payments](../bugs/left-over-payments-lost.md)
- [`circom pack --left-over` replaced whatever file it was given](../bugs/left-over-replaces-a-file.md)
- [`generate` moved its state on, and then failed to write the batch](../bugs/generate-moved-on-without-its-batch.md)
- [`setup --ceremony` deleted a folder named `work`](../bugs/setup-deletes-work.md)
- [`tutti up` deleted a `cluster.json` that was not its own](../bugs/up-deleted-a-users-files.md)
- [`tutti up` wrote a test key over a real verifying key](../bugs/up-replaced-a-real-verifying-key.md)
- [A refused upload lost the payments that had come down a pipe](../bugs/piped-payments-lost.md)
- [The next `pack` destroyed the only copy of a proven batch's blobs](../bugs/next-pack-destroyed-blobs.md)
- [Packing an undone batch again emptied the file of left-over payments](../bugs/repack-destroyed-left-over.md)
- [A packer that was killed at its seal lost the earlier left-over payments](../bugs/killed-pack-lost-left-over.md)
- [`circom pack --left-over` could lose a left-over step](../bugs/packers-lose-a-left-over-step.md)
- [A batch was written over its circuit](../bugs/a-batch-replaced-its-circuit.md)
- [`circom pack --left-over` rounded a step's large integer](../bugs/left-over-integer-was-rounded.md)
- [What had gone to a redirected standard output was erased](../bugs/redirected-output-was-erased.md)
- [A backup to the standard output succeeded, and was not there](../bugs/backup-replaced-a-stream.md)
- [A backup replaced its link, and not the file that the link led to](../bugs/backup-replaced-its-link.md)
- [`submit -` threw a valid batch away if its idempotency key was refused](../bugs/bad-key-dropped-a-piped-batch.md)
- [`submit -` threw a valid batch away if a gateway answered 400](../bugs/gateway-400-dropped-a-piped-batch.md)
- [A redirected stream was still erased, under its other names](../bugs/other-names-of-a-stream-were-erased.md)
- [After one bad bit in an undo record, `payments prune` deleted recent payments](../bugs/prune-deleted-payments-behind-a-bad-record.md)
- [A result replaced a link that led to no file yet](../bugs/result-replaced-a-link-to-a-new-file.md)
- [Left-over steps replaced a link that led to no file yet](../bugs/left-over-steps-replaced-a-link.md)
- [A contributor with a closed standard output got no fingerprint](../bugs/fingerprint-went-to-a-closed-output.md)
- [A wrong `--out` replaced tokens, a ceremony's table and an archive's files](../bugs/wrong-out-replaced-credentials.md)

Wrong answers:

- [Setups at the same time overwrote each other's keys](../bugs/setups-overwrite-keys.md)
- [After a fault, `rewind` listed too few files, and old openings stayed beside new blobs](../bugs/packers-files-after-a-fault.md)

Who gets in, and what they can do:

- [An `add-token` undid a `remove-token`](../bugs/token-changes-at-once.md)
- [Anyone on the machine could read a batch that was redirected to a file](../bugs/redirected-batch-was-readable-by-all.md)

Other broken promises:

- [`rewind` could not take the state forward after the first `pack`](../bugs/first-pack-could-not-go-forward.md)
- [`prune` left an undone batch's payments for ever](../bugs/prune-left-undone-payments.md)
- [Left-over payments before a list were refused](../bugs/left-overs-before-a-list-were-refused.md)
- [`pack` appended its summary to the batch](../bugs/pack-appended-its-summary.md)
- [Harmless uses of the standard output were refused, and one lost its summary](../bugs/harmless-outputs-were-refused.md)
- [Blobs were written beside a device](../bugs/blobs-beside-a-device.md)
- [`--out -` wrote a file named `-`](../bugs/dash-was-a-file.md)
- [A file in an open folder was taken for a stream](../bugs/file-in-an-open-folder-was-a-stream.md)
- [Files in UTF-16 were refused with no word of the cause](../bugs/utf-16-was-refused.md)
- [The settler and the sequencer trusted nothing in a `--ca` file with a byte order mark](../bugs/ca-file-with-a-mark-trusted-nothing.md)
- [A packed batch could replace a mirror's bundle](../bugs/a-batch-replaced-a-mirrors-bundle.md)
