//! The calls that a mirror answers, and a caller's link to one mirror.

use std::slice;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_records::LedgerId;
use tutti_store::{Committed, Endpoint, Fault, Lane, Page, Store};

use crate::heartbeat::{Heartbeat, Known};
use crate::label::Label;
use crate::layout::Position;
use crate::object::{decode, encode};
use crate::waiting::within;

/// A mirror refuses a call that is meant for another number or another ledger. Without a ledger, a call may only read.
#[derive(Serialize, Deserialize)]
pub struct Addressed {
    pub to: u8,
    pub ledger: Option<LedgerId>,
    pub call: Call,
}

#[derive(Serialize, Deserialize)]
pub enum Call {
    /// A run of entries, oldest first, the parent of the first, and the mirror's life from before the archive showed the last.
    Append {
        parent: Option<Bytes>,
        entries: Vec<Bytes>,
        life: Option<Life>,
    },
    Head,
    Beat(Box<Heartbeat>),
    Create(String, Bytes),
    Put(String, Bytes),
    Get(String),
    List(String),
    Delete(String),
    Relay(Vec<Bytes>),
    ListPage {
        prefix: String,
        after: String,
        last: Option<String>,
        names_max: usize,
    },
    HasEach(Vec<String>),
    Stage(String, Bytes),
    Commit {
        folder: String,
        staged: Vec<String>,
        last: Vec<(String, Bytes)>,
    },
}

impl Call {
    /// The objects and the folders that the call names.
    pub fn names(&self) -> &[String] {
        match self {
            Call::Create(name, _) | Call::Put(name, _) | Call::Get(name) | Call::Delete(name) => slice::from_ref(name),
            Call::List(prefix) | Call::ListPage { prefix, .. } => slice::from_ref(prefix),
            Call::HasEach(names) => names,
            Call::Stage(name, _) | Call::Commit { folder: name, .. } => slice::from_ref(name),
            Call::Append { .. } | Call::Head | Call::Beat(_) | Call::Relay(_) => &[],
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Appended(Appended),
    Head(Head),
    Known(Known),
    Created(bool),
    Done,
    Object(Option<Bytes>),
    Names(Vec<String>),
    Has(Vec<bool>),
    Committed(Committed),
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Appended {
    /// The mirror has the entries, and their ancestors.
    Yes,
    LacksParent,
    /// The mirror knows a later era, or has a rival.
    Refused,
    /// The mirror has this life, and the call named another.
    Lives(Life),
}

/// Names a stretch of time in which a mirror has forgotten nothing.
pub type Life = [u8; 8];

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Head {
    pub label: Option<Label>,
    /// The highest era that its label, markers and entries name.
    pub era: u64,
    pub last: Option<Position>,
    /// False for the first seconds after a start, unless it has caught up since: its disk may be an old one.
    pub is_settled: bool,
    /// Whether its disk hangs, or failed its last write.
    pub is_failing: bool,
    /// Whether it only stands in for a mirror that is lost.
    pub is_stand_in: bool,
    /// During an upgrade, another coordinator's answer may end before this.
    #[serde(deserialize_with = "if_sent")]
    pub life: Option<Life>,
}

fn if_sent<'a, D: serde::Deserializer<'a>>(from: D) -> Result<Option<Life>, D::Error> {
    Ok(Option::deserialize(from).unwrap_or_default())
}

impl Head {
    /// The latest position that the mirror shows to be in use.
    pub fn latest(&self) -> Position {
        self.last.unwrap_or_default().max(Position::start_of(self.era))
    }
}

/// A mirror, in this process or behind an [`Endpoint`].
#[async_trait]
pub trait Answers: Send + Sync {
    async fn answer(&self, call: Addressed) -> Result<Answer, Fault>;
}

/// Carries calls as bytes, in either direction.
pub struct Encoded<T>(pub T);

#[async_trait]
impl Answers for Encoded<Arc<dyn Endpoint>> {
    async fn answer(&self, call: Addressed) -> Result<Answer, Fault> {
        let answer = match call.call {
            Call::Append { .. } | Call::Head | Call::Beat(_) => self.0.call_in(Lane::Urgent, encode(&call)),
            Call::Relay(_) => self.0.call_in(Lane::Bulk, encode(&call)),
            _ => self.0.call(encode(&call)),
        };
        decode(&answer.await?).unwrap_or_else(|| Err(garbled()))
    }
}

#[async_trait]
impl Endpoint for Encoded<Arc<dyn Answers>> {
    async fn call(&self, request: Bytes) -> Result<Bytes, Fault> {
        Ok(encode(&self.0.answer(decode(&request).ok_or_else(garbled)?).await))
    }
}

fn garbled() -> Fault {
    Fault::Down("it is no mirror, or runs another version of Tutti".into())
}

#[derive(Clone)]
pub struct MirrorLink {
    pub number: u8,
    pub ledger: Arc<OnceLock<LedgerId>>,
    pub mirror: Arc<dyn Answers>,
}

impl MirrorLink {
    async fn ask(&self, call: Call) -> Result<Answer, Fault> {
        self.mirror.answer(Addressed { to: self.number, ledger: self.ledger.get().copied(), call }).await
    }

    pub async fn append(
        &self,
        parent: Option<Bytes>,
        entries: Vec<Bytes>,
        life: Option<Life>,
    ) -> Result<Appended, Fault> {
        let answer = self.ask(Call::Append { parent, entries, life }).await?;
        if let Answer::Appended(appended) = answer { Ok(appended) } else { Err(garbled()) }
    }

    pub async fn head(&self) -> Result<Head, Fault> {
        if let Answer::Head(head) = self.ask(Call::Head).await? { Ok(head) } else { Err(garbled()) }
    }

    pub async fn beat(&self, beat: Heartbeat) -> Result<Known, Fault> {
        if let Answer::Known(known) = self.ask(Call::Beat(beat.into())).await? { Ok(known) } else { Err(garbled()) }
    }

    pub async fn relay(&self, messages: Vec<Bytes>) -> Result<(), Fault> {
        self.ask(Call::Relay(messages)).await.map(drop)
    }

    pub fn store(&self) -> Arc<dyn Store> {
        Arc::new(self.clone())
    }
}

#[async_trait]
impl Store for MirrorLink {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        let answer = self.ask(Call::Create(name.into(), bytes)).await?;
        if let Answer::Created(is_new) = answer { Ok(is_new) } else { Err(garbled()) }
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.ask(Call::Put(name.into(), bytes)).await.map(drop)
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        if let Answer::Object(object) = self.ask(Call::Get(name.into())).await? { Ok(object) } else { Err(garbled()) }
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        if let Answer::Names(names) = self.ask(Call::List(prefix.into())).await? { Ok(names) } else { Err(garbled()) }
    }

    /// During an upgrade, a mirror may know neither this call nor the next. It lists everything instead.
    async fn list_page(&self, page: Page<'_>, silence_max: Duration) -> Result<Vec<String>, Fault> {
        let (after, last, names_max) = (page.after.into(), page.last.map(String::from), page.names_max);
        let call = Call::ListPage { prefix: page.prefix.into(), after, last, names_max };
        let names = match within(silence_max, self.ask(call)).await {
            Ok(Answer::Names(names)) => names,
            Err(fault) if fault != garbled() => return Err(fault),
            _ => self.list_within(page.prefix, silence_max).await?,
        };
        Ok(names.into_iter().filter(|name| page.spans(name)).take(names_max).collect())
    }

    async fn has_each(&self, names: &[String], silence_max: Duration) -> Result<Vec<bool>, Fault> {
        let Some(page) = Page::around(names) else { return Ok(Vec::new()) };
        let listed = match within(silence_max, self.ask(Call::HasEach(names.to_vec()))).await {
            Ok(Answer::Has(has)) if has.len() == names.len() => return Ok(has),
            Err(fault) if fault != garbled() => return Err(fault),
            _ => self.list_page(page, silence_max).await?,
        };
        Ok(names.iter().map(|name| listed.binary_search(name).is_ok()).collect())
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.ask(Call::Delete(name.into())).await.map(drop)
    }

    // During an upgrade, another coordinator may know neither of these calls.
    async fn stage(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        match self.ask(Call::Stage(name.into(), bytes.clone())).await {
            Ok(Answer::Created(is_new)) => Ok(is_new),
            Err(fault) if fault != garbled() => Err(fault),
            _ => self.create(name, bytes).await,
        }
    }

    async fn commit(&self, folder: &str, staged: Vec<String>, last: Vec<(String, Bytes)>) -> Result<Committed, Fault> {
        match self.ask(Call::Commit { folder: folder.into(), staged: staged.clone(), last: last.clone() }).await {
            Ok(Answer::Committed(committed)) => Ok(committed),
            Err(fault) if fault != garbled() => Err(fault),
            _ => tutti_store::commit_by_creates(self, folder, staged, last).await,
        }
    }
}
