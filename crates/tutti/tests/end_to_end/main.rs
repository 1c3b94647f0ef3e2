//! The `tutti` program from outside: real processes, real sockets, and only the documented interface.
//!
//! `cargo xtask test` installs the other programs that these tests run.

mod bad_input;
mod bytes_sent;
mod cancel;
mod ceremony;
mod chain;
mod changing_keys;
mod checks;
mod circom;
mod closed_pipe;
mod commands;
mod credentials;
mod crowd;
mod dashboard;
mod five_members;
mod flipped_bits;
mod forwarding;
mod hangs;
mod javascript;
mod kernels;
mod keys;
mod ledger_trouble;
mod lifecycle;
mod load;
mod mirrors;
mod monitoring;
mod old_ledger;
mod on_chain;
mod openapi;
mod poison;
mod pruning;
mod sequencer;
mod shape;
mod shortage;
mod strangers;
mod support;
mod tokens;
mod two_releases;
