# Saved batches got no outcome once another program had filled a lone coordinator's disk

**Who found it.** A review of the design.

**How it showed.** With the disk full, the batches that were already saved waited until an operator freed some space.

**Cause.** The ledger [kept room for their outcomes](full-ledger-strands-batches.md) only by counting it.

**Fix.** The embedded store holds 4 MiB in the file `reserve`, and gives a little back whenever a write of records finds the disk full (`ledger/src/store/reserve.rs`). No body is saved until the reserve is whole again.
A program that goes on writing can take each piece first, and a backlog of unusually large outcomes can use the reserve up. The batches then wait, as before.

**Cost.** 4 MiB of disk. An earlier release ignores the file.

**Test.** `an_embedded_ledger_publishes_its_saved_batches_on_a_disk_that_another_program_has_filled`.
