//! Which release this is, and which others it can talk to. CONTRIBUTING.md says how to change these numbers.

/// This build's release, as nodes show it to an operator. Nothing is decided by it.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// The version of the protocol between nodes, which both ends of a link must share. It covers the messages of workers, the
/// tasks, and the bytes of a slice's input, challenges and replies.
pub const PROTOCOL_VERSION: u32 = 9;
