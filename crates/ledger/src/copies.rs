//! The archive and the mirrors, as one coordinator or one command reaches them.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use parking_lot::Mutex;
use tutti_records::LedgerId;
use tutti_store::{Endpoint, Fault, Store};

use crate::calls::{Addressed, Answer, Answers, Appended, Call, Encoded, Head, MirrorLink};
use crate::error::{Error, Result};
use crate::label::{self, Label};
use crate::layout::{MIRROR_NUMBER, PACK_ENTRIES};
use crate::mirror::Mirror;
use crate::object::{self, decode};
use crate::quorum::{MIRRORS_MAX, MirrorSet};
use crate::sources::Sources;
use crate::waiting::{PATIENCE, within};

pub const ARCHIVE: &str = "the archive";

/// How long a command waits to hear whether a mirror is there.
pub const ROLL_CALL_PATIENCE: Duration = Duration::from_secs(3);

/// A ledger's archive, and those of its mirrors that can be reached.
#[derive(Clone)]
pub struct Copies {
    pub(crate) archive: Arc<dyn Store>,
    pub(crate) mirrors: Vec<MirrorLink>,
    /// Set once the ledger is known. No mirror takes a write before then.
    pub(crate) ledger: Arc<OnceLock<LedgerId>>,
    pub(crate) pack_entries: u64,
    pub(crate) cache: Option<PathBuf>,
    pub(crate) has_lost_mirrors: bool,
    /// The mirrors whose last answer to a new ledger's first bid showed another ledger.
    pub(crate) strangers: Arc<Mutex<BTreeSet<u8>>>,
}

impl Copies {
    /// The archive alone.
    pub fn new(archive: Arc<dyn Store>) -> Copies {
        let (mirrors, ledger, strangers) = Default::default();
        Copies { archive, mirrors, ledger, pack_entries: PACK_ENTRIES, cache: None, has_lost_mirrors: false, strangers }
    }

    /// Adds the mirror of a running coordinator.
    pub fn with_mirror(self, number: u8, mirror: Arc<dyn Endpoint>) -> Copies {
        self.with_answers(number, Arc::new(Encoded(mirror)))
    }

    /// Adds the disk of a stopped coordinator. A disk that has no number yet gets the first free one.
    pub async fn with_stopped(self, disk: Arc<dyn Store>) -> Result<Copies> {
        let stored = within(PATIENCE, object::get(&*disk, MIRROR_NUMBER)).await?.readable();
        let free = || (0..MIRRORS_MAX).find(|&number| !self.numbers().has(number));
        let number = stored.and_then(|opened| decode(&opened.payload)).or_else(free);
        let number = number.ok_or_else(|| Error::Refused(format!("a ledger has at most {MIRRORS_MAX} mirrors")))?;
        if self.numbers().has(number) {
            return Err(Error::Refused(format!(
                "two of the disks are {}'s. Give each coordinator's --data-dir once, in their order. A restore takes any \
                 other disk as --from",
                mirror_name(number)
            )));
        }
        let mirror = Mirror::new(number, disk, self.pack_entries);
        mirror.settle();
        Ok(self.with_answers(number, mirror))
    }

    /// Counts each mirror that does not answer as emptied. The ledger then relies on the archive for what those mirrors held.
    pub fn with_lost_mirrors(self) -> Copies {
        Copies { has_lost_mirrors: true, ..self }
    }

    /// For tests, which give every coordinator and command the same number. Call it before [`Copies::with_stopped`].
    pub fn with_pack_entries(self, pack_entries: u64) -> Copies {
        Copies { pack_entries, ..self }
    }

    /// Has an import keep the cache of the view that it compares in this new file, and not in memory.
    pub fn with_cache(self, file: PathBuf) -> Copies {
        Copies { cache: Some(file), ..self }
    }

    pub(crate) fn with_answers(mut self, number: u8, mirror: Arc<dyn Answers>) -> Copies {
        self.mirrors.retain(|link| link.number != number);
        self.mirrors.push(MirrorLink { number, ledger: self.ledger.clone(), mirror });
        self.mirrors.sort_by_key(|link| link.number);
        self
    }

    pub(crate) fn numbers(&self) -> MirrorSet {
        self.mirrors.iter().map(|link| link.number).collect()
    }

    pub(crate) fn only(&self, mirrors: MirrorSet) -> Copies {
        let mirrors = self.mirrors.iter().filter(|link| mirrors.has(link.number)).cloned().collect();
        Copies { mirrors, ..self.clone() }
    }

    /// The mirrors, and then the archive.
    pub(crate) fn stores(&self) -> Vec<Arc<dyn Store>> {
        self.mirrors.iter().map(MirrorLink::store).chain([self.archive.clone()]).collect()
    }

    pub(crate) fn sources(&self) -> Arc<Sources> {
        Sources::new(self.stores(), self.pack_entries)
    }

    pub(crate) fn ledger(&self) -> Result<LedgerId> {
        self.ledger.get().copied().ok_or_else(|| Error::Unavailable(label::NO_LABEL.into()).of(ARCHIVE))
    }

    /// The same copies, for a command that has found out whose they are.
    pub(crate) fn of_ledger(&self, ledger: LedgerId) -> Copies {
        let ledger = Arc::new(OnceLock::from(ledger));
        let mirrors = self.mirrors.iter().map(|link| MirrorLink { ledger: ledger.clone(), ..link.clone() }).collect();
        Copies { mirrors, ledger, ..self.clone() }
    }

    /// What each mirror says of itself.
    pub(crate) async fn roll_call(&self) -> Vec<(u8, Result<Head, Fault>)> {
        join_all(self.mirrors.iter().map(|link| async { (link.number, within(ROLL_CALL_PATIENCE, link.head()).await) }))
            .await
    }

    /// Fails unless each of these mirrors has answered the roll call, or the operator has called the silent ones lost.
    pub(crate) fn require(&self, mirrors: MirrorSet, heads: &[(u8, Result<Head, Fault>)]) -> Result<()> {
        let why_not = |number| match heads.iter().find(|(it, _)| *it == number) {
            Some((_, head)) => head.as_ref().err().map(|fault| format!("{}: {fault}", mirror_name(number))),
            None => Some(format!("{} is not named", mirror_name(number))),
        };
        let reasons = Vec::from_iter((0..MIRRORS_MAX).filter(|&number| mirrors.has(number)).filter_map(why_not));
        if reasons.is_empty() || self.has_lost_mirrors {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "a mirror that has not been read may hold what the other copies have lost ({}). Start its coordinator, or name \
             every stopped one's --data-dir. Give --lost only if its disk is gone for good",
            reasons.join("; ")
        )))
    }

    /// The mirrors that answer, with a stand-in for each other one if the lost mirrors count as emptied.
    pub(crate) async fn answering(&self, label: Label) -> Copies {
        let heads = self.roll_call().await;
        let answering = MirrorSet::from_iter(heads.iter().filter(|(_, head)| head.is_ok()).map(|&(number, _)| number));
        self.only(answering).with_stand_ins(label)
    }

    pub(crate) fn with_stand_ins(self, label: Label) -> Copies {
        let lost = (0..MIRRORS_MAX).filter(|&number| self.has_lost_mirrors && !self.numbers().has(number));
        lost.fold(self.clone(), |copies, number| copies.with_answers(number, Arc::new(Emptied(label))))
    }
}

/// A mirror that takes everything, and forgets it at once.
struct Emptied(Label);

#[async_trait]
impl Answers for Emptied {
    async fn answer(&self, Addressed { call, .. }: Addressed) -> Result<Answer, Fault> {
        let (label, era) = (Some(self.0), self.0.era);
        Ok(match call {
            Call::Head => Answer::Head(Head { label, era, is_settled: true, is_stand_in: true, ..Head::default() }),
            Call::Append { .. } => Answer::Appended(Appended::Yes),
            Call::Create(..) | Call::Stage(..) => Answer::Created(true),
            Call::Commit { .. } => Answer::Committed(Default::default()),
            Call::Get(_) => Answer::Object(None),
            Call::List(_) | Call::ListPage { .. } => Answer::Names(Vec::new()),
            Call::HasEach(names) => Answer::Has(vec![false; names.len()]),
            Call::Beat(_) | Call::Put(..) | Call::Delete(_) | Call::Relay(_) => Answer::Done,
        })
    }
}

pub fn mirror_name(number: u8) -> String {
    format!("mirror {number}")
}
