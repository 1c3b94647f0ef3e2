# A queue named `first` got the keys of `default`

**How it showed.** `tutti queue add first` succeeded, and batches for the keys in `STORE/first` got 422.

**Cause.** A queue's keys are in the folder of its name, but as the name of a set of keys, `first` stands for the top of the store.

**Fix.** That name is refused, unless `--keys-folder` says where its keys are.

**Test.** `a_queue_named_first_does_not_get_the_keys_of_default`, in `end_to_end/key_folders.rs`.

**Cost.** None.
