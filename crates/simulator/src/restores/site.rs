//! The cluster's places and machines, and what every task of a run shares.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tutti_ledger::objects::MemoryObjects;
use tutti_ledger::{Archive, Ledger, Options};

use super::coordinator::Process;
use super::copies::{self, Copies};
use super::mount::{Mount, MountPoint};
use super::referee::{Judgement, Referee};
use super::{Course, Restores};
use crate::archive::{FaultyObjects, SharedBucket};
use crate::history::{Entries, History};
use crate::model::mix;
use crate::store::{Disk, FaultyStore, Life, SharedDisk};
use crate::{Violation, chaos, wall_clock};

/// The machines after the coordinators': one for a coordinator on other disks, and the operator's.
pub const SPARE: usize = 3;
pub const OPERATOR: usize = 4;
const MACHINES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Lone,
    Replicated,
    /// Replicated, with `--serve-without-archive`.
    ServingOn,
}

#[derive(Default)]
pub struct Machine {
    pub process: RefCell<Option<Process>>,
    pub mount_point: MountPoint,
    pub second_copies: Arc<MemoryObjects>,
}

/// What has been harmed since the cluster was last whole.
#[derive(Clone, Copy, Debug)]
pub struct Harm {
    pub disks: bool,
    pub second_copies: bool,
    pub archive: bool,
    /// Whether the archive may lack its latest entries, with nothing there to show it.
    pub archive_end: bool,
}

impl Harm {
    pub const NONE: Harm = Harm { disks: false, second_copies: false, archive: false, archive_end: false };
    pub const DISKS: Harm = Harm { disks: true, ..Harm::NONE };
    pub const SECOND_COPIES: Harm = Harm { second_copies: true, ..Harm::NONE };
    pub const ARCHIVE: Harm = Harm { archive: true, ..Harm::NONE };
    pub const ARCHIVE_END: Harm = Harm { archive_end: true, ..Harm::ARCHIVE };

    pub fn and(self, other: Harm) -> Harm {
        Harm {
            disks: self.disks || other.disks,
            second_copies: self.second_copies || other.second_copies,
            archive: self.archive || other.archive,
            archive_end: self.archive_end || other.archive_end,
        }
    }

    pub fn is_of_both_places(self) -> bool {
        (self.disks || self.second_copies) && self.archive
    }
}

pub struct Site {
    pub run: Restores,
    pub kind: Kind,
    pub coordinators: usize,
    pub names_ids: bool,
    /// The longest that a leader takes for a proof.
    pub proof_ms_max: u64,
    /// How many more batches the clients are to send.
    pub batches_due: Cell<u32>,
    pub disk: SharedDisk,
    pub bucket: SharedBucket,
    pub machines: [Machine; MACHINES],
    pub backups: TempDir,
    /// The contents of every file that a fault has damaged.
    pub damaged: RefCell<BTreeSet<Bytes>>,
    pub harm: Cell<Harm>,
    /// Whether ids may be lost that only the clients know of. No coordinator is started meanwhile.
    pub needs_restore: Cell<bool>,
    pub referee: RefCell<Referee>,
    pub course: RefCell<Course>,
    pub violation: RefCell<Option<Violation>>,
    pub has_failed: Notify,
    pub began: Instant,
    pub rng: RefCell<ChaCha8Rng>,
}

impl Site {
    pub fn new(run: Restores) -> Site {
        wall_clock::start();
        let mut rng = ChaCha8Rng::seed_from_u64(run.seed ^ 0xbac4);
        let kind =
            chaos::pick(&mut rng, &[Kind::Lone, Kind::Lone, Kind::Replicated, Kind::Replicated, Kind::ServingOn]);
        let delay_max = Duration::from_millis(chaos::pick(&mut rng, &[2, 10, 60]));
        let error_chance = chaos::pick(&mut rng, &[0.0, 0.0, 0.01]);
        Site {
            run,
            kind,
            coordinators: if kind == Kind::Lone { 1 } else { chaos::pick(&mut rng, &[2, 2, 3]) },
            names_ids: rng.random_bool(0.3),
            proof_ms_max: chaos::pick(&mut rng, &[10, 300, 1000]),
            batches_due: Cell::new(0),
            disk: SharedDisk::of(Disk { error_chance, ..Disk::new(rng.random(), MACHINES) }),
            bucket: SharedBucket::new(rng.random(), delay_max, MACHINES, run.defect),
            machines: Default::default(),
            backups: TempDir::new().expect("the temporary folder takes a folder"),
            damaged: RefCell::default(),
            harm: Cell::new(Harm::NONE),
            needs_restore: Cell::new(false),
            referee: RefCell::default(),
            course: RefCell::default(),
            violation: RefCell::default(),
            has_failed: Notify::new(),
            began: Instant::now(),
            rng: RefCell::new(rng),
        }
    }

    pub fn other_disk(&self, entries: Entries) -> SharedDisk {
        SharedDisk::of(Disk { memory: History::of(entries), ..Disk::new(self.rng.borrow_mut().random(), MACHINES) })
    }

    /// A process's handle on a store, with no archive.
    pub fn open_store(&self, machine: usize, disk: &SharedDisk, life: &Life) -> Ledger {
        let store = Arc::new(FaultyStore { disk: disk.clone(), coordinator: machine, life: life.clone() });
        match self.kind {
            Kind::Lone => Ledger::new(store, Options { takeover_after: None, ..wall_clock::options() }).alone(),
            Kind::Replicated | Kind::ServingOn => Ledger::new(store, wall_clock::options()),
        }
    }

    /// A command has the second copies only of a lone coordinator, whose folder it is given.
    pub fn open_archive(&self, machine: usize, life: &Life) -> Archive {
        let archive = Arc::new(FaultyObjects { bucket: self.bucket.clone(), coordinator: machine, life: life.clone() });
        let mount = Mount { archive, point: self.machines[machine].mount_point.clone() };
        let archive = Archive::new(Arc::new(mount), "ARCHIVE", copies::lost, copies::is_proof);
        let owner = match (machine, self.kind) {
            (OPERATOR, Kind::Lone) => 0,
            (OPERATOR, _) => return archive,
            _ => machine,
        };
        archive.with_second_copies(self.machines[owner].second_copies.clone(), "SECOND")
    }

    /// The body of an upload that has no record here is garbage, which any leader deletes.
    pub fn in_store(&self) -> Copies {
        self.in_files(self.disk.lock().memory.entries()).without_unsaved_bodies()
    }

    /// A state counts only if a sound entry of the log names it. That a restore reads no other is a known issue.
    pub fn in_archive(&self) -> Copies {
        let objects = &self.bucket.lock().objects;
        let is_named = |path: &str| {
            let (slot, digest) = path.split_once('.')?;
            let entry =
                objects.get(&slot.replace("/states/", "/log/")).filter(|it| !self.damaged.borrow().contains(it))?;
            String::from_iter(entry.iter().map(|byte| format!("{byte:02x}"))).contains(digest).then_some(())
        };
        self.in_files(
            objects.entries().into_iter().filter(|(path, _)| !path.contains("/states/") || is_named(path).is_some()),
        )
    }

    pub fn in_second_copies(&self) -> Copies {
        self.in_files(self.machines[..self.coordinators].iter().flat_map(|machine| machine.second_copies.all().clone()))
    }

    /// In every place but the backups.
    pub fn in_cluster(&self) -> Copies {
        self.in_store().and(&self.in_archive()).and(&self.in_second_copies())
    }

    /// A file that is set aside serves nobody, so it is no copy.
    pub fn in_files(&self, files: impl IntoIterator<Item = (String, Bytes)>) -> Copies {
        let mut copies = Copies::default();
        for (name, bytes) in files {
            if !self.damaged.borrow().contains(&bytes) && !name.contains("/set-aside/") {
                copies.scan(name.as_bytes());
                copies.scan(&bytes);
            }
        }
        copies
    }

    pub fn judge(&self, judgement: impl FnOnce(&mut Referee) -> Judgement) {
        if let Err((promise, what)) = judgement(&mut self.referee.borrow_mut()) {
            self.violation.borrow_mut().get_or_insert(Violation { promise, what, at: self.began.elapsed() });
            self.has_failed.notify_one();
        }
    }

    pub fn reach(&self, what: &'static str) {
        self.course.borrow_mut().reached.insert(what);
        self.trace(|| format!("* {what}"));
    }

    pub fn trace(&self, what: impl FnOnce() -> String) {
        let (trace, now) = (&mut self.course.borrow_mut().trace, self.began.elapsed());
        *trace = mix([*trace, now.as_millis() as u64]);
        if self.run.is_traced {
            println!("{:9.3} {}", now.as_secs_f64(), what());
        }
    }

    pub fn pick<T: Copy>(&self, choices: &[T]) -> T {
        chaos::pick(&mut self.rng.borrow_mut(), choices)
    }

    pub fn chance(&self, share: f64) -> bool {
        self.rng.borrow_mut().random_bool(share)
    }

    pub fn up_to(&self, most: u64) -> u64 {
        self.rng.borrow_mut().random_range(0..=most)
    }

    /// A time of up to one of these.
    pub fn some_time(&self, milliseconds: &[u64]) -> Duration {
        Duration::from_millis(self.up_to(self.pick(milliseconds)))
    }

    pub async fn pause(&self, milliseconds: &[u64]) {
        sleep(self.some_time(milliseconds)).await;
    }
}
