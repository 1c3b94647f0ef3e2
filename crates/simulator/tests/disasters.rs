//! Nothing that a client was told is lost and no id is reused, while only one group of copies forgets. And the checks can fail.

use rayon::prelude::*;
use tutti_simulator::{Defect, Record, Scenario, Violation, run};

#[test]
fn nothing_is_lost_and_no_id_is_reused() {
    let runs: Vec<_> = (0..1200_u64).into_par_iter().map(|seed| (seed, run(&Scenario::disasters(seed)))).collect();
    let failures = Vec::from_iter(runs.iter().filter_map(|(seed, run)| Some((seed, run.as_ref().err()?))));
    assert!(failures.is_empty(), "`tutti-simulator replay SEED --disasters` shows each step of {failures:#?}");

    // The seeds must go on reaching each kind of trouble.
    let count = |holds: fn(&Record) -> bool| runs.iter().filter(|(_, run)| run.as_ref().is_ok_and(holds)).count();
    assert!(count(|record| record.tally.losses > 0) >= 200);
    assert!(count(|record| record.tally.rollbacks > 0) >= 200);
    assert!(count(|record| record.tally.twins > 0) >= 100);
    assert!(count(|record| record.tally.outages > 0) >= 100);
    assert!(count(|record| record.tally.archives_harmed > 0) >= 100);
    assert!(count(|record| record.tally.has_packs) >= 100);
}

#[test]
fn a_seed_replays_step_for_step() {
    (0..60).into_par_iter().for_each(|seed| {
        let trace = || run(&Scenario::disasters(seed)).map(|record| record.trace);
        assert_eq!(trace(), trace(), "seed {seed}");
    });
}

#[test]
fn a_calm_leader_deletes_every_body_at_once() {
    for seed in 0..20 {
        let mut scenario = Scenario { faults: Vec::new(), ..Scenario::disasters(seed) };
        scenario.network.store_errors = 0.0;
        assert!(!run(&scenario).unwrap().tally.had_stray_bodies, "seed {seed}");
    }
}

#[test]
fn if_both_groups_forget_ids_are_denied_and_reused() {
    let is_caught = |is_expected: fn(&Violation) -> bool| {
        let run = |seed| run(&Scenario { defect: Some(Defect::BothGroupsForget), ..Scenario::disasters(seed) });
        (0..200).into_par_iter().any(|seed| run(seed).is_err_and(|violation| is_expected(&violation)))
    };
    assert!(is_caught(|violation| violation.promise == "loss"));
    assert!(is_caught(|violation| violation.promise == "P1" && violation.what.contains("got id")));
}
