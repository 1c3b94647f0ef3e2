//! Each bit of a request is flipped in turn, and a real etcd is sent the result. It has no guard, which would restart it.

use std::net::Ipv4Addr;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use futures::{StreamExt, stream};
use prost::encoding::{DecodeContext, WireType};
use prost::{DecodeError, Message};
use tempfile::TempDir;
use tonic::transport::Endpoint;

use super::*;
use crate::etcd::Client;
use crate::etcd::messages::{Call, TxnAnswer};

const PATIENCE: Duration = Duration::from_secs(120);

/// A transaction as it is sent.
#[derive(Clone)]
struct Encoded(Vec<u8>);

impl Message for Encoded {
    fn encode_raw(&self, buffer: &mut impl BufMut) {
        buffer.put_slice(&self.0);
    }

    fn merge_field(&mut self, _: u32, _: WireType, _: &mut impl Buf, _: DecodeContext) -> Result<(), DecodeError> {
        unreachable!("it is only sent")
    }

    fn encoded_len(&self) -> usize {
        self.0.len()
    }

    fn clear(&mut self) {}
}

impl Call for Encoded {
    const PATH: &str = Txn::PATH;
    type Answer = TxnAnswer;
}

struct Etcd {
    client: Client,
    process: Child,
    _dir: TempDir,
}

impl Drop for Etcd {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

impl Etcd {
    /// It holds `seat`, and eight entries each under `a/` and `b/`.
    async fn start() -> Self {
        // A random loopback address keeps the ports apart from those of other tests.
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let [url, peer_url] = [2430, 2431].map(|port| format!("http://{host}:{port}"));
        let dir = tempfile::tempdir().unwrap();
        let mut etcd = Command::new("etcd");
        etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url, "--listen-peer-urls", &peer_url]);
        let process = etcd.arg("--data-dir").arg(dir.path()).stderr(Stdio::null()).spawn().expect("etcd is installed");
        let etcd = Self { client: Client(Endpoint::from_shared(url).unwrap().connect_lazy()), process, _dir: dir };

        let keys = (0..8).flat_map(|id| [format!("a/{id}"), format!("b/{id}")]).chain(["seat".into()]);
        let fill = to_commit(&keys.fold(Transaction::default(), |fill, key| fill.put(key, "old".into())));
        etcd.insist(fill).await;
        etcd
    }

    async fn insist<C: Call>(&self, call: C) -> C::Answer {
        let began = tokio::time::Instant::now();
        loop {
            match self.client.call(call.clone(), PATIENCE).await {
                Ok(answer) => return answer,
                Err(error) => assert!(began.elapsed() < PATIENCE, "{error}"),
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// The keys that are not as they were, once every damaged copy of `request` has been sent.
    async fn changed_by_bad_bits_in(&self, request: Txn) -> Vec<String> {
        let entries = async || {
            self.insist(barrier()).await;
            let entries = self.insist(range(&("\0".into().."\0".into()), 999, true)).await.kvs.into_iter();
            std::collections::BTreeSet::from_iter(entries.map(|entry| (entry.key, entry.value)))
        };
        let (before, whole) = (entries().await, request.encode_to_vec());
        let send = async |bit: usize| {
            let mut damaged = whole.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            let _ = self.client.call(Encoded(damaged), PATIENCE).await;
        };
        stream::iter(0..whole.len() * 8).for_each_concurrent(64, send).await;
        let after = entries().await;
        let mut changed = Vec::from_iter((&before ^ &after).iter().map(|(key, _)| key.escape_ascii().to_string()));
        changed.dedup();
        changed
    }
}

fn change(seat: &'static str) -> Transaction {
    let change = Transaction::default().check("seat", Some(seat.into())).delete("b/2".into().."b/4".into());
    // If this value is taken for the end of a range, that holds all that follows its key.
    change.put("a/3", "zzz".into()).put("a/8", Bytes::new())
}

#[tokio::test]
async fn no_bad_bit_in_a_write_changes_another_entry() {
    let etcd = Etcd::start().await;
    assert_eq!(etcd.changed_by_bad_bits_in(to_commit(&change("old"))).await, ["a/3", "a/8", "b/2", "b/3"]);
    let sweep = Transaction::default().delete("b/5".into().."b/6".into()).delete(only("b/6"));
    assert_eq!(etcd.changed_by_bad_bits_in(to_commit(&sweep)).await, ["b/5", "b/6"]);
}

#[tokio::test]
async fn no_bad_bit_has_a_read_or_a_late_write_change_anything() {
    let etcd = Etcd::start().await;
    let late = change("older");
    let repeated = Transaction::default().check("a/3", None).put("a/3", "late".into());
    for request in [to_read(&["a/".into().."a0".into(), only("b/1")], 9), to_commit(&late), to_commit(&repeated)] {
        assert_eq!(etcd.changed_by_bad_bits_in(request).await, [""; 0]);
    }
}

#[tokio::test]
async fn etcd_takes_the_bounds_of_the_largest_transaction() {
    let deletes = (0..99).fold(change("old"), |change, id| change.delete(only(&format!("c/{id:03}"))));
    let largest = (0..6).fold(deletes, |change, id| change.put(format!("d/{id}"), Bytes::new()));
    assert!(Etcd::start().await.insist(to_commit(&largest)).await.succeeded);
}

#[tokio::test]
async fn a_read_or_a_deletion_can_be_sent_with_no_put_at_all() {
    assert!(without_bounds(&to_commit(&change("old"))).is_none());
    let etcd = Etcd::start().await;
    let sweep = Transaction::default().check("seat", Some("old".into())).delete("a/0".into().."a/7".into());
    let mut found = Vec::new();
    for txn in [to_commit(&sweep), to_read(&["a/".into().."a0".into()], 9)] {
        let bare = without_bounds(&txn).unwrap();
        assert!(bare.success.iter().chain(&bare.failure).all(|it| it.put.is_none() && it.txn.is_none()));
        found.extend(etcd.insist(bare).await.responses.into_iter().filter_map(|it| it.range).flat_map(|it| it.kvs));
    }
    assert_eq!(Vec::from_iter(found.into_iter().map(|entry| entry.key)), ["a/7"]);
}
