# An upload with no whole input yet had workers probed at a fixed rate

**How it showed.** A pipe's header came, and the rest 200 s later. Each worker answered 132 probes meanwhile, which took it past its byte budget.

**Cause.** The fleet counted as idle until some batch had an input, and an idle fleet is probed every 1.5 s.

**Fix.** Any open upload puts the probes on their budget.

**Test.** `an_upload_that_has_no_input_yet_gets_no_more_probes_than_any_other`, in `scheduler/tests/probes.rs`.

**Cost.** While such an upload is open, the status may count a frozen worker for 20 s, as with any other. Its seal calls the roll.

**Found by** checking a cluster against [the promises](../../harness/promises.md).
