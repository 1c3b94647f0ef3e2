//! A checksum for each line of JSON that the sequencer must be able to trust when it reads that line again.
//!
//! It is the last field of the line's last object: the CRC-32C of the line without that field. A line may have none, since
//! earlier versions wrote none, and other mempools write none. Its reader must then check what it can by other means.

use std::borrow::Cow;

use anyhow::{Result, ensure};

const FIELD: &str = r#","check":""#;
/// With its eight hex digits and its closing quote.
const FIELD_BYTES: usize = FIELD.len() + 9;

/// `line` is an object that has a field, or a list that ends with one. An empty list stays as it is.
pub fn add(mut line: String) -> String {
    if let Some(end) = line.rfind('}') {
        line.insert_str(end, &field(line.as_bytes()));
    }
    line
}

/// The line without its checksum, and whether it had one.
pub fn remove(line: &[u8]) -> Result<(Cow<'_, [u8]>, bool)> {
    let end = line.iter().rposition(|&byte| byte == b'}').unwrap_or(0);
    let Some(start) = end.checked_sub(FIELD_BYTES).filter(|&start| line[start..].starts_with(FIELD.as_bytes())) else {
        return Ok((line.into(), false));
    };
    let plain = [&line[..start], &line[end..]].concat();
    ensure!(line[start..end] == *field(&plain).as_bytes(), "it does not match its checksum");
    Ok((plain.into(), true))
}

fn field(plain: &[u8]) -> String {
    format!("{FIELD}{:08x}\"", crc32c::crc32c(plain.trim_ascii()))
}
