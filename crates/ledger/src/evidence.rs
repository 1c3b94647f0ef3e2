//! Evidence that an entry was confirmed, and that ids were given out. Whoever finds evidence that the log does not keep writes it
//! to every copy, so that the halt outlasts the finder.
//!
//! What is stored is the fact, and never the verdict. Each reader judges the fact anew, so a passing fault halts nothing for good.
//!
//! Another ledger's evidence is *strange*. It may have come from a wrong file, so it stays its finder's: the others heed it only
//! while a copy has it, and the finder takes it back once the operator has taken that file away.

use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tutti_records::{LastIds, LedgerId, digest};
use tutti_store::{Fault, Store};

use crate::chain::Chain;
use crate::copies::Copies;
use crate::entry::{Entry, Mark};
use crate::error::{Error, Result};
use crate::label;
use crate::layout::{EVIDENCE, Position};
use crate::object::{self, Stored, decode, encode};
use crate::pack::ensure;
use crate::sources::Sources;
use crate::waiting::{PATIENCE, within};

/// An earlier version's mark names no ledger and no entry of this version's.
const EARLIER_VERSION: LedgerId = LedgerId { made_ms: 0, random: 0 };

/// A confirmed entry, and ids that had been given out by then. `--mark-file` holds one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Evidence {
    pub ledger: LedgerId,
    pub mark: Mark,
    pub last_ids: LastIds,
}

impl Evidence {
    pub fn of(chain: &Chain) -> Evidence {
        Evidence { ledger: chain.state().ledger(), mark: chain.head(), last_ids: chain.state().last_ids() }
    }

    /// The chain's last change. What follows that has told clients nothing, so a log may lack it once the chain is gone.
    pub async fn of_last_change(chain: &Chain, sources: &Sources) -> Evidence {
        let mut entry = chain.tip.last.clone();
        while let Some(parent) = entry.parent.filter(|_| !entry.is_change()) {
            let loose = chain.slot_at(entry.position()).and_then(|slot| slot.parent);
            entry = match loose {
                Some(loose) => loose,
                None => match sources.entry(parent).await {
                    Ok(packed) => packed,
                    Err(_) => break,
                },
            };
        }
        Evidence { mark: entry.mark, ..Evidence::of(chain) }
    }

    /// What the entries that have been `read` show of this confirmed one.
    pub fn among(ledger: LedgerId, mark: Mark, read: &[Arc<Entry>]) -> Evidence {
        let find = |mark| read.iter().find(|entry| entry.mark == mark);
        let ancestors = std::iter::successors(find(mark), |entry| find(entry.parent?));
        Evidence { ledger, mark, last_ids: ancestors.flat_map(|it| it.edits()).flat_map(|it| it.last_ids()).collect() }
    }

    pub fn of_earlier_version(last_ids: LastIds) -> Evidence {
        Evidence { ledger: EARLIER_VERSION, mark: Mark { position: Position::default(), hash: [0; 32] }, last_ids }
    }

    pub fn is_of_earlier_version(&self) -> bool {
        self.ledger == EARLIER_VERSION
    }

    /// Whether the chain is long enough to tell if it keeps this.
    pub fn is_reached_by(&self, chain: &Chain) -> bool {
        self.ledger != chain.state().ledger() || self.mark.position <= chain.position()
    }

    /// Whether the chain has the entry, or else has given the entry up and will never give out its ids. `None` if only the packs
    /// can tell.
    pub fn is_kept_by(&self, chain: &Chain) -> Option<bool> {
        if self.ledger != chain.state().ledger() {
            return Some(chain.state().last_ids().covers(&self.last_ids));
        }
        let restore = chain.state().restores().last().filter(|restore| restore.era > self.mark.position.era);
        if restore.is_some_and(|restore| restore.last_ids.covers(&self.last_ids)) {
            return Some(true);
        }
        chain.has(self.mark)
    }

    /// The same, but it reads the packs if need be.
    pub async fn is_found_kept_by(&self, chain: &Chain, sources: &Sources) -> Result<bool> {
        match self.is_kept_by(chain) {
            Some(is_kept) => Ok(is_kept),
            None => Ok(sources.is_on(chain, self.mark).await?),
        }
    }

    /// What is wrong with a chain that does not keep this.
    pub fn complaint(&self, chain: &Chain) -> String {
        match self.ledger {
            EARLIER_VERSION => {
                "an earlier version's mark or `ledger.redb` shows ids that the ledger lacks. If the ledger has \
                                saved nothing yet, stop the coordinators, delete `chain` in the archive and in each \
                                --data-dir, and run `tutti ledger init` with the --data-dir that has those files"
                    .into()
            }
            ledger if ledger != chain.state().ledger() => {
                "a --mark-file has shown that an earlier ledger gave out ids that this one has not skipped. If that file was \
                 another cluster's, restart its coordinator without that flag, or else delete that file and `has-mark` in its \
                 --data-dir first. If that coordinator's disk is gone, delete the objects in `chain/log/evidence` in the archive \
                 and in each --data-dir"
                    .into()
            }
            _ if chain.label().era > self.mark.position.era => {
                format!("the entry {} shows ids that the last restore has not skipped", self.mark)
            }
            _ => format!("the log no longer has the confirmed entry {}", self.mark),
        }
    }

    /// The name repeats the ledger and the entry, so that a damaged object still shows those.
    pub fn name(&self) -> String {
        let (subject, hash) = (encode(&(self.ledger, self.mark)), digest(&encode(self)));
        format!("{EVIDENCE}{}-{}", hex::encode(subject), hex::encode(&hash[..4]))
    }

    fn of_name(name: &str) -> Option<Evidence> {
        let (ledger, mark) = decode(&hex::decode(name.strip_prefix(EVIDENCE)?.split_once('-')?.0).ok()?)?;
        Some(Evidence { ledger, mark, last_ids: LastIds::default() })
    }
}

/// All the evidence in a copy. Most copies have none.
pub async fn read(store: &dyn Store) -> Result<Vec<Evidence>, Fault> {
    read_among(store, &store.list(EVIDENCE).await?).await
}

/// The evidence among these of a copy's names.
pub async fn read_among(store: &dyn Store, names: &[String]) -> Result<Vec<Evidence>, Fault> {
    let mut all = Vec::new();
    for name in names.iter().filter(|name| name.starts_with(EVIDENCE)) {
        all.extend(match object::get(store, name).await? {
            Stored::Absent => None,
            Stored::Damaged => Evidence::of_name(name),
            Stored::Readable(opened) => decode(&opened.payload),
        });
    }
    Ok(all)
}

/// Writes the evidence to each of the ledger's copies that takes it.
pub async fn spread(copies: &Copies, all: &[Evidence]) {
    let write = |store: Arc<dyn Store>| async move {
        label::get(&*store).await?.of(copies.ledger()?)?;
        for evidence in all {
            ensure(&*store, &evidence.name(), &encode(evidence)).await?;
        }
        Ok::<_, Error>(())
    };
    join_all(copies.stores().into_iter().map(|store| within(PATIENCE, write(store)))).await;
}

/// Deletes this evidence from each of the ledger's copies that answers, and says whether all did.
pub async fn take_back(copies: &Copies, names: &[String]) -> bool {
    let delete = |store: Arc<dyn Store>| async move {
        label::get(&*store).await?.of(copies.ledger()?)?;
        Ok::<_, Error>(store.delete_all(names.to_vec()).await?)
    };
    join_all(copies.stores().into_iter().map(|store| within(PATIENCE, delete(store)))).await.iter().all(Result::is_ok)
}
