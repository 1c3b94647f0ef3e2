# A wrong `--out` replaced tokens, a ceremony's table and an archive's files

**Who found it.** An independent test of the user's own files.

**How it showed.** `payments pack --out` replaced the list of join tokens, a client's token, a ceremony's record and its only table, the command's own
settings, an archive's entries, and another state's undo records. `generate`, `circom pack`, `prove` and `export-verifier` did the same.

**Cause.** [The earlier fix](pack-destroyed-its-state.md) listed the kinds of file to spare, and each later kind of file was missing from it. A file that could not be read counted as empty.

**Fix.** The list is turned round. A result replaces a file only if that is empty, or is of the result's own kind. A contract that has been edited is not.
Two kinds of stored file look like results, and are spared by their places: a saved batch's body, and the blobs that a state keeps.
`prove` checks the contract and the call data that it writes, too. A shell's `>>` erases nothing, so a stream may also follow text, but not a token, a key or settings.

**Cost.** A script that wrote over a file of another kind must now delete it first. That includes a settlement contract that an earlier release exported, if its source has changed since.

**Test.** End to end, `wrong_outputs.rs`. It tries every file that a setup, a ceremony, a state and a cluster leave, so it covers later kinds too.
