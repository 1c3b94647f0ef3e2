//! Times the sequencer of `rollup` under load, with stand-ins for the chain and the cluster. README.md has the command.
//!
//! ```text
//! sequencer-load FOLDER ACCOUNTS      makes up a state, and four full blocks of signed operations
//! sequencer-load FOLDER - RATE CORES  posts so many a second to a sequencer on those cores, as `taskset` names them
//! ```

#[path = "../tests/rollup/stand_ins.rs"]
mod stand_ins;

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use tutti_payments::{Operation, Packable, Params, RollupRules, State, check_file, read_operations};

const BLOCK: usize = 49_152;
/// So many can be in flight, and the stand-in proves none.
const BLOCKS: usize = 4;
/// Each sender keeps to one, so that its operations stay in order.
const CONNECTIONS: usize = 512;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    match &Vec::from_iter(std::env::args())[1..] {
        [folder, accounts] => prepare(folder.as_ref(), accounts.parse()?),
        [folder, _, rate, cores] => measure(folder.as_ref(), rate.parse()?, cores).await,
        _ => bail!("the top of load.rs has the arguments"),
    }
}

fn prepare(folder: &Path, accounts: u32) -> Result<()> {
    fs::create_dir_all(folder)?;
    let state = State::<RollupRules>::for_tests(accounts, 0).with_domain(stand_ins::domain());
    state.save(&folder.join("state"), &state.snapshot())?;
    // About one in a hundred is a request. Without those, a few of the others are invalid.
    let mut accounts = tutti_payments::Overlay::new(&state);
    let made_up = state.make_up_payments(1, (BLOCKS * BLOCK * 21 / 20) as u32, None).into_iter();
    let signed = made_up.filter(|operation| operation.kind.is_signed() && accounts.push(*operation).is_ok());
    let lines = Vec::from_iter(signed.take(BLOCKS * BLOCK).map(|operation| RollupRules::to_json_line(&operation)));
    ensure!(lines.len() == BLOCKS * BLOCK, "give more accounts");
    Ok(fs::write(folder.join("operations"), lines.concat())?)
}

async fn measure(folder: &Path, rate: f64, cores: &str) -> Result<()> {
    let rollup = folder.join("rollup");
    let _ = fs::remove_dir_all(&rollup);
    fs::create_dir(&rollup)?;
    fs::copy(folder.join("state"), rollup.join("state"))?;
    fs::File::open(rollup.join("state"))?.sync_all()?;
    let params = Params::new(19, 1024, Some(BLOCK as u32)).for_rollup().with_best_cut::<RollupRules>(None)?;
    let world =
        stand_ins::World { params: json!(params), settled: check_file(&folder.join("state"))?.0, ..Default::default() };
    let world = stand_ins::Shared::new(world.into());
    let args = stand_ins::serve(world.clone(), folder).await;
    let operations = read_operations::<RollupRules>(&folder.join("operations"))?;

    let launch = Instant::now();
    let mut sequencer = Command::new("taskset");
    sequencer.args(["-c", cores]).arg(std::env::current_exe()?.with_file_name("sequencer")).args(["rollup", "run"]);
    sequencer
        .args(args.split(' '))
        .args("--listen 127.0.0.1:0 --least-payment-fee 0 --least-withdrawal-fee 0".split(' '));
    // A block closes when it is full. One that closed a moment sooner would leave a few operations for a fifth.
    sequencer.args(["--rate", "1000000", "--cadence", "3600"]).current_dir(folder);
    let mut sequencer = sequencer.stdout(Stdio::piped()).stderr(fs::File::create(folder.join("log"))?).spawn()?;
    let line =
        BufReader::new(sequencer.stdout.take().context("no pipe")?).lines().next().context("it has exited")??;
    let (url, start, cpu_at_start) =
        (line.replace("Listening on ", "") + "/operations", Instant::now(), cpu_s(sequencer.id())?);

    let mut lanes = vec![Vec::new(); CONNECTIONS];
    for (index, operation) in operations.into_iter().enumerate() {
        lanes[operation.from as usize % CONNECTIONS]
            .push((start + Duration::from_secs_f64(index as f64 / rate), operation));
    }
    let http = stand_ins::http();
    let users = Vec::from_iter(lanes.into_iter().map(|lane| tokio::spawn(post(http.clone(), url.clone(), lane))));
    let measured = async {
        let mut closes = Vec::new();
        while world.lock().unwrap().batches.len() < BLOCKS {
            ensure!(start.elapsed().as_secs() < 600, "the blocks were not sealed");
            closes.extend(
                rollup.join(format!("blocks/{}.json", closes.len() + 1)).try_exists().unwrap().then(Instant::now),
            );
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let (mut waits, mut posts) = (Vec::new(), 0);
        for user in users {
            let (own_waits, own_posts) = user.await??;
            waits.extend(own_waits);
            posts += own_posts;
        }
        waits.sort();
        let [median, p99, worst] = [500, 990, 1000].map(|share| waits[(waits.len() - 1) * share / 1000].as_millis());
        let seals = Vec::from_iter(world.lock().unwrap().batches.values().map(|&(_, time)| time));
        let delays = Vec::from_iter(seals.iter().zip(&closes).map(|(&seal, &close)| (seal - close).as_millis()));
        let status = fs::read_to_string(format!("/proc/{}/status", sequencer.id()))?;
        let memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
        println!(
            "serving after {:.1?}; {} operations in {posts} posts; peak memory {memory}",
            start - launch,
            waits.len()
        );
        println!("answers: median {median} ms, p99 {p99} ms, worst {worst} ms");
        println!(
            "seals at {:.2?}; from each close to its seal {delays:?} ms",
            Vec::from_iter(seals.iter().map(|&seal| seal - start))
        );
        println!("{:.1} CPU-seconds a block", (cpu_s(sequencer.id())? - cpu_at_start) / BLOCKS as f64);
        Ok(())
    };
    let measured = measured.await;
    sequencer.kill().and_then(|()| sequencer.wait())?;
    measured
}

/// Posts each operation when it is due, together with any others that have become due meanwhile. Returns how long each
/// waited for its answer from then, and how many posts that took.
async fn post(http: reqwest::Client, url: String, lane: Vec<(Instant, Operation)>) -> Result<(Vec<Duration>, usize)> {
    let (mut waits, mut posts) = (Vec::new(), 0);
    while let Some(&(due, _)) = lane.get(waits.len()) {
        tokio::time::sleep_until(due.into()).await;
        let rest = &lane[waits.len()..];
        let group = &rest[..rest.partition_point(|&(due, _)| due <= Instant::now()).clamp(1, 256)];
        let list = Vec::from_iter(group.iter().map(|(_, operation)| RollupRules::to_json_line(operation))).join(",");
        let answers: Vec<Value> =
            serde_json::from_slice(&http.post(&url).body(format!("[{list}]")).send().await?.bytes().await?)?;
        ensure!(answers.iter().all(|answer| answer["block"].is_u64()), "an operation was refused: {answers:?}");
        waits.extend(group.iter().map(|(due, _)| due.elapsed()));
        posts += 1;
    }
    Ok((waits, posts))
}

fn cpu_s(pid: u32) -> Result<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
    Ok(ticks / 100.0)
}
