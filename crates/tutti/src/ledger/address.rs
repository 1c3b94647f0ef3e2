//! The addresses of members and coordinators.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

/// Passes `HOST:PORT`.
pub fn parse_address(text: &str) -> Result<String, &'static str> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => Ok(text.into()),
        Some((_, ports)) if ports.contains('/') && !ports.starts_with('/') => {
            Err("a member has only one port now, so give HOST:PORT")
        }
        _ => Err("give HOST:PORT"),
    }
}

/// Fails unless a flag's list has one of these lengths, and names no node twice.
pub fn check_list(flag: &str, addresses: &[String], lengths: &[usize]) -> Result<()> {
    ensure!(addresses.len() != 2, "{flag} names two, which outlast no loss; add a third");
    let least = if lengths.contains(&1) { "one, three" } else { "three" };
    ensure!(lengths.contains(&addresses.len()), "{flag} must name {least} or five");
    ensure!(BTreeSet::from_iter(addresses).len() == addresses.len(), "{flag} names one address twice");
    Ok(())
}
