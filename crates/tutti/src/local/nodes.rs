//! Each local node's command line.

use std::path::Path;

use anyhow::{Result, ensure};
use rustix::process::{Resource, getrlimit};

use super::launch::Launch;
use super::ledger::ARCHIVE;
use super::{Node, Options, Role};
use crate::credentials::{CREDENTIALS, JOIN_TOKEN};
use crate::keys::{KEYS, Keys};
use crate::ledger::Site;
use crate::{Fleet, logs, settings};

/// Files that a coordinator needs besides one socket for each worker.
const FILES_SPARE: u64 = 128;

/// From this many up, workers share their key files and run at a low priority. Fewer are treated as separate
/// machines, so that a test can damage the disk of just one.
const CROWD_MIN: u32 = 64;

const JOIN_FLAG: &str = "--join-token-file=";

/// What a coordinator's two ports are for.
#[derive(Clone, Copy)]
enum Service {
    Api,
    Workers,
}

pub struct Plan<'a> {
    dir: &'a Path,
    options: &'a Options,
    launch: &'a Launch,
    logs: &'a logs::Options,
    program: String,
    pub fleet: Fleet,
}

impl<'a> Plan<'a> {
    pub fn new(
        dir: &'a Path,
        options: &'a Options,
        launch: &'a Launch,
        keys: &Keys,
        logs: &'a logs::Options,
    ) -> Result<Self> {
        let workers = launch.workers.unwrap_or(keys.shape().active);
        let (files, needed) =
            (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX), u64::from(workers) + FILES_SPARE);
        ensure!(
            files >= needed,
            "{workers} workers need {needed} open files and {files} are allowed; raise `ulimit -n`"
        );
        let program = std::env::current_exe()?.display().to_string();
        Ok(Plan { dir, options, launch, logs, program, fleet: options.fleet_for(workers, keys)? })
    }

    pub fn urls(&self) -> Vec<String> {
        let scheme = if self.options.api_tls { "https" } else { "http" };
        self.addresses(Service::Api).iter().map(|address| format!("{scheme}://{address}")).collect()
    }

    /// The nodes in the order to start them: each finds those that it dials already on their way up.
    pub fn nodes(&self) -> Vec<Node> {
        let members = (0..self.launch.members().len()).map(|k| self.member(k));
        let coordinators = (0..self.launch.ports.len()).map(|k| self.coordinator(k));
        let workers = (0..self.fleet.workers as usize).map(|k| self.node(Role::Worker, k, self.worker_flags(k)));
        members.chain(coordinators).chain(workers).collect()
    }

    /// Where the archive is. A --coordinator-flag may name another than the cluster's own.
    pub fn site(&self) -> Site {
        let given = self.options.coordinator_flag.iter().rev().find_map(|flag| flag.strip_prefix("--archive="));
        let (members, own) = (self.launch.members(), self.dir.join(ARCHIVE).display().to_string());
        let archive = members.is_empty().then(|| given.map_or(own, String::from));
        Site { archive, members, credentials: Some(self.dir.join(CREDENTIALS)), ..Site::default() }
    }

    fn member(&self, k: usize) -> Node {
        self.node(
            Role::Ledger,
            k,
            vec![format!("--member={k}"), format!("--members={}", self.launch.members().join(","))],
        )
    }

    fn coordinator(&self, k: usize) -> Node {
        let mut flags = vec![
            format!("--api={}", self.addresses(Service::Api)[k]),
            format!("--listen={}", self.addresses(Service::Workers)[k]),
            format!("--keys={}", self.dir.join(KEYS).display()),
            format!("--workers={}", self.fleet.workers),
        ];
        flags.push(match self.site() {
            Site { archive: Some(archive), .. } => format!("--archive={archive}"),
            Site { members, .. } => format!("--ledger={}", members.join(",")),
        });
        if let listening @ [_, _, ..] = &self.addresses(Service::Workers)[..] {
            flags.extend([format!("--coordinators={}", listening.join(",")), format!("--advertise={}", listening[k])]);
        }
        flags.extend(self.options.api_tls.then(|| "--api-tls".to_owned()));
        self.node(Role::Coordinator, k, overridden(flags, &self.options.coordinator_flag))
    }

    fn worker_flags(&self, k: usize) -> Vec<String> {
        let Fleet { threads, memory_mib, .. } = self.fleet;
        let mut flags = vec![
            format!("--coordinators={}", self.addresses(Service::Workers).join(",")),
            format!("--keys={}", self.dir.join(KEYS).display()),
            format!("--threads={threads}"),
            format!("--memory={memory_mib}"),
        ];
        flags.extend(self.zone(k).map(|zone| format!("--zone={zone}")));
        if k * 100 < (self.fleet.workers * self.launch.spot_percent.unwrap_or(0)) as usize {
            flags.push(format!("{JOIN_FLAG}{}", self.dir.join(CREDENTIALS).join(JOIN_TOKEN).display()));
        }
        let crowded = [format!("--shared-dir={}", self.dir.join("shared").display()), "--nice=19".into()];
        let crowded = if self.fleet.workers >= CROWD_MIN { &crowded[..] } else { &[] };
        overridden([&flags[..], crowded].concat(), &self.options.worker_flag)
    }

    fn node(&self, role: Role, k: usize, flags: Vec<String>) -> Node {
        let command = format!("{role:?}").to_lowercase();
        let name = format!("{command}-{k}");
        let (data_dir, log) = (self.dir.join("data").join(&name), self.dir.join(format!("logs/{name}.log")));
        let common = [
            self.program.clone(),
            command,
            format!("--name={name}"),
            format!("--data-dir={}", data_dir.display()),
            format!("--credentials={}", self.dir.join(CREDENTIALS).display()),
        ];
        // This user's settings may be those of another cluster.
        let flags = overridden(vec![settings::NO_FILE.into()], &flags);
        Node {
            role,
            name,
            pid: 0,
            zone: self.zone(k),
            data_dir,
            log,
            argv: [&common[..], &flags, &self.logs.flags()].concat(),
        }
    }

    /// The zone of the `k`th node of any role.
    fn zone(&self, k: usize) -> Option<String> {
        let zones = self.launch.zones.map_or(self.launch.ports.len(), |zones| zones as usize);
        (zones > 1).then(|| format!("zone-{}", k % zones))
    }

    fn addresses(&self, service: Service) -> Vec<String> {
        self.launch.ports.iter().map(|ports| format!("127.0.0.1:{}", ports[service as usize])).collect()
    }
}

/// Whether a node is a worker that joins by token.
pub fn is_spot(node: &Node) -> bool {
    node.argv.iter().any(|flag| flag.starts_with(JOIN_FLAG))
}

/// The same node under another name, with a disk and a log of its own.
pub fn renamed(node: &Node, name: String) -> Node {
    let (data_dir, log) = (node.data_dir.with_file_name(&name), node.log.with_file_name(format!("{name}.log")));
    let argv = overridden(node.argv.clone(), &[format!("--name={name}"), format!("--data-dir={}", data_dir.display())]);
    Node { role: node.role, name, pid: 0, zone: node.zone.clone(), data_dir, log, argv }
}

/// `flags` and `more`, which take the place of any with the same name.
fn overridden(mut flags: Vec<String>, more: &[String]) -> Vec<String> {
    flags.retain(|flag| more.iter().all(|other| other.split('=').next() != flag.split('=').next()));
    [&flags[..], more].concat()
}
