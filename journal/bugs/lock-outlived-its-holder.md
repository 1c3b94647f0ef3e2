# A file stayed locked after its holder had dropped it

**How it showed.** A test of the import failed once in CI, with `DatabaseAlreadyOpen`, when it opened a ledger that it had just imported.

**Cause.** The import ended its lock by closing the file. Another test's thread was starting `tar` just then, and a child has a copy of every descriptor until its own program begins. The lock lasted as long as that copy.
A rollup's state was locked in the same way, and programs that use that library may start children too.

**Fix.** `tutti_files::Held` unlocks a file when it is dropped. The import, the state and the tests that take locks use it, or unlock by themselves.

**Test.** `a_ledger_is_free_as_soon_as_its_import_ends_though_children_are_starting`, and `a_lock_ends_with_its_holder_though_a_copy_of_its_descriptor_is_open`.

**Cost.** None.

**Found by** CI.
