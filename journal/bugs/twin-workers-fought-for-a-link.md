# Two workers with one certificate took the link from each other

**How it showed.** A worker was started twice. Each process lost its link twice a second, and the status said that nothing was wrong.

**Cause.** A new link always replaced the old one of the same name, and the process that lost its link dialled again.

**Fix.** The new link waits for its inventory, which has the process's boot number. A process that has lost the name once does not take it again while another has it,
and the status names both hosts. To refuse every second link would be simpler, but a machine that restarts after losing power would then wait until its dead link timed out.
The unused link stays open, so the problem leaves the status as soon as that process stops.

**Test.** `of_two_processes_with_one_name_the_later_keeps_it_and_the_status_names_both` and the two after it, in `crates/scheduler/tests/churn.rs`.
