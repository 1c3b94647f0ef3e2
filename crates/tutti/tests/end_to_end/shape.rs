//! The shape that the commands pick for a fleet.

use rustix::process::Signal;

use crate::support::*;

#[test]
fn a_dry_run_says_what_the_real_batch_needs_and_makes_nothing() {
    let dir = Folder::new();
    let dry_run = |flags: &str| succeeds(&mut tutti(dir.path(), &format!("setup --dry-run --curve bn254 {flags}")));
    let said = dry_run("--payments 40000 --workers 512");
    assert!(said.contains("4096 slices of 2^18 rows (3637 in use)"), "{said}");
    assert!(["wait", "memory", "bytes"].iter().all(|figure| said.contains(figure)), "{said}");
    assert!(dry_run("--payments 40000 --workers 128").contains("2048 slices of 2^19 rows (1819 in use)"));
    assert!(dry_run("--circuit random --rows 2^30 --workers 512").contains("4096 slices of 2^18 rows"));
    assert!(dry_run("--circuit random --rows 1000000 --slices 4").contains("4 slices of 2^18 rows"));
    assert!(dry_run("--payments 40000 --workers 512 --rows-log2 21").contains("(440 in use)"));
    assert!(dry_run("--payments 40000 --workers 32").contains("add workers or memory"));
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn keys_that_were_picked_for_one_fleet_serve_a_quarter_of_it_and_twice_as_many() {
    let mut dir = Folder::new();
    for (seed, workers) in (1..).zip([4, 1, 8]) {
        let cluster = Cluster::start_in(dir, &format!("--circuit random --rows 2^16 --workers {workers}")).await;
        cluster.prove(seed).await;
        let greeting = std::fs::read_to_string(cluster.dir().join("up.log")).unwrap();
        assert!(greeting.contains("32 slices of 2^11 rows"), "{greeting}");
        dir = cluster.stop(Signal::TERM).await;
    }
}

#[test]
fn the_benchmark_sizes_this_machine_for_a_job() {
    let dir = Folder::new();
    // With a deadline that any processor keeps, memory alone decides.
    let size = "bench --size --payments 40000 --curve bn254 --threads 1 --worker-memory 3200 --deadline 100000";
    let said = succeeds(&mut tutti(dir.path(), size));
    let machines: u32 = said.lines().last().unwrap().split_whitespace().nth(2).unwrap().parse().unwrap();
    assert!((100..=128).contains(&machines), "{said}");
    fails_saying(&mut tutti(dir.path(), "bench --size"), "give --payments");
}
