//! Runs every test, and keeps a large machine busy. A small machine does one thing at a time.
//!
//! Daemons have real timeouts, and workers prove at the lowest priority, so a busy neighbour is a fault that a test did
//! not ask for. Hence three stages (journal/build-time.md):
//!
//! 1. All that only computes, side by side: the builds, and the tests of the crates in [`ONLY_COMPUTE`]. Each such
//!    test starts as soon as it is built, on the cores that the builds leave idle.
//! 2. The end-to-end tests, alone. They run a cluster for each core.
//! 3. The other tests that start daemons, a few programs at a time. They mostly wait. Their files lie in memory, since
//!    they would otherwise wait for each other's writes (journal/bugs/busy-disk-failed-a-disk-trial.md).

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::programs::{self, Program};
use crate::steps::{Job, Steps, run_quietly, side_by_side};
use crate::{dist, earlier_release, known_issues, mutants, needs, next_release, settler, tools, variant};

/// The folders of the crates whose tests only compute, and start no other program of the workspace.
const ONLY_COMPUTE: [&str; 11] = [
    "ceremony",
    "circom",
    "circuit",
    "files",
    "kernels",
    "payments",
    "prover",
    "scheduler",
    "simulator",
    "solidity",
    "verifier",
];
/// One more build, or program that only computes, runs beside the others for each this many cores.
const CORES_PER_COMPUTATION: usize = 4;
/// One more program that starts daemons runs beside the others for each this many cores.
const CORES_PER_DAEMON_TEST: usize = 5;

/// Where the third stage keeps its files, if that has this much room for each core.
const IN_MEMORY: (&str, u64) = ("/dev/shm", 1 << 30);

const END_TO_END: &str = "tutti/end_to_end";
/// These mostly wait, for over a minute. Tests start in the order of their names, so in their turn these would end long
/// after the others. They start at once, in a process of their own.
const SLOW_END_TO_END: [&str; 3] = [
    "pages::every_block_works_when_it_is_pasted",
    "queues::a_leader_whose_folder_stays_missing_gives_way",
    "splitting::a_standby_waits_for_the_answer_to_an_upload_that_hangs",
];
/// These start before the other crates' programs.
const SLOW_WITH_DAEMONS: [&str; 4] = ["guard/faults", "guard/tutti_guard", "ledger/ledger", "sequencer/cluster"];

/// The fault harness's runs. The second needs nodes that misbehave, and the first runs on the very program that users get.
/// In the third, no archive hides what the ledger loses. The fourth has each fault of all disks once, on each kind of ledger.
const FAULT_RUNS: [(&str, &str); 6] = [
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
    (
        "partial faults",
        "run.py --short --bucket --trials 0 --faults \
         cut-leader-to-two-members-refused cut-leader-to-guards-dropped bucket-hangs bucket-read-errors \
         bucket-write-errors disk-leader-very-slow disk-member-fills fleet-scales-down",
    ),
    ("lost disks", "disks.py --trials 28 --jobs 4"),
    // The same seeds as the trials of resumed machines and of a broken archive in the run above.
    ("serving without the archive", "disks.py --first 14 --trials 14 --jobs 4 --serve-without-archive"),
];

/// The program that has the soaks of three guards and of five, and their seed. Its ordinary tests have the seed 1.
const SOAK: (&str, &str) = ("guard/faults", "2");

const KERNEL_ASSERTIONS: &str = "profile.release.package.tutti-kernels.debug-assertions=true";

struct Suite {
    steps: Steps,
    cores: usize,
}

/// The program as users build it, and its variants. A variant that could not be built is missing.
#[derive(Default)]
struct Releases {
    shipped: PathBuf,
    earlier: OnceLock<PathBuf>,
    next: OnceLock<PathBuf>,
    mutants: OnceLock<PathBuf>,
}

/// Installs the tools, and runs all the tests, even after one has failed.
pub fn run(sh: &Shell) -> Result<()> {
    tools::put_on_path(sh)?;
    let suite = Suite { steps: Steps::begin(), cores: thread::available_parallelism()?.get() };
    let (with_daemons, installed, releases) = (OnceLock::new(), OnceLock::new(), OnceLock::new());
    let (built, to_compute) = mpsc::channel();
    let first_stage: [Job; 5] = [
        // The second job waits for the first, so with one lane they must come in this order.
        Box::new(|sh| _ = with_daemons.set(suite.build_tests(sh, built))),
        Box::new(|sh| _ = installed.set(suite.compute(sh, to_compute))),
        Box::new(|sh| _ = releases.set(suite.build_releases(sh))),
        Box::new(|sh| suite.check_kernels(sh)),
        suite.job("build the settler", settler::build_tests),
    ];
    side_by_side(sh, suite.lanes(CORES_PER_COMPUTATION), first_stage);
    if let (Some(Some(programs)), Some(Some(()))) = (with_daemons.get(), installed.get()) {
        suite.test_daemons(sh, programs, releases.get().and_then(Option::as_ref))?;
    }
    suite.steps.finish()
}

impl Suite {
    fn lanes(&self, cores_per_lane: usize) -> usize {
        (self.cores / cores_per_lane).max(1)
    }

    /// Builds the tests, and sends each that only computes to `computing`. Returns the others.
    fn build_tests(&self, sh: &Shell, computing: Sender<Program>) -> Option<Vec<Program>> {
        let mut with_daemons = Vec::new();
        let sort = |program: Program| match only_computes(&program.name) {
            true => _ = computing.send(program), // Nobody listens if the step `tools` has failed.
            false => with_daemons.push(program),
        };
        self.steps.run("build the tests", || programs::build(sh, &[], sort))?;
        with_daemons.sort_by_key(|it| (!SLOW_WITH_DAEMONS.contains(&it.name.as_str()), it.name.clone()));
        Some(with_daemons)
    }

    /// Installs the tools, and then runs the programs as they come.
    fn compute(&self, sh: &Shell, programs: Receiver<Program>) -> Option<()> {
        self.steps.run("tools", || tools::install(sh, &needs::EVERYTHING))?;
        let checks = self
            .job("the harness's checks", |sh| run_quietly(sh, cmd!(sh, ".venv/bin/python3 harness/test_promises.py")));
        let tests = programs.into_iter().map(|program| self.background_test(program));
        side_by_side(sh, self.lanes(CORES_PER_COMPUTATION), [checks].into_iter().chain(tests));
        Some(())
    }

    /// The tests turn on features that must never ship, such as proofs without masks, and their dependencies turn on
    /// others in the arithmetic. So nearly every crate is built again, in a folder of its own, since cargo locks the one
    /// that it builds in.
    fn build_releases(&self, sh: &Shell) -> Option<Releases> {
        let target = &variant::shipped_dir(sh);
        self.steps.run("build the shipped program", || {
            let programs = ["--workspace", "--bin=tutti", "--bin=tutti-poisoned"];
            Ok(cmd!(sh, "cargo build --quiet --release --locked --target-dir {target} {programs...}").run()?)
        })?;
        let releases = Releases { shipped: target.join("release/tutti"), ..Releases::default() };
        let variants = [
            self.job("build the earlier release", |sh| {
                earlier_release::build(sh).map(|it| _ = releases.earlier.set(it))
            }),
            self.job("build the mutants", |sh| mutants::build(sh).map(|it| _ = releases.mutants.set(it))),
            self.job("build the next release", |sh| next_release::build(sh).map(|it| _ = releases.next.set(it))),
        ];
        side_by_side(sh, self.lanes(CORES_PER_COMPUTATION), variants);
        Some(releases)
    }

    /// The kernels' tests run a second time, with the debug assertions that check each lazy reduction against its bounds.
    fn check_kernels(&self, sh: &Shell) {
        let target = format!("--target-dir={}", dist::target_dir(sh).join("checked-kernels").display());
        let args = ["--quiet", "--package=tutti-kernels", "--config", KERNEL_ASSERTIONS, &target];
        let mut tests = Vec::new();
        let keep = |mut program: Program| {
            program.name.insert_str(0, "checked ");
            tests.push(self.background_test(program));
        };
        self.steps.run("build the checked kernels", || programs::build(sh, &args, keep));
        side_by_side(sh, self.lanes(CORES_PER_COMPUTATION), tests);
    }

    fn test_daemons(&self, sh: &Shell, programs: &[Program], releases: Option<&Releases>) -> Result<()> {
        let lanes = self.lanes(CORES_PER_DAEMON_TEST);
        let end_to_end = programs.iter().find(|it| it.name == END_TO_END).context("there are no end-to-end tests")?;
        let but_the_slow = SLOW_END_TO_END.map(|name| format!("--skip={name}"));
        let second_stage = [
            self.job("the slow end-to-end tests", |sh| run_quietly(sh, end_to_end.command(sh).args(SLOW_END_TO_END))),
            self.job(END_TO_END, |sh| run_quietly(sh, end_to_end.command(sh).args(but_the_slow))),
        ];
        side_by_side(sh, lanes, second_stage);

        let _in_memory = self.has_room_in_memory(sh).then(|| sh.push_env("TMPDIR", IN_MEMORY.0));
        let of_releases = releases.into_iter().flat_map(|releases| self.tests_of_releases(end_to_end, releases));
        // These only compute. But they need the whole build and keep one core busy, so the first stage would wait for them.
        let examples = self.job("examples in documentation", |sh| {
            run_quietly(sh, cmd!(sh, "cargo test --release --locked --no-fail-fast --doc"))
        });
        let others = programs.iter().filter(|it| it.name != END_TO_END).map(|program| self.test(program));
        let guards = programs.iter().find(|it| it.name == SOAK.0).context("there are no tests of the guards")?;
        let soak = self.job("the guards' soaks", |sh| {
            run_quietly(sh, guards.command(sh).args(["--ignored", "soak"]).env("SEED", SOAK.1))
        });
        side_by_side(sh, lanes, [soak].into_iter().chain(of_releases).chain([examples]).chain(others));
        Ok(())
    }

    /// Some tests run programs from their folders, which a container's mount may forbid.
    fn has_room_in_memory(&self, sh: &Shell) -> bool {
        let (folder, bytes_per_core) = IN_MEMORY;
        let mounts =
            cmd!(sh, "findmnt --noheadings --bytes --output=AVAIL,OPTIONS {folder}").read().unwrap_or_default();
        let top = mounts.lines().last().and_then(|mount| mount.trim().split_once(' '));
        let has_room = top.is_some_and(|(free, options)| {
            free.parse().is_ok_and(|free: u64| free >= bytes_per_core * self.cores as u64)
                && !options.contains("noexec")
        });
        if !has_room {
            println!(
                "== {folder} is too small or runs no programs, so the tests share a disk, and may fail if it is slow"
            );
        }
        has_room
    }

    fn tests_of_releases<'a>(&'a self, end_to_end: &'a Program, releases: &'a Releases) -> Vec<Job<'a>> {
        let Releases { shipped, earlier, next, mutants } = releases;
        let mut jobs = Vec::from_iter(FAULT_RUNS.map(|(name, args)| self.job(name, |sh| faults(sh, shipped, args))));
        let upgrade = |name, old: &'a Path, new: &'a Path| {
            self.job(name, move |sh| {
                run_quietly(
                    sh,
                    end_to_end.command(sh).args(UPGRADE_TEST).env("OLD_RELEASE", old).env("NEW_RELEASE", new),
                )
            })
        };
        if let Some(program) = mutants.get() {
            jobs.insert(0, self.job("mutants", move |sh| run_quietly(sh, mutants::hunt(sh, program))));
        }
        if let Some(earlier) = earlier.get() {
            jobs.insert(
                0,
                self.job("known issues", move |sh| run_quietly(sh, known_issues::cases(sh, shipped, earlier))),
            );
            jobs.push(upgrade("upgrade from the earlier release", earlier, shipped));
        }
        jobs.extend(next.get().map(|next| upgrade("upgrade to the next release", shipped, next)));
        jobs.push(self.job("settler", move |sh| run_quietly(sh, settler::tests(sh, shipped))));
        // Whether the shipped program branches on a secret can be seen only in its own machine code.
        jobs.push(self.job("constant time, as shipped", move |sh| {
            run_quietly(sh, end_to_end.command(sh).arg("constant_time::").env("SHIPPED_PROGRAM", shipped))
        }));
        jobs
    }

    fn test<'a>(&'a self, program: &'a Program) -> Job<'a> {
        self.job(&program.name, |sh| run_quietly(sh, program.command(sh)))
    }

    fn background_test(&self, program: Program) -> Job<'_> {
        Box::new(move |sh| self.job(&program.name, |sh| run_quietly(sh, program.background_command(sh)))(sh))
    }

    /// A step with a shell of its own, which it may move.
    fn job<'a>(&'a self, name: &'a str, work: impl FnOnce(&Shell) -> Result<()> + Send + 'a) -> Job<'a> {
        Box::new(move |sh| _ = self.steps.run(name, || work(&sh.clone())))
    }
}

fn only_computes(program: &str) -> bool {
    program.split_once('/').is_some_and(|(folder, _)| ONLY_COMPUTE.contains(&folder))
}

/// What selects the upgrade's tests among the end-to-end tests.
pub const UPGRADE_TEST: [&str; 3] = ["--ignored", "--nocapture", "two_releases::"];

fn faults(sh: &Shell, program: &Path, args: &str) -> Result<()> {
    let (script, args) = args.split_once(' ').expect("a script, and its arguments");
    let args = args.split(' ');
    run_quietly(sh, cmd!(sh, ".venv/bin/python3 harness/{script} --tutti {program} {args...}"))
}
