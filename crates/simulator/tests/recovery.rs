//! What each kind of fault costs, counted in MSMs, keys and quarantines.

use std::collections::BTreeSet;
use std::time::Duration;

use tutti_simulator::{Fault, Flaw, Lie, Machines, Record, Scenario, Target, When, run, tasks};

const MSMS: u32 = 10;
const LONG: Duration = Duration::from_secs(30);

/// Eight slices on twelve workers, where only a fault brings a stand-in.
fn cluster(batches: usize) -> Scenario {
    let mut scenario = Scenario::calm(1, 8, 12, Machines::SMALL, batches);
    scenario.config.tuning.hedge_budget_share = 0.0;
    scenario
}

fn with(scenario: Scenario, faults: impl IntoIterator<Item = (Duration, Fault)>) -> Record {
    let faults = faults.into_iter().map(|(after, fault)| (When { batch: 0, after }, fault)).collect();
    run(&Scenario { faults, ..scenario }).unwrap()
}

/// Moments all through a calm proof.
fn moments() -> impl Iterator<Item = Duration> {
    let calm = run(&cluster(1)).unwrap().batches[0].wait;
    (1..40).map(move |step| calm * step / 40)
}

fn kill(target: Target) -> Fault {
    Fault::Kill { target, down: LONG, loses_disk: false, is_quiet: false }
}

#[test]
fn a_calm_proof_does_each_msm_once_within_two_kibibytes() {
    let batch = &run(&cluster(1)).unwrap().batches[0];
    assert_eq!(batch.msms, [MSMS; 8]);
    assert!(batch.bytes_per_slice_max <= 2048, "{}", batch.bytes_per_slice_max);
}

#[test]
fn a_lost_worker_costs_only_its_missing_replies_and_so_does_its_stand_in() {
    for at in moments() {
        let victim = kill(Target::Serving(3));
        for faults in [vec![(at, victim)], vec![(at, victim), (at + Duration::from_millis(90), victim)]] {
            let mut msms = with(cluster(1), faults.clone()).batches.remove(0).msms;
            // A reply that was finished but still on its way goes with its worker.
            assert!(msms.remove(3) <= MSMS + faults.len() as u32, "at {at:?}");
            assert_eq!(msms, [MSMS; 7], "at {at:?}");
        }
    }
}

#[test]
fn a_whole_host_can_go_and_no_key_is_waited_for() {
    for at in moments() {
        let mut scenario = cluster(1);
        (scenario.machines.hosts, scenario.machines.fetch_msms) = (Some(3), 200.0);
        let batch = with(scenario, [0, 3, 6, 9].map(|worker| (at, kill(Target::Worker(worker))))).batches.remove(0);
        assert!(batch.wait < Machines::SMALL.msm * 60, "at {at:?}: {batch:?}");
        assert!(batch.msms.iter().sum::<u32>() <= 8 * MSMS + 4, "at {at:?}: {batch:?}");
    }
}

#[test]
fn a_new_leader_redoes_no_msm_and_moves_no_key() {
    for at in moments().skip(2) {
        for fault in [Fault::KillLeader { down: LONG }, Fault::PauseLeader { length: LONG }] {
            let record = with(Scenario { coordinators: 3, ..cluster(1) }, [(at, fault)]);
            assert_eq!(record.batches[0].msms, [MSMS; 8], "{fault:?} at {at:?}");
            assert_eq!(record.keys_fetched, record.keys_fetched_at_start);
            assert!(record.batches[0].wait < Duration::from_secs(3));
        }
    }
}

#[test]
fn a_worker_that_comes_back_fetches_only_what_it_lost() {
    let fetched = |loses_disk| {
        let fault = Fault::Kill { target: Target::Worker(2), down: LONG, loses_disk, is_quiet: false };
        let record = with(cluster(1), [(Duration::from_millis(100), fault)]);
        record.keys_fetched - record.keys_fetched_at_start
    };
    assert_eq!(fetched(false), 0);
    assert!((1..=8).contains(&fetched(true)));
}

#[test]
fn a_slice_whose_every_holder_is_gone_is_fetched_again() {
    let mut scenario = cluster(1);
    scenario.config.tuning.key_copies = Some(1);
    assert!(with(scenario, [(Duration::from_millis(200), kill(Target::Serving(0)))]).batches[0].wait < LONG / 10);
}

#[test]
fn every_kind_of_wrong_reply_is_traced_to_its_worker() {
    let per_task = tasks(false).replies().iter().flat_map(|task| [Lie::Reply(task), Lie::Garbage(task)]);
    for lie in per_task.chain([Lie::Commitments, Lie::Refusal, Lie::Failure]) {
        // With no spare, worker 0 has a slice for certain.
        let fault = Fault::Lie { target: Target::Worker(0), lie, times: u32::MAX };
        let record = with(Scenario::calm(1, 8, 8, Machines::SMALL, 2), [(Duration::ZERO, fault)]);
        assert_eq!(record.quarantined, BTreeSet::from([0]), "{lie:?}");
    }
}

/// Three workers, each with enough slices to reply for groups.
fn grouped(batches: usize) -> Scenario {
    let mut scenario = Scenario::calm(1, 60, 3, Machines { runs_max: 60, ..Machines::SMALL }, batches);
    scenario.config.workers_min = 1;
    scenario
}

/// What a fault adds to each slice's MSMs, at moments all through a proof in which no task moves by choice.
fn msms_added_in_groups(fault: Fault) -> impl Iterator<Item = Vec<u32>> {
    let mut scenario = Scenario { coordinators: 3, ..grouped(1) };
    scenario.config.tuning.gain_share_min = 1.0;
    let calm = run(&scenario).unwrap().batches[0].wait;
    let msms = move |step| with(scenario.clone(), [(calm * step / 16, fault)]).batches.remove(0).msms;
    (1..16).map(move |step| msms(step).iter().map(|msms| msms - MSMS).collect())
}

#[test]
fn a_lost_worker_costs_only_its_own_unfinished_groups() {
    for added in msms_added_in_groups(kill(Target::Worker(0))) {
        // Its share is about 20 slices, and it has a group open for each of at most five commitments.
        assert!(added.iter().filter(|&&msms| msms > 0).count() <= 22, "{added:?}");
        assert!(added.iter().all(|&msms| msms <= 5) && added.iter().sum::<u32>() <= 5 * 16, "{added:?}");
    }
}

#[test]
fn a_new_leader_redoes_no_msm_that_was_in_a_sum() {
    for added in msms_added_in_groups(Fault::KillLeader { down: LONG }) {
        assert_eq!(added, [0; 60]);
    }
}

#[test]
fn a_wrong_sum_and_a_wrong_part_of_one_are_traced_to_their_worker() {
    let per_task = tasks(false).replies().iter().flat_map(|task| [Lie::Reply(task), Lie::Garbage(task)]);
    for (lie, times) in per_task.chain([Lie::Commitments, Lie::Sum]).flat_map(|lie| [(lie, 1), (lie, u32::MAX)]) {
        let record = with(grouped(1), [(Duration::ZERO, Fault::Lie { target: Target::Worker(0), lie, times })]);
        assert_eq!(record.quarantined, BTreeSet::from([0]), "{lie:?}");
        assert!(record.batches[0].bytes_per_slice_max <= 4096, "{lie:?}");
    }
}

/// Every worker that could take the slice is out, so the others wait, and are probed.
#[test]
fn a_proof_that_stalls_for_a_quarter_of_an_hour_keeps_to_the_byte_budget() {
    let (target, length) = (Target::Serving(0), Duration::from_secs(900));
    let slow = Fault::Slow { target, factor: 1e4, length };
    for fault in [Fault::Hang { target, length }, Fault::Pause { target, length }, Fault::Cut { target, length }, slow]
    {
        for (at, workers) in moments().step_by(6).flat_map(|at| [(at, 1), (at, 3)]) {
            let mut scenario = Scenario::calm(1, workers, workers, Machines::SMALL, 1);
            (scenario.config.tuning.key_copies, scenario.config.tuning.absence_max) = (Some(1), 2 * length);
            let bytes = with(scenario, [(at, fault)]).batches[0].bytes_per_slice_max;
            assert!(bytes <= 4096, "{fault:?} at {at:?}: {bytes} bytes");
        }
    }
}

#[test]
fn one_wrong_worker_takes_no_other_past_its_byte_budget() {
    for lie in tasks(false).replies().iter().map(Lie::Reply).chain([Lie::Commitments]) {
        let fault = Fault::Lie { target: Target::Worker(0), lie, times: u32::MAX };
        let batch = with(Scenario::calm(1, 8, 8, Machines::SMALL, 1), [(Duration::ZERO, fault)]).batches.remove(0);
        assert!(batch.replays > 0 && batch.bytes_per_slice_max <= 4096, "{lie:?}: {batch:?}");
    }
}

/// One worker after another goes wrong on the first slice, while the others keep their one slice each.
#[test]
fn wrong_replies_take_no_worker_past_its_byte_budget() {
    let lie = Fault::Lie { target: Target::Serving(0), lie: Lie::Commitments, times: u32::MAX };
    let mut scenario = Scenario::calm(1, 32, 32, Machines::SMALL, 1);
    scenario.faults.extend((0..10).map(|turn| (When { batch: 0, after: Duration::from_millis(20 + 400 * turn) }, lie)));
    let batch = run(&scenario).unwrap().batches.remove(0);
    assert!(batch.replays > 0);
    let bytes = batch.bytes_per_slice_max;
    assert!(bytes <= 4096, "{bytes} bytes");
}

#[test]
#[should_panic(expected = "known issue: wrong tries pass the byte budget")]
fn a_lone_worker_that_is_wrong_four_times_keeps_to_its_byte_budget() {
    let first = tasks(false).replies().iter().next().unwrap();
    let fault = Fault::Lie { target: Target::Worker(0), lie: Lie::Reply(first), times: 4 };
    let bytes =
        with(Scenario::calm(1, 1, 1, Machines::SMALL, 1), [(Duration::ZERO, fault)]).batches[0].bytes_per_slice_max;
    assert!(bytes <= 4096, "known issue: wrong tries pass the byte budget: {bytes} bytes");
}

/// No proof can come for a minute, until the workers are restarted. The run itself bounds the replays and their bytes.
#[test]
fn while_every_worker_is_wrong_the_batch_waits_and_all_are_quarantined() {
    let restart = |target| Fault::Kill { target, down: Duration::from_secs(1), loses_disk: false, is_quiet: false };
    let lie = |target| Fault::Lie { target, lie: Lie::Commitments, times: u32::MAX };
    let faults = (0..3).map(Target::Worker).flat_map(|it| [(Duration::ZERO, lie(it)), (2 * LONG, restart(it))]);
    let mut scenario = Scenario::calm(1, 3, 3, Machines::SMALL, 1);
    scenario.faults.extend(faults.map(|(after, fault)| (When { batch: 0, after }, fault)));
    assert_eq!(run(&scenario).unwrap().quarantined, BTreeSet::from([0, 1, 2]));
}

#[test]
fn an_invalid_batch_fails_and_nobody_is_blamed() {
    for (flaw, workers) in [Flaw::Payment(2), Flaw::Copy].into_iter().flat_map(|flaw| [(flaw, 1), (flaw, 2), (flaw, 9)])
    {
        let mut scenario = Scenario::calm(1, 4, workers, Machines::SMALL, 2);
        scenario.batches[0].flaw = Some(flaw);
        assert!(run(&scenario).unwrap().quarantined.is_empty());
    }
}

#[test]
fn the_reason_names_the_first_invalid_slice_whichever_is_refused_first() {
    for (first, workers) in (0..16).flat_map(|first| [(first, 1), (first, 3), (first, 16), (first, 20)]) {
        let mut scenario = Scenario::calm(first.into(), 16, workers, Machines::SMALL, 2);
        scenario.batches[0].flaw = Some(Flaw::PaymentsFrom(first));
        let record = run(&scenario).unwrap();
        let reason = record.batches[0].reason.as_deref().unwrap();
        assert!(reason.starts_with(&format!("slice {first} is invalid")), "on {workers} workers: {reason}");
        assert!(record.quarantined.is_empty());
    }
}

#[test]
fn paused_workers_stop_counting_within_seconds_and_count_again_when_they_wake() {
    let mut scenario = cluster(2);
    scenario.batches[1].delay = Duration::from_secs(5);
    let pause = |worker| (Duration::from_secs(1), Fault::Pause { target: Target::Worker(worker), length: LONG });
    let record = with(scenario, (0..6).map(pause));
    assert!(record.refusals > 0);
    assert!(record.batches[1].wait < LONG);
}

#[test]
fn a_worker_drains_at_no_cost() {
    for at in moments() {
        let record = with(cluster(3), [(at, Fault::Drain { target: Target::Serving(3) })]);
        assert_eq!(record.refusals, 0);
        assert!(record.batches.iter().all(|batch| batch.msms == [MSMS; 8]), "at {at:?}");
    }
}

/// Twelve batches at once, with room for six.
fn burst() -> Scenario {
    let mut scenario = cluster(12);
    scenario.config.defaults.backlog_max = 6;
    scenario.batches.iter_mut().for_each(|batch| (batch.waits_for_last, batch.delay) = (false, Duration::ZERO));
    scenario
}

#[test]
fn a_full_backlog_refuses_and_drains_at_the_full_rate() {
    let (calm, record) = (run(&cluster(1)).unwrap().batches[0].wait, run(&burst()).unwrap());
    assert!(record.refusals > 0);
    let waits = || record.batches.iter().map(|batch| batch.wait);
    let (first, last) = (waits().min().unwrap(), waits().max().unwrap());
    assert!(first <= calm.mul_f64(1.1) && last - first <= calm * 11, "{first:?} to {last:?}, at {calm:?} each");
    assert!(last <= calm * 12, "{last:?}, at {calm:?} each");
}

/// One calm wait varies by more than a burst gains, so the yardstick is all twelve, on the same machines.
#[test]
fn a_burst_never_takes_longer_than_its_batches_one_by_one() {
    for seed in 1..=200 {
        let waits = |scenario| run(&Scenario { seed, ..scenario }).unwrap().batches.into_iter().map(|batch| batch.wait);
        let (last, one_by_one) = (waits(burst()).max().unwrap(), waits(cluster(12)).sum::<Duration>());
        assert!(last <= one_by_one, "seed {seed}: {last:?}, against {one_by_one:?}");
    }
}

/// Found on 512 machines: a new leader took what was left of the batch in hand for waste, and then helped nobody.
#[test]
fn a_new_leader_goes_on_helping_slow_workers() {
    // The same workers are slow in every run. With noisy neighbours, their number would vary threefold by luck.
    let machines = Machines { noisy_share: 0.0, ..Machines::REAL };
    let mut scenario = Scenario { coordinators: 3, ..Scenario::calm(1, 110, 128, machines, 3) };
    for worker in 0..13 {
        let slow = Fault::Slow { target: Target::Worker(worker), factor: 1.7, length: LONG };
        scenario.faults.push((When { batch: 2, after: Duration::ZERO }, slow));
    }
    let usual = run(&scenario).unwrap().batches[2].stats.proving.stand_ins;
    assert!(usual >= 10, "{usual} stand-ins");
    for seconds in 2..=15 {
        let fault = (When { batch: 1, after: Duration::from_secs(seconds) }, Fault::KillLeader { down: LONG });
        let mut killed = scenario.clone();
        killed.faults.push(fault);
        let helped = run(&killed).unwrap().batches[2].stats.proving.stand_ins;
        assert!(helped * 2 > usual, "killed at {seconds} s: {helped} stand-ins, against {usual}");
    }
}
