# An archive's folder stayed down after it was mounted afresh

**Who found it.** An independent test of the archive.

**How it showed.** A mount hung for two minutes, and its calls never returned. With a sound folder in its place, the coordinators still got no answer.

**Cause.** Each call that was given up kept one of the folder's 64 threads. A key mirror that is a folder has the same limit, with 16 threads, and is not changed: other mirrors and the nodes' own copies stand in for it.

**Fix.** While hung calls crowd the places, one is written off every 3 s. Once 128 are written off, that happens once a minute, and at 2,048 it stops.
That first left a folder down for good after a hang of 30 hours. So past that limit, the calls are still written off that began before the table of mounts last changed.

**Cost.** After a hang of over about eight minutes, work can take a minute to go on. Past the limit, each change of any mount can cost 64 more threads. At 4,096 that stops too, so a hang of days on a host whose other mounts keep changing still needs a restart.

**Test.** `calls_that_never_return_take_few_threads_and_shut_no_later_call_out`, `a_folder_that_has_hung_for_days_takes_calls_once_it_is_mounted_afresh`, and on real processes `a_folder_that_hung_for_long_catches_up_once_it_is_mounted_afresh`.
