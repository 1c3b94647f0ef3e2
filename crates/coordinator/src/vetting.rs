//! Whether a set of keys may prove batches. An earlier release made some keys that setup now refuses.
//!
//! Finding out may take the key store, so it does not hold up the opening of the set. A set that has passed is noted on
//! disk, so that a restart needs no key store for it.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tutti_circuit::Unavailable;
use tutti_keys::{Catalog, KeySet};

use crate::options::Options;

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const VERDICT_WAIT_MAX: Duration = Duration::from_secs(10);

/// One set's vetting, which goes on until it has a verdict or is dropped.
pub(crate) struct Vetting {
    name: String,
    began: Instant,
    verdict: watch::Receiver<Verdict>,
}

#[derive(Clone, PartialEq)]
enum Verdict {
    Pending,
    /// Why the last try could not tell.
    Unknown(String),
    MayProve,
    Unsound(String),
}

impl Vetting {
    pub fn start(options: &Options, name: &str, keys: &KeySet, catalog: Arc<dyn Catalog>) -> std::io::Result<Self> {
        let first = if options.allow_unsound_keys { Verdict::MayProve } else { Verdict::Pending };
        let (sender, verdict) = watch::channel(first);
        // Another release may have more checks.
        let note = format!("vetted-keys/{}-{}", tutti_protocol::RELEASE, keys.manifest.digest());
        let (note, keys) = (options.data_dir.join(note), keys.clone());
        let keep_trying = move || {
            while !sender.is_closed() {
                sender.send_replace(vet(&keys, &*catalog, &note));
                if !matches!(*sender.borrow(), Verdict::Unknown(_)) {
                    return;
                }
                std::thread::sleep(RETRY_PAUSE);
            }
        };
        if !options.allow_unsound_keys {
            std::thread::Builder::new().name("vetting".into()).spawn(keep_trying)?;
        }
        Ok(Vetting { name: name.into(), began: Instant::now(), verdict })
    }

    /// Why the set proves no batch, if so. It is an error if that is not known soon.
    pub async fn flaw(&self) -> anyhow::Result<Option<String>> {
        let mut verdict = self.verdict.clone();
        let _ = tokio::time::timeout(VERDICT_WAIT_MAX, verdict.wait_for(|it| *it != Verdict::Pending)).await;
        let verdict = verdict.borrow().clone();
        match (&verdict, self.describe(&verdict)) {
            (Verdict::Pending | Verdict::Unknown(_), Some(doubt)) => Err(anyhow::Error::msg(doubt)),
            (_, flaw) => Ok(flaw),
        }
    }

    pub fn has_verdict(&self) -> bool {
        matches!(*self.verdict.borrow(), Verdict::MayProve | Verdict::Unsound(_))
    }

    pub fn is_stuck(&self) -> bool {
        self.problem().is_some() && !self.has_verdict()
    }

    /// As [`Vetting::flaw`], with no wait.
    pub fn known_flaw(&self) -> Option<String> {
        let verdict = self.verdict.borrow();
        self.describe(&verdict).filter(|_| matches!(*verdict, Verdict::Unsound(_)))
    }

    /// What keeps the set from proving, in words for the status.
    pub fn problem(&self) -> Option<String> {
        let verdict = self.verdict.borrow();
        self.describe(&verdict).filter(|_| *verdict != Verdict::Pending || self.began.elapsed() > VERDICT_WAIT_MAX)
    }

    fn describe(&self, verdict: &Verdict) -> Option<String> {
        let name = &self.name;
        Some(match verdict {
            Verdict::MayProve => return None,
            Verdict::Pending => format!("the keys `{name}` are still being vetted"),
            Verdict::Unknown(why) => format!("the keys `{name}` prove nothing until they are vetted: {why}"),
            Verdict::Unsound(why) => {
                format!("the keys `{name}` prove nothing, unless every coordinator has --allow-unsound-keys: {why}")
            }
        })
    }
}

/// Blocks.
fn vet(keys: &KeySet, catalog: &dyn Catalog, note: &Path) -> Verdict {
    let has_files = !keys.recipe.assets.hashes().is_empty();
    if has_files && note.exists() {
        return Verdict::MayProve;
    }
    match catalog.vet(keys.manifest.curve, &keys.recipe) {
        Err(error) if error.is::<Unavailable>() => Verdict::Unknown(error.to_string()),
        Err(flaw) => Verdict::Unsound(format!("{flaw:#}")),
        Ok(()) => {
            if let Some(folder) = note.parent().filter(|_| has_files) {
                let _only_saves_reads = fs::create_dir_all(folder).and_then(|()| fs::write(note, ""));
            }
            Verdict::MayProve
        }
    }
}
