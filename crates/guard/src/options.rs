//! The flags of `tutti ledger`.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;

use tutti_ledger::Address;

use crate::Error;

/// etcd's memory apart from its index: the program, its log and the latest revisions.
const BASE_MIB: u64 = 256;
/// etcd keeps an index of all its entries in memory.
const ENTRIES_PER_MIB: u64 = 1024;

/// Where a ledger's members are, and how to be trusted by them.
#[derive(Clone, Debug, clap::Args)]
pub struct Cluster {
    /// The three or five members, in the same order everywhere. Each is HOST:PORT, which takes the next two ports too, or
    /// HOST:PORT/PEER_PORT/GUARD_PORT
    #[arg(long, value_delimiter = ',', required = true, value_name = "A,B,C")]
    pub members: Vec<Address>,
    /// The folder of credentials that `tutti setup` made
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
}

impl Cluster {
    /// The members, if they are as many as a ledger can have, and all different.
    pub fn addresses(&self) -> Result<Vec<Address>, Error> {
        let different: BTreeSet<_> = self.members.iter().map(Address::peer_url).collect();
        let is_valid = matches!(self.members.len(), 3 | 5) && different.len() == self.members.len();
        is_valid.then(|| self.members.clone()).ok_or(Error::Members)
    }
}

/// How to run one member.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Options {
    /// This member's name in logs and status
    #[arg(long, default_value = "ledger")]
    pub name: String,
    /// This member's place in --members, from 0
    #[arg(long, value_name = "K")]
    pub member: usize,
    #[command(flatten)]
    #[allow(missing_docs, reason = "clap would show it")]
    pub cluster: Cluster,
    /// Where to keep this member's copy of the ledger
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// The etcd program
    #[arg(long, default_value = "etcd", value_name = "PATH")]
    pub etcd: PathBuf,
    /// The IP address to listen on [default: loopback if --members says so, else all]
    #[arg(long, value_name = "IP")]
    pub bind: Option<IpAddr>,
    /// The room for etcd's database. Batches are refused at three quarters of it. Their bodies do not count
    #[arg(long, default_value_t = 8192, value_name = "MIB", value_parser = clap::value_parser!(u64).range(1..1 << 20))]
    pub quota_mib: u64,
    /// The memory that etcd may take. The ledger counts as full once it has as many entries as fit in that
    #[arg(long, default_value_t = 1024, value_name = "MIB")]
    #[arg(value_parser = clap::value_parser!(u64).range(BASE_MIB + 1..1 << 20))]
    pub memory_mib: u64,
}

impl Options {
    /// How many entries fit in this member's memory.
    pub(crate) fn entries_max(&self) -> u64 {
        self.memory_mib.saturating_sub(BASE_MIB) * ENTRIES_PER_MIB
    }

    /// This member's address.
    pub(crate) fn address(&self) -> &Address {
        &self.cluster.members[self.member]
    }

    pub(crate) fn listen_ip(&self) -> IpAddr {
        let host = &self.address().host;
        self.bind.unwrap_or(match host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() || ip.is_ipv6() => ip,
            _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        })
    }
}
