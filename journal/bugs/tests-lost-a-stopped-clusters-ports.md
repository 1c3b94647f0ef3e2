# A test's cluster could lose its ports while it was stopped

**How it showed.** It was never seen. A test that stops three coordinators and resumes them would fail with "this cluster needs port …", if another test drew one
of the 15 ports in between.

**Cause.** [Ports are reserved](up-loses-its-ports.md) by the launcher, and only while it runs.

**Fix.** No port is drawn that has a UDP socket on any address, while a launcher that resumes needs only 127.0.0.1. A test's folder holds its
cluster's ports on 127.0.0.2 for as long as it exists.

**Test.** `no_other_test_can_draw_the_ports_of_a_cluster_that_is_stopped` and `a_port_that_is_held_on_another_address_can_be_resumed_and_is_not_drawn`.

**Cost.** Five open files in the tests for each coordinator.

**Found by** reading the code.
