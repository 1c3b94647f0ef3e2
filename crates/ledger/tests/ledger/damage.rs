//! Bad bits and ruined objects.

use bytes::Bytes;

use crate::rig::*;

async fn used_ledger(mirrors: u8) -> Rig {
    let (rig, term) = Rig::led(mirrors).await;
    prove(&term, 1..=6).await;
    save_body(&term, QUEUE, "waits", body()).await.unwrap();
    rig.whole().await;
    rig.stop_all();
    rig
}

fn body() -> Bytes {
    Bytes::from_iter((0..1_100_000u32).map(|it| (it % 251) as u8))
}

async fn assert_opens_whole(rig: &Rig) -> Term {
    rig.start_all();
    let term = rig.lead(0).await;
    let view = term.view();
    assert_eq!(view.outcomes(QUEUE, 1..8).await.unwrap(), Vec::from_iter((1..=6).map(|id| Outcome::Proof(proof(id)))));
    assert_eq!(save(&term, "batch 1").await, Ok(Accepted::Repeat(1)));
    assert!(view.body(QUEUE, 7).await == Ok((body(), SEED)));
    term
}

#[tokio::test(start_paused = true)]
async fn one_bad_bit_in_every_object_of_the_only_copy_loses_nothing() {
    let rig = used_ledger(1).await;
    let sound = rig.archive.snapshot();
    for bit in [0, 77, 262_143, 262_144, 8_000_001, usize::MAX] {
        rig.put_back(&[sound.clone(), Snapshot::new()]);
        sound.keys().for_each(|name| rig.archive.flip(name, bit));
        assert_opens_whole(&rig).await;
    }
}

#[tokio::test(start_paused = true)]
async fn any_ruined_or_missing_object_of_one_copy_is_mended_from_another() {
    let rig = used_ledger(1).await;
    let sound = rig.snapshots();
    for (copy, disk) in rig.disks().enumerate() {
        for (name, is_missing) in sound[copy]
            .keys()
            .filter(|name| name.starts_with("chain/"))
            .cloned()
            .flat_map(|name| [(name.clone(), false), (name, true)])
        {
            // An archive with no label is one that is not mounted.
            if is_missing && copy == 0 && name == "chain/label" {
                continue;
            }
            rig.put_back(&sound);
            if is_missing {
                disk.edit(|objects| drop(objects.remove(&name)))
            } else {
                disk.ruin(&name)
            }
            let _term = assert_opens_whole(&rig).await;
            rig.whole().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_entry_that_is_ruined_in_every_copy_comes_back_from_the_next() {
    let rig = used_ledger(3).await;
    let (sound, names) = (rig.snapshots(), rig.archive.names("log/"));
    for name in &names[..names.len() - 1] {
        rig.put_back(&sound);
        rig.disks().for_each(|disk| disk.ruin(name));
        assert_opens_whole(&rig).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_last_entry_that_is_sound_nowhere_halts_the_ledger() {
    let rig = used_ledger(3).await;
    rig.disks().for_each(|disk| disk.ruin(disk.names("log/").last().unwrap()));
    rig.start_all();
    assert!(rig.halt(0).await.contains("damaged in every copy"));
}

#[tokio::test(start_paused = true)]
async fn what_is_replaced_is_set_aside_but_no_body_is() {
    let rig = used_ledger(1).await;
    let ruined = [rig.archive.names("log/").pop().unwrap(), rig.archive.names("bodies/").remove(0)];
    ruined.iter().for_each(|name| rig.archive.ruin(name));
    let _term = assert_opens_whole(&rig).await;
    rig.whole().await;
    assert!(rig.ledger(0).health().warnings.iter().any(|it| it.contains("the archive had a damaged")));
    let aside = rig.archive.names("set-aside/");
    assert!(aside.len() == 1 && aside[0].contains("log-"), "{aside:?}");
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_garbles_a_write_does_not_count() {
    let (rig, term) = Rig::led(1).await;
    rig.hosts[0].disk.spoil(|kind, name| (kind == Kind::Write && name.contains("log/")).then_some(Spoil::Garble));
    let saving = tokio::spawn(async move { save(&term, "one").await });
    until("the obstacle", async || rig.ledger(0).health().trouble.is_some_and(|it| it.contains("did not keep"))).await;
    assert!(!saving.is_finished());
    rig.hosts[0].disk.heal();
    assert_eq!(saving.await.unwrap(), Ok(Accepted::New(1)));
}

/// A restore can leave a copy with a pack, and without its slots, long before that pack is due again.
#[tokio::test(start_paused = true)]
async fn a_damaged_pack_that_is_not_due_is_no_copy_of_its_entries() {
    let (rig, term) = Rig::led(1).await;
    prove(&term, 1..=3).await;
    rig.whole().await;
    while rig.archive.names("log/").len() != 6 {
        let name = format!("worker {}", term.view().position());
        term.submit(Request::Revoke(name.clone())).await.unwrap();
        term.submit(Request::Revoke(format!("{name} too"))).await.unwrap();
        rig.whole().await;
    }
    let (early, slots) = (rig.snapshots(), rig.archive.names("log/"));
    prove(&term, 4..=5).await;
    rig.whole().await;
    let later = rig.archive.snapshot();
    rig.put_back(&early);
    let pack = slots[0].replace("log/", "packs/");
    rig.archive.edit(|objects| {
        objects.retain(|name, _| !slots[..2].contains(name));
        objects.insert(format!("{pack}.index"), later[&format!("{pack}.index")].clone());
        objects.insert(format!("{pack}.entries"), "ruined".into());
    });
    assert!(admin::status(&rig.stopped_copies().await).await.unwrap().copies[0].problem.is_some());
    rig.start_all();
    let term = rig.lead(0).await;
    assert!(rig.archive.names("log/").contains(&slots[0]), "{:?}", term.view());
}

#[tokio::test(start_paused = true)]
async fn packs_that_cannot_be_listed_do_not_stop_the_mending_of_a_body() {
    let rig = used_ledger(1).await;
    let (chunk, sound) = (rig.archive.names("bodies/").remove(0), rig.archive.snapshot());
    rig.archive.ruin(&chunk);
    rig.hosts[0].archive.spoil(|_, name| name.ends_with("packs/").then(down));
    let _term = assert_opens_whole(&rig).await;
    until("the chunk is mended", async || rig.archive.snapshot()[&chunk] == sound[&chunk]).await;
}

#[tokio::test(start_paused = true)]
async fn an_audit_finds_each_damaged_object_that_a_copy_needs_and_a_mend_cures_all_at_once() {
    let rig = used_ledger(1).await;
    let sound = rig.snapshots();
    let problems = async || Vec::from_iter(admin::audit(&rig.stopped_copies().await).await.unwrap().copies);
    for (copy, disk) in rig.disks().enumerate() {
        let mut needed = [disk.names("log/"), disk.names("packs/"), disk.names("bodies/")].concat();
        // A state follows from the entries, and the last `Note` tells nothing.
        needed.retain(|name| !name.ends_with(".state") && Some(name) != disk.names("log/").last());
        for name in &needed {
            rig.put_back(&sound);
            disk.ruin(name);
            let found = problems().await;
            assert!(found[copy].problem.as_ref().is_some_and(|it| it.contains("ledger mend")), "{name}: {found:?}");
            assert_eq!(found[1 - copy].problem, None);
        }
        for (count, name) in needed.iter().enumerate() {
            if count % 2 == 0 { disk.ruin(name) } else { disk.flip(name, 77) }
        }
        admin::mend(&rig.stopped_copies().await).await.unwrap();
        assert!(problems().await.iter().all(|it| it.problem.is_none()));
        assert!(needed.iter().all(|name| disk.snapshot()[name] == sound[copy][name]));
    }
}

/// Members count an object as lacking until it is written again, whether or not the ledger has any use for it.
#[tokio::test(start_paused = true)]
async fn a_mend_writes_again_what_was_set_aside_and_has_been_damaged_since() {
    let rig = used_ledger(1).await;
    rig.archive.ruin(&rig.archive.names("packs/")[0]);
    admin::mend(&rig.stopped_copies().await).await.unwrap();
    let aside = rig.archive.names("set-aside/").remove(0);
    rig.archive.spoil(|kind, name| (kind == Kind::Write && name.contains("set-aside/")).then_some(Spoil::Garble));
    for is_damaged in [false, true] {
        if is_damaged {
            rig.archive.flip(&aside, 0);
        }
        admin::mend(&rig.stopped_copies().await).await.unwrap();
        assert_eq!(rig.archive.snapshot()[&aside] == "garbled", is_damaged);
    }
}
