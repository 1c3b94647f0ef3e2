# The audit passed over files of the keys, and showed a node's URL

**Who found it.** Independent tests of what proofs say, and of the clients, by reading.

**How it showed.** A manifest passed with a file left out, or with other `slice-N` and `hints-N`, which decide what witness a worker builds. And an error from `--rpc` quoted that URL, which often holds a key.

**Cause.** The audit went through the manifest's own list, and skipped every file that some release had written differently.

**Fix.** It goes through both lists. A slice's file must be today's, or one of the two earlier forms, which are today's without some bytes. Only these may be missing: a plain circuit's wasm and names, and what a release that ran no steps in the cluster did not write. Errors leave the URL out.

**Cost.** The audit of a step circuit needs the very `.sym` that setup had.

**Test.** End to end, `an_audit_fails_a_manifest_that_leaves_a_file_out_or_has_other_slices_or_hints` and `an_audits_errors_do_not_show_the_nodes_url`.
