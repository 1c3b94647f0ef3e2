# A batch was charged for the other batches' reports in its packet

**Who found it.** The record of sixteen rollups on 128 machines.

**How it showed.** After a killed leader, three batches had 8,843 to 10,624 bytes for one slice in their `stats`. The budget with one new leader is 8,192. Calm batches had up to 5,465, against 4,096.

**Cause.** The leader gave all the bytes that it had read from a link to the first report among them. A new leader asks for the kept replies of every batch at once, and a worker sends those in one packet.
In the record, each of the three is a small or middling batch that was proven beside the largest, and its worst worker served only one of its slices.
The simulator charges each report by itself, and so never showed it. The record has no packets, and the fleet was not run again.
But two real workers showed the same, with a batch of 2 slices beside one of 64. Over twelve batches, the small one's bytes for a slice were:

| | Calm | With a frozen leader |
|---|---|---|
| Before | 172 to 951 | 360 to 4,247 |
| Now | 587 to 1,033 | 609 to 1,017 |

**Fix.** Each report is charged for its own frame, and for a share of TLS's 22 bytes a record (`coordinator/src/sent_bytes.rs`). No worker sends fewer bytes than before: the figure was wrong.

**Cost.** Bytes that belong to no report, such as a worker's word to a standby, are charged 22 at a time with the reports that follow.

**Test.** `a_report_is_not_charged_for_the_others_in_its_packet`.
