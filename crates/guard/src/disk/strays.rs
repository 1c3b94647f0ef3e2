//! Finding the *stray* writes in a running member's log: those that lie outside their transactions' bounds.
//!
//! etcd refuses such a transaction (`ledger/src/etcd/bounds.rs`). So one gets into the log only if a bit flips after that check.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use bytes::Bytes;
use prost::Message;

use super::files;
use super::format::{Entry, Record};
use super::segment::Tail;

/// The store's messages, but with keys that need not be text.
#[derive(Message)]
struct Request {
    #[prost(message, optional, tag = 6)]
    txn: Option<Txn>,
}

#[derive(Message)]
struct Txn {
    #[prost(message, repeated, tag = 2)]
    success: Vec<Operation>,
    #[prost(message, repeated, tag = 3)]
    failure: Vec<Operation>,
}

#[derive(Message)]
struct Operation {
    #[prost(message, optional, tag = 2)]
    put: Option<Put>,
    #[prost(message, optional, tag = 3)]
    delete: Option<Delete>,
    #[prost(message, optional, tag = 4)]
    txn: Option<Txn>,
}

#[derive(Clone, Message)]
pub struct Put {
    #[prost(bytes = "bytes", tag = 1)]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = 2)]
    pub value: Bytes,
}

#[derive(Clone, Message)]
pub struct Delete {
    #[prost(bytes = "bytes", tag = 1)]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = 2)]
    pub range_end: Bytes,
}

impl Delete {
    fn contains(&self, key: &Bytes) -> bool {
        match &self.range_end[..] {
            b"" => self.key == key,
            b"\0" => self.key <= key,
            _ => self.key <= key && *key < self.range_end,
        }
    }
}

pub enum Stray {
    Put {
        put: Put,
        /// Whether its transaction deletes what was under that key.
        is_also_deleted: bool,
    },
    Delete(Delete),
}

/// What one branch of a transaction was meant to write.
#[derive(Default)]
struct Bounds {
    /// The keys that it may not delete.
    posts: BTreeSet<Bytes>,
    /// The ranges in which it may put nothing.
    gaps: Vec<Delete>,
}

impl Bounds {
    fn add(&mut self, txn: &Txn) {
        for operation in txn.success.iter().chain(&txn.failure) {
            self.posts.extend(operation.put.iter().map(|put| put.key.clone()));
            self.gaps.extend(operation.delete.clone());
            operation.txn.iter().for_each(|inner| self.add(inner));
        }
    }

    fn may_put(&self, key: &Bytes) -> bool {
        !self.gaps.iter().any(|gap| gap.contains(key))
    }
}

fn strays_in(branch: &[Operation]) -> Vec<Stray> {
    let mut bounds = Bounds::default();
    branch.iter().filter_map(|operation| operation.txn.as_ref()).for_each(|txn| bounds.add(txn));
    let puts = branch.iter().filter_map(|operation| operation.put.clone()).filter(|put| !bounds.may_put(&put.key));
    let deletes = branch.iter().filter_map(|operation| operation.delete.clone());
    let puts = puts.map(|put| Stray::Put { is_also_deleted: deletes.clone().any(|keys| keys.contains(&put.key)), put });
    let takes_a_post = |delete: &Delete| bounds.posts.iter().any(|post| delete.contains(post));
    puts.chain(deletes.clone().filter(takes_a_post).map(Stray::Delete)).collect()
}

/// Follows one member's log from its start.
#[derive(Default)]
pub struct Reader(Tail);

impl Reader {
    /// The stray writes that the etcd in `dir` has logged since the last call that ended well.
    pub async fn read_on(&mut self, dir: &Path) -> io::Result<Vec<Stray>> {
        let (mut tail, folder) = (self.0.clone(), dir.join("member/wal"));
        let read = move || {
            let mut strays = Vec::new();
            tail.read_on(files(&folder, "wal")?.into_iter().map(|(_, path)| path), |record| {
                if record.kind == Record::ENTRY
                    && let Ok(entry) = Entry::decode(record.data)
                    && let Ok(Request { txn: Some(txn) }) = Request::decode(entry.data)
                {
                    strays.extend([txn.success, txn.failure].iter().flat_map(|branch| strays_in(branch)));
                }
            })?;
            io::Result::Ok((tail, strays))
        };
        let (tail, strays) = tokio::task::spawn_blocking(read).await??;
        self.0 = tail;
        Ok(strays)
    }
}

#[cfg(test)]
mod tests {
    use tutti_ledger::etcd::requests::{to_commit, to_read};
    use tutti_ledger::store::{Transaction, only};

    use super::*;

    #[test]
    fn each_entry_that_a_bad_bit_has_a_request_write_is_found_and_no_other() {
        let keys =
            Vec::from_iter((0..9).flat_map(|id| ["a", "b", "c"].map(|name| Bytes::from(format!("{name}/{id}")))));
        let change = Transaction::default().check("c/1", None).delete("b/2".into().."b/4".into()).delete(only("b/6"));
        let write = to_commit(&change.put("a/3", "zzz".into()));
        for (request, meant) in [(write, &["a/3", "b/2", "b/3", "b/6"][..]), (to_read(&[only("b/1")], 9), &[])] {
            let whole = request.encode_to_vec();
            let sound = Txn::decode(&whole[..]).unwrap();
            assert!(strays_in(&sound.success).is_empty() && strays_in(&sound.failure).is_empty());
            let mut victims = 0;
            for bit in 0..whole.len() * 8 {
                let mut damaged = whole.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                let Ok(txn) = Txn::decode(&damaged[..]) else { continue };
                for (branch, key) in keys.iter().flat_map(|key| [(&txn.success, key), (&txn.failure, key)]) {
                    let writes = |operation: &Operation| {
                        operation.put.iter().any(|put| put.key == key)
                            || operation.delete.iter().any(|it| it.contains(key))
                    };
                    let names = |stray: &Stray| match stray {
                        Stray::Put { put, .. } => put.key == key,
                        Stray::Delete(delete) => delete.contains(key),
                    };
                    if !meant.iter().any(|meant| key == meant) {
                        let is_victim = branch.iter().any(writes);
                        assert_eq!(strays_in(branch).iter().any(names), is_victim, "bit {bit}, {key:?}");
                        victims += usize::from(is_victim);
                    }
                }
            }
            assert!(victims > 0);
        }
    }
}
