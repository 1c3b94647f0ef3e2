//! Numbers in sentences.

use std::fmt::Display;

/// "1 worker", or "4 workers".
pub fn counted(count: impl Display, noun: &str) -> String {
    let count = count.to_string();
    let ending = if count == "1" { "" } else { "s" };
    format!("{count} {noun}{ending}")
}
