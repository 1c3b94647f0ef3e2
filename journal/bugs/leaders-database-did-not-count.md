# A guard could delete a copy whose database had just come from the leader

**How it showed.** By reading, and then in a test. etcd saves the database that its leader sends as `snap/INDEX.snap.db`, notes the snapshot in its log, and
only then renames the file to `snap/db`. A member that was killed before the rename seemed to hold only what its old database did. So its copy was
deleted, though it held a batch that nothing else had been shown to hold.

**Cause.** A copy's milestones were read only from `snap/db`, and from the log after the snapshot.

**Fix.** The database that belongs to the log's snapshot counts too (`disk::applied_milestones`).

**Test.** `copies::a_database_that_has_just_come_from_the_leader_counts`, in the guard's fault tests.

**Cost.** None.
