//! Lists the steps that build and run the tests, with the cores that each takes and what it waits for.
//!
//! A pair such as `(4, 120)` is a step's cores, and roughly its seconds. The table at the end of a run shows both.
//! The seconds order the steps. Count a program that has one long thread as long, since more cores cannot shorten its end.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

use crate::pool::{Job, Turn};
use crate::programs::{Program, Programs};
use crate::schedule::Kind::{self, Build, Computing, Timed};
use crate::steps::run_quietly;
use crate::{dist, known_issues, ledger_mutants, mutants, needs, settler, tools, wallet};

const TOOLS: &str = "tools";
const TESTS: &str = "build the tests";
const SHIPPED: &str = "build the shipped program";
const MUTANTS: &str = "build the mutants";
const SETTLER: &str = "build the settler";
const WALLET: &str = "build the wallet";

/// How test programs share the machine, by the starts of their names. The first row that fits counts.
/// A program that computes must depend on no timeout. Any that has no row is timed.
const PROGRAMS: &[(&str, Kind, (usize, u32))] = &[
    ("ceremony/", Computing, (4, 40)),
    ("checked kernels/", Computing, (4, 120)),
    ("circom/circom", Computing, (4, 260)),
    ("circom/", Computing, (1, 20)),
    ("circuit/", Computing, (2, 20)),
    ("files/", Computing, (1, 5)),
    ("import/", Computing, (4, 60)),
    ("kernels/", Computing, (4, 80)),
    ("ledger/", Computing, (8, 150)),
    ("members/simulation", Computing, (8, 150)),
    ("members/", Timed, (3, 60)),
    ("payments/", Computing, (4, 160)),
    ("prover/", Computing, (4, 50)),
    ("records/", Computing, (2, 20)),
    ("scheduler/", Computing, (4, 120)),
    ("sequencer/cluster", Timed, (4, 70)),
    ("simulator/chaos", Computing, (12, 240)),
    ("simulator/queues", Computing, (6, 160)),
    ("simulator/", Computing, (4, 50)),
    ("solidity/", Computing, (4, 200)),
    ("store/", Timed, (2, 40)),
    ("verifier/", Computing, (2, 10)),
];
const ANY_OTHER_PROGRAM: (Kind, (usize, u32)) = (Timed, (2, 10));
/// Timed tests mostly wait.
const TIMED_TESTS_PER_CORE: usize = 4;

/// Each circuit of tests/js/real-circuits.js that a test uses, with the seconds that one thread takes to compile it. A test
/// would do that itself, but only once its program is built, and at a test's low priority.
const PUBLISHED_CIRCUITS: [(&str, u32); 3] = [("email-small", 60), ("maci-small", 50), ("rollup-small", 30)];
const USES_PUBLISHED_CIRCUITS: &str = "circom/circom";

const END_TO_END: &str = "tutti/end_to_end";
/// The end-to-end tests run a cluster for each core. They are dealt into parts, so that they need not wait for a whole machine.
const END_TO_END_PARTS: usize = 5;
/// These mostly wait, for over a minute. Tests start in the order of their names, so in their turn these would end long
/// after the others. They make a part of their own.
const SLOW_END_TO_END: [&str; 3] = [
    "pages::every_block_works_when_it_is_pasted",
    "queues::a_leader_whose_folder_stays_missing_gives_way",
    "splitting::a_standby_waits_for_the_answer_to_an_upload_that_hangs",
];

/// The fault harness's runs, on the very program that users get. The second needs nodes that misbehave.
const FAULT_RUNS: &[(&str, (usize, u32), &str)] = &[
    ("faults", (3, 160), "run.py --short"),
    (
        "misbehaviour and churn",
        (3, 130),
        "run.py --short --trials 0 --spot-percent 50 --faults \
         workers-refuse-renamed rack-hang rack-nearly-there poison-* spot-all-replaced zone-faded",
    ),
    (
        "faults, with a folder",
        (2, 130),
        "run.py --short --members 0 --trials 0 --faults mirror-outvote-old folder-old* bodies-damaged \
         leader-depose cut-leader-in cut-waiting-leader everything-empty-disk",
    ),
    (
        "partial faults, with a bucket",
        (2, 170),
        "run.py --short --bucket --trials 0 --faults cut-leader-to-mirrors-dropped bucket-hangs bucket-read-errors \
         bucket-write-errors disk-leader-very-slow disk-standby-fills fleet-scales-down",
    ),
    (
        "partial faults, with members",
        (2, 100),
        "run.py --short --trials 0 --faults cut-leader-to-two-members-refused cut-leader-to-members-dropped \
         disk-member-fills ledger-machine-old-disk",
    ),
    (
        "faults, with queues",
        (3, 90),
        "run.py --short --trials 0 --queues --faults queue-leader-bad-point queue-near-miss",
    ),
    ("lost disks, with a folder", (4, 170), "disks.py --shapes lone folder --jobs 4"),
    ("lost disks, with members", (3, 170), "disks.py --shapes members --jobs 2"),
    ("failing file calls", (5, 300), "file_faults.py --jobs 6"),
];

/// Where timed steps keep their files, if that has this much room for each core. On a disk they would wait for the
/// others' writes (journal/bugs/busy-disk-failed-a-disk-trial.md).
const IN_MEMORY: (&str, u64) = ("/dev/shm", 1 << 30);

const KERNEL_ASSERTIONS: &str = "--config=profile.release.package.tutti-kernels.debug-assertions=true";

type WithProgram = Box<dyn FnOnce(&Turn, &Path) -> Result<()> + Send>;

/// `checked` are the kernels' tests again, with the debug assertions that check each lazy reduction against its bounds.
pub fn jobs<'a>(sh: &Shell, programs: &'a Programs, checked: &'a Programs) -> Vec<Job<'a>> {
    let in_memory = has_room_in_memory(sh);
    let checked_dir = format!("--target-dir={}", dist::target_dir(sh).join("checked-kernels").display());
    let build = |name, size, programs: &'a Programs, args: Vec<String>| {
        let mut job = Job::new(name, Build, size, move |turn| programs.build(turn, &args));
        job.step.products = programs.products();
        job
    };
    let checked_args = vec!["--package=tutti-kernels".into(), KERNEL_ASSERTIONS.into(), checked_dir];
    let mut jobs = vec![
        Job::new(TOOLS, Build, (1, 140), |turn| tools::install(&turn.sh, &needs::EVERYTHING)),
        build(TESTS, (14, 400), programs, vec!["--workspace".into()]),
        build("build the checked kernels", (4, 250), checked, checked_args),
        Job::new("the harness's checks", Computing, (1, 20), |turn| {
            run_quietly(&turn.sh, cmd!(turn.sh, ".venv/bin/python3 -B harness/test_promises.py"))
        })
        .after([TOOLS]),
        Job::new("examples in documentation", Computing, (2, 110), |turn| {
            run_quietly(&turn.sh, cmd!(turn.sh, "cargo test --release --locked --no-fail-fast --doc"))
        })
        .after([TESTS]),
    ];
    for (programs, program) in [programs, checked].into_iter().flat_map(|all| all.list.iter().map(move |it| (all, it)))
    {
        match program.name.as_str() {
            END_TO_END => jobs.extend(end_to_end(programs, program)),
            USES_PUBLISHED_CIRCUITS => {
                let circuits = PUBLISHED_CIRCUITS.map(published_circuit);
                jobs.push(test(programs, program, in_memory).after(circuits.iter().map(|job| &job.step.name)));
                jobs.extend(circuits);
            }
            _ => jobs.push(test(programs, program, in_memory)),
        }
    }
    jobs.extend(of_the_shipped_program(in_memory));
    jobs
}

fn test<'a>(programs: &'a Programs, program: &'a Program, in_memory: bool) -> Job<'a> {
    let row = PROGRAMS.iter().find(|(start, ..)| program.name.starts_with(start));
    let (kind, size) = row.map_or(ANY_OTHER_PROGRAM, |&(_, kind, size)| (kind, size));
    let job = Job::new(&program.name, kind, size, move |Turn { sh, cores, .. }| {
        if kind == Timed {
            keep_files(sh, in_memory);
            sh.set_var("RUST_TEST_THREADS", (cores * TIMED_TESTS_PER_CORE).to_string());
        }
        run_quietly(sh, programs.command(sh, program))
    });
    job.after(&program.needs).after((!needs::of_package(&program.package).is_empty()).then_some(TOOLS))
}

/// It takes the lock that the tests take, since an end-to-end test may want the circuit meanwhile.
fn published_circuit((name, seconds): (&'static str, u32)) -> Job<'static> {
    let compile = move |Turn { sh, .. }: &Turn| {
        let folder = sh.create_dir(dist::target_dir(sh).join("circuits"))?;
        let lock = File::create(folder.join(format!("{name}.lock")))?;
        lock.lock()?;
        run_quietly(sh, cmd!(sh, "node tests/js/real-circuits.js {name} {folder}"))
    };
    Job::new(&format!("compile the circuit {name}"), Build, (1, seconds), compile).after([TOOLS])
}

fn end_to_end<'a>(programs: &'a Programs, program: &'a Program) -> Vec<Job<'a>> {
    let part = |name: &str, size, part: Option<usize>| {
        Job::new(&format!("{END_TO_END}, {name}"), Timed, size, move |Turn { sh, cores, .. }| {
            let list = programs.command(sh, program).args(["--list", "--format=terse"]).read()?;
            let tests = deal(&list, part);
            ensure!(!tests.is_empty(), "this part has no tests; bring the lists in {} up to date", file!());
            let threads = format!("--test-threads={cores}");
            run_quietly(sh, programs.command(sh, program).args(["--exact", &threads]).args(tests))
        })
    };
    let mut jobs = vec![part("the slow ones", (SLOW_END_TO_END.len(), 210), None)];
    jobs.extend((0..END_TO_END_PARTS).map(|index| part(&format!("part {}", index + 1), (5, 200), Some(index))));
    // Whether the shipped program branches on a secret can be seen only in its own machine code.
    let constant_time = Job::new("constant time, as shipped", Computing, (2, 40), move |Turn { sh, .. }| {
        sh.set_var("SHIPPED_PROGRAM", shipped_dir(sh).join("release/tutti"));
        run_quietly(sh, programs.command(sh, program).arg("constant_time::"))
    });
    jobs.push(constant_time.after([SHIPPED]));
    jobs.into_iter().map(|job| job.after(&program.needs).after([TOOLS])).collect()
}

/// The names in a program's list of tests that belong to one part, or with no part, the slow ones.
fn deal(list: &str, part: Option<usize>) -> Vec<&str> {
    let names = list.lines().filter_map(|line| line.strip_suffix(": test"));
    let (slow, others): (Vec<_>, Vec<_>) = names.partition(|name| SLOW_END_TO_END.contains(name));
    part.map_or(slow, |part| others.into_iter().skip(part).step_by(END_TO_END_PARTS).collect())
}

/// The tests turn on features that must never ship, such as proofs without masks and a clock that can be paused. So the
/// program is built a second time, as users build it.
fn of_the_shipped_program(in_memory: bool) -> Vec<Job<'static>> {
    let timed = |name, size, work: WithProgram| {
        let work = move |turn: &Turn| {
            keep_files(&turn.sh, in_memory);
            work(turn, &shipped_dir(&turn.sh).join("release/tutti"))
        };
        Job::new(name, Timed, size, work).after([SHIPPED, TOOLS])
    };
    let mut jobs = vec![
        Job::new(SHIPPED, Build, (12, 300), |Turn { sh, .. }| {
            let (target, programs) =
                (shipped_dir(sh), ["--workspace", "--bin=tutti", "--bin=tutti-poisoned", "--bin=sequencer"]);
            run_quietly(sh, cmd!(sh, "cargo build --quiet --release --locked --target-dir {target} {programs...}"))
        }),
        Job::new(MUTANTS, Build, (6, 150), |turn| mutants::build(&turn.sh, &shipped_dir(&turn.sh))).after([SHIPPED]),
        Job::new("the ledger's mutants", Computing, (6, 200), |turn| ledger_mutants::hunt(&turn.sh)),
        Job::new(SETTLER, Build, (4, 80), |turn| settler::build_tests(&turn.sh)),
        Job::new(WALLET, Build, (1, 20), |turn| wallet::install(&turn.sh)).after([TOOLS]),
        timed("mutants", (5, 100), Box::new(|turn, _| run_quietly(&turn.sh, mutants::hunt(&turn.sh)))).after([MUTANTS]),
        timed("settler", (3, 120), Box::new(|turn, tutti| run_quietly(&turn.sh, settler::tests(&turn.sh, tutti))))
            .after([SETTLER]),
        timed("wallet", (4, 220), Box::new(|turn, tutti| run_quietly(&turn.sh, wallet::tests(&turn.sh, tutti)?)))
            .after([SETTLER, WALLET]),
        timed(
            "known issues",
            (5, 250),
            Box::new(|turn, tutti| run_quietly(&turn.sh, known_issues::cases(&turn.sh, tutti))),
        ),
    ];
    jobs.extend(FAULT_RUNS.iter().map(|&(name, size, line)| {
        let (script, args) = line.split_once(' ').expect("a script, and its arguments");
        let run = move |Turn { sh, .. }: &Turn, tutti: &Path| {
            run_quietly(sh, cmd!(sh, ".venv/bin/python3 -B harness/{script} --tutti {tutti}").args(args.split(' ')))
        };
        timed(name, size, Box::new(run))
    }));
    jobs
}

/// Cargo locks the folder that it builds in, so the shipped program has one of its own.
fn shipped_dir(sh: &Shell) -> PathBuf {
    dist::target_dir(sh).join("shipped")
}

fn keep_files(sh: &Shell, in_memory: bool) {
    if in_memory {
        sh.set_var("TMPDIR", IN_MEMORY.0);
    }
}

/// Some tests run programs from their folders, which a container's mount may forbid.
fn has_room_in_memory(sh: &Shell) -> bool {
    let (folder, bytes_per_core) = IN_MEMORY;
    let cores = std::thread::available_parallelism().map_or(1, usize::from) as u64;
    let mounts = cmd!(sh, "findmnt --noheadings --bytes --output=AVAIL,OPTIONS {folder}").read().unwrap_or_default();
    let top = mounts.lines().last().and_then(|mount| mount.trim().split_once(' '));
    let has_room = top.is_some_and(|(free, options)| {
        free.parse().is_ok_and(|free: u64| free >= bytes_per_core * cores) && !options.contains("noexec")
    });
    if !has_room {
        println!("== {folder} is too small or runs no programs, so the tests share a disk, and may fail if it is slow");
    }
    has_room
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_end_to_end_test_is_in_exactly_one_part() {
        let mut names = Vec::from_iter((0..23).map(|number| format!("module::test_{number}")));
        names.insert(7, SLOW_END_TO_END[1].into());
        let list = String::from_iter(names.iter().map(|name| format!("{name}: test\n")));
        let parts = (0..END_TO_END_PARTS).map(Some).chain([None]);
        let mut dealt = Vec::from_iter(parts.flat_map(|part| deal(&list, part)));
        dealt.sort_unstable();
        names.sort_unstable();
        assert_eq!(dealt, names);
    }

    #[test]
    fn some_step_gives_each_thing_that_another_needs_and_no_two_have_one_name() {
        let sh = Shell::new().unwrap();
        let programs = Programs::of_workspace(&sh).unwrap();
        let checked = programs.checked_kernels();
        let steps = Vec::from_iter(jobs(&sh, &programs, &checked).into_iter().map(|job| job.step));
        for step in &steps {
            assert_eq!(steps.iter().filter(|other| other.name == step.name).count(), 1, "{}", step.name);
            assert!(step.needs.iter().all(|need| steps.iter().any(|other| other.gives(need))), "{step:?}");
        }
    }
}
