//! What a block's file holds: operations, as [`parse_operations`] reads them. This program's mempool adds two fields to the
//! last operation of a line: the Ethereum accounts that made the line's sign-ups, and a [checksum].

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use alloy_primitives::Address;
use anyhow::{Context, Result};
use tutti_payments::{Kind, Operation, Packable, RollupRules, parse_operations};

use crate::checksum;

const OWNERS_FIELD: &str = r#","owners":"#;

/// By the index of their accounts.
pub type Owners = BTreeMap<u32, Address>;

pub struct Contents<T> {
    pub operations: Vec<T>,
    pub owners: Owners,
    /// Whether every line had a checksum.
    pub is_checked: bool,
}

/// `owners` has those of the sign-ups, and may have others.
pub fn line(operations: &[Operation], owners: &Owners) -> String {
    let objects = Vec::from_iter(operations.iter().map(RollupRules::to_json_line));
    let mut line = format!("[{}]\n", Vec::from_iter(objects.iter().map(|object| object.trim_end())).join(","));
    let sign_ups = operations.iter().filter(|operation| operation.kind == Kind::SignUp);
    let owners = BTreeMap::from_iter(sign_ups.filter_map(|sign_up| owners.get_key_value(&sign_up.from)));
    if !owners.is_empty() {
        line.insert_str(line.len() - "}]\n".len(), &format!("{OWNERS_FIELD}{}", serde_json::json!(owners)));
    }
    checksum::add(line)
}

pub fn read<R: Packable>(path: &Path) -> Result<Contents<R::Operation>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse::<R>(&bytes).with_context(|| format!("{} is damaged, or is not a block", path.display()))
}

/// Of two owners for one index, the first counts.
pub fn parse<R: Packable>(bytes: &[u8]) -> Result<Contents<R::Operation>> {
    let (mut plain, mut owners, mut is_checked) = (Vec::with_capacity(bytes.len()), Owners::new(), true);
    for (number, line) in (1..).zip(bytes.split_inclusive(|&byte| byte == b'\n')) {
        let (line, has_checksum) = checksum::remove(line).with_context(|| format!("line {number}"))?;
        is_checked &= has_checksum;
        match has_checksum.then(|| str::from_utf8(&line).ok()?.split_once(OWNERS_FIELD)).flatten() {
            Some((before, after)) => {
                let (object, rest) = after.split_at(after.find('}').map_or(0, |end| end + 1));
                for (index, owner) in serde_json::from_str::<Owners>(object)? {
                    owners.entry(index).or_insert(owner);
                }
                plain.extend([before, rest].concat().as_bytes());
            }
            None => plain.extend(&*line),
        }
    }
    Ok(Contents { operations: parse_operations::<R>(&plain)?, owners, is_checked })
}
