//! Runs every test, and keeps a large machine busy. A small machine does one thing at a time.
//!
//! Daemons have real timeouts, and workers prove at the lowest priority, so a busy neighbour is a fault that a test did
//! not ask for. Hence three stages (journal/build-time.md):
//!
//! 1. All that only computes, side by side: the builds, and the tests of the crates in [`ONLY_COMPUTE`].
//! 2. The end-to-end tests, alone. They run a cluster for each core.
//! 3. The other tests that start daemons, a few programs at a time. They mostly wait.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::thread;

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::programs::{self, Program};
use crate::steps::{Job, Steps, run_quietly, side_by_side};
use crate::{dist, needs, next_release, settler, tools};

/// The folders of the crates whose tests only compute, the slowest first.
const ONLY_COMPUTE: [&str; 11] = [
    "simulator",
    "kernels",
    "prover",
    "solidity",
    "payments",
    "ceremony",
    "circom",
    "scheduler",
    "circuit",
    "verifier",
    "files",
];
/// One more build, or program that only computes, runs beside the others for each this many cores.
const CORES_PER_COMPUTATION: usize = 4;
/// One more program that starts daemons runs beside the others for each this many cores.
const CORES_PER_DAEMON_TEST: usize = 8;

const END_TO_END: &str = "tutti/end_to_end";

/// The fault harness's runs. The second needs nodes that misbehave, and the first runs on the very program that users get.
/// In the third, no archive hides what the ledger loses. The last has each fault of all disks once, on each kind of ledger.
const FAULT_RUNS: [(&str, &str); 4] = [
    ("faults", "run.py --short"),
    (
        "misbehaviour and churn",
        "run.py --short --trials 0 --spot-percent 50 --faults \
         workers-refuse-renamed rack-hang rack-nearly-there poison-* spot-all-replaced zone-faded",
    ),
    (
        "faults with no archive",
        "run.py --short --no-archive --trials 0 --faults \
         ledger-outvote-old ledger-two-old-disks ledger-flipped-bit leader-depose cut-leader-in everything-empty-disk",
    ),
    ("lost disks", "disks.py --trials 28 --jobs 4"),
];

const KERNEL_ASSERTIONS: &str = "profile.release.package.tutti-kernels.debug-assertions=true";

struct Suite {
    steps: Steps,
    cores: usize,
}

/// The program as users build it, and the made-up release after it.
struct Releases {
    shipped: PathBuf,
    next: PathBuf,
}

/// Installs the tools, and runs all the tests, even after one has failed.
pub fn run(sh: &Shell) -> Result<()> {
    tools::put_on_path(sh)?;
    let suite = Suite { steps: Steps::begin(), cores: thread::available_parallelism()?.get() };
    let (with_daemons, releases) = (OnceLock::new(), OnceLock::new());
    let first_stage: [Job; 4] = [
        Box::new(|sh| _ = with_daemons.set(suite.build_and_compute(sh))),
        Box::new(|sh| _ = releases.set(suite.build_releases(sh))),
        Box::new(|sh| suite.check_kernels(sh)),
        suite.job("build the settler", settler::build_tests),
    ];
    side_by_side(sh, suite.lanes(CORES_PER_COMPUTATION), first_stage);
    if let Some(Some(programs)) = with_daemons.get() {
        suite.test_daemons(sh, programs, releases.get().and_then(Option::as_ref))?;
    }
    suite.steps.finish()
}

impl Suite {
    fn lanes(&self, cores_per_lane: usize) -> usize {
        (self.cores / cores_per_lane).max(1)
    }

    /// Builds the tests, and runs those that only compute. Returns the others.
    fn build_and_compute(&self, sh: &Shell) -> Option<Vec<Program>> {
        let (installed, built) = (OnceLock::new(), OnceLock::new());
        let preparations: [Job; 2] = [
            Box::new(|sh| _ = installed.set(self.steps.run("tools", || tools::install(sh, &needs::EVERYTHING)))),
            Box::new(|sh| _ = built.set(self.steps.run("build the tests", || programs::build(sh, &[])))),
        ];
        side_by_side(sh, self.lanes(CORES_PER_COMPUTATION), preparations);
        installed.into_inner()??;

        let place = |it: &Program| ONLY_COMPUTE.iter().position(|folder| it.name.starts_with(&format!("{folder}/")));
        let (mut computing, with_daemons): (Vec<_>, Vec<_>) =
            built.into_inner()??.into_iter().partition(|it| place(it).is_some());
        computing.sort_by_key(place);
        let examples = self.job("examples in documentation", |sh| {
            run_quietly(sh, cmd!(sh, "cargo test --release --locked --no-fail-fast --doc"))
        });
        let checks = self
            .job("the harness's checks", |sh| run_quietly(sh, cmd!(sh, ".venv/bin/python3 harness/test_promises.py")));
        let jobs = [examples, checks].into_iter().chain(computing.iter().map(|program| self.test(program)));
        side_by_side(sh, self.lanes(CORES_PER_COMPUTATION), jobs);
        Some(with_daemons)
    }

    /// The tests turn on features that must never ship, such as proofs without masks, and their dependencies turn on
    /// others in the arithmetic. So nearly every crate is built again, in a folder of its own, since cargo locks the one
    /// that it builds in.
    fn build_releases(&self, sh: &Shell) -> Option<Releases> {
        let target = &dist::target_dir(sh).join("shipped");
        self.steps.run("build the shipped program", || {
            let programs = ["--workspace", "--bin=tutti", "--bin=tutti-poisoned"];
            Ok(cmd!(sh, "cargo build --quiet --release --locked --target-dir {target} {programs...}").run()?)
        })?;
        let next = self.steps.run("build the next release", || next_release::build(sh, target))?;
        Some(Releases { shipped: target.join("release/tutti"), next })
    }

    /// The kernels' tests run a second time, with the debug assertions that check each lazy reduction against its bounds.
    fn check_kernels(&self, sh: &Shell) {
        let target = format!("--target-dir={}", dist::target_dir(sh).join("checked-kernels").display());
        let args = ["--quiet", "--package=tutti-kernels", "--config", KERNEL_ASSERTIONS, &target];
        let mut programs =
            self.steps.run("build the checked kernels", || programs::build(sh, &args)).unwrap_or_default();
        programs.iter_mut().for_each(|program| program.name.insert_str(0, "checked "));
        side_by_side(sh, self.lanes(CORES_PER_DAEMON_TEST), programs.iter().map(|program| self.test(program)));
    }

    fn test_daemons(&self, sh: &Shell, programs: &[Program], releases: Option<&Releases>) -> Result<()> {
        let end_to_end = programs.iter().find(|it| it.name == END_TO_END).context("there are no end-to-end tests")?;
        self.test(end_to_end)(sh);

        let of_releases = releases.into_iter().flat_map(|releases| self.tests_of_releases(end_to_end, releases));
        let others = programs.iter().filter(|it| it.name != END_TO_END).map(|program| self.test(program));
        side_by_side(sh, self.lanes(CORES_PER_DAEMON_TEST), of_releases.chain(others));
        Ok(())
    }

    fn tests_of_releases<'a>(&'a self, end_to_end: &'a Program, releases: &'a Releases) -> Vec<Job<'a>> {
        let Releases { shipped, next } = releases;
        let mut jobs = Vec::from_iter(FAULT_RUNS.map(|(name, args)| self.job(name, |sh| faults(sh, shipped, args))));
        jobs.push(self.job("settler", move |sh| run_quietly(sh, settler::tests(sh, shipped))));
        jobs.push(self.job("upgrade", move |sh| {
            let test = end_to_end.command(sh).args(UPGRADE_TEST);
            run_quietly(sh, test.env("OLD_RELEASE", shipped).env("NEW_RELEASE", next))
        }));
        // Whether the shipped program branches on a secret can be seen only in its own machine code.
        jobs.push(self.job("constant time, as shipped", move |sh| {
            run_quietly(sh, end_to_end.command(sh).arg("constant_time::").env("SHIPPED_PROGRAM", shipped))
        }));
        jobs
    }

    fn test<'a>(&'a self, program: &'a Program) -> Job<'a> {
        self.job(&program.name, |sh| run_quietly(sh, program.command(sh)))
    }

    /// A step with a shell of its own, which it may move.
    fn job<'a>(&'a self, name: &'a str, work: impl FnOnce(&Shell) -> Result<()> + Send + 'a) -> Job<'a> {
        Box::new(move |sh| _ = self.steps.run(name, || work(&sh.clone())))
    }
}

/// What selects the upgrade's test among the end-to-end tests.
pub const UPGRADE_TEST: [&str; 3] = ["--ignored", "--nocapture", "two_releases::"];

fn faults(sh: &Shell, program: &Path, args: &str) -> Result<()> {
    let (script, args) = args.split_once(' ').expect("a script, and its arguments");
    let args = args.split(' ');
    run_quietly(sh, cmd!(sh, ".venv/bin/python3 harness/{script} --tutti {program} {args...}"))
}
