//! Calls whose answers are checked against the committed entries, and what must hold once the faults end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tutti_members::Client;
use tutti_members::parts::{Blob, Catalogue, Change, Entry, Line, Value, changes_of};
use tutti_store::{BODIES, Fault, Store};

use super::disk::{BODY_MARK, Drive, Health};
use super::world::*;

/// Few, so that calls meet. The first are inline.
pub const NAMES: [&str; 8] = [
    "chain/label",
    "chain/log/0/0",
    "chain/log/0/1",
    "chain/bodies/1-1/0",
    "chain/bodies/1-1/1",
    "chain/packs/0/0",
    "chain/packs/0/1",
    "chain/packs/0/2",
];

#[derive(Clone, Copy)]
pub enum Call {
    Create,
    Put,
    Get,
    Delete,
    List,
    /// The calls that may share an entry.
    DeleteAll,
    StageAndCommit,
}

/// The result of the committed entries: the members' own, and that of a plain map which has no shelf.
#[derive(Clone, Default)]
pub struct State {
    pub catalogue: Catalogue,
    names: BTreeMap<Arc<str>, (Value, u64)>,
    /// The moments between the changes of the last entry.
    within: Vec<State>,
}

impl State {
    pub fn apply(&mut self, entry: &Entry) {
        self.within.clear();
        for (k, (change, answer)) in changes_of(entry).iter().zip(self.catalogue.apply(entry)).enumerate() {
            self.within.extend((k > 0).then(|| State { names: self.names.clone(), ..State::default() }));
            match (change, answer) {
                (Change::Write(name, value, writer, _), Some(has_written)) => {
                    if writer.replaces || !self.names.contains_key(name) {
                        self.names.insert(name.clone(), (value.clone(), writer.call));
                    }
                    assert_eq!(has_written, self.names[name].1 == writer.call, "a write got the wrong answer");
                }
                (Change::Delete(name, _), Some(_)) => drop(self.names.remove(name)),
                _ => {}
            }
        }
    }

    pub fn get(&self, name: &str) -> Option<Value> {
        self.names.get(name).map(|(value, _)| value.clone())
    }

    pub fn names(&self) -> Vec<&str> {
        self.names.keys().map(|name| &**name).filter(|&name| name != "identity").collect()
    }

    pub fn blobs(&self) -> BTreeSet<Blob> {
        self.names
            .values()
            .filter_map(|(value, _)| if let Value::Blob(it) = value { Some(*it) } else { None })
            .collect()
    }
}

/// The pages and objects below a root, if this disk has a sound copy of each page.
pub fn lines_below(drive: &Drive, root: &Option<Line>) -> Option<Vec<Line>> {
    let (mut lines, mut next) = (Vec::from_iter(root.clone()), 0);
    while let Some(line) = lines.get(next) {
        if line.height > 0 {
            lines.extend(postcard::from_bytes::<Vec<Line>>(drive.shelved(&line.blob)?).unwrap());
        }
        next += 1;
    }
    Some(lines)
}

/// The same, if it has each object too.
pub fn shelved(drive: &Drive, root: &Option<Line>) -> Option<Vec<Line>> {
    lines_below(drive, root).filter(|lines| lines.iter().all(|line| drive.shelved(&line.blob).is_some()))
}

/// A copy with a bad bit stays for as long as its blob does.
fn is_a_copy(bytes: &[u8], blob: &Blob) -> bool {
    let with_flip = |bit: usize| {
        let mut bytes = bytes.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    };
    blob.matches(bytes) || (0..bytes.len() * 8).any(|bit| blob.matches(&with_flip(bit)))
}

pub fn bytes_for(name: &str) -> Bytes {
    let number = fastrand::u64(..);
    let body = || [BODY_MARK, format!("{number:020}").as_bytes()].concat().into();
    if name.starts_with(BODIES) { body() } else { number.to_string().into() }
}

fn holds(state: &State, name: &str, bytes: Option<&Bytes>) -> bool {
    match (state.get(name), bytes) {
        (Some(Value::Inline(held)), Some(bytes)) => held == bytes,
        (Some(Value::Blob(blob)), Some(bytes)) => blob.matches(bytes),
        (held, bytes) => held.is_none() && bytes.is_none(),
    }
}

pub fn latest() -> State {
    world(|w| w.history.last().unwrap().clone())
}

/// Makes a call. Its answer must fit some moment between its start and its end. False if it got no answer.
pub async fn call(client: &Client, call: Call, name: &str) -> bool {
    let began = world(|w| w.history.len() - 1);
    let at_some_moment = |fits: &dyn Fn(&State) -> bool| {
        world(|w| {
            let later = w.history[began + 1..].iter();
            fits(&w.history[began]) || later.flat_map(|state| state.within.iter().chain([state])).any(fits)
        })
    };
    let was = |bytes: Option<&Bytes>| at_some_moment(&|state| holds(state, name, bytes));
    let bytes = bytes_for(name);
    let fits = match call {
        Call::Create => client.create(name, bytes.clone()).await.map(|has_won| match has_won {
            true => was(Some(&bytes)),
            false => at_some_moment(&|it| it.get(name).is_some() && !holds(it, name, Some(&bytes))),
        }),
        Call::Put => client.put(name, bytes.clone()).await.map(|()| was(Some(&bytes))),
        Call::Get => client.get(name).await.map(|found| was(found.as_ref())),
        Call::Delete => client.delete(name).await.map(|()| was(None)),
        Call::List => client.list("chain/").await.map(|names| at_some_moment(&|it| it.names() == names)),
        Call::DeleteAll => client.delete_all(vec![name.into()]).await.map(|()| was(None)),
        Call::StageAndCommit => {
            let committed = async {
                client.stage(name, bytes.clone()).await?;
                sleep_ms(fastrand::u64(..50)).await;
                client.commit("", vec![name.into()], Vec::new()).await
            };
            committed.await.map(|it| at_some_moment(&|state| state.get(name).is_none() == (it.lacking == [name])))
        }
    };
    require(fits != Ok(false), "an answer fits no moment of its call");
    require(fits != Err(Fault::Damaged), "an object was lost");
    count(if fits.is_ok() { "calls answered" } else { "calls unanswered" });
    fits.is_ok()
}

pub async fn call_until_answered(client: &Client, kind: Call, name: &str) {
    until("a call is answered", async || call(client, kind, name).await).await;
}

/// A member that takes part has every blob that it has applied, and that is still wanted.
pub fn require_blobs_on_running_members() {
    for number in members().filter(|&number| has_passed_check(number)) {
        let (own, latest) = (node(number).unwrap().catalogue().unwrap(), latest());
        let has_all =
            machine(number, |it| own.blobs().intersection(&latest.blobs()).all(|blob| it.drive.has_sound(blob)));
        require(has_all, "a running member lacks a blob");
    }
}

/// Ends the faults. Every member must then work, and keep the catalogue's blobs and no others.
pub async fn heal() {
    world(|w| {
        (w.loss, w.held, w.filter) = (0.0, [].into(), None);
        for machine in &mut w.machines {
            (machine.health, machine.is_cut_off, machine.slow_ms) = (Health::Well, false, 0);
        }
    });
    members().for_each(start);
    let client = client();
    for name in NAMES {
        call_until_answered(&client, Call::Get, name).await;
    }
    // A member that cannot read its journal waits until the others have begun a ledger.
    if latest().get("identity").is_none() {
        call_until_answered(&client, Call::Put, NAMES[0]).await;
    }
    until("all members agree, and have swept", async || {
        call(&client, Call::Put, "chain/eras/1").await;
        sleep_ms(250).await;
        require_blobs_on_running_members();
        let latest = latest();
        let (recent, root) = (latest.catalogue.blobs(), latest.catalogue.shelf());
        let is_tidy = |drive: &Drive| {
            drive.blobs().iter().all(|blob| recent.contains(blob))
                && drive.bodies().all(|body| recent.iter().any(|blob| is_a_copy(body, blob)))
                && lines_below(drive, root).is_some()
                && latest.blobs().iter().all(|blob| drive.has_sound(blob))
        };
        let is_tidy = |number| machine(number, |it| is_tidy(&it.drive));
        let agrees =
            |number| has_passed_check(number) && node(number).unwrap().catalogue().unwrap() == latest.catalogue;
        world(|w| w.failure.is_some()) || members().all(|number| agrees(number) && is_tidy(number))
    })
    .await;
}
