//! The etcd process.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::process::{Output, Stdio};

use tokio::process::{Child, Command};
use tutti_ledger::Address;
use tutti_ledger::credentials::Identity;

use crate::{Error, Options};

const FIXED_FLAGS: [&str; 14] = [
    // A dead leader is replaced in 0.5 to 1 s, and a member that was cut off does not force an election on its return.
    "--heartbeat-interval=50",
    "--election-timeout=500",
    "--pre-vote",
    // etcd keeps its log, bodies and all, in memory and on disk until it takes a snapshot.
    "--snapshot-count=500",
    "--max-wals=1",
    // The guard makes its own checks. etcd's would delay each rejoin by 5 s.
    "--strict-reconfig-check=false",
    "--client-cert-auth",
    "--peer-client-cert-auth",
    // A peer's certificate proves enough. Its source address may be any of its host's.
    "--experimental-peer-skip-client-san-verification",
    "--enable-grpc-gateway=false",
    "--enable-v2=false",
    "--grpc-keepalive-min-time=1s",
    "--logger=zap",
    "--log-level=error",
];

/// The releases whose log and snapshot files `disk` can read. Those files are private to etcd, and any other release may
/// change them: the guard would then misjudge which disk is the newest.
const KNOWN_RELEASES: &str = "3.4.";
const VERSION_TRIES_MAX: usize = 5;

/// Checks that etcd can be run from `path` and is of a known release, and says how to install it if not.
pub fn find_etcd(path: &Path) -> Result<(), Error> {
    let ask = || tied_to_us(path).arg("--version").output();
    // A process that was killed, as when memory is short, has shown nothing about the program.
    let was_killed = |answer: &io::Result<Output>| answer.as_ref().is_ok_and(|output| output.status.code().is_none());
    let answer = (1..VERSION_TRIES_MAX).map(|_| ask()).find(|answer| !was_killed(answer)).unwrap_or_else(ask);
    let why = match answer {
        Ok(output) if output.status.success() => return check_version(path, &String::from_utf8_lossy(&output.stdout)),
        Ok(output) => String::from_utf8_lossy(&output.stderr).rsplit(": ").next().unwrap_or_default().trim().into(),
        Err(error) => format!("it is started through setpriv, from util-linux, which fails: {error}"),
    };
    Err(Error::NoEtcd { path: path.into(), why })
}

/// `text` is what `etcd --version` printed.
fn check_version(path: &Path, text: &str) -> Result<(), Error> {
    match text.lines().find_map(|line| line.strip_prefix("etcd Version: ")) {
        Some(version) if version.starts_with(KNOWN_RELEASES) => Ok(()),
        version => Err(Error::OtherEtcd { path: path.into(), version: version.unwrap_or("unknown").into() }),
    }
}

/// A command that the kernel kills when this process dies, however it dies.
///
/// setpriv, from util-linux, asks for that. The shell then checks that we did not die before it asked.
fn tied_to_us(program: &Path) -> std::process::Command {
    let mut command = std::process::Command::new("setpriv");
    command.args(["--pdeathsig", "KILL", "sh", "-c", r#"[ "$PPID" = "$0" ] && exec "$@""#]);
    command.arg(std::process::id().to_string()).arg(program);
    command
}

/// What etcd is told of its cluster. It heeds this only when its disk is empty.
pub enum Birth {
    /// Found a cluster of all the members, with a number that sets it apart from any before.
    Found(u64),
    /// Join the cluster whose members have these peer URLs.
    Join(Vec<String>),
}

impl Birth {
    /// Join a cluster of all the members.
    pub fn join_all(options: &Options) -> Self {
        Self::Join(options.cluster.members.iter().map(Address::peer_url).collect())
    }
}

/// Starts etcd. It is killed when the handle is dropped, or when the calling thread ends.
pub fn spawn(options: &Options, identity: &Identity, birth: &Birth) -> Result<Child, Error> {
    find_etcd(&options.etcd)?; // The package may have been upgraded while the guard waited.
    let tls = options.data_dir.join("tls");
    identity.save(&tls)?;
    let mut command = Command::from(tied_to_us(&options.etcd));
    command.args(FIXED_FLAGS).args(flags(options, birth));
    command.arg("--data-dir").arg(options.etcd_dir());
    for (flag, file) in [("trusted-ca-file", "ca.pem"), ("cert-file", "cert.pem"), ("key-file", "key.pem")] {
        command.arg(format!("--{flag}")).arg(tls.join(file)).arg(format!("--peer-{flag}")).arg(tls.join(file));
    }
    // etcd takes flags from ETCD_* variables, and proxies from others.
    command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path))).env("GOMEMLIMIT", "1GiB");
    Ok(command.stdin(Stdio::null()).kill_on_drop(true).spawn()?)
}

fn flags(options: &Options, birth: &Birth) -> [String; 9] {
    let me = options.address();
    let listen = |port| format!("https://{}", SocketAddr::new(options.listen_ip(), port));
    let (state, token, urls) = match birth {
        Birth::Found(token) => ("new", *token, options.cluster.members.iter().map(Address::peer_url).collect()),
        Birth::Join(urls) => ("existing", 0, urls.clone()),
    };
    let name = |url: &str| url.trim_start_matches("https://").to_owned();
    let members: Vec<_> = urls.iter().map(|url| format!("{}={url}", name(url))).collect();
    [
        format!("--name={}", name(&me.peer_url())),
        format!("--listen-client-urls={}", listen(me.client_port)),
        format!("--listen-peer-urls={}", listen(me.peer_port)),
        format!("--advertise-client-urls={}", me.client_url()),
        format!("--initial-advertise-peer-urls={}", me.peer_url()),
        format!("--initial-cluster={}", members.join(",")),
        format!("--initial-cluster-state={state}"),
        format!("--initial-cluster-token={token:x}"),
        format!("--quota-backend-bytes={}", options.quota_mib << 20),
    ]
}

/// Checks that no etcd, ours or an earlier guard's, still holds this member's ports.
pub fn check_stopped(options: &Options) -> Result<(), Error> {
    for port in [options.address().client_port, options.address().peer_port] {
        let address = SocketAddr::new(options.listen_ip(), port);
        TcpListener::bind(address).map_err(|source| Error::Listen { address: address.to_string(), source })?;
    }
    Ok(())
}

/// Empties the disk. If that is cut short, what is left counts as one more bad disk.
pub async fn wipe(dir: &Path) -> io::Result<()> {
    // The log goes first, so that it cannot outlive the database that it describes.
    for dir in [&dir.join("member/wal"), dir] {
        match tokio::fs::remove_dir_all(dir).await {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}
