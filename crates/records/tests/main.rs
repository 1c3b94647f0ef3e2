//! The rules of the ledger's records, with no store under them.

mod common;
mod conditions;
mod formats;
mod imports;
mod key_sets;
mod outcomes;
mod queues;
mod random;
mod restores;
mod uploads;
