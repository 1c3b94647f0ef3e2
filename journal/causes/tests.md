# A test raced a timer, or could not fail

**Wait for events, and take a defence out to see its test fail.**

Tests of real processes run on busy machines, where any node may be starved for seconds.

## What we learned

- **Wait for an event, and never for a time.** "No answer in 5 s" says nothing of a loss.
- **Look for the system's fault first.** Several failures that seemed to be chance were real bugs.
- **An excuse must come from outside the thing under test.** A test that judged the machine by the cluster's answer would have passed a slow handover.
- **Take each defence out in turn.** Five of the leader's could go with no test failing.

## The bugs

The tests:

- [Five of the leader's defences could be removed, and no test failed](../bugs/five-defences-had-no-test.md)
- [Tests failed on a busy machine, with nothing wrong](../bugs/tests-that-failed-by-chance.md)
- [A neighbour's writes failed a disk trial](../bugs/busy-disk-failed-a-disk-trial.md)
- [The fault runs and the known issues' cases could fail with nothing wrong](../bugs/races-in-the-fault-runs.md)
- [Tests were loosened until they could hide a fault](../bugs/tests-that-were-loosened.md)
- [The test of a rolling restart would have passed a handover that is sometimes slow](../bugs/restart-test-excused-a-slow-handover.md)
- [A test's cluster could lose its ports while it was stopped](../bugs/tests-lost-a-stopped-clusters-ports.md)
- [A test waited for the check of a batch that had been proven](../bugs/test-of-deaths-lost-its-batch.md)
- [The harness took a due 429 for a broken promise](../bugs/harness-dated-a-burst-from-its-uploads-start.md)
- [The harness counted through 1.8 trillion epochs](../bugs/harness-counted-through-every-epoch.md)
- [A file stayed locked after its holder had dropped it](../bugs/lock-outlived-its-holder.md)
