# Three fixes of restores and of the archive each left a case open

An independent test of those fixes found these. [One is fixed](second-restore-stranded-the-workers.md). No fix has been tried for the other two, which have expected failures, in `tests/known_issues/cases/second_restores.py`.

| How it shows | Cause, from the code | Likely cure |
|---|---|---|
| A bucket answers 500 for twelve old entries, and each term ends within seconds | After two failed audits the leader writes a new state, and first reads the history, which fails after eight unreadable entries (`archive/history.rs`) | Write the state past those entries, if the log's end is sound |
| `GET` calls a lost id `accepted`, a repeated `PUT` gets 410, and a second restore gets the id proven. A client that sent the batch again has it proven twice | The 410 does not wait for the id's turn (`coordinator/src/api/repeat.rs`) | Answer 503 until the id has its outcome |

That test also found that the manual's step to rename a folder of second copies named a folder that did not yet exist. The step is rewritten.
