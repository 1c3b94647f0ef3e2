//! The import, on what earlier programs really stored. `make_ledgers.py`, beside those fixtures, says what each holds.

mod each_call;
mod pinned;
mod refusals;
mod rig;
mod whole;
