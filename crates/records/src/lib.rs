//! What the ledger records, and the pure rules by which its state changes.
