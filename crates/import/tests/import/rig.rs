//! Unpacking a fixture, changing it, importing it, and checking the result against what the earlier program answered.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use bytes::Bytes;
use redb::{Database, ReadableTable, TableDefinition};
use serde_json::Value;
use tempfile::TempDir;
use tutti_import::{Places, Restoring, Result, Summary, find};
use tutti_ledger::View;
use tutti_ledger::admin::{self, Copies, Waiting};
use tutti_records::{BatchId, Outcome, Subject, digest};
use tutti_store::{Memory, PlaceError, Store};

pub struct Fixture(TempDir);

impl Fixture {
    pub fn empty() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn of(kind: &str) -> Self {
        Self::named(&format!("7d0ced82-{kind}.tar.xz"))
    }

    pub fn named(file: &str) -> Self {
        let folder = TempDir::new().unwrap();
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../tutti/tests/end_to_end/stored").join(file);
        let mut tar = Command::new("tar");
        assert!(tar.args(["--no-same-owner", "-xf"]).arg(fixture).current_dir(&folder).status().unwrap().success());
        Self(folder)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn read(&self, name: &str) -> Bytes {
        fs::read(self.path(name)).unwrap().into()
    }

    /// Every file whose name in the fixture has this text.
    pub fn files(&self, text: &str) -> Vec<PathBuf> {
        let (mut files, mut folders) = (Vec::new(), vec![self.path("")]);
        while let Some(folder) = folders.pop() {
            for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
                if path.is_dir() { folders.push(path) } else { files.push(path) }
            }
        }
        files.retain(|file| file.strip_prefix(&self.0).unwrap().to_str().unwrap().contains(text));
        files.sort();
        assert!(!files.is_empty(), "no file has {text}");
        files
    }

    pub fn remove(&self, text: &str) {
        self.files(text).into_iter().for_each(|file| fs::remove_file(file).unwrap());
    }

    pub fn digests(&self) -> BTreeMap<PathBuf, [u8; 32]> {
        let files = self.files("").into_iter().filter(|file| !file.to_str().unwrap().contains("/wal/"));
        files.map(|file| (file.clone(), digest(&fs::read(file).unwrap()))).collect()
    }

    /// The names of the nodes' folders, and of the archive if there is one.
    pub fn all(&self) -> Vec<String> {
        let nodes = fs::read_dir(self.path("data")).unwrap().map(|entry| entry.unwrap().file_name());
        let mut names = Vec::from_iter(nodes.map(|node| format!("data/{}", node.display())));
        names.retain(|name| !name.contains("worker"));
        names.sort();
        names.extend(self.path("archive").read_dir().is_ok_and(|mut it| it.next().is_some()).then(|| "archive".into()));
        names
    }

    pub fn places(&self, archive: Arc<dyn Store>, from: &[impl AsRef<str>]) -> Places {
        let from = from.iter().map(|name| self.path(name.as_ref()).display().to_string()).collect();
        Places { archive, data_dirs: Vec::new(), from, open: open_folder }
    }

    pub async fn import(&self, from: &[impl AsRef<str>]) -> Result<(View, Summary)> {
        self.restore(from, None).await
    }

    /// A refusal must leave no ledger.
    pub async fn restore(&self, from: &[impl AsRef<str>], restoring: Option<Restoring>) -> Result<(View, Summary)> {
        let archive: Arc<dyn Store> = Arc::new(Memory::default());
        let summary = import(self.places(archive.clone(), from), restoring).await;
        assert_eq!(admin::label(&*archive).await.unwrap().is_some(), summary.is_ok());
        let summary = summary?;
        Ok((admin::check(archive).await.unwrap(), summary))
    }

    pub async fn refusal(&self, from: &[impl AsRef<str>]) -> String {
        self.import(from).await.unwrap_err().to_string()
    }

    /// Changes one value of the lone coordinator's file, and gives it sound checksums. `None` is an absent value.
    pub fn edit(&self, key: &str, change: impl FnOnce(Option<Vec<u8>>) -> Option<Vec<u8>>) {
        let database = Database::open(self.path("data/coordinator-0/ledger.redb")).unwrap();
        let write = database.begin_write().unwrap();
        let mut table = write.open_table(TABLE).unwrap();
        let before = table.get(key).unwrap().map(|stored| stored.value()[..stored.value().len() - 12].to_vec());
        match change(before) {
            Some(value) => drop(table.insert(key, &stored(key, &value)[..]).unwrap()),
            None => drop(table.remove(key).unwrap().expect("the key is there")),
        }
        drop(table);
        write.commit().unwrap();
    }

    /// Checks every outcome, idempotency key, verifying key and waiting batch that the earlier program told of.
    pub async fn assert_whole(&self, view: &View) {
        let (state, answers) =
            (view.state(), serde_json::from_slice::<Vec<Value>>(&self.read("answers.json")).unwrap());
        for answer in &answers {
            let (path, status, body) = (answer["path"].as_str().unwrap(), &answer["status"], &answer["body"]);
            let route = Vec::from_iter(path.split(['/', '?']));
            match (answer["method"].as_str().unwrap(), &route[..]) {
                ("GET", ["queues", queue, "batches", id]) => match outcome(view, queue, id.parse().unwrap()).await {
                    Outcome::Deleted { last } => {
                        assert!(body["detail"].as_str().unwrap().contains(&format!("up to batch {last} ")), "{answer}");
                    }
                    Outcome::Lost(None) => assert!(body["reason"].as_str().unwrap().contains("does not hold")),
                    found => {
                        assert_eq!(serde_json::from_slice::<Value>(found.bytes().unwrap()).unwrap(), *body);
                        assert_eq!(
                            (found.is_proof(), found.is_lost()),
                            (body["state"] == "published", body["lost"] == true)
                        );
                    }
                },
                ("GET", ["queues", queue, "key", ..]) => {
                    let key = hex::decode(&body.as_str().unwrap()[2..]).unwrap();
                    assert!(state.verifying_keys(queue).any(|kept| kept == key), "{path}");
                }
                ("GET", ["queues", queue, "status"]) if status == 200 => {
                    let progress = state.progress(queue);
                    let found = [progress.last_accepted, progress.last_published, state.last_deleted(queue)];
                    assert_eq!(
                        ["last_accepted", "last_published", "last_pruned"].map(|name| &body[name]),
                        found.map(Value::from).each_ref()
                    );
                    assert_eq!(body["backlog"], state.batches(queue).count());
                    assert!(state.epoch() >= body["epoch"].as_u64().unwrap());
                }
                ("POST", _) if status == 202 => {
                    let queue = if route[0] == "queues" { route[1] } else { "default" };
                    let (key, file) =
                        (answer["key"].as_str().unwrap().trim_matches('"'), answer["file"].as_str().unwrap());
                    let earlier = view.earlier(vec![Subject::of_key(queue, key)]).await.unwrap();
                    let (id, request) = earlier.key(queue, key).unwrap();
                    let file = self.read(file);
                    assert_eq!(body["batch_id"], id);
                    assert_eq!(request, tutti_records::request_digest(digest(&file), path.contains("rewind")));
                    if state.batch(queue, id).is_some() {
                        assert_eq!(view.body(queue, id).await.unwrap().0, file);
                    }
                }
                _ => {}
            }
        }
        assert_eq!(Vec::from_iter(state.revoked()), ["stolen"]);
        let (inkwell, retired) = (state.queue("inkwell").unwrap().settings, state.queue("retired").unwrap());
        assert_eq!((inkwell.cadence_s, inkwell.deadline_s, inkwell.backlog_max), (Some(600), Some(300), Some(9)));
        assert!(retired.is_removed && retired.settings.is_background && state.binding().is_some());
        assert!(
            state.batch("default", 5).unwrap().is_cancelled() && !state.batch("default", 4).unwrap().is_cancelled()
        );
    }
}

pub const TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("ledger");

/// A value as the embedded engine stored it.
pub fn stored(key: &str, value: &[u8]) -> Vec<u8> {
    [value, &digest(value)[..8], &crc32c::crc32c(key.as_bytes()).to_le_bytes()].concat()
}

pub fn open_folder(place: &str) -> Result<Arc<dyn Store>, PlaceError> {
    tutti_store::open(place, |_| Err("these tests have no bucket"))
}

pub async fn import(places: Places, restoring: Option<Restoring>) -> Result<Summary> {
    let copies = Copies::new(places.archive.clone());
    find(places).await?.expect("there is an old ledger").import(&copies, 1, restoring).await
}

pub async fn outcome(view: &View, queue: &str, id: BatchId) -> Outcome {
    let earlier = view.earlier(vec![Subject::Outcome { queue: queue.into(), id }]).await.unwrap();
    view.state().outcome(&earlier, queue, id).unwrap_or_else(|| panic!("batch {id} of {queue} has no outcome"))
}

pub fn restoring(default: BatchId, inkwell: BatchId, waiting: Option<Waiting>) -> Option<Restoring> {
    let last_ids = [("default".into(), default), ("inkwell".into(), inkwell)].into();
    Some(Restoring { last_ids, waiting, now_ms: 1 << 50 })
}

/// Spoils several bytes, since the new ledger mends one bad bit.
pub fn spoiled(bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    let middle = bytes.len() / 2;
    bytes.iter_mut().skip(middle).take(3).for_each(|byte| *byte ^= 0x55);
    bytes.into()
}

pub fn spoil(file: &Path) {
    fs::write(file, spoiled(&fs::read(file).unwrap())).unwrap();
}

#[track_caller]
pub fn assert_says(message: impl ToString, words: &str) {
    assert!(message.to_string().contains(words), "{}", message.to_string());
}
