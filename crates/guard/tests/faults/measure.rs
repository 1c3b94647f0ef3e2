//! The figures in journal/. These print and assert nothing about speed.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tutti_ledger::credentials::Identity;
use tutti_ledger::etcd::Client;
use tutti_ledger::etcd::messages::{MemberList, Status};
use tutti_ledger::store::{EtcdStore, Store, Transaction};
use tutti_ledger::{Accepted, Ledger, Options, Term};

use crate::hosts::{hosts, on_host};
use crate::load::{Load, sized_batch};
use crate::rig::{QUEUE, Rig, run, signal, until};
use crate::slow::{copies_of_a_write, slow_store};

const BODY_BYTES: usize = 35_000_000;

/// Saves a full-size batch, and returns its id and how long that took.
async fn save(term: &Term) -> (u64, Duration) {
    let batch = sized_batch(rand::random(), BODY_BYTES);
    let start = Instant::now();
    let Ok(Accepted::New(id)) = term.accept(batch).await else { panic!("not saved") };
    (id, start.elapsed())
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    format!("median {} ms, worst {} ms", times[times.len() / 2].as_millis(), times[times.len() - 1].as_millis())
}

/// The place of etcd's leader, and its term.
async fn etcd_leader(rig: &Rig) -> (usize, u64) {
    let identity = Identity::load(rig.dir.path()).unwrap();
    for place in (0..3).cycle() {
        let client = Client::new(&rig.cluster.members[place], &identity).unwrap();
        if let Some(status) =
            client.call(Status {}, Duration::from_secs(1)).await.ok().filter(|status| status.is_leader())
        {
            return (place, status.header.raft_term);
        }
    }
    unreachable!()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn saving() {
    let Some(rig) = hosts() else { return };
    let rig = rig.found().await;
    for rate in ["none", "60MBps", "6MBps"] {
        if rate != "none" {
            let shape = |device| format!("tc qdisc replace dev {device} root tbf rate {rate} burst 256k latency 50ms");
            (0..3).for_each(|host| on_host(host, &shape("eth")));
            run(&shape("switch"));
        }
        let shapes = [(1024, 4), (1024, 2), (1024, 8), (256, 16)];
        for (chunk_kib, chunks_in_flight) in shapes.into_iter().take(if rate == "6MBps" { 1 } else { shapes.len() }) {
            let options = Options { chunk_bytes: chunk_kib << 10, chunks_in_flight, ..Options::default() };
            time_saving(&rig, options, rate).await;
        }
    }
}

async fn time_saving(rig: &Rig, options: Options, rate: &str) {
    let members = &rig.cluster.members;
    let store = Arc::new(EtcdStore::new(members, &Identity::load(rig.dir.path()).unwrap()).unwrap());
    let ledger = Ledger::new(store.clone(), options);
    let (term, raft_term) = (ledger.campaign("a", "").await, etcd_leader(rig).await.1);
    let (mut saves, mut reads, mut smalls) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..5 {
        let probe = async {
            loop {
                let start = Instant::now();
                store.read("a".into().."b".into(), 1).await.unwrap();
                smalls.push(start.elapsed());
                sleep(Duration::from_millis(20)).await;
            }
        };
        let (id, took) = tokio::select! { saved = save(&term) => saved, never = probe => never };
        saves.push(took);
        let start = Instant::now();
        ledger.body(QUEUE, id).await.unwrap().unwrap();
        reads.push(start.elapsed());
        term.publish(QUEUE, id, "done".into(), true, false).await.unwrap();
    }
    println!(
        "limit {rate}, {} x {} KiB: save {}; read {}; small {}; {} elections",
        options.chunks_in_flight,
        options.chunk_bytes >> 10,
        spread(saves),
        spread(reads),
        spread(smalls),
        etcd_leader(rig).await.1 - raft_term,
    );
}

/// The time from the last byte of a body that fills over a second to its id, and then the rate at which whole bodies are
/// saved and published, four queues at a time. Both are with an archive in a folder.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement"]
async fn sealing() {
    use tutti_ledger::{Archive, NewBatch, QueueChange, objects::Folder};
    const BYTES: usize = 30_000_000;
    const ROUNDS: u64 = 9;
    // The archive writes equal parts only once.
    let random_batch = |job| {
        let mut body = vec![0; BYTES];
        rand::fill(&mut body[..]);
        NewBatch { digest: tutti_ledger::digest(&body), body: body.into(), ..sized_batch(job, 0) }
    };
    let rig = Rig::running().await;
    let archive =
        Archive::new(Arc::new(Folder::new(rig.dir.path().join("archive"))), "archive", |_| "".into(), |_| true);
    let ledger = rig.ledger();
    ledger.bind([1; 32]).await.unwrap();
    let ledger = ledger.with_archive(archive);
    let term = ledger.campaign("a", "").await;
    let (mut seals, mut reads) = (Vec::new(), Vec::new());
    for id in 1..=ROUNDS {
        let (batch, mut arriving) = (random_batch(id), term.arriving_body(QUEUE, id));
        for piece in batch.body.chunks(BYTES / 100) {
            sleep(Duration::from_millis(10)).await;
            arriving.push(piece);
        }
        let sealed = Instant::now();
        assert_eq!(term.accept(batch).await, Ok(Accepted::New(id)));
        seals.push(sealed.elapsed());
        let asked = Instant::now();
        ledger.body(QUEUE, id).await.unwrap().unwrap();
        reads.push(asked.elapsed());
        term.publish(QUEUE, id, "done".into(), true, false).await.unwrap();
    }
    let mut queues = Vec::new();
    for queue in ["a", "b", "c", "d"] {
        let add = QueueChange::Add { settings: Default::default(), keys: Default::default() };
        term.change_queue(queue, add).await.unwrap();
        queues.push(Vec::from_iter((0..ROUNDS).map(|job| NewBatch { queue: queue.into(), ..random_batch(job) })));
    }
    let (began, all_bytes) = (Instant::now(), queues.len() * ROUNDS as usize * BYTES);
    let fill = |term: Term, batches: Vec<NewBatch>| async move {
        for (id, batch) in (1..).zip(batches) {
            let queue = batch.queue.clone();
            assert_eq!(term.accept(batch).await, Ok(Accepted::New(id)));
            term.publish(&queue, id, "done".into(), true, false).await.unwrap();
        }
    };
    tokio::task::JoinSet::from_iter(queues.into_iter().map(|batches| fill(term.clone(), batches))).join_all().await;
    let rate = all_bytes as f64 / 1e6 / began.elapsed().as_secs_f64();
    println!("seal to id: {}; read: {}; saves {rate:.0} MB/s", spread(seals), spread(reads));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn failover() {
    let mut rig = Rig::running().await;
    // Signal 0 does nothing.
    for (fault, whose) in [("0", "leader"), ("KILL", "follower"), ("KILL", "leader"), ("STOP", "leader")] {
        for coordinator_dies in [true, false] {
            let mut runs = Vec::new();
            for _ in 0..10 {
                runs.push(fail_once(&mut rig, fault, whose == "leader", coordinator_dies).await);
            }
            let takeovers = runs.iter().filter(|(_, was_replaced)| *was_replaced).count();
            let times = spread(runs.into_iter().map(|(time, _)| time).collect());
            println!(
                "signal {fault} to etcd's {whose}, coordinator dies: {coordinator_dies}: {times}; {takeovers} takeovers"
            );
        }
    }
}

/// The time from a fault to the next saved batch, and whether the standby took over.
async fn fail_once(rig: &mut Rig, fault: &str, hits_etcd_leader: bool, coordinator_dies: bool) -> (Duration, bool) {
    let (standby, mut term) = (rig.ledger(), rig.ledger().campaign("a", "").await);
    let mut successor = tokio::spawn(async move { standby.campaign("b", "").await });
    sleep(Duration::from_millis(rand::random_range(700..1000))).await;
    let pid = rig.etcd_pid((etcd_leader(rig).await.0 + usize::from(!hits_etcd_leader)) % 3);
    let start = Instant::now();
    signal(fault, pid);
    if coordinator_dies {
        drop(term);
        term = (&mut successor).await.unwrap();
    }
    term.accept(sized_batch(rand::random(), 800)).await.ok();
    let took = start.elapsed();
    sleep(Duration::from_secs(2).saturating_sub(took)).await;
    let was_replaced = successor.is_finished();
    successor.abort();
    signal("CONT", pid);
    rig.healed().await;
    (took, was_replaced)
}

/// How many copies a slow ledger gets of each write, and how long one takes when a member is paused.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn hedging() {
    let rig = Rig::running().await;
    for delay_ms in [0, 250, 650, 900] {
        let store = slow_store(&rig, Duration::from_millis(delay_ms)).await;
        let write = async || copies_of_a_write(&rig, &store, &format!("TEST/{}", rand::random::<u64>())).await;
        let (mut copies, mut times) = (Vec::new(), Vec::new());
        for _ in 0..6 {
            for _ in 0..10 {
                copies.extend(write().await);
            }
            let (pid, start) = (rig.etcd_pid(etcd_leader(&rig).await.0), Instant::now());
            signal("STOP", pid);
            while store.commit(Transaction::default()).await.is_err() {}
            times.push(start.elapsed());
            signal("CONT", pid);
            rig.healed().await;
        }
        let mean = copies[10..].iter().sum::<i64>() as f64 / (copies.len() - 10) as f64;
        println!("answers {delay_ms} ms late: {mean:.1} copies a write; with etcd's leader paused, {}", spread(times));
    }
}

/// Run it under taskset, with SPINNERS set to the number of busy threads that should share those cores.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn crowding() {
    let rig = Rig::running().await;
    let mut load = Load::start(&rig);
    load.advances().await;
    let terms = async || (rig.ledger().leader().await.unwrap().unwrap().epoch, etcd_leader(&rig).await.1);
    let (before, acknowledged) = (terms().await, load.acknowledged());
    let spinners: usize = std::env::var("SPINNERS").map_or(64, |count| count.parse().unwrap());
    // Like workers, they all wake together at the start of each round.
    let start = Instant::now();
    let spin = move || {
        for round in 0..6 {
            std::thread::sleep(Duration::from_secs(round * 10 + 2).saturating_sub(start.elapsed()));
            while start.elapsed() < Duration::from_secs(round * 10 + 10) {}
        }
    };
    (0..spinners).for_each(|_| drop(std::thread::spawn(spin)));
    sleep(Duration::from_secs(62)).await;
    let (after, saved) = (terms().await, load.acknowledged() - acknowledged);
    println!(
        "{spinners} spinners: {} takeovers, {} elections, {saved} batches",
        after.0 - before.0,
        after.1 - before.1
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn footprint() {
    let mut rig = Rig::running().await;
    let term = rig.ledger().campaign("a", "").await;
    for count in 1..=300 {
        term.publish(QUEUE, save(&term).await.0, "done".into(), true, false).await.unwrap();
        if count % 25 == 0 {
            println!("{count} batches: {}", usage(&rig));
        }
    }
    sleep(Duration::from_secs(45)).await;
    println!("after 45 s of rest: {}", usage(&rig));
    let mut backlog = Vec::new();
    for _ in 0..Options::default().backlog_bytes_max / BODY_BYTES as u64 {
        backlog.push(save(&term).await.0);
    }
    println!("a full backlog of {}: {}", backlog.len(), usage(&rig));
    time_restart(&mut rig, &[0]).await;
    for id in backlog {
        term.publish(QUEUE, id, "done".into(), true, false).await.unwrap();
    }
    sleep(Duration::from_secs(60)).await;
    println!("60 s after it has drained: {}", usage(&rig));
    time_restart(&mut rig, &[1]).await;
    time_restart(&mut rig, &[0, 1, 2]).await;
}

/// What the guards' checks cost when there is most to check.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn full_backlog() {
    let mut rig = Rig::running().await;
    let term = rig.ledger().campaign("a", "").await;
    let mut saves = Vec::new();
    for _ in 0..Options::default().backlog_bytes_max / BODY_BYTES as u64 {
        saves.push(save(&term).await.1);
    }
    saves.sort();
    println!("saves: median {:.2?}, worst {:.2?}; {}", saves[saves.len() / 2], saves[saves.len() - 1], usage(&rig));
    time_restart(&mut rig, &[0]).await;
    time_restart(&mut rig, &[0, 1, 2]).await;
    assert!((0..3).all(|member| !std::fs::read_to_string(rig.log(member)).unwrap().contains("damaged")));
}

async fn time_restart(rig: &mut Rig, members: &[usize]) {
    members.iter().for_each(|&member| rig.kill(member));
    let start = Instant::now();
    rig.start_all();
    until("a quorum", async || rig.working().await.contains(&true)).await;
    let quorum = start.elapsed();
    let identity = Identity::load(rig.dir.path()).unwrap();
    let leader = Client::new(&rig.cluster.members[etcd_leader(rig).await.0], &identity).unwrap();
    let list =
        async || leader.call(MemberList {}, Duration::from_secs(1)).await.map_or(Vec::new(), |list| list.members);
    until("a learner", async || list().await.iter().any(|member| member.is_learner)).await;
    until("its promotion", async || list().await.iter().filter(|member| !member.is_learner).count() == 3).await;
    let voters = start.elapsed();
    rig.healed().await;
    println!(
        "restart of {members:?}: quorum {quorum:.1?}, three voters {voters:.1?}, all serving {:.1?}",
        start.elapsed()
    );
}

/// The largest of the three members, in each respect.
fn usage(rig: &Rig) -> String {
    let first_number = |text: &str| text.split_whitespace().next().unwrap().parse::<u64>().unwrap();
    let memory = |member, field: &str| {
        let status = std::fs::read_to_string(format!("/proc/{}/status", rig.etcd_pid(member).unwrap())).unwrap();
        first_number(status.split_once(field).unwrap().1) >> 10
    };
    let disk = |member, path: &str| {
        let du = std::process::Command::new("du").arg("-sm").arg(rig.data_dir(member).join(path)).output().unwrap();
        first_number(&String::from_utf8_lossy(&du.stdout))
    };
    let most = |measure: &dyn Fn(usize, &str) -> u64, what| (0..3).map(|member| measure(member, what)).max().unwrap();
    format!(
        "heap {} MiB, mapped {} MiB, log {} MiB, database {} MiB",
        most(&memory, "RssAnon:"),
        most(&memory, "RssFile:"),
        most(&disk, "etcd/member/wal"),
        most(&disk, "etcd/member/snap"),
    )
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn rejoin_of_a_large_ledger() {
    let mut rig = Rig::running().await;
    let store = crate::bits::store(&rig);
    for hundred in 0..2000_u64 {
        let ids = 100 * hundred..100 * (hundred + 1);
        let put = |fill: Transaction, id| fill.put(format!("TEST/{id:016x}"), vec![1; 500].into());
        crate::bits::commit(&store, ids.fold(Transaction::default(), put)).await;
    }
    for _ in 0..3 {
        rig.kill(2);
        let began = Instant::now();
        rig.start(2);
        rig.healed().await;
        println!("a member of 200,000 entries works again after {:.1?}", began.elapsed());
    }
}
