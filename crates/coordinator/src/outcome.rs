//! An outcome as the ledger keeps it: the very JSON that clients get, so that every coordinator gives the same bytes.

use bytes::Bytes;
use serde::Serialize;
use serde_json::json;
use tutti_ledger::BatchId;
use tutti_scheduler::Outcome;

/// With this many, a receipt still fits in one of the ledger's values.
pub const PUBLIC_INPUTS_MAX: u32 = 3000;
/// A circuit's reason may be of any length. An outcome too large for the ledger would hold up every later one for good.
const REASON_BYTES_MAX: usize = 4096;

/// What a batch cost, as its last leader saw it.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Stats {
    #[serde(flatten)]
    pub intake: Intake,
    #[serde(flatten)]
    pub proving: tutti_scheduler::Stats,
    /// From the start of the upload to the outcome. After a change of leader it rests on two machines' clocks.
    pub total_ms: u64,
    #[serde(flatten)]
    pub sent: BytesSent,
    pub leader: String,
}

/// What workers wrote to this leader since the proof before, TLS included.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct BytesSent {
    /// All of them together.
    pub bytes: u64,
    /// The most that one worker wrote.
    pub bytes_per_worker_max: u64,
    /// The most that one worker wrote, over the slices that it served.
    pub bytes_per_slice_max: u64,
}

/// The time before a batch had its id. It is unknown if another leader took the batch.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Intake {
    pub upload_ms: Option<u64>,
    pub split_ms: Option<u64>,
    /// Round 1 is under way meanwhile.
    pub save_ms: Option<u64>,
}

pub(crate) fn encode(id: BatchId, outcome: &Outcome, public_inputs: &[[u8; 32]], stats: &Stats) -> Bytes {
    let hex = |bytes: &[u8]| format!("0x{}", hex::encode(bytes));
    let json = match outcome {
        Outcome::Proof(proof) => {
            let inputs: Vec<_> = public_inputs.iter().map(|word| hex(word)).collect();
            json!({"batch_id": id, "state": "published", "public_inputs": inputs, "proof": hex(proof), "stats": stats})
        }
        Outcome::Failure(reason) => {
            let reason = &reason[..reason.floor_char_boundary(REASON_BYTES_MAX)];
            json!({"batch_id": id, "state": "failed", "reason": reason, "stats": stats})
        }
    };
    json.to_string().into()
}

/// Whether an outcome that [`encode`] made is a proof.
pub(crate) fn is_proof(json: &[u8]) -> bool {
    serde_json::from_slice::<serde_json::Value>(json).is_ok_and(|outcome| outcome["state"] == "published")
}

/// The outcome of an id whose batch a restored ledger does not have.
pub fn lost_in_restore(id: BatchId) -> Bytes {
    let reason = "the ledger was restored from a backup that does not hold this batch; \
                  a receipt that was published for this id before is still valid, and otherwise submit it again";
    json!({"batch_id": id, "state": "failed", "reason": reason}).to_string().into()
}

#[cfg(test)]
mod tests {
    use tutti_ledger::{Ledger, NewBatch, Options, store::MemoryStore};

    use super::*;

    #[tokio::test]
    async fn the_ledger_takes_the_largest_outcomes() {
        let ledger = Ledger::new(std::sync::Arc::new(MemoryStore::default()), Options::default());
        let term = ledger.campaign("a", "a").await;
        let outcomes = [Outcome::Failure("\0€".repeat(1 << 20)), Outcome::Proof(vec![0; 2048].into())];
        for (id, outcome) in (1..).zip(outcomes) {
            let (body, digest) = (Bytes::new(), tutti_ledger::digest(&[]));
            term.accept(NewBatch { job: id, idempotency_key: None, digest, body, accepted_at_ms: 0, link: None })
                .await
                .unwrap();
            let json = encode(id, &outcome, &[[0; 32]; PUBLIC_INPUTS_MAX as usize], &Stats::default());
            assert_eq!(term.publish(id, json).await, Ok(()));
        }
    }
}
