# `tutti up` waited for ever after the list of tokens was begun again

**How it showed.** After `tutti credentials add-token --new-list`, `tutti up` started every node, but never said that the cluster was ready.

**Cause.** It asks for the status with the token in the file `token`, which the new list lacks. It took each 401 to mean that no coordinator led yet.

**Fix.** It looks that token up in the list before it starts any node, and says what to write to the file. It does not list the token itself, since that may have been removed on purpose.

**Test.** `up_says_that_its_own_token_is_not_on_a_new_list`, in `end_to_end/tokens.rs`.

**Cost.** None.
