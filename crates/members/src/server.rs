//! A member on real sockets, files and clocks.

use std::convert::Infallible;
use std::fs::{File, TryLockError};
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep};
use tutti_store::remote::{self, Remote, Tls};
use tutti_store::{Endpoint, Folder};

use crate::boot::{CLOCKS_READ_EVERY, Machine};
use crate::disk::Disk;
use crate::member::raft_config;
use crate::node::Node;
use crate::real_disk::RealDisk;

/// The port that a member serves by default.
pub const PORT: u16 = 7702;

/// How long a killed member may take to let go of its folder.
const RELEASE_TIME_MAX: Duration = Duration::from_secs(3);

/// What a member is told at its start. It keeps none of this, so all but the numbers may change.
#[derive(Clone, Debug)]
pub struct Options {
    /// Its place in `members`, from 0.
    pub number: u8,
    /// `HOST:PORT` of all three or five members, in the same order on every node.
    pub members: Vec<String>,
    /// Where it listens.
    pub listen: SocketAddr,
    /// It keeps its files in the folder `member` here, and touches nothing else.
    pub data_dir: PathBuf,
    /// A folder with `ledger/ca.pem`, `ledger/cert.pem` and `ledger/key.pem`.
    pub credentials: PathBuf,
}

/// Why a member cannot run.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The list is of another length.
    #[error("the list of members has {0} addresses; give three or five")]
    Count(usize),
    /// The list has an address twice.
    #[error("the list of members has {0} twice; give each member its own address")]
    Repeated(String),
    /// The number is beyond the list.
    #[error("there is no member {number}: the {members} members are numbered from 0")]
    Number {
        /// The number that was given.
        number: u8,
        /// How many members there are.
        members: usize,
    },
    /// The certificate or its key cannot be used.
    #[error("{0}")]
    Credentials(String),
    /// The port cannot be opened.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// The folder cannot be made or opened.
    #[error("cannot use {}: {}", .0.display(), .1)]
    Folder(PathBuf, io::Error),
    /// The folder is locked.
    #[error("another member is running in {}; give each member its own data folder", .0.display())]
    InUse(PathBuf),
    /// It cannot go on.
    #[error("the member cannot go on, since {0}")]
    Stopped(String),
}

/// Runs a member. Dropping the future stops it, and any moment is safe for that.
///
/// After a jump of its clocks or a fault of its disk, it runs its start check again, in the same process.
pub async fn run(options: Options) -> Result<Infallible, Error> {
    let Options { number, members, listen, data_dir, credentials } = options;
    let count = members.len();
    if ![3, 5].contains(&count) {
        return Err(Error::Count(count));
    }
    if usize::from(number) >= count {
        return Err(Error::Number { number, members: count });
    }
    if let Some(repeated) = (1..count).find(|&k| members[..k].contains(&members[k])) {
        return Err(Error::Repeated(members[repeated].clone()));
    }
    let tls = Tls::load(&credentials).map_err(|error| Error::Credentials(error.to_string()))?;
    let path = data_dir.join("member");
    let unusable = |error| Error::Folder(path.clone(), error);
    let folder = Folder::make(&path).map_err(unusable)?;
    let (lock, began) = (File::open(&path).map_err(unusable)?, Instant::now());
    while let Err(error) = lock.try_lock() {
        match error {
            TryLockError::WouldBlock if began.elapsed() < RELEASE_TIME_MAX => sleep(Duration::from_millis(20)).await,
            TryLockError::WouldBlock => return Err(Error::InUse(path)),
            TryLockError::Error(error) => return Err(unusable(error)),
        }
    }
    let listener = tutti_net::listen(listen).map_err(|error| Error::Listen(listen, error))?;

    let peers = members.into_iter().map(|address| Remote::new(address, tls.clone())).collect();
    let machine = RealMachine { peers, disk: Arc::new(RealDisk::new(path, folder)) };
    let node = Arc::new(Node::new(number, count as u8, Arc::new(machine), raft_config()));
    let watched = Arc::downgrade(&node);
    let watch_clocks = move || {
        while watched.upgrade().map(|node| node.read_clocks()).is_some() {
            std::thread::sleep(CLOCKS_READ_EVERY * 5);
        }
    };
    std::thread::Builder::new().spawn(watch_clocks).map_err(|error| Error::Stopped(error.to_string()))?;
    tracing::info!(number, %listen, "the member is listening");
    tokio::select! {
        why = node.run() => Err(Error::Stopped(why)),
        _ = remote::listen(listener, tls, node.clone()) => Err(Error::Stopped("its port has closed".into())),
    }
}

struct RealMachine {
    peers: Vec<Remote>,
    disk: Arc<RealDisk>,
}

impl Machine for RealMachine {
    fn peer(&self, number: u8) -> &dyn Endpoint {
        &self.peers[usize::from(number)]
    }

    fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    fn clocks(&self) -> [Duration; 3] {
        let clocks = [ClockId::Realtime, ClockId::Boottime, ClockId::Monotonic];
        clocks.map(|clock| clock_gettime(clock).try_into().unwrap_or_default())
    }

    fn random(&self) -> u64 {
        rand::random()
    }
}
