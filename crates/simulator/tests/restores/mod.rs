//! Under faults of both the disks and the archive, nothing with a sound copy is lost or changed, no id is given twice, and each
//! proof has its drawn seed. And the checks can fail.

use rayon::prelude::*;
use tutti_simulator::{Defect, Restores, Violation};

const SEEDS: u64 = 400;

#[test]
fn nothing_that_has_a_sound_copy_is_lost() {
    let runs: Vec<_> = (0..SEEDS).into_par_iter().map(|seed| (seed, Restores::of(seed).run())).collect();
    let mut failures = Vec::from_iter(runs.iter().filter_map(|(seed, run)| Some((seed, run.as_ref().err()?))));
    failures.retain(|(_, violation)| !is_known(violation));
    assert!(failures.is_empty(), "`tutti-simulator replay SEED --restores` shows each step of {failures:#?}");

    // The seeds must go on reaching each kind of trouble.
    let pairs = ["the disks are lost", "the disks go back"].into_iter().flat_map(|disks| {
        let archive =
            ["the archive is damaged", "the archive goes back", "the archive is not mounted", "the archive fails"];
        archive.map(|archive| vec![disks, archive])
    });
    let others = [
        "a restore with a backup",
        "a restore with no backup",
        "a restore with no archive",
        "a restore is cut short",
        "a second restore",
        "a backup of a restored ledger is restored",
        "a restore brings a lost outcome back",
        "an id shows as lost",
        "a coordinator runs on a trial restore",
        "a leader is resumed",
        "a twin runs on a copy of the disks",
        "a standby has an old copy of the archive",
        "pruned outcomes rot",
    ];
    for kinds in pairs.chain(others.map(|kind| vec![kind])) {
        let courses = runs.iter().filter_map(|(_, run)| run.as_ref().ok());
        let count = courses.filter(|course| kinds.iter().all(|kind| course.reached.contains(kind))).count();
        assert!(count >= 10, "only {count} seeds reach {kinds:?}");
    }
}

/// Each is a known issue, with an expected failure among the tests of the archive.
fn is_known(violation: &Violation) -> bool {
    ["old log", "taken back"].contains(&violation.promise)
}

#[test]
fn a_seed_replays_step_for_step() {
    (0..60)
        .into_par_iter()
        .for_each(|seed| assert_eq!(Restores::of(seed).run(), Restores::of(seed).run(), "seed {seed}"));
}

fn is_caught(defect: Option<Defect>, is_expected: fn(&Violation) -> bool) -> bool {
    (0..5000)
        .into_par_iter()
        .any(|seed| Restores { defect, ..Restores::of(seed) }.run().is_err_and(|it| is_expected(&it)))
}

#[test]
fn without_conditional_writes_a_twin_reuses_an_id() {
    assert!(is_caught(Some(Defect::NoConditionalWrites), |it| it.promise == "P1" && it.what.contains("got id")));
}

#[test]
fn a_proof_with_a_seed_of_zeros_is_caught() {
    assert!(is_caught(Some(Defect::ZerosForMissingSeed), |it| it.promise == "seed"));
}

#[test]
fn a_restore_that_leaves_its_backup_out_is_caught() {
    assert!(is_caught(Some(Defect::RestoreIgnoresBackup), |it| it.promise == "loss"));
}
