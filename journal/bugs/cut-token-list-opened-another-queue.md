# A list of tokens that was cut short gave a token another queue

**How it showed.** A copy of the list ended in `inkwell`, in place of `inkwell-staging`. That token's batch was saved in `inkwell`.

**Cause.** Only a line of three fields needed its newline.

**Fix.** A line that names a queue needs it too. Otherwise the list cannot be read, and the tokens stay as they were.

**Test.** `a_list_that_is_cut_short_anywhere_grants_nothing_else`, in `net/tests/tokens.rs`.

**Cost.** A tool that strips the file's last newline makes the list unreadable, if its last token is for one queue. The error says so.
