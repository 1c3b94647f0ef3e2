//! Which release this is, and which others it can talk to. CONTRIBUTING.md says how to change these numbers.
//!
//! So that a cluster can be upgraded a few nodes at a time, a release may speak earlier versions of the protocol too.
//! Two nodes use the newest version that both know.

/// This build's release, as nodes show it to an operator. Nothing is decided by it.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// The newest version of the protocol between nodes. It covers the messages of workers, the
/// tasks, and the bytes of a slice's input, challenges and replies.
pub const PROTOCOL_VERSION: u32 = 8;

/// The oldest version that this release still speaks.
pub const PROTOCOL_VERSION_MIN: u32 = 8;

/// The version to use with a node whose newest is `theirs`; `None` if that is too old.
pub fn common_version(theirs: u32) -> Option<u32> {
    (theirs >= PROTOCOL_VERSION_MIN).then_some(theirs.min(PROTOCOL_VERSION))
}
