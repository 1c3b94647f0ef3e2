# `keys remove` succeeded with a mistyped name, and removed nothing

**How it showed.** `tutti keys remove first/` and `tutti keys remove frist` exited with 0. The keys `first` stayed in service, and went on taking batches.

**Cause.** A removal is safe to repeat, and the ledger forgets a set that was called off. So it takes any unknown name for one that has been removed.

**Fix.** The API answers 400 to a name that no set can have. It must still answer 204 to any other unknown name, so the command looks at what is left: it fails
if no set has that name, and a set is still in service beside the current one.

**Test.** `the_removal_of_a_mistyped_set_fails_and_a_repeated_one_does_not`, in `end_to_end/key_folders.rs`.

**Cost.** The command also fails if it is repeated for a set that was called off, once another has been added.
