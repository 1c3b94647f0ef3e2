# A leader that could not save kept its seat

**Who found it.** An independent test of the ledger. A review of the design found the tasks that die in silence.

**How it showed.** A firewall refused the leading coordinator's connections to two members of three, or dropped its packets to the guards' ports. No batch was saved while
the fault lasted, though both standbys were sound. In the second case `/readyz` said 200 and the status said `admitting`.

**Cause.** Standbys judged a leader by its heartbeat, which needs less than a save does. The same mistake hid three more faults: a leader that lists the members in another
order, so that each guard refuses its chunks; a call that hangs under the head's lock, or while the term begins; and a background task of the term that fails or panics.

**Fix.** [A leader tells of an obstacle in its heartbeat](../leader-that-cannot-save.md), and a standby with none takes over (`ledger/src/obstacle.rs`, `ledger/src/campaign.rs`).
`/readyz` and `admitting` go by the same finding. A background task that ends now ends the term.

**Cost.** Each coordinator makes two more reads a second, and two small calls to each guard. A takeover comes about 8 s after a cut, and 18 s after a call begins to hang.
The heartbeat has one more byte while there is an obstacle. An earlier release ignores that byte, and so does not take over.

**Test.** `ledger/tests/obstacles.rs`, with refused and with dropped calls. On real processes, `a_leader_that_the_guards_ports_refuse_says_so_and_gives_way` and
`a_leader_that_lists_the_members_in_another_order_says_so_and_gives_way`.
