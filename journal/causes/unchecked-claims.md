# A check vouched for something other than what it had read

**Read an input once, and check the very bytes that are used.**

An audit, a ceremony's check or a verifier says that something is safe. Most of these bugs left a gap between the thing that was checked and the thing
that was vouched for. The rest are in what circuits accept, and in how a contribution is handed over.

## What we learned

- **Hash the bytes that were used.** A file that is opened a second time may be another file.
- **A key store's word, an earlier run's notes and a `.sym` file are claims,** and need checking like any input.
- **Constant time is a property of the machine code.** The compiler turned a hint into a jump for each bit of a secret, so the tests now check the built program.
- **Two verifiers must agree on odd inputs too,** in both directions.
- **"Already done" must be told from "cut short".** Letting `ceremony accept` be repeated made it pass uploads that lacked their last record.

## The bugs

Lost data:

- [Two accepts at once deleted a ceremony's only table](../bugs/accepts-delete-the-table.md)
- [A contributor who was killed just after her upload never got her fingerprint](../bugs/contributor-lost-her-fingerprint.md)
- [A repeat got 202 while no copy of its body existed](../bugs/repeat-of-a-lost-body.md)

Forgeries:

- [The audit read another file than the one named, and passed a backdoored key](../bugs/audit-read-another-file.md)
- [The audit passed a circom key that had no gates](../bugs/audit-passed-a-key-with-no-gates.md)
- [Whoever could write to a contributor's folder chose her secrets](../bugs/planted-contribution.md)
- [The compiled program branched on each bit of a contributor's secrets](../bugs/branches-on-secrets.md)
- [A step whose `step_in` was private got keys that proved false states](../bugs/private-step-in.md)
- [Keys for an old circuit were labelled with the new one's hash](../bugs/keys-with-a-newer-hash.md)
- [`ceremony check` passed a destroyed table](../bugs/ceremony-check-on-old-notes.md)
- [A single-party setup's time depended on its secrets](../bugs/setup-time.md)
- [`tutti audit` said that a contract held the key, without asking it](../bugs/audit-vouched-for-an-unasked-contract.md)
- [The audit passed what it had not compared](../bugs/audit-passed-what-it-had-not-compared.md)
- [A state of buses was chained into other fields](../bugs/state-chained-into-other-fields.md)
- [circomlib's gadgets got keys on BLS12-381 once the compiler had changed their constants](../bugs/gadgets-hid-behind-folded-constants.md)

Wrong answers:

- [`tutti verify` accepted receipts that the frozen verifier rejects](../bugs/verify-read-receipts-loosely.md)
- [`tutti verify` rejected receipts that the frozen verifier accepts](../bugs/verify-rejected-odd-json.md)
- [A second `ceremony accept` called an accepted upload damaged or false](../bugs/second-accept-called-the-upload-false.md)
- [`ceremony accept` succeeded for an upload that lacked its last record](../bugs/accept-passes-a-cut-upload.md)
- [A repeated `ceremony accept` said that an accepted upload was not](../bugs/check-lost-its-table-to-an-accept.md)
- [A contributor's rerun made a second contribution, and never told her the first's fingerprint](../bugs/rerun-contributed-twice.md)
- [`ceremony accept` succeeded for a cut upload on a web server](../bugs/cut-upload-on-a-web-server.md)
- [The example `overdraft` proved an account that opened below zero](../bugs/overdraft-opened-below-zero.md)
- [A step's inputs were guessed at, and ordinary ones were refused](../bugs/inputs-were-guessed.md)
- [`payments rebuild` took blobs twice, out of order or in part](../bugs/rebuild-took-blobs-twice.md)
- [Three ways to a witness that the circuit's own files do not give](../bugs/witness-differed-from-the-circuits.md)
- [`payments rewind` took a state to its genesis if it asked the wrong queue](../bugs/rewind-on-the-wrong-queue.md)

Other broken promises:

- [The guide advised a prime in which circomlib's gadgets are not valid](../bugs/advice-to-change-the-prime.md)
- [A `step_in` that is a bus was refused as an object](../bugs/bus-state.md)
- [The guide's commands proved circomlib's gadgets over the wrong field](../bugs/circom-changed-its-default-field.md)
- [A leader used an archive before testing its conditional writes](../bugs/archive-used-before-its-test.md)

Who gets in, and what they can do:

- [The audit passed over files of the keys, and showed a node's URL](../bugs/audit-passed-over-files.md)
- [An earlier release's unsound keys went on proving](../bugs/unsound-keys-still-served.md)
