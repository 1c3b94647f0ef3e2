//! Reads the ledgers, archives and backups of earlier versions into a new ledger.
