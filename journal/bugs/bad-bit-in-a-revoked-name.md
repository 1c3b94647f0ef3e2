# A bad bit in a revoked name revoked a sound worker, or left the cluster with no leader

**How it showed.** A bit flipped in a standby's list of revoked names, and that coordinator later won the seat. If the name had become a sound worker's, that worker was
revoked for good. If it was no longer UTF-8, nobody led again: the coordinator bid 60 times a second, and the others never got the seat.

**Cause.** [An earlier fix](status-listed-a-lost-revocation.md) has a new leader save each name that it remembers and the ledger lacks. Those names lay in memory with
no checksum. And a coordinator that failed to save one bid again at once.

**Fix.** Each name's digest is kept beside it. A name that matches none is forgotten whenever the ledger's list is read, and so just before any is saved. A coordinator that
cannot save a name gives the seat up and waits, as it does when its term cannot begin for any other reason.

**Test.** `a_bad_bit_in_a_revoked_name_revokes_no_other`, in `coordinator/src/credentials.rs`. The giving up has no test of its own.

**Cost.** Each reading of the list hashes its names twice.
