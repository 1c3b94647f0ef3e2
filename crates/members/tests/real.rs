//! Members on real sockets and files.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tutti_members::parts::Blob;
use tutti_members::{Client, Error, Options, Role, Status, probe, run};
use tutti_store::remote::Tls;
use tutti_store::{Fault, Store};

/// Each member has a runtime of its own, so that a kill ends all its tasks and sockets at once.
struct Cluster {
    running: Vec<Option<Runtime>>,
    addresses: Vec<String>,
    dir: TempDir,
}

fn new_addresses(count: usize) -> Vec<String> {
    (0..count).map(|_| format!("127.0.0.1:{}", tutti_testing::free_port())).collect()
}

fn block_on(test: impl Future<Output = ()>) {
    Runtime::new().unwrap().block_on(async { tokio::time::timeout(Duration::from_secs(300), test).await.unwrap() });
}

async fn until(mut has_happened: impl AsyncFnMut() -> bool) {
    while !has_happened().await {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

impl Cluster {
    fn stopped(count: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        tutti_net::credentials::create(&dir.path().join("credentials")).unwrap();
        Self { running: (0..count).map(|_| None).collect(), addresses: new_addresses(count), dir }
    }

    async fn started(count: usize) -> Self {
        let mut cluster = Self::stopped(count);
        (0..count).for_each(|k| cluster.start(k));
        cluster.until(Status::can_spare_one).await;
        cluster
    }

    fn options(&self, k: usize) -> Options {
        Options {
            number: k as u8,
            members: self.addresses.clone(),
            listen: self.addresses[k].parse().unwrap(),
            data_dir: self.dir.path().join(k.to_string()),
            credentials: self.dir.path().join("credentials"),
        }
    }

    fn start(&mut self, k: usize) {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let options = self.options(k);
        runtime.spawn(async move { panic!("{}", run(options).await.unwrap_err()) });
        self.running[k] = Some(runtime);
    }

    fn kill(&mut self, k: usize) {
        tokio::task::block_in_place(|| self.running[k] = None);
    }

    fn tls(&self) -> Tls {
        Tls::load(&self.dir.path().join("credentials")).unwrap()
    }

    fn client(&self) -> Patient {
        Patient(Client::new(self.addresses.clone(), self.tls()))
    }

    async fn until(&self, holds: impl Fn(&Status) -> bool) -> Status {
        let (client, mut last) = (self.client().0, None);
        until(async || holds(last.insert(client.status().await))).await;
        last.unwrap()
    }

    fn folder(&self, k: usize) -> PathBuf {
        self.options(k).data_dir.join("member")
    }

    /// The blobs' files, with whether each is sound.
    fn blobs(&self, k: usize) -> Vec<(PathBuf, bool)> {
        let check = |path: PathBuf| {
            let blob = Blob::in_file(path.file_name()?.to_str()?)?;
            Some((path.clone(), blob.matches(&fs::read(path).ok()?)))
        };
        fs::read_dir(self.folder(k)).unwrap().filter_map(|entry| check(entry.unwrap().path())).collect()
    }

    /// Whether a file at the top of the member's folder has these bytes.
    fn has_bytes(&self, k: usize, bytes: &[u8]) -> bool {
        let files = fs::read_dir(self.folder(k)).unwrap().flat_map(|entry| fs::read(entry.unwrap().path()));
        files.into_iter().any(|file| file.windows(bytes.len()).any(|it| it[0] == bytes[0] && it == bytes))
    }

    /// Waits until the member has a sound copy of each object of so many rounds.
    async fn until_has(&self, k: usize, rounds: usize) {
        until(async || (0..rounds).flat_map(objects).all(|(_, bytes)| self.has_bytes(k, &bytes))).await;
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..self.running.len()).for_each(|k| self.kill(k));
    }
}

/// Waits out the elections and start checks that a crowded machine causes.
struct Patient(Client);

async fn patiently<T, F: Future<Output = Result<T, Fault>>>(call: impl Fn() -> F) -> Result<T, Fault> {
    loop {
        match call().await {
            Err(Fault::Down(why)) => eprintln!("{why}"),
            result => return result,
        }
    }
}

#[async_trait]
impl Store for Patient {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        match self.0.create(name, bytes.clone()).await {
            // The repeat is another call, which may lose to this one.
            Err(Fault::Down(_)) => {
                Ok(patiently(|| self.0.create(name, bytes.clone())).await? || self.get(name).await? == Some(bytes))
            }
            created => created,
        }
    }
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        patiently(|| self.0.put(name, bytes.clone())).await
    }
    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        patiently(|| self.0.get(name)).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        patiently(|| self.0.list(prefix)).await
    }
    async fn delete(&self, name: &str) -> Result<(), Fault> {
        patiently(|| self.0.delete(name)).await
    }
}

/// A slot, a body and a pack.
fn objects(round: usize) -> [(String, Bytes); 3] {
    let bytes = |kind, count| Bytes::from(format!("{kind} {round}, ").repeat(count));
    [
        (format!("chain/log/0/{round}"), bytes("slot", 500)),
        (format!("chain/bodies/1-{round}/0"), bytes("body", 40_000)),
        (format!("chain/packs/0/{round}"), bytes("pack", 40_000)),
    ]
}

async fn write(store: &Patient, round: usize) {
    for (name, bytes) in objects(round) {
        store.create(&name, bytes).await.unwrap();
    }
}

async fn expect_rounds(store: &Patient, rounds: usize) {
    for (name, bytes) in (0..rounds).flat_map(objects) {
        assert!(store.get(&name).await == Ok(Some(bytes)), "{name}");
    }
}

fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn three_and_five_members_pass_the_suite_of_every_store_and_keep_no_file_of_it() {
    block_on(async {
        for count in [3, 5] {
            let cluster = Cluster::started(count).await;
            tutti_testing::store::check(&cluster.client()).await;
            until(async || (0..count).all(|k| cluster.blobs(k).is_empty() && !cluster.has_bytes(k, b"chunk"))).await;
        }
    });
}

#[test]
fn writes_go_on_and_are_kept_while_each_leader_is_killed_and_loses_its_disk() {
    block_on(async {
        let mut cluster = Cluster::started(3).await;
        let client = cluster.client();
        for round in 0..4 {
            let status = cluster.until(Status::can_spare_one).await;
            let leader = status.members.iter().position(|member| member.role == Role::Leader).unwrap();
            cluster.kill(leader);
            write(&client, round).await;
            let status = cluster.until(Status::works).await;
            assert_eq!(status.members[leader].role, Role::Silent);
            assert!(!status.can_spare_one() && status.can_spare(leader as u8), "{status}");
            assert!(status.problems().iter().any(|it| it.starts_with(&format!("member {leader} at "))), "{status}");

            fs::remove_dir_all(cluster.options(leader).data_dir).unwrap();
            cluster.start(leader);
            cluster.until(Status::can_spare_one).await;
            assert!(cluster.blobs(leader).iter().filter(|(_, is_sound)| *is_sound).count() > round);
            cluster.until_has(leader, round + 1).await;
        }
        expect_rounds(&client, 4).await;
    });
}

#[test]
fn members_that_all_stop_move_to_new_addresses_and_mend_a_damaged_disk() {
    block_on(async {
        let mut cluster = Cluster::started(3).await;
        for round in 0..3 {
            write(&cluster.client(), round).await;
        }
        cluster.until_has(1, 3).await;
        (0..3).for_each(|k| cluster.kill(k));
        flip_a_bit(&cluster.folder(1).join("journal"));
        cluster.blobs(1).iter().for_each(|(path, _)| flip_a_bit(path));
        fs::write(cluster.options(1).data_dir.join("another programs file"), "kept").unwrap();

        // Two members swap addresses, and the third takes a new one.
        cluster.addresses.swap(0, 1);
        cluster.addresses[2] = new_addresses(1).remove(0);
        (0..3).for_each(|k| cluster.start(k));
        cluster.until(Status::can_spare_one).await;
        assert!(cluster.blobs(1).iter().filter(|(_, is_sound)| *is_sound).count() >= 3);
        cluster.until_has(1, 3).await;
        expect_rounds(&cluster.client(), 3).await;
        assert!(cluster.options(1).data_dir.join("another programs file").exists());
    });
}

#[test]
fn a_member_whose_folder_is_deleted_while_it_runs_fills_it_again() {
    block_on(async {
        let cluster = Cluster::started(3).await;
        write(&cluster.client(), 0).await;
        fs::rename(cluster.folder(2), cluster.dir.path().join("gone")).unwrap();
        until(async || cluster.folder(2).join("journal").exists()).await;
        assert!(cluster.blobs(2).iter().any(|(_, is_sound)| *is_sound));
        cluster.until(Status::can_spare_one).await;
    });
}

#[test]
fn a_member_is_ready_by_itself_and_answers_only_the_ledgers_certificate() {
    block_on(async {
        let mut cluster = Cluster::stopped(3);
        assert!(probe(cluster.addresses[0].clone(), cluster.tls()).await.is_err());
        cluster.start(0);
        until(async || probe(cluster.addresses[0].clone(), cluster.tls()).await.is_ok()).await;
        let status = cluster.until(|status| status.members[0].role != Role::Silent).await;
        assert_eq!(status.members[0].role, Role::Checking);
        assert!(!status.works());
        assert!(matches!(cluster.client().0.get("chain/label").await, Err(Fault::Down(_))));

        let (own, other) = (cluster.dir.path().join("credentials"), cluster.dir.path().join("other"));
        fs::create_dir_all(other.join("ledger")).unwrap();
        fs::copy(own.join("ledger/ca.pem"), other.join("ledger/ca.pem")).unwrap();
        tutti_net::credentials::workers::issue(&own, &["w".into()]).unwrap();
        for (role, certificate, key) in [
            ("worker", "workers/w.pem", "workers/w.pem"),
            ("coordinator", "coordinator/cert.pem", "coordinator/key.pem"),
            ("ledger", "ledger/cert.pem", "ledger/key.pem"),
        ] {
            fs::copy(own.join(certificate), other.join("ledger/cert.pem")).unwrap();
            fs::copy(own.join(key), other.join("ledger/key.pem")).unwrap();
            let ask = async || probe(cluster.addresses[0].clone(), Tls::load(&other).unwrap()).await;
            match role {
                "ledger" => until(async || ask().await.is_ok()).await,
                _ => assert!(ask().await.is_err(), "{role}"),
            }
        }
    });
}

#[test]
fn a_list_in_another_order_or_of_another_length_is_refused() {
    block_on(async {
        let cluster = Cluster::started(3).await;
        let [a, b, c] = <[String; 3]>::try_from(cluster.addresses.clone()).unwrap();
        for list in [vec![b.clone(), c.clone(), a.clone()], [vec![a, b, c], new_addresses(2)].concat()] {
            let client = Client::new(list, cluster.tls());
            assert!(matches!(client.put("chain/label", "stray".into()).await, Err(Fault::Down(_))));
            until(async || client.status().await.problems()[0].contains("the same list of members")).await;
        }
        assert_eq!(cluster.client().get("chain/label").await, Ok(None));
    });
}

#[test]
fn bad_options_and_a_later_releases_journal_stop_a_member_with_a_reason() {
    block_on(async {
        let mut cluster = Cluster::stopped(3);
        let with = |change: fn(&mut Options)| {
            let mut options = cluster.options(0);
            change(&mut options);
            run(options)
        };
        assert!(matches!(with(|it| it.members.truncate(2)).await, Err(Error::Count(2))));
        assert!(matches!(with(|it| it.number = 3).await, Err(Error::Number { .. })));
        assert!(matches!(with(|it| it.members[2] = it.members[0].clone()).await, Err(Error::Repeated(_))));
        assert!(matches!(with(|it| it.credentials.push("absent")).await, Err(Error::Credentials(_))));

        let journal = [b"tuttimem", &[3, !3][..]].concat();
        fs::create_dir_all(cluster.folder(0)).unwrap();
        fs::write(cluster.folder(0).join("journal"), &journal).unwrap();
        assert!(with(|_| ()).await.unwrap_err().to_string().contains("a later release"));
        assert_eq!(fs::read(cluster.folder(0).join("journal")).unwrap(), journal);

        cluster.start(1);
        cluster.until(|status| status.members[1].role == Role::Checking).await;
        let second = Options { data_dir: cluster.options(1).data_dir, ..cluster.options(2) };
        assert!(matches!(run(second).await, Err(Error::InUse(_))));
    });
}

/// A member's folder in the journal's format 1, with one round in its snapshot and one in its log.
#[test]
fn a_stored_disk_opens() {
    block_on(async {
        let mut cluster = Cluster::stopped(3);
        fs::create_dir_all(cluster.folder(0)).unwrap();
        for file in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored")).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), cluster.folder(0).join(file.file_name())).unwrap();
        }
        (0..3).for_each(|k| cluster.start(k));
        let (client, names) =
            (cluster.client(), ["chain/log/0/0", "chain/log/0/1", "chain/packs/0/0", "chain/packs/0/1"]);
        assert_eq!(client.list("").await.unwrap(), names);
        for name in names {
            assert_eq!(client.get(name).await, Ok(Some(name.into())));
        }
    });
}

/// Three members' folders with a ledger, from before catalogues had identities.
#[test]
fn stored_disks_with_a_label_open_whole_and_get_an_identity() {
    block_on(async {
        let mut cluster = Cluster::stopped(3);
        let mut stored = Vec::new();
        for k in 0..3 {
            fs::create_dir_all(cluster.folder(k)).unwrap();
            for file in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored-ledger")).unwrap() {
                let file = file.unwrap();
                fs::copy(file.path(), cluster.folder(k).join(file.file_name())).unwrap();
            }
            cluster.start(k);
        }
        let client = cluster.client();
        for name in client.list("").await.unwrap() {
            stored.push((client.get(&name).await.unwrap().unwrap(), name));
        }
        assert_eq!(stored.len(), 10, "the label and nine entries");
        // One member misses the identity, and then takes part in a cold start.
        cluster.until(Status::can_spare_one).await;
        cluster.kill(0);
        client.put("chain/later", "later".into()).await.unwrap();
        (1..3).for_each(|k| cluster.kill(k));
        (0..3).for_each(|k| cluster.start(k));
        cluster.until(Status::can_spare_one).await;
        for (bytes, name) in stored.into_iter().chain([("later".into(), "chain/later".into())]) {
            assert_eq!(client.get(&name).await, Ok(Some(bytes)));
        }
        let is_set_aside = |file: fs::DirEntry| file.file_name().to_string_lossy().starts_with("set-aside");
        assert!(!fs::read_dir(cluster.folder(0)).unwrap().flatten().any(is_set_aside));
    });
}

#[test]
fn a_start_deletes_the_part_of_a_body_that_a_crash_left() {
    block_on(async {
        let mut cluster = Cluster::stopped(3);
        let partial = cluster.folder(0).join(".tutti-partial-0123");
        fs::create_dir_all(cluster.folder(0)).unwrap();
        fs::write(&partial, "a body").unwrap();
        (0..3).for_each(|k| cluster.start(k));
        cluster.until(Status::can_spare_one).await;
        assert!(!partial.exists());
    });
}

#[test]
fn a_deleted_body_leaves_the_journals_and_frees_its_room_while_its_neighbour_stays() {
    block_on(async {
        let mut cluster = Cluster::started(3).await;
        let client = cluster.client();
        for round in 0..3 {
            write(&client, round).await;
        }
        cluster.until_has(0, 3).await;
        let blocks = |cluster: &Cluster| -> u64 {
            let files = fs::read_dir(cluster.folder(0)).unwrap().flatten().flat_map(|file| file.metadata());
            files.map(|file| (file.ino(), file.blocks())).collect::<BTreeMap<_, _>>().values().sum()
        };
        // The first body goes from the journal, and the second from what is an earlier journal by then.
        for round in 0..2 {
            let ([_, (name, body), _], before) = (objects(round), blocks(&cluster));
            client.delete(&name).await.unwrap();
            until(async || !cluster.has_bytes(0, &body[..7]) && blocks(&cluster) + 400 < before).await;
            cluster.kill(0);
            cluster.start(0);
            cluster.until(Status::can_spare_one).await;
        }
        let [_, (name, body), _] = objects(2);
        until(async || cluster.has_bytes(0, &body)).await;
        assert!(client.get(&name).await == Ok(Some(body)));
    });
}

/// A start check names another snapshot at the head of the journal. A crowded machine may cause one, so there are several tries.
#[test]
fn a_member_that_is_busy_for_seconds_does_not_take_that_for_a_pause() {
    block_on(async {
        let cluster = Cluster::started(3).await;
        let head = || fs::read(cluster.folder(0).join("journal")).unwrap()[..24].to_vec();
        for round in 0..5 {
            let (before, both) = (head(), std::sync::Arc::new(std::sync::Barrier::new(2)));
            let occupy = |both: std::sync::Arc<std::sync::Barrier>| async move {
                both.wait();
                std::thread::sleep(Duration::from_millis(2500));
            };
            let runtime = cluster.running[0].as_ref().unwrap();
            futures::future::join_all([both.clone(), both].map(|both| runtime.spawn(occupy(both)))).await;
            write(&cluster.client(), round).await;
            until(async || cluster.has_bytes(0, &objects(round)[0].1)).await;
            if head() == before {
                return;
            }
        }
        panic!("it ran its start check each time");
    });
}

#[test]
fn the_runtime_passes_openrafts_suite() {
    openraft_rt::testing::Suite::<tutti_members::parts::Orderly>::test_all();
}
