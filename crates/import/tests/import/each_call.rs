//! Each single call to the archive fails, hangs or is damaged in turn. The import then either has made the whole ledger, or
//! has made none and can be run again.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::timeout;
use tutti_import::{Summary, find};
use tutti_ledger::admin::{self, Copies, Waiting};
use tutti_store::{Fault, Memory, Store};

use crate::rig::*;

/// On the tests' virtual clock. An import that has not ended by then is killed.
const KILL_TIME: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mishap {
    FailsBefore,
    FailsAfter,
    /// The call hangs, and so does every later one, until the import is killed.
    DiesBefore,
    DiesAfter,
    /// Only this call hangs.
    Hangs,
    Damages,
}

struct Faulty {
    store: Arc<Memory>,
    mishap: Mishap,
    at_call: usize,
    calls: AtomicUsize,
}

impl Faulty {
    /// `call` is told whether to damage the bytes that it carries.
    async fn call<T>(&self, call: impl AsyncFnOnce(bool) -> Result<T, Fault>) -> Result<T, Fault> {
        let number = self.calls.fetch_add(1, SeqCst);
        let is_dead = number > self.at_call && matches!(self.mishap, Mishap::DiesBefore | Mishap::DiesAfter);
        let mishap = if is_dead { Some(Mishap::Hangs) } else { (number == self.at_call).then_some(self.mishap) };
        match mishap {
            None | Some(Mishap::Damages) => return call(mishap.is_some()).await,
            Some(Mishap::FailsAfter | Mishap::DiesAfter) => drop(call(false).await),
            Some(_) => {}
        }
        if !matches!(mishap, Some(Mishap::FailsBefore | Mishap::FailsAfter)) {
            std::future::pending::<()>().await;
        }
        Err(Fault::Down("the test has failed this call".into()))
    }
}

fn carried(bytes: Bytes, is_damaged: bool) -> Bytes {
    if is_damaged { spoiled(&bytes) } else { bytes }
}

#[async_trait]
impl Store for Faulty {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        self.call(async move |is_damaged| self.store.create(name, carried(bytes, is_damaged)).await).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.call(async move |is_damaged| self.store.put(name, carried(bytes, is_damaged)).await).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        self.call(async move |is_damaged| Ok(self.store.get(name).await?.map(|it| carried(it, is_damaged)))).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.call(async move |is_damaged| if is_damaged { Err(Fault::Damaged) } else { self.store.list(prefix).await })
            .await
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.call(async move |_| self.store.delete(name).await).await
    }
}

fn old_archive(fixture: &Fixture) -> BTreeMap<String, Bytes> {
    let name_of = |file: &std::path::Path| file.strip_prefix(fixture.path("archive")).unwrap().display().to_string();
    fixture.files("archive/").iter().map(|file| (name_of(file), fs::read(file).unwrap().into())).collect()
}

/// These packs are so small that a fixture fills several.
fn in_packs(archive: Arc<dyn Store>) -> Copies {
    Copies::new(archive).with_pack_entries(1)
}

async fn import_in_packs(fixture: &Fixture, archive: Arc<dyn Store>) -> tutti_import::Result<Summary> {
    let source = find(fixture.places(archive.clone(), &[""; 0])).await?.expect("there is an old ledger");
    source.import(&in_packs(archive), 1, None).await
}

/// `leftovers` are in the archive from the start.
async fn at_each_call(fixture: &Fixture, mishap: Mishap, leftovers: BTreeMap<String, Bytes>) {
    let old = old_archive(fixture);
    for at_call in 0.. {
        let store = Arc::new(Memory::default());
        store.replace(old.clone().into_iter().chain(leftovers.clone()).collect());
        let faulty = Arc::new(Faulty { store: store.clone(), mishap, at_call, calls: AtomicUsize::new(0) });
        let ended = timeout(KILL_TIME, import_in_packs(fixture, faulty.clone())).await;
        let context = format!("{mishap:?} at call {at_call}: {ended:?}");
        if !matches!(admin::label(&*store).await, Ok(Some(_))) {
            assert!(!matches!(ended, Ok(Ok(_))), "{context}");
            let again = import_in_packs(fixture, store.clone()).await;
            again.unwrap_or_else(|error| panic!("{context}, and then: {error}"));
        }
        let status = admin::status(&in_packs(store.clone())).await.unwrap();
        let view = status.view.unwrap_or_else(|| panic!("{context}, and then: {:?}", status.problem));
        fixture.assert_whole(&view).await;
        assert!(
            store.snapshot().into_iter().filter(|(name, _)| !name.starts_with("chain/")).eq(old.clone()),
            "{context}"
        );
        if faulty.calls.load(SeqCst) <= at_call {
            assert!(store.list("chain/packs/").await.unwrap().len() > 3);
            return assert!(at_call > 30 && matches!(ended, Ok(Ok(_))), "{context}");
        }
    }
}

async fn in_a_new_archive(mishap: Mishap) {
    at_each_call(&Fixture::of("replicated-archived"), mishap, BTreeMap::new()).await;
}

#[tokio::test(start_paused = true)]
async fn each_call_fails() {
    in_a_new_archive(Mishap::FailsBefore).await;
    in_a_new_archive(Mishap::FailsAfter).await;
}

#[tokio::test(start_paused = true)]
async fn the_import_is_killed_at_each_call() {
    in_a_new_archive(Mishap::DiesBefore).await;
    in_a_new_archive(Mishap::DiesAfter).await;
}

#[tokio::test(start_paused = true)]
async fn each_call_hangs() {
    in_a_new_archive(Mishap::Hangs).await;
}

#[tokio::test(start_paused = true)]
async fn each_call_is_damaged() {
    in_a_new_archive(Mishap::Damages).await;
}

#[tokio::test(start_paused = true)]
async fn nothing_is_left_of_another_import_that_got_no_label() {
    let (other, store) = (Fixture::of("restored"), Arc::new(Memory::default()));
    import(other.places(store.clone(), &["archive"]), restoring(9, 200, Some(Waiting::Prove))).await.unwrap();
    let mut leftovers = store.snapshot();
    leftovers.remove("chain/label").unwrap();
    at_each_call(&Fixture::of("replicated-archived"), Mishap::DiesAfter, leftovers).await;
}
