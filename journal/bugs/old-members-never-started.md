# Old members lost their leader, and then never started

**Found by** an independent test of the cluster after years of service.

**How it showed.** With two million objects the members held an election every few seconds, and took 2 GiB each. With three million they never started. After a reboot, disks of 20 MiB/s saved nothing for 206 s.

**Cause.** The catalogue had every name. Each sweep scanned it, and each snapshot and start check copied, encoded and sent it whole, until it outgrew a frame. That work blocked the task that watches the clocks, which took it for a pause.
Each start also listed every file, and read 4 GiB.

**Fix.** [Lasting names go into a tree of pages on disk.](../one-log/members-store.md) A start lists only the recent files, and reads 4 MiB. A thread of its own reads the clocks.

**Test.** `a_start_a_restart_an_idle_minute_and_a_snapshot_cost_the_same_at_twenty_times_the_age`, `a_member_that_is_busy_for_seconds_does_not_take_that_for_a_pause`, and `an_earlier_releases_folders_open_whole_though_the_power_fails_at_any_step`.

**Cost.** A new format, to which all members move together. A read of an old object takes up to three more reads of pages.
