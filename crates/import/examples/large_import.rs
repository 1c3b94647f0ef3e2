//! Writes an old archive with many outcomes and as many idempotency keys, or imports that and prints the time and memory.
//!
//! ```text
//! large_import write FOLDER OUTCOMES OUTCOME_BYTES
//! large_import import FOLDER
//! ```

use std::collections::BTreeMap;
use std::error::Error;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use serde::Serialize;
use tutti_import::{Places, find};
use tutti_ledger::admin::Copies;
use tutti_records::{Digest, Progress, Standing, digest};
use tutti_store::Folder;

type Entries = Vec<(String, Vec<u8>)>;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let words = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(words.iter().map(String::as_str))[..] {
        ["write", folder, outcomes, bytes] => Ok(write(folder.as_ref(), outcomes.parse()?, bytes.parse()?)?),
        ["import", folder] => import(folder).await,
        _ => Err("usage: large_import write FOLDER OUTCOMES OUTCOME_BYTES, or import FOLDER".into()),
    }
}

async fn import(folder: &str) -> Result<(), Box<dyn Error>> {
    let (began, archive) = (Instant::now(), Arc::new(Folder::new(folder)));
    let copies = Copies::new(archive.clone());
    let open = |place: &str| tutti_store::open(place, |_| Err("this example takes no bucket"));
    let source = find(Places { archive, data_dirs: Vec::new(), from: Vec::new(), open }).await?;
    println!("{}", source.ok_or("write the archive first")?.import(&copies, 1, None).await?);
    let status = fs::read_to_string("/proc/self/status")?;
    println!("{:.0?}, {}", began.elapsed(), status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
    Ok(())
}

/// Every outcome is pruned into a segment, and every key is packed.
fn write(folder: &Path, outcomes: u64, outcome_bytes: usize) -> std::io::Result<()> {
    let (top, last) = (folder.join("ledger-1-1"), outcomes.next_multiple_of(64));
    let put = |path: String, object: Vec<u8>| {
        fs::create_dir_all(top.join(&path).parent().expect("it has a folder"))?;
        fs::write(top.join(path), object)
    };
    for index in 0..last / 64 {
        let outcome = |id: u64| {
            let text = format!(r#"{{"batch_id":{id},"state":"published","proof":"0x{}"}}"#, "5".repeat(outcome_bytes));
            (format!("outcome/default/{id:016x}"), checksummed(text.into()))
        };
        let (path, entries) = (format!("outcomes/default.{index:016x}"), (1..=64).map(|n| outcome(index * 64 + n)));
        put(path.clone(), encode(&(path, Entries::from_iter(entries))))?;
    }

    let standing = Standing { progress: Progress { last_accepted: last, last_published: last }, ..Standing::default() };
    let mut state = vec![
        ("binding".into(), encode(&(1u8, [0u8; 32], (1u64, 1u64)))),
        ("gone/default".into(), encode(&0u64)),
        ("progress/queue/default".into(), encode(&standing)),
        ("pruned/default".into(), encode(&last)),
    ];
    let mut keys = Vec::from_iter((1..=last).map(|id| (digest(&id.to_le_bytes()), (id, [7u8; 32]))));
    keys.sort();
    let (packs, mut after) = (keys.chunks(200).len(), None::<Digest>);
    for (index, pack) in keys.chunks(200).enumerate() {
        let end = if index + 1 == packs { [u8::MAX; 32] } else { pack[pack.len() - 1].0 };
        let value = encode(&(after.replace(end), end, BTreeMap::from_iter(pack.iter().copied())));
        state.push((format!("request-pack/default/{}", hex::encode(end)), value));
    }
    let path = format!("states/{:016x}.{}", 1, hex::encode([0; 32]));
    put(path.clone(), encode(&(path, state)))?;

    let blank_mark = ((0u8, 0u8), (0u8, [0u8; 32], 0u8, 0u8), 0u8);
    let (path, entry) = (format!("log/{:016x}", 1), ((1u64, 1u64), 1u64, blank_mark, (1u8, [0u8; 32])));
    put(path.clone(), encode(&(path, 1u32, entry)))
}

fn encode(record: &impl Serialize) -> Vec<u8> {
    checksummed(postcard::to_stdvec(record).expect("records are plain data"))
}

fn checksummed(bytes: Vec<u8>) -> Vec<u8> {
    [&bytes[..], &digest(&bytes)[..8]].concat()
}
