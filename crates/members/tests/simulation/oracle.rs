//! Calls whose answers are checked against the committed entries, and what must hold once the faults end.

use bytes::Bytes;
use tutti_members::Client;
use tutti_members::parts::{Catalogue, Value};
use tutti_store::{Fault, Store};

use super::disk::Health;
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
}

fn holds(catalogue: &Catalogue, name: &str, bytes: Option<&Bytes>) -> bool {
    match (catalogue.get(name), bytes) {
        (Some(Value::Inline(held)), Some(bytes)) => held == bytes,
        (Some(Value::Blob(blob)), Some(bytes)) => blob.matches(bytes),
        (held, bytes) => held.is_none() && bytes.is_none(),
    }
}

pub fn latest() -> Catalogue {
    world(|w| w.history.last().unwrap().clone())
}

/// Makes a call. Its answer must fit some moment between its start and its end. False if it got no answer.
pub async fn call(client: &Client, call: Call, name: &str) -> bool {
    let began = world(|w| w.history.len() - 1);
    let at_some_moment = |fits: &dyn Fn(&Catalogue) -> bool| world(|w| w.history[began..].iter().any(fits));
    let was = |bytes: Option<&Bytes>| at_some_moment(&|catalogue| holds(catalogue, name, bytes));
    let bytes = Bytes::from(fastrand::u64(..).to_string());
    let fits = match call {
        Call::Create => client.create(name, bytes.clone()).await.map(|has_won| match has_won {
            true => was(Some(&bytes)),
            false => at_some_moment(&|it| it.get(name).is_some() && !holds(it, name, Some(&bytes))),
        }),
        Call::Put => client.put(name, bytes.clone()).await.map(|()| was(Some(&bytes))),
        Call::Get => client.get(name).await.map(|found| was(found.as_ref())),
        Call::Delete => client.delete(name).await.map(|()| was(None)),
        Call::List => client.list("chain/").await.map(|names| {
            at_some_moment(&|it| NAMES.iter().all(|&name| it.get(name).is_some() == names.contains(&name.into())))
        }),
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
            machine(number, |it| own.blobs().intersection(latest.blobs()).all(|blob| it.drive.has_sound(blob)));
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
        let is_tidy = |number| machine(number, |it| it.drive.blobs().iter().all(|blob| latest.blobs().contains(blob)));
        let agrees = |number| has_passed_check(number) && node(number).unwrap().catalogue().unwrap() == latest;
        world(|w| w.failure.is_some()) || members().all(|number| agrees(number) && is_tidy(number))
    })
    .await;
}
