use bytes::Bytes;
use tutti_ledger::{NewBatch, digest};

/// A batch whose body depends on `job`.
pub fn batch(job: u64, bytes: usize, key: Option<&str>) -> NewBatch {
    let body: Bytes = (0..bytes as u64).map(|index| (index * index / 7 + job) as u8).collect();
    NewBatch {
        job,
        idempotency_key: key.map(String::from),
        digest: digest(&body),
        body,
        accepted_at_ms: 9,
        link: None,
        key_set: 0,
    }
}
