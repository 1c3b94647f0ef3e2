# Who may fail a batch

> **History.** The check in a child process remains. What orders one was rewritten with the scheduler, whose tasks replaced
> pieces. [docs/scheduling.md](../docs/scheduling.md) has the present design, and [balancing.md](balancing.md) the reasons.

A batch used to fail when two different workers refused a slice in the same words. Workers share one certificate and
choose their names, so one credential was enough for two workers. Under two invented names it failed 3 valid batches of 3.
`refusals_under_many_names_do_not_fail_a_valid_batch` showed the same with real workers, in 5 ms.

## Options
| | Trouble |
|---|---|
| A certificate for each worker, and still two refusals | two machines with the same bug, or two stolen keys, still fail a valid batch |
| The leader builds the witness in its own process | a circuit that aborts or loops on the input takes each coordinator down in turn |
| **The leader builds it in a child process** | chosen; the witness of 2^21 rows of payments takes 0.44 s, after the circuit is opened |

One refusal now orders the check, and meanwhile another worker tries the slice, so a false refusal delays nothing. The
rule about two workers is gone, and with it the special case for a cluster of one.

## Keeping the machine's faults out of the verdict
A crash in the child is evidence against the batch, so every other cause of one has to be ruled out.

| Cause | Ruled out by |
|---|---|
| the program's file was replaced | starting `/proc/self/exe` |
| the key store or the settings file is gone | sending the child the circuit's recipe; it reads only a circuit's own files, and a failed read is retried |
| no process, thread or memory to be had at the start | the child says when it is ready, and no death before that counts |
| killed from outside, or by the kernel for memory | only the signals that a process brings on itself count |
| the system refuses memory below the limit | reading the size from Rust's last message |
| a crowded host, or a paused machine | counting processor time |
| a limit that is set too low, or a machine that crashes everything | two runs, and then a control: the same check on the last proven batch |

Processor time alone would let a deadlock run for ever, so time in which all of the circuit's threads are asleep counts too.
The child's main thread measures both, and its memory, every 20 ms. The kernel's limits were the other option. `RLIMIT_AS`
does not suit wasmtime, which reserves gigabytes that it never touches. `RLIMIT_DATA` ends in the same failed allocation as
a machine that is short of memory. Neither sees a deadlock.

## A batch that kills its workers
A circuit that aborted on one input killed 352 processes in 45 s, survived a restart and blocked every batch behind it.
Counting deaths and failing the batch at some number was the simple option, but a rack that restarts twice would then fail
a valid batch. So deaths only order the check. Until some worker has delivered a piece of a slice, at most two are given
it, and when neither is left, by death, silence or [a hang](hangs.md), the leader checks the slice. Counting only those
already dead would not do: while the first loops, the help for stragglers would hand the input to every holder of the key.

If the check is slow or cannot run, a valid batch must not wait for it. So one more worker is risked after 10 s, another
after 20 s more, and so on. Nothing of this is saved: a new leader spends two more workers, and then checks.

In the fault harness, with leaders killed, paused and cut off meanwhile, four aborting batches killed 2, 2, 4 and 2 workers.

`split` still runs inside the coordinator, since it is on every batch's critical path and its result is as large as the
batch. A panic in it is caught. An abort or a loop in it is not, but that happens before the batch is saved, so it lasts only
as long as the client keeps sending it. The trait asks `split` to check only a batch's form.

## Limits
- A batch that poisons every slice kills two to four workers for each slice, which may be all of them, before it fails.
- A witness that passes the check but kills every worker, say for want of memory there, counts as machine trouble. It waits.
- A coordinator that has proven nothing since it started has no control. There, a limit that is set below what a valid
  slice needs fails that batch, if a worker also casts suspicion on it. The reason names the setting.
- Somebody on the coordinator who sends SIGABRT or SIGSEGV to two checks in a row, and spares the control, fails the batch.
- While a coordinator cannot run checks at all, an invalid batch waits. The status says why.
