//! `tutti ledger` with no command: one member.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result};

use super::address::{check_list, parse_address};

/// How to run one member.
#[derive(clap::Args)]
#[group(skip)]
pub struct Flags {
    /// This member's name in its log
    #[arg(long, default_value = "ledger")]
    name: String,
    /// This member's place in --members, from 0
    #[arg(long, value_name = "K")]
    member: u8,
    /// The three or five members, as HOST:PORT, in the same order everywhere
    #[arg(long, value_delimiter = ',', required = true, value_name = "A,B,C", value_parser = parse_address)]
    members: Vec<String>,
    /// The folder of credentials that `tutti setup` made
    #[arg(long, value_name = "DIR")]
    credentials: PathBuf,
    /// Where to keep this member's copy of the ledger
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The IP address to listen on [default: loopback if --members says so, else all]
    #[arg(long, value_name = "IP")]
    bind: Option<IpAddr>,
}

/// A member's flags, which are missing or incomplete if a command is given instead.
pub struct Member(Result<Flags, clap::Error>);

impl Member {
    pub async fn run(self) -> Result<()> {
        let Flags { name, member, members, credentials, data_dir, bind } = self.0?;
        check_list("--members", &members, &[3, 5])?;
        let own = members.get(usize::from(member)).context("--member must be a place in --members, from 0")?;
        let listen = listen_address(own, bind);
        let interruption = tutti_net::host::interruption()?;
        tracing::info!(name, member, %listen, "starting");
        let options = tutti_members::Options { number: member, members, listen, data_dir, credentials };
        tokio::select! {
            () = interruption => Ok(()),
            Err(error) = tutti_members::run(options) => Err(error.into()),
        }
    }
}

fn listen_address(own: &str, bind: Option<IpAddr>) -> SocketAddr {
    let (host, port) = own.rsplit_once(':').expect("the flag was parsed");
    let ip = bind.unwrap_or(match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() || ip.is_ipv6() => ip,
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    });
    SocketAddr::new(ip, port.parse().expect("the flag was parsed"))
}

impl clap::Args for Member {
    fn augment_args(command: clap::Command) -> clap::Command {
        Flags::augment_args(command)
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        Flags::augment_args_for_update(command)
    }
}

impl clap::FromArgMatches for Member {
    fn from_arg_matches(matches: &clap::ArgMatches) -> Result<Self, clap::Error> {
        Ok(Member(Flags::from_arg_matches(matches)))
    }

    fn update_from_arg_matches(&mut self, matches: &clap::ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|member| *self = member)
    }
}
