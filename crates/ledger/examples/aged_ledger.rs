//! Writes the archive of a ledger that has published many batches, for `bench/ledger.py age`.
//!
//! Each batch has an idempotency key and two entries, as on a busy cluster. Its outcome is filler, and no proof.

use std::error::Error;
use std::sync::Arc;

use tutti_ledger::admin::{Copies, Founder};
use tutti_records::{Batch, BatchId, BodyRef, DEFAULT_QUEUE, Edit, LedgerId, Outcome, Tip, UploadId, digest};
use tutti_store::Folder;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [folder, batches, outcome_bytes] = &arguments[..] else {
        return Err("usage: aged_ledger FOLDER BATCHES OUTCOME_BYTES".into());
    };
    let (batches, outcome_bytes) = (batches.parse()?, outcome_bytes.parse()?);
    let copies = Copies::new(Arc::new(Folder::make(folder)?));
    let start = Edit::Start { ledger: LedgerId { made_ms: 1, random: 1 }, mirrors: 1, old_slot: None };
    let mut founder = Founder::begin(&copies, start).await?;
    for id in 1..=batches {
        for edit in edits_of(id, outcome_bytes) {
            founder.push(edit).await?;
        }
    }
    Ok(founder.finish().await?.label().await?)
}

fn edits_of(id: BatchId, outcome_bytes: usize) -> [Edit; 4] {
    let hash = digest(&id.to_le_bytes());
    let batch = Batch {
        job: id,
        digest: hash,
        bytes: 1,
        accepted_at_ms: id,
        sealed_at_ms: id,
        link: None,
        cancel: None,
        key_set: 0,
        is_in_doubt: false,
    };
    let body = BodyRef { upload: UploadId { epoch: 0, number: id }, seal: hash };
    let outcome = format!(r#"{{"batch_id":{id},"state":"published","public_inputs":[],"proof":"0x"}}"#);
    let outcome = Outcome::Proof(format!("{outcome:outcome_bytes$}").into());
    let (queue, tip) = (|| DEFAULT_QUEUE.into(), Tip::default());
    [
        Edit::Accept { queue: queue(), id, batch, body, key: Some(hash), rewinds: false },
        Edit::Publish { queue: queue(), id, batch: batch.fingerprint(), outcome, is_late: false, tip },
        Edit::Drop { below: id + 1, spared: Vec::new() },
        Edit::Note,
    ]
}
