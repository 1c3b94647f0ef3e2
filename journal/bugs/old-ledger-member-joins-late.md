# A restarted member of a ledger with millions of entries takes minutes to join again

This is open. It breaks promise 25. Nothing is lost, and the ledger works meanwhile, but with three members it cannot spare another.

**How it showed.** One member was killed and started, on a host of 32 cores at a load of 200 to 350:

| Entries | It worked again | Processor time of each other member |
|---|---|---|
| 10 | after 4 s | up to 1 s |
| 100,000 | after 32 s | 14 to 16 s |
| 700,000 | not within 401 s. It was cleared to join after 208 s, and then an election made it begin again | 230 to 245 s |

**Cause.** A new member copies from etcd's leader, so it first waits for a fresh scrub of the others (`guard/src/rejoin.rs`), and before that for the end of any that is under way.
A scrub reads 64 entries in each call, one call after another. Any failure before the member is enrolled begins the wait again.

**On an idle machine.** We have not run it on one, so this is an estimate. In the last run the members waited 4.5 times as long for a core as they ran. So its 208 s would have
been about 38 s, or over 3 ms for each of a scrub's 11,000 calls. If two scrubs fell in that time, it is half of that for each.

| With a batch every 90 s | Entries | Calls | The wait, at 3 ms a call |
|---|---|---|---|
| pruned to 10,000 outcomes, after three years | about 30,000 | 500 | 2 s |
| as many as the default `--memory-mib` allows | 790,000 | 12,000 | 37 s |
| three years, all kept, with `--memory-mib` raised to about 3,400 | 3,150,000 | 49,000 | 150 s |

The member also reads its own database first, and copies the leader's afterwards. So a default ledger should keep the promise on idle machines, and one that keeps three years should not.

**Why it is open.** Larger pages were built, and taken out again.

| Fix | Trouble |
|---|---|
| Trust the last scrub | Damage that is younger would be copied, or would end a member just when the ledger cannot spare it. |
| Pages of 256 small entries | A quarter of the calls gained little. With 200,000 entries of 500 bytes, on a crowded host, a member worked again after 17, 21 and 21 s, against 20, 23 and 29 s (`rejoin_of_a_large_ledger`). The checks of the files, the comparison of the keys and the copy grow with the ledger too. One page could take 64 MiB. And the test below passed, though the bug remained. |

**Test.** `a_member_of_a_ledger_that_has_kept_three_years_joins_again_in_time`, in `guard/src/scrub.rs`, is expected to fail. It counts a scrub's calls, and times nothing.

**Found by** checking a cluster against [the promises](../../harness/promises.md).
