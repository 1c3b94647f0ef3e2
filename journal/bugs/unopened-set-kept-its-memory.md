# A set of keys that a worker could not open kept the next one out

**How it showed.** A worker had memory for either of two queues, and served the first. It then lost that circuit's files while the key
store lacked them. It served neither queue, and said that the second's keys did not fit beside the others.

**Cause.** A set's [claim on memory](restarted-worker-refused-the-main-keys.md) lasted for as long as the set was in service, even if it was closed.

**Fix.** A try to open a set that fails gives its claim up. The circuit's files are fetched before the claim is made, so a store that hangs
does not make one either. Once the set opens again, later ones give way to it as before.

**Test.** `a_set_of_keys_that_a_worker_cannot_open_keeps_no_memory_from_the_next`, end to end.

**Cost.** A worker fetches the files of the slices that it holds even for a set that turns out not to fit.

**Found by** reading the code.
