//! A small replicated archive, on Raft.
