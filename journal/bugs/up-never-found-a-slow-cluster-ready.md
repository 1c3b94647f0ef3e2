# `tutti up` never found a slow cluster ready

**Found by** end-to-end tests on a crowded machine.

**How it showed.** Tests with three coordinators "gave up waiting until the cluster is up" after 240 s, though every node worked and every worker had its keys.
`up` said "no coordinator answered within 1 s". With about 30 runnable threads on each core, nine clusters of ten were not up after 100 s.

**Cause.** `up` gave each request for the status one second, and then began again. A cluster whose status took longer, for a slow disk, archive or processor, was never seen to be ready.
The second was there because a node that has ended is noticed only between two requests.

**Fix.** A request may take a tenth of the wait so far, from 1 s up to 30 s.

**Elsewhere.** `tutti status --wait-ready` gives each request its whole `--timeout`. The other two looks of `up` still have fixed limits: 2 s for `/readyz`, which reads nothing, and 3 s for a member's probe, beyond which the guards too call a member down.

**Test.** `a_cluster_whose_status_takes_over_a_second_comes_up`. Without the fix it gives up after 240 s.

**Cost.** A node that ends late in a start may be reported up to a tenth later.
