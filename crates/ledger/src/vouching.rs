//! The archive's last entry may be a loser: the archive may have forgotten it, let a rival be confirmed, and then been put back. A
//! restore that has no mirror to ask must tell the two apart. So before a client hears of an id or a cancel, the leader notes in
//! the archive that the entry is confirmed.
//!
//! The note matters only until the next entry attests this one, and nothing but a restore reads it.

use std::sync::Arc;

use tokio::time::timeout;
use tutti_records::{Edit, LedgerId};
use tutti_store::{Fault, Store};

use crate::append::unattested;
use crate::chain::Chain;
use crate::entry::{Entry, Mark};
use crate::heartbeat::Role;
use crate::layout::{CONFIRMED, Position};
use crate::node::Node;
use crate::object::{self, decode, encode};
use crate::recalling::MARK_PATIENCE;
use crate::waiting::{PATIENCE, Signal, within};

/// The last entry that this coordinator has vouched for.
#[derive(Default)]
pub struct Vouched(Signal<Option<Position>>);

/// Whether a rival to this entry could have told a client the opposite.
pub fn needs_voucher(entry: &Entry) -> bool {
    entry.edits().iter().any(|edit| matches!(edit, Edit::Accept { .. } | Edit::Cancel { .. }))
}

/// Each ledger has its own, since a write may land after another ledger's archive has taken this one's place.
fn name(ledger: LedgerId) -> String {
    format!("{CONFIRMED}{ledger}")
}

/// The last entry that needs a voucher, unless the chain attests it.
fn open_entry(chain: &Chain) -> Option<Position> {
    unattested(chain).find(|slot| needs_voucher(&slot.entry)).map(|slot| slot.entry.position())
}

impl Vouched {
    pub async fn keep_up(self: Arc<Self>, node: Arc<Node>) {
        let (is_leading, mut seen) = (|role: &Role| matches!(role, Role::Leading { .. }), None);
        loop {
            node.role.until(is_leading).await;
            let chain = node.log.until(|chain| Some(chain.head()) != seen).await;
            if !node.role.read(is_leading) {
                continue;
            }
            seen = Some(chain.head());
            // The parent counts if the last entry is destroyed.
            let marks = Vec::from_iter(chain.tip.last.parent.into_iter().chain(seen));
            let name = name(chain.label().ledger);
            if open_entry(&chain).is_some()
                && within(PATIENCE, node.copies.archive.jot(&name, object::wrap(&encode(&marks)))).await.is_ok()
            {
                self.0.set(Some(chain.position()));
            }
        }
    }

    /// Waits until the archive shows each id and each cancel that is confirmed by now to be so. They are saved in any case, so
    /// the wait is short.
    pub async fn until_current(&self, node: &Node) {
        let Some(open) = node.log.chain().as_deref().and_then(open_entry) else { return };
        let shown = async {
            tokio::select! {
                biased;
                () = self.0.until(|&vouched| vouched >= Some(open)) => {}
                _ = node.log.until(|later| unattested(later).all(|slot| slot.entry.position() > open)) => {}
            }
        };
        let _ = timeout(MARK_PATIENCE, shown).await;
    }
}

/// The entries that this copy shows to be confirmed in that way.
pub async fn read(store: &dyn Store, ledger: LedgerId) -> Result<Vec<Mark>, Fault> {
    Ok(object::get(store, &name(ledger)).await?.readable().and_then(|it| decode(&it.payload)).unwrap_or_default())
}
