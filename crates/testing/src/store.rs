//! The one suite that every [`Store`] passes.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tutti_store::{Page, Store, race};

/// Panics unless `store`, which must be empty, keeps the trait's promises. It leaves the store empty.
pub async fn check(store: &dyn Store) {
    assert_eq!(store.list("").await.unwrap(), [""; 0]);
    a_name_is_created_once_and_is_free_again_when_deleted(store).await;
    objects_of_any_size_read_back(store).await;
    lists_have_whole_names_at_any_depth_in_order(store).await;
    pages_and_look_ups_agree_with_the_listing(store).await;
    one_of_many_creates_wins(store).await;
    writes_outlast_their_neighbours_deletes(store).await;
    a_commit_keeps_the_staged_parts_and_names_those_that_are_lacking(store).await;
    race(store).await.unwrap();
    assert_eq!(store.list("").await.unwrap(), [""; 0]);
}

async fn a_name_is_created_once_and_is_free_again_when_deleted(store: &dyn Store) {
    for name in ["top", "chain/label", "chain/log/0/0", "chain/bodies/1-1/seal"] {
        assert_eq!(store.get(name).await, Ok(None));
        store.delete(name).await.unwrap();
        assert_eq!(store.create(name, "first".into()).await, Ok(true));
        assert_eq!(store.create(name, "first".into()).await, Ok(false));
        assert_eq!(store.create(name, "second".into()).await, Ok(false));
        assert_eq!(store.get(name).await, Ok(Some("first".into())));
        store.put(name, "third".into()).await.unwrap();
        assert_eq!(store.get(name).await, Ok(Some("third".into())));
        store.delete(name).await.unwrap();
        assert_eq!(store.get(name).await, Ok(None));
        assert_eq!(store.create(name, "fourth".into()).await, Ok(true));
        store.delete(name).await.unwrap();
    }
}

async fn objects_of_any_size_read_back(store: &dyn Store) {
    for length in [0, 1, 1 << 20, (9 << 20) + 1] {
        let bytes = Bytes::from_iter((0..length).map(|at: u32| (at % 251) as u8));
        store.put("chain/packs/0/0.entries", bytes.clone()).await.unwrap();
        assert!(store.get("chain/packs/0/0.entries").await == Ok(Some(bytes)), "{length}");
        assert_eq!(store.create("chain/packs/0/0.entries", Bytes::new()).await, Ok(false));
        store.delete("chain/packs/0/0.entries").await.unwrap();
    }
}

async fn lists_have_whole_names_at_any_depth_in_order(store: &dyn Store) {
    let names = ["chain/log-book", "chain/log/1/10", "chain/log/1/9", "chain/log/10/0", "chain/logs/0", "old/log/1"];
    for name in names.iter().rev() {
        store.put(name, Bytes::new()).await.unwrap();
    }
    assert_eq!(store.list("").await.unwrap(), names);
    assert_eq!(store.list("chain/").await.unwrap(), names[..5]);
    assert_eq!(store.list("chain/log/").await.unwrap(), names[1..4]);
    assert_eq!(store.list("chain/log/1/").await.unwrap(), names[1..3]);
    assert_eq!(store.list("chain/log/2/").await.unwrap(), [""; 0]);
    for name in names {
        store.delete(name).await.unwrap();
    }
}

async fn pages_and_look_ups_agree_with_the_listing(store: &dyn Store) {
    let all = Vec::from_iter((0..120).map(|number| format!("chain/packs/{}/{number:03}.index", number / 100)));
    let taken = Vec::from_iter(all.iter().step_by(2).cloned());
    for name in taken.iter().map(String::as_str).chain(["chain/label", "chain/set-aside/1"]) {
        store.put(name, Bytes::new()).await.unwrap();
    }
    let page = async |after, last, names_max| {
        store.list_page(Page { prefix: "chain/packs/", after, last, names_max }, Duration::MAX).await.unwrap()
    };
    assert_eq!(page("", None, 40).await, taken[..40]);
    assert_eq!(page("chain/label", None, 1).await, taken[..1]);
    assert_eq!(page(&taken[3], Some(&taken[55]), 99).await, taken[4..=55]);
    assert_eq!(page("chain/packs/0/z", None, 99).await, taken[50..]);
    assert_eq!(page(&taken[59], None, 99).await, [""; 0]);
    for some in [0..0, 0..1, 1..2, 2..90, 95..120] {
        let has = store.has_each(&all[some.clone()], Duration::MAX).await.unwrap();
        assert_eq!(has, Vec::from_iter(some.map(|number| number % 2 == 0)));
    }
    for name in store.list("").await.unwrap() {
        store.delete(&name).await.unwrap();
    }
}

async fn one_of_many_creates_wins(store: &dyn Store) {
    let contest = async |era| {
        let name = format!("chain/log/{era}/0");
        let answers = join_all((0..8).map(|rival| store.create(&name, vec![rival; 5000].into()))).await;
        let winners = Vec::from_iter((0..8).filter(|&rival| answers[usize::from(rival)].clone().unwrap()));
        assert_eq!(winners.len(), 1);
        assert!(store.get(&name).await == Ok(Some(vec![winners[0]; 5000].into())));
        store.delete(&name).await.unwrap();
    };
    join_all((0..20).map(contest)).await;
}

/// A store that has folders removes the empty ones.
async fn writes_outlast_their_neighbours_deletes(store: &dyn Store) {
    let writer = async |number| {
        for round in 0..25 {
            let name = format!("chain/bodies/1-1/{number}-{round}");
            assert_eq!(store.create(&name, "chunk".into()).await, Ok(true));
            assert!(store.list("chain/bodies/").await.unwrap().contains(&name));
            store.delete(&name).await.unwrap();
        }
    };
    join_all((0..3).map(writer)).await;
}

async fn a_commit_keeps_the_staged_parts_and_names_those_that_are_lacking(store: &dyn Store) {
    for (folder, staged) in [("chain/bodies/1-2/", 0), ("chain/bodies/1-3/", 3)] {
        let names = Vec::from_iter((0..staged + 2).map(|part| format!("{folder}{part}")));
        let object = |name: &String| Bytes::from(name.repeat(1000));
        join_all(names[..staged].iter().map(async |name| store.stage(name, object(name)).await.unwrap())).await;
        let last = Vec::from_iter(names[staged..].iter().map(|name| (name.clone(), object(name))));
        let committed = store.commit(folder, names[..staged].into(), last.clone()).await.unwrap();
        assert_eq!((committed.are_new, committed.lacking), (vec![true; 2], Vec::new()));

        let forgotten = vec![format!("{folder}forgotten")];
        let repeated = store.commit(folder, [&names[..staged], &forgotten].concat(), last).await.unwrap();
        assert_eq!((repeated.are_new, repeated.lacking), (vec![false; 2], forgotten));
        assert_eq!(store.list("chain/bodies/").await.unwrap(), names);
        for name in &names {
            assert!(store.get(name).await == Ok(Some(object(name))));
        }
        assert_eq!(store.create(&names[0], "other".into()).await, Ok(false));
        store.put(&names[0], "mended".into()).await.unwrap();
        assert_eq!(store.get(&names[0]).await, Ok(Some("mended".into())));
        store.delete_all(names).await.unwrap();
    }
}
