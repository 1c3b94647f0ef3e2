# A producer that died sealed a short batch, and a blank file packed an empty one

**Who found it.** Independent tests of the clients and of the proofs.

**How it showed.** A producer was killed after one payment of three, and `pack -` sealed a batch of one. A file that a failed export had left empty was packed with no word.

**Cause.** The end of the input was the seal, and a pipe closes in the same way whether its writer has finished or died. `circom pack -` had the same mistake.

**Fix.** A pipe must show its end: it is one list, or its last line is `"end"` (`files/src/ending.rs`). No payment may follow a leading list, since a producer of several lists could die after its first.
For the same reason the mark is not `[]`, which an idle poll may print. A blank input is refused. Files need no mark. Nor do `Source::Pipe` and `stream_steps`, whose reader can return an error.

**Cost.** Producers of lines must be changed: `{ producer && echo '"end"'; } | tutti … pack -`. One that writes several lists also needs `jq -c '.[]'`, and a first object with `steps` must have them all.
Until then `pack` fails, says so, and changes nothing. No fix can spare them, since their output is byte for byte that of a dead producer.

**Test.** `a_producer_that_dies_seals_no_short_batch`, `a_producer_of_steps_seals_a_batch_only_by_its_last_line` and `an_empty_file_of_payments_is_not_packed_in_silence`.
