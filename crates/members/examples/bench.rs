//! Times three members, each a process, on this machine.
//!
//! ```text
//! cargo run --release -p tutti-members --example bench -- EMPTY_FOLDER idle|gaps|bodies|packs COUNT
//! ```
//!
//! `idle` makes COUNT creates. `gaps` kills and freezes a member COUNT times each. `bodies` creates slots while 400 MB of
//! bodies arrive, and are deleted, every 12 s, COUNT times. `packs` writes COUNT packs' worth of slots, and keeps the packs.

use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::{self, StreamExt};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, sleep_until};
use tutti_members::{Client, Options, Role};
use tutti_store::Store;
use tutti_store::remote::Tls;

struct Member(Child);

impl Drop for Member {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

struct Bench {
    folder: PathBuf,
    addresses: Vec<String>,
    members: Vec<Member>,
    client: Client,
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [folder, what, count, addresses @ ..] = &args[..] else { panic!("the top of examples/bench.rs has the usage") };
    let (folder, count) = (Path::new(folder), count.parse::<usize>().unwrap());
    let credentials = folder.join("credentials");
    if what == "member" {
        let (listen, data_dir) = (addresses[count].parse().unwrap(), folder.join(count.to_string()));
        let options = Options { number: count as u8, members: addresses.to_vec(), listen, data_dir, credentials };
        panic!("{}", tutti_members::run(options).await.unwrap_err());
    }
    tutti_net::credentials::create(&credentials).unwrap();
    let addresses = Vec::from_iter((0..3).map(|_| format!("127.0.0.1:{}", tutti_testing::free_port())));
    let client = Client::new(addresses.clone(), Tls::load(&credentials).unwrap());
    let mut bench = Bench { folder: folder.into(), addresses, members: Vec::new(), client };
    bench.members = (0..3).map(|k| bench.start(k)).collect();
    bench.leader().await;
    match what.as_str() {
        "idle" => summarize("create", stream::iter(0..count).then(|slot| bench.create(slot)).collect().await),
        "gaps" => bench.gaps(count).await,
        "bodies" => bench.bodies(count).await,
        "packs" => bench.packs(count).await,
        _ => panic!("the top of examples/bench.rs has the usage"),
    }
}

impl Bench {
    fn start(&self, number: usize) -> Member {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.env("MALLOC_ARENA_MAX", "1"); // `tutti ledger` gives all its threads one heap too.
        Member(command.arg(&self.folder).args(["member", &number.to_string()]).args(&self.addresses).spawn().unwrap())
    }

    /// Waits until all work.
    async fn leader(&self) -> usize {
        loop {
            let status = self.client.status().await;
            if status.can_spare_one() {
                return status.members.iter().position(|member| member.role == Role::Leader).unwrap();
            }
            sleep(Duration::from_millis(20)).await;
        }
    }

    /// Creates a slot of 4 kB and reads it back, and deletes an old one as the ledger would. Only the create is timed.
    async fn create(&self, slot: usize) -> Duration {
        let (name, began) = (|slot| format!("chain/log/0/{slot:012}"), Instant::now());
        let bytes = Bytes::from(format!("{slot:08}").repeat(500));
        while self.client.create(&name(slot), bytes.clone()).await.inspect_err(|why| eprintln!("{why}")).is_err() {}
        let took = began.elapsed();
        assert!(self.client.get(&name(slot)).await == Ok(Some(bytes)));
        if let Some(old) = slot.checked_sub(512) {
            self.client.delete(&name(old)).await.unwrap();
        }
        took
    }

    /// The longest time from the end of one create to the end of the next, in the second after each fault.
    async fn gaps(&mut self, rounds: usize) {
        let mut slots = 0..;
        for (fault, signal) in [("killed", Signal::KILL), ("frozen", Signal::STOP)] {
            for (whom, after_leader) in [("leader", 0), ("follower", 1)] {
                let mut gaps = Vec::new();
                for _ in 0..rounds {
                    let victim = (self.leader().await + after_leader) % 3;
                    self.create(slots.next().unwrap()).await;
                    let (pid, began) = (Pid::from_child(&self.members[victim].0), Instant::now());
                    kill_process(pid, signal).unwrap();
                    let (mut last, mut gap) = (began, Duration::ZERO);
                    while began.elapsed() < Duration::from_secs(1) {
                        self.create(slots.next().unwrap()).await;
                        (gap, last) = (gap.max(last.elapsed()), Instant::now());
                    }
                    gaps.push(gap);
                    match signal {
                        Signal::STOP => kill_process(pid, Signal::CONT).unwrap(),
                        _ => self.members[victim] = self.start(victim),
                    }
                    sleep(Duration::from_millis(300)).await;
                }
                summarize(&format!("gap, {whom} {fault}"), gaps);
            }
        }
    }

    async fn bodies(&self, rounds: usize) {
        let (is_arriving, start) = (std::cell::Cell::new(false), tokio::time::Instant::now());
        let (mut all, mut during, mut uploads) = (Vec::new(), Vec::new(), Vec::new());
        let chunk = Bytes::from_iter((0..1 << 20).map(|_| rand::random::<u8>()));
        let upload = async {
            for round in 0..rounds {
                let names = |round| stream::iter(0..382).map(move |k| format!("chain/bodies/1-{round}/{k}"));
                let began = Instant::now();
                is_arriving.set(true);
                let put = async |name: String| assert!(self.client.create(&name, chunk.clone()).await.unwrap());
                names(round).for_each_concurrent(8, &put).await;
                is_arriving.set(false);
                uploads.push(began.elapsed());
                if round > 0 {
                    names(round - 1)
                        .for_each_concurrent(8, async |name| self.client.delete(&name).await.unwrap())
                        .await;
                }
                sleep_until(start + Duration::from_secs(12) * (round as u32 + 1)).await;
                if round % 10 == 0 || round + 1 == rounds {
                    println!("after {} s: {}", start.elapsed().as_secs(), self.memory());
                }
            }
        };
        let create = async {
            for slot in 0.. {
                let (was_arriving, took) = (is_arriving.get(), self.create(slot).await);
                all.push(took);
                during.extend(was_arriving.then_some(took));
                sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::select! { () = upload => {}, () = create => {} }
        summarize("create", all);
        summarize("create, while a body arrives", during);
        summarize("400 MB", uploads);
    }

    /// The packs' objects are small here, since a member keeps only their names in memory.
    async fn packs(&self, packs: usize) {
        for step in 0..10 {
            let put = async |pack| {
                self.create(pack).await;
                for kind in ["entries", "index"] {
                    self.client.put(&format!("chain/packs/0/{pack:012}.{kind}"), vec![0; 4096].into()).await.unwrap();
                }
            };
            stream::iter(packs * step / 10..packs * (step + 1) / 10).for_each_concurrent(8, &put).await;
            println!("after {} packs: {}", packs * (step + 1) / 10, self.memory());
        }
        summarize("create", stream::iter(packs..packs + 2000).then(|slot| self.create(slot)).collect().await);
    }

    fn memory(&self) -> String {
        let resident = |member: &Member| {
            let status = std::fs::read_to_string(format!("/proc/{}/status", member.0.id())).unwrap();
            let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.trim().strip_suffix(" kB"));
            kib.unwrap().parse::<u64>().unwrap() >> 10
        };
        format!("{:?} MiB resident", Vec::from_iter(self.members.iter().map(resident)))
    }
}

fn summarize(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [median, p99, worst] =
        [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100].as_secs_f64() * 1e3);
    let load = std::fs::read_to_string("/proc/loadavg").unwrap();
    let (count, load) = (times.len(), load.split(' ').next().unwrap());
    println!("{what}: {count} times, median {median:.1} ms, p99 {p99:.1} ms, worst {worst:.1} ms; load {load}");
}
