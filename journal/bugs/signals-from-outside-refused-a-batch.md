# A valid upload got 400 for a crash that was not its own

**How it showed.** SIGABRT was sent to the executor that split an upload, and then to the next. The upload got 400, which a client takes as final.
So did one whose two splits aborted in a short spell of the machine's trouble.

**Cause.** A process that is sent SIGABRT, SIGSEGV or the like ends with the same status as one that crashes. And
[the control](a-leaders-trouble-with-its-splits.md) ran only after both crashes, when the spell could be over.

**Fix.** An executor blocks those six signals, and has a thread wait for them. If one is sent, it exits with the code for a machine's trouble.
A real crash still ends it with its signal. This holds for checks too. And each crash of a split now needs a control,
so one passes between the two, as in a check.

**Test.** `killing_or_pausing_a_split_is_not_blamed_on_its_batch` and `a_spell_of_crashes_in_splits_is_not_blamed_on_a_batch`, in `end_to_end/splitting.rs`.

**Cost.** A thread in each executor, and one more control for a batch that crashes its split. SIGABRT from outside leaves no core dump.
A stack overflow in a circuit's code shows as SIGSEGV, without Rust's message. A circuit that handles faults itself, as a WebAssembly
runtime may, must unblock their signals on its threads. No built-in circuit does.

**Found by** reading the code.
