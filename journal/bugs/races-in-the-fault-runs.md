# The fault runs and the known issues' cases could fail with nothing wrong

**Who found it.** A reading of every check and every wait in `harness/` and `tests/known_issues/`, and runs of both on a crowded machine.

**How it showed, the causes, and the fixes.** No limit, workload or seed has changed.

| Where | Cause | Seen | Now |
|---|---|---|---|
| The cases | A kill waited only for the node's own process. A member's etcd and lobby could still write in its folder and hold its ports, and a guard that finds a port taken exits. | Children outlived 2 kills of 18. In one case a member never came back, and its log was not kept. | A kill or a stop waits for the whole group of processes. A failed case prints the logs in its subfolders too. |
| Three cases | They took a backup, or copied a live archive, only once. | The backup met 5 s of silence twice. | They repeat that step, as the others do. |
| The disk trials | `SIGSTOP` went to a node and its children at once. A thread that is starting a child waits until that child has executed its program, and cannot stop meanwhile. So "the nodes are frozen" could wait for ever. | A freeze stuck once in 720 that were aimed at starting coordinators. The threads' states were not recorded. | A parent is stopped first, and then its children. None stuck in 3,630. |
| Each snapshot of a disk | The copy began before the node had stopped, so a file could vanish under `cp`. | Not in 406 copies. | It waits in the same way. |
| `all-resumed` | The copies' ports were drawn and then let go, and a guard draws its own from the same range. | By reading. | A socket holds each. |
| `ledger-flipped-bit` | A batch could be on its way while the clients counted as quiet, and take the id that the fault then looked for. A status that no coordinator gave counted as "no id yet". | By reading. | The clients are quiet only once that batch has its sender, and the status is asked for until it comes. |

**What was suspected, and did not show.**

- A lone coordinator that exits just after its broken archive is mended, and so is never started again. None exited in 58 trials that were aimed at that.
- An exception in the checks that the hunt for mutants makes on a record that is still growing. None came in 385 beginnings of one record.

**What comes nearest to a limit.** `poison-loop` needs 27 s of processor time, one step after another, and has 120 s. At loads of 250 to 500 on 32 cores it mostly took 50 to 100 s, and once it failed, with a ninth of a core for the leader's check.

The case of two queues came within 2 MiB of its `--memory`. That was [the system's fault](two-queues-passed-a-workers-memory.md#freed-witnesses).

**Tried, and left out.** Linux can share the cores out by session (`sched_autogroup_enabled`). Each node of a fault run has a session, while all the cases and their nodes share one, so on full cores the cases starve.
At loads of 200 to 500, a whole run of the cases took 28 minutes, and 6 of 100 failed. With a session for each case and each node it took under 6 minutes, and none failed. That probably explains the [two cases of the archive](tests-that-failed-by-chance.md#two-cases-of-the-archive-not-explained).
But the Rust tests share that one session too, and would get less. CI's cores are seldom full, and neither way was measured there.

**Cost.** None.

**Test.** The runs and the cases themselves.
