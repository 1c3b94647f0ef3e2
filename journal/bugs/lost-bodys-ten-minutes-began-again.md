# A lost body's ten minutes were longer, began again, and ended as an operator's cancel

**Who found it.** An independent test of the core.

**How it showed.** A batch whose body was lost had not failed after 640 s. If the leader changed before its turn, its outcome said that an operator had cancelled it.

**Cause.** The leader counted 600 polls, and each took a second and a read. Any error began the count again. The count, and the reason for the cancel, were only in that leader's memory.

**Fix.** The leader adds up the time between polls, at most 10 s each, and notes the sum under `absence/`. The next leader goes on from there, and takes the reason from it too. With two leaders killed meanwhile, such a batch failed after 607 s.

**Cost.** One small write a second while a body is lost. The note is not archived, and an earlier release ignores it. So after a replay to empty disks, or under such a leader, the wait begins again, and the reason can still read as a cancel.

**Test.** `neither_slow_reads_nor_new_leaders_stretch_the_ten_minutes`.
