//! Bytes that a leader sends the other coordinators outside the log, as soon as it can. They may be lost, or come twice.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::join_all;

use crate::calls::MirrorLink;
use crate::node::Node;
use crate::waiting::{PATIENCE, Signal, within};

/// What may wait for one coordinator. Any more is dropped.
const WAITING_BYTES_MAX: usize = 8 << 20;

/// By the other coordinators' numbers: the messages that wait, and their bytes.
#[derive(Default)]
pub struct Relay(Signal<BTreeMap<u8, (Vec<Bytes>, usize)>>);

impl Relay {
    pub fn push(&self, node: &Node, message: Bytes) {
        self.0.change(|waiting| {
            for link in others(node) {
                let (messages, bytes) = waiting.entry(link.number).or_default();
                if *bytes < WAITING_BYTES_MAX {
                    *bytes += messages.push_mut(message.clone()).len();
                }
            }
        });
    }

    /// Each coordinator has one call under way at a time, with all that has waited.
    pub async fn keep_sending(&self, node: &Node) {
        let send_to = async |link: &MirrorLink| {
            loop {
                self.0.until(|waiting| waiting.contains_key(&link.number)).await;
                let (messages, _) = self.0.change(|waiting| waiting.remove(&link.number)).unwrap_or_default();
                let _ = within(PATIENCE, link.relay(messages)).await;
            }
        };
        join_all(others(node).map(send_to)).await;
        std::future::pending().await
    }
}

fn others(node: &Node) -> impl Iterator<Item = &MirrorLink> {
    node.copies.mirrors.iter().filter(|link| link.number != node.options.number)
}
