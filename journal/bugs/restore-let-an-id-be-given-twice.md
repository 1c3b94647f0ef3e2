# A restore let an id be given out twice

**Who found it.** An independent test of the operator's tools, and a review of the design.

**How it showed.** In three ways. Running coordinators filled the empty members from an older archive before the command could. A restore said that it had skipped ids, though another writer had taken its slot. And a mistyped queue's name passed.

**Cause.** The store was open to everyone once the command had started it. A lost race counted as a success. Only a restore from a file checked that every queue had a last id.

**Fix.** A coordinator leaves empty members alone until a command has filled them, or declared them new. A restore writes only its own store, and reads it back before it reports. Every restore with last ids needs one for each queue in service.

**Cost.** If the command dies just after it has started the members, it must be run again.

**Test.** `coordinators_leave_empty_members_to_the_command_that_has_started_them`, `a_restore_from_the_archive_needs_the_last_id_of_every_queue` and
`no_spoilt_call_makes_a_restore_lose_anything`.
