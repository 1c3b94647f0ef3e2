# The sequencer took zeros over an acknowledged line for a tear

**Who found it.** A review of the sequencer's checksums.

**How it showed.** Zeros overwrote the end of an open block's last line. The sequencer warned, and dropped that line's payments. It did the same if the file was cut short.

**Cause.** A loss of power leaves the same bytes in a line of which nobody has heard.

**Fix.** `acknowledged.json` counts the open block's lines, and is synced after each line and before the answer. A block with fewer whole lines stops the sequencer.
An unsynced count was rejected, since the likeliest cause of such zeros is a loss of power during the next line.

**Cost.** Two syncs for each group of posts, where there was one. That was not timed. A copy of a running sequencer's folder can have a count that is ahead, and the message says how to go on.

**Test.** `the_loss_of_the_last_acknowledged_line_stops_it`.
