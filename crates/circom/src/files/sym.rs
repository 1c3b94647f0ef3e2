//! Signals' names, from circom's `.sym` file into the keys, and back out for an error message.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use rayon::prelude::*;
use tutti_circuit::{Assets, Unavailable};

use super::unreadable;
use crate::SetupError;
use crate::encoding::encode;
use crate::sum::Wire;

/// An asset of names is about this long.
const CHUNK_BYTES: usize = 8 << 20;

/// A wire, how many bytes its name shares with the one before, and the rest. A `.sym` shrinks to a tenth this way.
type Entry<'a> = (Wire, usize, &'a [u8]);

pub(crate) fn asset(chunk: usize) -> String {
    format!("names-{chunk}")
}

/// The first `count` signals, as far as they are the main component's: its outputs, and then its inputs. Each has its
/// name within that component, and its wire unless the compiler removed it.
pub(crate) fn main_signals(path: &Path, count: usize) -> std::io::Result<Vec<(String, Option<Wire>)>> {
    let mut signals = Vec::new();
    for line in BufReader::new(File::open(path)?).split(b'\n').take(count) {
        let line = line?;
        let Some((wire, name)) = parse(&line) else { break };
        let Some(name) = name.strip_prefix(b"main.") else { break };
        signals.push((String::from_utf8_lossy(name).into_owned(), wire));
    }
    Ok(signals)
}

/// Passes the wires' names to `keep`, as assets. If there is no such file, there are none.
pub(crate) fn compress(
    path: &Path,
    mut keep: impl FnMut(String, &[u8]) -> Result<(), SetupError>,
) -> Result<(), SetupError> {
    let Some(file) = tutti_files::found(File::open(path)).map_err(unreadable(path))? else { return Ok(()) };
    let mut file = BufReader::with_capacity(1 << 20, file);
    let mut line = Vec::new();
    for index in 0.. {
        let mut chunk = Vec::new();
        let mut previous: Vec<u8> = Vec::new();
        while chunk.len() < CHUNK_BYTES {
            line.clear();
            if file.read_until(b'\n', &mut line).map_err(unreadable(path))? == 0 {
                break;
            }
            let Some((Some(wire), name)) = parse(&line) else { continue };
            let shared = previous.iter().zip(name).take_while(|(a, b)| a == b).count();
            chunk.extend(encode(&(wire, shared, &name[shared..])));
            previous.truncate(shared);
            previous.extend(&name[shared..]);
        }
        if chunk.is_empty() {
            break;
        }
        keep(asset(index), &chunk)?;
    }
    Ok(())
}

/// A line is `signal,wire,component,name`. The wire is −1 if the compiler removed the signal.
fn parse(line: &[u8]) -> Option<(Option<Wire>, &[u8])> {
    let mut fields = line.trim_ascii_end().splitn(4, |&byte| byte == b',');
    let wire = str::from_utf8(fields.nth(1)?).ok()?.parse().ok();
    Some((wire, fields.nth(1)?))
}

/// The names of some wires, as far as the keys have them and they can be read.
pub(crate) fn look_up(assets: &Assets, wires: &BTreeSet<Wire>) -> BTreeMap<Wire, String> {
    let chunks: Vec<_> = (0..).map(asset).take_while(|name| assets.hashes().contains_key(name)).collect();
    chunks.par_iter().flat_map_iter(|chunk| search(&assets.read(chunk).unwrap_or_default(), wires)).collect()
}

/// The names of the wires from 1 to `count`, within the main component. `None` if the keys lack any of them.
pub(crate) fn first_names(assets: &Assets, count: u32) -> Result<Option<Vec<String>>, Unavailable> {
    if !assets.hashes().contains_key(&asset(0)) {
        return Ok(None);
    }
    let found = search(&assets.read(&asset(0))?, &(1..=count).collect());
    Ok((1..=count).map(|wire| Some(found.get(&wire)?.strip_prefix("main.")?.to_owned())).collect())
}

fn search(mut chunk: &[u8], wires: &BTreeSet<Wire>) -> BTreeMap<Wire, String> {
    let mut name: Vec<u8> = Vec::new();
    let mut found = BTreeMap::new();
    while let Ok(((wire, shared, suffix), rest)) = postcard::take_from_bytes::<Entry>(chunk) {
        chunk = rest;
        name.truncate(shared);
        name.extend(suffix);
        if wires.contains(&wire) {
            found.insert(wire, String::from_utf8_lossy(&name).into_owned());
        }
    }
    found
}
