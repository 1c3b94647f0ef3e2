//! A ceremony's files under damage, races and interruptions.

use std::num::NonZeroUsize;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::Mutex;

use proptest::prelude::*;
use tutti_ceremony::{Chain, Curve, Error, Invalid, Progress, Runner, Secrets};
use tutti_prover::{Bls12_381, Bn254};

use crate::support::*;

/// A ceremony with one contribution, and an upload with a second.
fn with_upload<C: Curve>(sizes: [u32; 3]) -> (Folder, Folder) {
    let (ceremony, upload) = (started::<C>(sizes), Folder::new());
    ceremony.contribute::<C>("Ada", Secrets::random(), None).unwrap();
    ceremony.contribute::<C>("Ben", Secrets::random(), Some(&upload)).unwrap();
    (ceremony, upload)
}

/// Does something when a step begins.
struct At<F>(&'static str, F);

impl<F: Fn(u64, u64) + Sync> Progress for At<F> {
    fn begin(&self, title: &str, total: u64, done: u64) {
        if title.starts_with(self.0) {
            self.1(total, done);
        }
    }

    fn advance(&self, _: u64) {}
}

fn check_damage<C: Curve>(place: prop::sample::Index, bit: u8) {
    let (ceremony, upload) = with_upload::<C>([3, 2, 4]);
    let before = ceremony.files();
    for (name, good) in upload.files() {
        let mut flipped = good.clone();
        flipped[place.index(good.len())] ^= 1 << bit;
        let short = good[..place.index(good.len())].to_vec();
        for bad in [Some(flipped), Some(short), Some([&good[..], &[bit]].concat()), None] {
            match &bad {
                Some(bytes) => upload.write(&name, bytes),
                None => std::fs::remove_file(upload.path().join(&name)).unwrap(),
            }
            assert!(upload.check::<C>().is_err() && ceremony.accept::<C>(&upload).is_err(), "{name:?}: {bad:?}");
            assert_eq!(ceremony.files(), before);
        }
        upload.write(&name, &good);
    }
    ceremony.accept::<C>(&upload).unwrap();
    assert_eq!(ceremony.files(), upload.files());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(6))]

    #[test]
    fn any_damage_to_any_file_of_an_upload_is_refused(place: prop::sample::Index, bit in 0..8u8) {
        check_damage::<Bn254>(place, bit);
        check_damage::<Bls12_381>(place, bit);
    }
}

proptest! {
    #[test]
    fn no_bytes_after_a_header_make_a_record(bytes in prop::collection::vec(prop_oneof![Just(0), any::<u8>()], 1..700)) {
        let header = tutti_ceremony::Header::new("A".parse().unwrap(), 4, 1, 5).unwrap();
        prop_assert!(Chain::<Bn254>::from_bytes(&[Chain::<Bn254>::new(header).as_bytes(), &bytes].concat()).is_err());
    }
}

#[test]
fn an_upload_that_changes_after_its_check_is_refused() {
    let (ceremony, upload) = with_upload::<Bn254>([3, 2, 4]);
    let before = ceremony.files();
    let (name, mut bytes) = upload.files().into_iter().find(|(name, _)| name.starts_with("tables")).unwrap();
    bytes[64] ^= 0x80;
    let runner = Runner { progress: &At("Saving", |_, _| upload.write(&name, &bytes)), ..RUNNER };
    let result = ceremony.open::<Bn254>().unwrap().accept(&upload.open().unwrap(), &Folder::new().store(), &runner);
    assert!(matches!(result, Err(Error::Invalid { reason: Invalid::Changed, .. })), "{result:?}");
    assert_eq!(ceremony.files(), before);
}

#[test]
fn a_check_follows_a_contribution_that_is_accepted_meanwhile() {
    let (ceremony, upload) = with_upload::<Bn254>([3, 2, 4]);
    let once = std::sync::Once::new();
    let accept = At("Checking", |_, _| once.call_once(|| ceremony.accept::<Bn254>(&upload).unwrap()));
    let check = |runner| ceremony.open::<Bn254>().unwrap().check_latest(&Folder::new().store(), runner);
    let runner = Runner { progress: &accept, ..RUNNER };
    assert_eq!(check(&runner).unwrap().chain().contributions().len(), 2);

    let table = ceremony.files().into_keys().find(|name| name.starts_with("tables")).unwrap();
    std::fs::remove_file(ceremony.path().join(table)).unwrap();
    assert!(matches!(check(&RUNNER), Err(Error::Missing(_))));
}

#[test]
fn a_named_pipe_in_an_upload_is_not_waited_for() {
    let (ceremony, upload) = with_upload::<Bn254>([3, 2, 4]);
    let path = upload.path().join(upload.files().into_keys().find(|name| name.starts_with("tables")).unwrap());
    std::fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(path).status().unwrap().success());
    assert!(matches!(ceremony.accept::<Bn254>(&upload), Err(Error::Invalid { reason: Invalid::NoFile, .. })));
}

#[test]
fn a_contribution_whose_place_is_taken_is_kept_for_another() {
    let (ceremony, taken) = with_upload::<Bn254>([3, 2, 4]);
    let (before, work, free) = (taken.files(), Folder::new(), Folder::new());
    let (opened, name) = (ceremony.open::<Bn254>().unwrap(), "Cleo".parse().unwrap());
    let attempt =
        |upload: &Folder| opened.contribute(name, Secrets::random, Some(upload.store()), &work.store(), &RUNNER);
    assert!(matches!(attempt(&taken), Err(Error::Occupied(_))));
    assert_eq!(taken.files(), before);
    assert!(matches!(attempt(&free), Err(Error::Unfinished(_))));
    assert!(free.files().is_empty());
    opened.resume(name, Some(free.store()), &work.store(), &RUNNER).unwrap();
    ceremony.accept::<Bn254>(&free).unwrap();
}

#[test]
fn of_two_contributions_to_the_same_record_only_the_first_gets_in() {
    for step in ["Contributing", "Checking", "Saving"] {
        let (ceremony, upload) = with_upload::<Bn254>([3, 2, 4]);
        let runner = Runner { progress: &At(step, |_, _| ceremony.accept::<Bn254>(&upload).unwrap()), ..RUNNER };
        let slow = ceremony.open::<Bn254>().unwrap();
        let result = slow.contribute("Cleo".parse().unwrap(), Secrets::random, None, &Folder::new().store(), &runner);
        assert!(matches!(result, Err(Error::Overtaken(_))), "{step}: {:?}", result.err());
        assert_eq!(ceremony.files(), upload.files());
    }
}

#[test]
fn a_killed_contributor_draws_new_secrets_only_if_it_had_not_finished_with_them() {
    for (step, draws) in [("Contributing", 2), ("Checking", 1), ("Saving", 1)] {
        let (ceremony, _) = with_upload::<Bn254>([3, 2, 4]);
        let (before, work, drawn) = (ceremony.files(), Folder::new(), Mutex::new(0));
        let attempt = |runner: &Runner| {
            let draw = || {
                *drawn.lock().unwrap() += 1;
                Secrets::random()
            };
            let (opened, name) = (ceremony.open::<Bn254>()?, "Cleo".parse().unwrap());
            match opened.contribute(name, draw, None, &work.store(), runner) {
                Err(Error::Unfinished(_)) => opened.resume(name, None, &work.store(), runner),
                result => result,
            }
        };
        let killed = Runner { progress: &At(step, |_, _| std::panic::resume_unwind(Box::new("killed"))), ..RUNNER };
        assert!(catch_unwind(AssertUnwindSafe(|| attempt(&killed))).is_err());
        assert_eq!(ceremony.files(), before);
        attempt(&RUNNER).unwrap();
        assert_eq!(*drawn.lock().unwrap(), draws, "{step}");
        ceremony.check::<Bn254>().unwrap();
    }
}

#[test]
fn a_check_in_parts_leaves_the_last_run_only_what_they_missed() {
    let (ceremony, upload) = with_upload::<Bn254>([16, 2, 18]);
    let (organiser, next, work) = (ceremony.open::<Bn254>().unwrap(), upload.open().unwrap(), Folder::new());
    let before = ceremony.files();
    for part in ["1/4", "2/4", "4/4"] {
        organiser.accept(&next, &work.store(), &Runner { part: Some(part.parse().unwrap()), ..RUNNER }).unwrap();
    }
    assert!(ceremony.files() == before);
    let progress = At("Checking", |total, done| assert_eq!(total - done, 1 << 16));
    organiser.accept(&next, &work.store(), &Runner { progress: &progress, ..RUNNER }).unwrap();
    assert!(ceremony.files() == upload.files() && work.files().is_empty());
}

/// Does something once, when the first unit of a step's work is done.
struct During<F>(&'static str, Mutex<(bool, Option<F>)>);

fn during<F: FnOnce()>(step: &'static str, action: F) -> During<F> {
    During(step, Mutex::new((false, Some(action))))
}

impl<F: FnOnce() + Send> Progress for During<F> {
    fn begin(&self, title: &str, _: u64, _: u64) {
        self.1.lock().unwrap().0 = title.starts_with(self.0);
    }

    fn advance(&self, _: u64) {
        if let (true, action) = &mut *self.1.lock().unwrap()
            && let Some(action) = action.take()
        {
            action();
        }
    }
}

fn on_one_thread(progress: &dyn Progress) -> Runner<'_> {
    Runner { threads: NonZeroUsize::MIN, part: None, progress }
}

fn accept_with(ceremony: &Folder, upload: &Folder, runner: &Runner) -> Result<(), Error> {
    ceremony.open::<Bn254>()?.accept(&upload.open()?, &Folder::new().store(), runner)
}

/// The files that hold a table's strips, in order.
fn strip_files(folder: &Folder) -> Vec<(PathBuf, Vec<u8>)> {
    let holds_strips =
        |name: &PathBuf| name.starts_with("tables") && !name.ends_with("g2") && !name.ends_with("hashes");
    folder.files().into_iter().filter(|(name, _)| holds_strips(name)).collect()
}

#[test]
fn a_late_upload_with_the_accepted_one_s_table_leaves_that_table() {
    let (ceremony, slow, quick) = (started::<Bn254>([3, 2, 4]), Folder::new(), Folder::new());
    ceremony.contribute::<Bn254>("Ada", Secrets::random(), None).unwrap();
    for (name, upload) in [("Eve", &slow), ("Eve again", &quick)] {
        ceremony.contribute::<Bn254>(name, known([5, 6, 7, 8].map(Into::into)), Some(upload)).unwrap();
    }
    let overtake = At("Checking", |_, _| ceremony.accept::<Bn254>(&quick).unwrap());
    assert!(matches!(accept_with(&ceremony, &slow, &on_one_thread(&overtake)), Err(Error::Overtaken(_))));
    assert!(ceremony.files() == quick.files());
}

#[test]
fn an_accept_that_fails_beside_another_leaves_a_whole_table() {
    let (ceremony, upload) = with_upload::<Bn254>([3, 2, 4]);
    let (last, good) = strip_files(&upload).pop().unwrap();
    let second_accept = during("Saving", || {
        let spoil = At("Saving", |_, _| upload.write(&last, &vec![1; good.len()]));
        assert!(accept_with(&ceremony, &upload, &on_one_thread(&spoil)).is_err());
        upload.write(&last, &good);
    });
    let first_accept = accept_with(&ceremony, &upload, &on_one_thread(&second_accept));
    ceremony.check::<Bn254>().unwrap();
    if first_accept.is_err() {
        ceremony.accept::<Bn254>(&upload).unwrap();
    }
    assert!(ceremony.files() == upload.files());
}

#[test]
fn a_copy_that_was_damaged_after_a_kill_never_replaces_the_table() {
    let (ceremony, upload) = with_upload::<Bn254>([3, 2, 4]);
    let before = ceremony.files();
    let kill = during("Saving", || std::panic::resume_unwind(Box::new("killed")));
    assert!(catch_unwind(AssertUnwindSafe(|| accept_with(&ceremony, &upload, &on_one_thread(&kill)))).is_err());
    let (copied, mut bytes) = ceremony.files().into_iter().find(|(name, _)| !before.contains_key(name)).unwrap();
    bytes[64] ^= 0x80;
    ceremony.write(copied, &bytes);

    assert!(ceremony.accept::<Bn254>(&upload).is_err());
    ceremony.check::<Bn254>().unwrap();
    ceremony.accept::<Bn254>(&upload).unwrap();
    assert!(ceremony.files() == upload.files());
}

#[test]
fn an_accept_deletes_nothing_but_tables() {
    let (ceremony, upload) = with_upload::<Bn254>([3, 2, 4]);
    ceremony.write("tables/00001-backup/00000", b"the organiser's own");
    ceremony.accept::<Bn254>(&upload).unwrap();
    assert!(ceremony.path().join("tables/00001-backup/00000").exists());
}

#[test]
fn an_upload_into_another_ceremony_leaves_that_one_as_it_was() {
    let ((ceremony, _), other) = (with_upload::<Bn254>([3, 2, 4]), started::<Bn254>([3, 2, 5]));
    let before = other.files();
    let (opened, name) = (ceremony.open::<Bn254>().unwrap(), "Cleo".parse().unwrap());
    let result = opened.contribute(name, Secrets::random, Some(other.store()), &Folder::new().store(), &RUNNER);
    assert!(matches!(result, Err(Error::Occupied(_))));
    assert!(other.files() == before);
}

#[test]
fn a_check_believes_no_note_about_a_file_that_has_changed_since() {
    let (ceremony, _) = with_upload::<Bn254>([3, 2, 4]);
    let (name, good) = strip_files(&ceremony).remove(0);
    for bad in [Some(vec![1; good.len()]), Some(b"This is no table.".to_vec()), None] {
        let (opened, work) = (ceremony.open::<Bn254>().unwrap(), Folder::new());
        opened.check(&work.store(), &Runner { part: Some("1/1".parse().unwrap()), ..RUNNER }).unwrap();
        match bad {
            Some(bytes) => ceremony.write(&name, &bytes),
            None => std::fs::remove_file(ceremony.path().join(&name)).unwrap(),
        }
        assert!(opened.check(&work.store(), &RUNNER).is_err());
        ceremony.write(&name, &good);
        opened.check(&work.store(), &RUNNER).unwrap();
    }
}
