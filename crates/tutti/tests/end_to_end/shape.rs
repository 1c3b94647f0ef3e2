//! The shape that the commands pick for a fleet.

use rustix::process::Signal;

use crate::support::*;

#[test]
fn sizing_says_what_the_real_batch_needs_and_makes_nothing() {
    let dir = Folder::new();
    let size = |flags: &str| succeeds(&mut tutti(dir.path(), &format!("size --row-time 7 --curve bn254 {flags}")));
    let said = size("--payments 40000 --workers 512");
    assert!(said.contains("8192 slices of 2^17 rows (4545 in use)"), "{said}");
    assert!(["wait", "memory", "bytes"].iter().all(|figure| said.contains(figure)), "{said}");
    assert!(size("--payments 40000 --workers 128").contains("2048 slices of 2^19 rows (1096 in use)"));
    assert!(size("--circuit random --rows 2^30 --workers 512").contains("4096 slices of 2^18 rows"));
    assert!(size("--circuit random --rows 1000000 --slices 4").contains("4 slices of 2^18 rows"));
    assert!(size("--payments 40000 --workers 512 --rows-log2 21").contains("(275 in use)"));
    assert!(size("--payments 40000 --workers 64").contains("2048 slices of 2^19 rows (1096 in use)"));
    assert!(size("--payments 40000 --workers 32").contains("add workers or memory"));
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn keys_that_were_picked_for_one_fleet_serve_a_quarter_of_it_and_twice_as_many() {
    let mut dir = Folder::new();
    for (seed, workers) in (1..).zip([4, 1, 8]) {
        let cluster = Cluster::start_in(dir, &format!("--circuit random --rows 2^16 --workers {workers}")).await;
        cluster.prove(seed).await;
        let greeting = cluster.greeting().await;
        assert!(greeting.contains("32 slices of 2^11 rows"), "{greeting}");
        dir = cluster.stop(Signal::TERM).await;
    }
}

#[test]
fn sizing_times_this_machine_and_finds_the_fewest_for_a_job() {
    let dir = Folder::new();
    // With a deadline that any processor keeps, memory and bytes alone decide.
    let said = succeeds(&mut tutti(dir.path(), "size --payments 40000 --curve bn254 --deadline 100000"));
    assert!(said.contains("This machine has --row-time "), "{said}");
    let (_, answer) = said.split_once("the job needs ").unwrap();
    let machines: u32 = answer.split(' ').next().unwrap().parse().unwrap();
    assert!((30..=40).contains(&machines) && !said.contains("warning"), "{said}");
    fails_saying(&mut tutti(dir.path(), "size --payments 40000 --row-time 7"), "give --curve");
}
