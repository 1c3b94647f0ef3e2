//! The *partial uploads* that this coordinator holds: the chunks of large bodies that its mirror has lately been sent. A client
//! that has lost its coordinator sends only the rest. journal/resuming.md has the design.
//!
//! Nothing rests on them but time. Whoever uses one first checks its bytes against the client's.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tutti_api::RESUMABLE_BYTES_MIN;
use tutti_ledger::{Chunk, Ledger, Term};
use tutti_records::{Digest, KeySetIndex, QueueName, State, UploadId};

const HINT: &str = "partial-uploads";
/// The chunks of all queues together. Beyond this, those of uploads that are over go, and then no partial upload grows.
const BYTES_MAX: usize = 256 << 20;
/// How long a partial upload outlasts its term, its connection or its save. Workers keep their work on it for as long.
const KEEP_TIME: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct Partials {
    all: watch::Sender<BTreeMap<UploadId, Partial>>,
    /// Held while the hint is read and written back.
    labelling: Mutex<()>,
}

#[derive(Default)]
struct Partial {
    /// By their offsets.
    chunks: BTreeMap<u64, Bytes>,
    /// `None` until the leader's hint has come.
    label: Option<Label>,
    /// Since when it has been saved or ruled out.
    over_since: Option<Instant>,
}

/// What a leader tells the others of an upload.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Label {
    pub upload: UploadId,
    /// The digest of the token, the queue, and the id or the key. No request with another finds the upload.
    pub owner: Digest,
    pub queue: QueueName,
    /// The keys that the leader splits it with.
    pub key_set: KeySetIndex,
}

impl Partials {
    pub fn add(&self, Chunk { upload, offset, bytes }: Chunk) {
        if offset == 0 && bytes.len() < RESUMABLE_BYTES_MIN {
            return;
        }
        self.all.send_modify(|all| {
            while all.values().map(Partial::bytes).sum::<usize>() + bytes.len() > BYTES_MAX {
                let over = all.iter().filter_map(|(&upload, partial)| Some((partial.over_since?, upload)));
                let Some((_, oldest)) = over.min() else { return };
                all.remove(&oldest);
            }
            all.entry(upload).or_default().chunks.insert(offset, bytes);
        });
    }

    /// Tells every coordinator whose an upload is.
    pub fn label(&self, ledger: &Ledger, term: &Term, label: Label) {
        let (_labelling, mut labels) = (self.labelling.lock(), labels(ledger));
        labels.retain(|it| it.upload != label.upload && self.all.borrow().contains_key(&it.upload));
        labels.push(label);
        term.set_hint(HINT, serde_json::to_vec(&labels).expect("a label is plain data").into());
    }

    /// Takes the leader's labels, and forgets the uploads that have long been over in this confirmed state.
    pub fn follow(&self, labels: Vec<Label>, state: &State, now: Instant) {
        self.all.send_if_modified(|all| {
            for label in labels {
                all.entry(label.upload).and_modify(|partial| partial.label = Some(label));
            }
            all.retain(|&upload, partial| {
                if state.condemns(upload) || state.waiting().any(|(.., body)| body.upload == upload) {
                    partial.over_since.get_or_insert(now);
                }
                partial.over_since.is_none_or(|since| now < since + KEEP_TIME)
            });
            false
        });
    }

    /// The longest partial upload of this owner, and its chunks up to the first that is missing.
    pub fn longest(&self, owner: Digest) -> Option<(Label, Vec<Bytes>)> {
        let all = self.all.borrow();
        let owned = all.values().filter_map(|it| Some((it.label.clone().filter(|it| it.owner == owner)?, it.prefix())));
        owned.max_by_key(|(_, prefix)| prefix.iter().map(Bytes::len).sum::<usize>())
    }

    /// The labels of the uploads that may still grow.
    pub fn open(&self) -> Vec<Label> {
        self.all.borrow().values().filter(|it| it.over_since.is_none()).filter_map(|it| it.label.clone()).collect()
    }

    pub fn has(&self, upload: UploadId) -> bool {
        self.all.borrow().contains_key(&upload)
    }

    /// Waits until there is any.
    pub async fn until_any(&self) {
        let _ = self.all.subscribe().wait_for(|all| !all.is_empty()).await;
    }

    /// Waits for one chunk of an upload.
    pub async fn chunk_at(&self, upload: UploadId, offset: u64) -> Bytes {
        let mut all = self.all.subscribe();
        loop {
            if let Some(chunk) = all.borrow_and_update().get(&upload).and_then(|it| it.chunks.get(&offset)) {
                return chunk.clone();
            }
            all.changed().await.expect("the sender is borrowed");
        }
    }
}

impl Partial {
    fn bytes(&self) -> usize {
        self.chunks.values().map(Bytes::len).sum()
    }

    fn prefix(&self) -> Vec<Bytes> {
        let follows = |end: &mut u64, (&offset, chunk): (&u64, &Bytes)| {
            (std::mem::replace(end, offset + chunk.len() as u64) == offset).then(|| chunk.clone())
        };
        self.chunks.iter().scan(0, follows).collect()
    }
}

/// The labels that the latest leader has given.
pub(crate) fn labels(ledger: &Ledger) -> Vec<Label> {
    ledger.hint(HINT).and_then(|hint| serde_json::from_slice(&hint).ok()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use tutti_records::{Edit, LeaderRecord, apply};

    use super::*;

    const MIB: usize = 1 << 20;

    fn upload(epoch: u64) -> UploadId {
        UploadId { epoch, number: 0 }
    }

    /// Sends these chunks of the upload of an epoch, whose owner is named for that epoch.
    fn send(partials: &Partials, epoch: u64, chunks: impl IntoIterator<Item = usize>) {
        let bytes = Bytes::from(vec![0; MIB]);
        for chunk in chunks {
            partials.add(Chunk { upload: upload(epoch), offset: (chunk * MIB) as u64, bytes: bytes.clone() });
        }
        let label = Label { upload: upload(epoch), owner: [epoch as u8; 32], queue: "queue".into(), key_set: 0 };
        partials.follow(vec![label], &State::default(), Instant::now());
    }

    fn held(partials: &Partials, epoch: u64) -> usize {
        partials.longest([epoch as u8; 32]).map_or(0, |(_, chunks)| chunks.len())
    }

    fn state_in(epoch: u64) -> State {
        let (mut state, leader) =
            (State::default(), LeaderRecord { name: String::new(), address: String::new(), epoch });
        apply(&mut state, &Edit::Term { leader, carried: Vec::new() });
        state
    }

    #[test]
    fn an_upload_is_held_up_to_its_first_gap_and_only_for_its_owner() {
        let partials = Partials::default();
        send(&partials, 1, [3, 1, 0, 1]);
        assert_eq!((held(&partials, 1), held(&partials, 2)), (2, 0));
        send(&partials, 1, [2]);
        assert_eq!(held(&partials, 1), 4);
    }

    #[test]
    fn a_flood_of_chunks_takes_bounded_memory_and_first_that_of_uploads_which_are_over() {
        let partials = Partials::default();
        send(&partials, 1, 0..100);
        send(&partials, 2, 0..100);
        send(&partials, 3, 0..10_000);
        assert_eq!([1, 2, 3].map(|epoch| held(&partials, epoch)), [100, 100, 56]);
        partials.follow(Vec::new(), &state_in(2), Instant::now());
        send(&partials, 4, 0..10_000);
        assert_eq!([1, 2, 3, 4].map(|epoch| held(&partials, epoch)), [0, 100, 56, 100]);
    }

    #[test]
    fn an_upload_is_forgotten_soon_after_it_is_over() {
        let (partials, start) = (Partials::default(), Instant::now());
        (1..=2).for_each(|epoch| send(&partials, epoch, 0..2));
        for (seconds, expected) in [(0, [2, 2]), (14, [2, 2]), (15, [0, 2]), (9999, [0, 2])] {
            partials.follow(Vec::new(), &state_in(2), start + Duration::from_secs(seconds));
            assert_eq!([1, 2].map(|epoch| held(&partials, epoch)), expected);
        }
    }
}
