# Uploads whose clients had gone piled up beside a slow archive

**Who found it.** The fault harness, with `--short --bucket --faults bucket-slow`.

**How it showed.** Each call to the archive took 0.3 s, and clients gave up after 5 s. A client that waited for 30 s then got no answer either.

**Cause.** A `POST` waits at the leader until those that ended before it are saved or refused. It waits on a task of its own, so it kept its place when its client hung up.
Each client sent a new copy every 5 s, and the line grew faster than it was served.

**Fix.** An upload leaves the line when its client hangs up. One that has reached the front is saved as before, so even clients that always give up make progress.
A standby's line, and the wait for a turn to be split, already worked so. A limit on the wait was rejected, since it would refuse the uploads of patient clients.

**Cost.** A `POST` whose client does not wait for the answer is saved less often. That was never promised.

**Test.** `an_upload_does_not_wait_for_those_whose_clients_gave_up`.
