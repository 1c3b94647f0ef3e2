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

#[test]
fn a_cadence_gives_the_machines_the_cores_and_the_gas() {
    let dir = Folder::new();
    let job = "size --row-time 7 --curve bn254 --circuit random --rows 2^28 --threads 8";
    let size = |flags: &str| succeeds(&mut tutti(dir.path(), &format!("{job} {flags}")));
    for cadence in [6.0, 12.0] {
        let said = size(&format!("--cadence {cadence} --deadline 1000"));
        let [workers, busy] = ["the job needs ", "cores    "].map(|words| number_after(&said, words));
        let rows_alone = f64::from(1 << 28) * 7e-6 / cadence;
        assert!((0.9..1.2).contains(&(busy / rows_alone)) && (1.25..1.4).contains(&(8.0 * workers / busy)), "{said}");
        assert!(said.contains("438 thousand to verify") && !said.contains("warning"), "{said}");
        assert!((number_after(&said, "ether    ") - 0.000438 * 86_400.0 / cadence).abs() < 0.01, "{said}");
        assert!(size(&format!("--cadence {cadence} --workers {}", workers - 2.0)).contains("too few for that cadence"));
    }
    fails_saying(&mut tutti(dir.path(), &format!("{job} --cadence 0")), "give a number from");
}

/// The gas that `tutti size` expects of a full batch of this job.
pub fn expected_gas(job: &str) -> f64 {
    let flags = format!("size {job} --rows-log2 18 --workers 64 --row-time 7 --cadence 12");
    number_after(&succeeds(&mut tutti(Folder::new().path(), &flags)), "gas      about ") * 1000.0
}

fn number_after(text: &str, words: &str) -> f64 {
    text.split_once(words).expect(text).1.split(' ').next().unwrap().parse().expect(text)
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
