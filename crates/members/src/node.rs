//! A member's process: one boot after another, behind one endpoint.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use openraft::Config;
use parking_lot::Mutex;
use tokio::time::sleep;
use tutti_store::{Endpoint, Fault};

use crate::boot::{Boot, Machine};
use crate::catalogue::Catalogue;
use crate::disk::WatchedDisk;
use crate::journal::LaterFormat;
use crate::member::Member;
use crate::message::{Envelope, Reply, Request, encode};
use crate::status::{Role, Standing};
use crate::storage::Raft;

const RETRY_DISK_AFTER: Duration = Duration::from_secs(1);

/// One member.
pub struct Node {
    number: u8,
    members: u8,
    machine: Arc<dyn Machine>,
    config: Arc<Config>,
    disk: Arc<WatchedDisk>,
    boot: Mutex<Option<Arc<Boot>>>,
    member: Mutex<Option<Arc<Member>>>,
}

/// Ends a boot and its Raft, however its future ends.
struct Running<'a>(&'a Node, Arc<Boot>);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.1.end();
        let raft = self.0.member.lock().take().and_then(|member| member.raft().cloned());
        if let (Some(raft), Ok(runtime)) = (raft, tokio::runtime::Handle::try_current()) {
            runtime.spawn(async move { raft.shutdown().await });
        }
    }
}

impl Node {
    /// Member `number` of so many. It does nothing until it is run.
    pub fn new(number: u8, members: u8, machine: Arc<dyn Machine>, config: Config) -> Self {
        let config = Arc::new(config.validate().expect("the settings are constants"));
        let (disk, (boot, member)) = (WatchedDisk::new(machine.disk()), Default::default());
        Self { number, members, disk, machine, config, boot, member }
    }

    /// Runs until the member cannot go on, and returns why.
    pub async fn run(&self) -> String {
        loop {
            let running = Running(self, Boot::new(self.number, self.members, self.machine.clone(), self.disk.clone()));
            let boot = &running.1;
            *self.boot.lock() = Some(boot.clone());
            tokio::select! {
                biased;
                () = boot.watch_clocks() => {}
                Some(why) = self.live(boot) => if boot.is_live() { return why },
            }
            if self.member.lock().is_none() {
                sleep(RETRY_DISK_AFTER).await; // The disk cannot even be read.
            }
        }
    }

    async fn live(&self, boot: &Arc<Boot>) -> Option<String> {
        let member = match Member::open(boot).await? {
            Ok(member) => Arc::new(member),
            Err(LaterFormat(format)) => {
                return Some(format!("its journal has format {format}, which only a later release can read"));
            }
        };
        *self.member.lock() = Some(member.clone());
        if self.disk.trouble().is_some() {
            // A member that cannot write still reports its log for a while, since a cold start needs it.
            sleep(RETRY_DISK_AFTER).await;
        }
        tokio::select! {
            biased;
            why = member.run(self.config.clone()) => Some(format!("Raft has stopped: {}", why?)),
            _ = member.keep_probing_disk() => None,
        }
    }

    /// Keeps the clocks' readings fresh. Called from a thread that does nothing else, it keeps a busy member from seeming paused.
    pub fn read_clocks(&self) {
        let boot = self.boot.lock().clone();
        boot.map(|boot| boot.is_live());
    }

    /// Its Raft, once the start check has passed.
    pub fn raft(&self) -> Option<Raft> {
        self.member.lock().as_ref()?.raft().cloned()
    }

    /// What it has applied.
    pub fn catalogue(&self) -> Option<Catalogue> {
        Some(self.member.lock().as_ref()?.storage.catalogue.lock().clone())
    }

    fn standing(&self, member: Option<&Member>) -> Standing {
        let mut standing = Standing {
            role: Role::Checking,
            disk_trouble: self.disk.trouble(),
            disk_delay: self.disk.longest_delay(),
            applied: 0,
            objects: 0,
            blobs_lacking: 0,
            free_bytes: self.disk.free_bytes(),
        };
        if let Some(member) = member.filter(|member| member.storage.boot.is_live()) {
            member.describe(&mut standing);
        }
        standing
    }
}

#[async_trait]
impl Endpoint for Node {
    async fn call(&self, request: Bytes) -> Result<Bytes, Fault> {
        let Envelope { members, from, to, request } = Envelope::open(&request)?;
        let member = self.member.lock().clone();
        let reply = match (request, member) {
            // A probe of one address need not know whose it is.
            (Request::Standing, member) if members == 0 => Some(Reply::Standing(self.standing(member.as_deref()))),
            _ if (members, to) != (self.members, self.number) || from == Some(self.number) => {
                return Err(Fault::Down(format!(
                    "it is member {} of {}, and not member {to} of {members}; give every node the same list of members",
                    self.number, self.members
                )));
            }
            (Request::Standing, member) => Some(Reply::Standing(self.standing(member.as_deref()))),
            (request, Some(member)) => member.storage.boot.fenced(member.answer(request)).await.flatten(),
            (_, None) => None,
        };
        Ok(encode(&reply.unwrap_or(Reply::NotNow)))
    }
}
