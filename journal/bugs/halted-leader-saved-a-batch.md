# A leader that had halted at its start saved a batch under a used id

**Who found it.** An independent test of the ledger's halts.

**How it showed.** A restore had too low a `--last-id`, and the real archive came back. The new leader halted, began to serve a second later, and wrote a retried batch under an id that had a proof.

**Cause.** A search that halted counted as one of ten tries at a failing copy, after which the term was handed out. The bid's success then cleared the halt.

**Fix.** A search that halts ends the term. No success clears a halt while there is evidence that the chain is not known to keep. The writer, through which every change passes, looks for a halt just before each append.

**Cost.** None in a sound ledger.

**Test.** `a_leader_whose_first_search_halts_saves_nothing`.
