# A queue that looked damaged as a term began stayed stopped for that whole term

**Found by** the simulator: `320032873 --disasters`, one seed in 35,000.

**How it showed.** The store went back while a new leader read its queues, and came forward again 14 ms later. The leader served no queue, and a saved batch was never proven.

**Cause.** A term decides once which queues are damaged. It ended for their sake only if its own audit had mended a record. So damage that was only in that read, or that anything else had mended, lasted until the next election.

**Fix.** A term that has a damaged queue reads the queues again every 5 s, and ends once that queue is sound.

**Test.** `a_queue_that_was_damaged_only_while_a_term_began_is_served_by_the_next`.

**Cost.** Those reads while a queue is damaged, and one election.
