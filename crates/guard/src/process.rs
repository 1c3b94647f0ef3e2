//! The etcd process.

use std::env;
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf, absolute};
use std::process::{Output, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::process::{Child, Command};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};
use tutti_ledger::Address;
use tutti_ledger::credentials::Identity;

use crate::copies::Copies;
use crate::detour::{Detour, authority};
use crate::lobby::{CLIENT_SOCKET, PARENT_VARIABLE, PEER_SOCKET, SETTINGS_VARIABLE, Settings};
use crate::{Error, Options};

const FIXED_FLAGS: [&str; 15] = [
    // A dead leader is replaced in 0.5 to 1 s, and a member that was cut off does not force an election on its return.
    "--heartbeat-interval=50",
    "--election-timeout=500",
    "--pre-vote",
    // etcd keeps its log in memory and on disk until it takes a snapshot.
    "--snapshot-count=500",
    "--max-wals=1",
    // Over a quota of its own, etcd would take no bid, outcome or pruning. The coordinators refuse batches by `--quota-mib`.
    "--quota-backend-bytes=-1",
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

/// The series whose log and snapshot files `disk` can read, each with the last number of its oldest release that we run.
///
/// Those files are private to etcd, and any other series may change them: the guard would then misjudge which disk is
/// the newest. An older release refuses every transaction once its database is over the quota, even one that only
/// reads or deletes, so a ledger that fills could never be emptied. 3.5.0 to 3.5.2 can also lose writes in a crash.
/// 3.4.20 can apply an entry before it has saved it, so a sound database of its might pass for a damaged one.
const KNOWN_SERIES: [(&str, u32); 2] = [("3.4.", 21), ("3.5.", 7)];
/// The folder with etcd's sockets, in the data folder.
const SOCKETS: &str = "sockets";
/// An etcd that is younger than this may be silent because it is still starting.
const START_TIME: Duration = Duration::from_secs(10);
const VERSION_TIME_MAX: Duration = Duration::from_secs(2);
const VERSION_TRIES_MAX: usize = 5;
/// How long after its lobby an etcd that is ending may take to be gone.
const EXIT_TIME_MAX: Duration = Duration::from_secs(3);

/// Checks that etcd can be run from `path` and is of a known release, and says how to install it if not.
pub fn find_etcd(path: &Path) -> Result<(), Error> {
    let ask = || tied_to_us(path, "").arg("--version").output();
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
    let version = text.lines().find_map(|line| line.strip_prefix("etcd Version: ")).unwrap_or("unknown");
    let numbers = version.split(['-', '+']).next().unwrap_or_default();
    for (series, patch_min) in KNOWN_SERIES {
        let Some(patch) = numbers.strip_prefix(series) else { continue };
        if patch.parse().is_ok_and(|patch: u32| patch >= patch_min) {
            return Ok(());
        }
        let oldest = format!("{series}{patch_min}");
        return Err(Error::OldEtcd { path: path.into(), version: version.into(), oldest });
    }
    Err(Error::OtherEtcd { path: path.into(), version: version.into() })
}

/// A command that the kernel kills when this process dies, however it dies.
///
/// setpriv, from util-linux, asks for that. The shell then checks that we did not die before it asked, and runs `prelude`.
fn tied_to_us(program: &Path, prelude: &str) -> std::process::Command {
    let mut command = std::process::Command::new("setpriv");
    command.args(["--pdeathsig", "KILL", "sh", "-c"]);
    command.arg(format!(r#"[ "$PPID" = "$0" ] || exit; {prelude} exec "$@""#));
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

/// A running etcd, and its [lobby](crate::lobby). Both are killed when this is dropped, or when the thread that started
/// them ends.
pub struct Etcd {
    process: Child,
    started_at: Instant,
}

/// Pauses an [`Etcd`] while that is being waited for.
#[derive(Clone, Copy)]
pub struct Pausable(Option<Pid>);

/// Lets a process go on when this is dropped.
struct Paused(Pid);

impl Pausable {
    /// Safe to cancel.
    pub async fn pause(self, time: Duration) {
        let _paused = self.0.filter(|&pid| kill_process(pid, Signal::STOP).is_ok()).map(Paused);
        tokio::time::sleep(time).await;
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        kill_process(self.0, Signal::CONT).ok();
    }
}

impl Etcd {
    fn new(process: Child) -> Self {
        Self { process, started_at: Instant::now() }
    }

    /// Whether it has had time to start, and does not even tell its version. It does that for its peers with no quorum.
    pub async fn hangs(&self, options: &Options) -> bool {
        let ask = async {
            let mut etcd = call_as_peer(options).await?;
            etcd.write_all(b"GET /version HTTP/1.0\r\n\r\n").await?;
            etcd.read_u8().await
        };
        self.started_at.elapsed() > START_TIME && !matches!(timeout(VERSION_TIME_MAX, ask).await, Ok(Ok(_)))
    }

    pub fn pausable(&self) -> Pausable {
        Pausable(self.process.id().and_then(|id| Pid::from_raw(id.try_into().ok()?)))
    }

    /// Waits until etcd or its lobby has ended.
    pub async fn ended(&mut self) -> Error {
        // Only the lobby holds the other end of this pipe.
        let lobby = self.process.stdout.as_mut().expect("it is piped");
        tokio::io::copy(lobby, &mut tokio::io::sink()).await.ok();
        match timeout(EXIT_TIME_MAX, self.process.wait()).await {
            Ok(status) => status.map_or_else(Error::Disk, Error::Exited),
            Err(_) => Error::NoLobby,
        }
    }

    pub async fn kill(mut self) {
        self.process.kill().await.ok();
        tutti_net::host::reap_orphans();
    }
}

pub async fn spawn(options: &Options, identity: &Identity, birth: &Birth, detour: &Detour) -> Result<Etcd, Error> {
    find_etcd(&options.etcd)?; // The package may have been upgraded while the guard waited.
    let data_dir = absolute(&options.data_dir)?;
    let tls = data_dir.join("tls");
    let identity = match detour.old_host() {
        Some(old) => Identity::for_member(&options.cluster.credentials, &[&options.address().host, old])?,
        None => identity.clone(),
    };
    prepare_folders(identity, tls.clone(), data_dir.join(SOCKETS)).await?;
    // The shell's input is this very program, even if its file has since been replaced. Its output is the pipe.
    let start_lobby = format!(
        "exec 3<&0 </dev/null; {PARENT_VARIABLE}=$$ setpriv --pdeathsig KILL /proc/self/fd/3 ledger_lobby & exec 3<&- >&2;"
    );
    let is_on_path = options.etcd.parent() == Some("".as_ref());
    let program = if is_on_path { options.etcd.clone() } else { absolute(&options.etcd)? };
    let mut command = Command::from(tied_to_us(&program, &start_lobby));
    command.stdin(File::open("/proc/self/exe")?).stdout(Stdio::piped()).current_dir(data_dir.join(SOCKETS));
    command.args(FIXED_FLAGS).args(flags(options, birth, detour));
    command.arg("--data-dir").arg(Copies::new(&data_dir).in_use());
    for (flag, file) in [("trusted-ca-file", "ca.pem"), ("cert-file", "cert.pem"), ("key-file", "key.pem")] {
        command.arg(format!("--{flag}")).arg(tls.join(file)).arg(format!("--peer-{flag}")).arg(tls.join(file));
    }
    // etcd takes flags from ETCD_* variables, and proxies from others.
    command.env_clear().envs(search_path()?.map(|path| ("PATH", path)));
    // Go lets garbage fill this much. The rest is for the guard, the lobby, and what Go does not count.
    command.env("GOMEMLIMIT", format!("{}MiB", options.memory_mib / 8 * 7));
    if let Some(proxy) = detour.proxy {
        let direct: Vec<_> =
            options.cluster.members.iter().map(|member| authority(&member.peer_url()).to_owned()).collect();
        command.env("HTTPS_PROXY", format!("http://{proxy}")).env("NO_PROXY", direct.join(","));
    }
    let [clients, peers] = ports(options);
    let settings = serde_json::to_string(&Settings { clients, peers, tls }).map_err(io::Error::from)?;
    Ok(Etcd::new(command.env(SETTINGS_VARIABLE, settings).kill_on_drop(true).spawn()?))
}

/// Our PATH, for a process with another working folder.
fn search_path() -> io::Result<Option<OsString>> {
    let Some(path) = env::var_os("PATH") else { return Ok(None) };
    let folders = env::split_paths(&path).map(|folder| absolute(Path::new(".").join(&folder)).unwrap_or(folder));
    env::join_paths(folders).map(Some).map_err(io::Error::other)
}

/// Saves etcd's certificate, and empties the folder for its sockets. The guard must go on answering if the disk hangs.
async fn prepare_folders(identity: Identity, tls: PathBuf, sockets: PathBuf) -> Result<(), Error> {
    // An attempt that was given up must not wake beside a later etcd.
    static PREPARING: Mutex<()> = Mutex::const_new(());
    let turn = PREPARING.lock().await;
    let prepare = move || {
        let _turn = turn;
        identity.save(&tls)?;
        fs::remove_dir_all(&sockets).ok();
        Ok(DirBuilder::new().mode(0o700).create(sockets)?)
    };
    tokio::task::spawn_blocking(prepare).await.map_err(io::Error::from)?
}

/// Where the lobby listens for etcd's clients, and for its peers.
fn ports(options: &Options) -> [SocketAddr; 2] {
    [options.address().client_port, options.address().peer_port].map(|port| SocketAddr::new(options.listen_ip(), port))
}

fn flags(options: &Options, birth: &Birth, detour: &Detour) -> [String; 8] {
    let me = options.address();
    let (state, token, urls) = match birth {
        Birth::Found(token) => ("new", *token, options.cluster.members.iter().map(Address::peer_url).collect()),
        Birth::Join(urls) => ("existing", 0, urls.clone()),
    };
    let is_covered = |old: &SocketAddr| options.listen_ip().is_unspecified() && old.port() == me.peer_port;
    let old_listen = detour.old_loopback_address().filter(|old| !is_covered(old)).map(|old| format!(",https://{old}"));
    let (name, own_url) = (me.member_name(options.member), detour.old_url.clone().unwrap_or_else(|| me.peer_url()));
    let entry = |url: &String| format!("{}={url}", if *url == own_url { &name } else { authority(url) });
    let members: Vec<_> = urls.iter().map(entry).collect();
    [
        format!("--name={name}"),
        format!("--listen-client-urls=unixs://{CLIENT_SOCKET}"),
        // Given `unixs` here, etcd 3.4 would speak TLS and 3.5 would not.
        format!("--listen-peer-urls=unix://{PEER_SOCKET}{}", old_listen.unwrap_or_default()),
        format!("--advertise-client-urls={}", me.client_url()),
        format!("--initial-advertise-peer-urls={}", me.peer_url()),
        format!("--initial-cluster={}", members.join(",")),
        format!("--initial-cluster-state={state}"),
        format!("--initial-cluster-token={token:x}"),
    ]
}

/// Checks that no etcd, ours or an earlier guard's, still runs, and that no lobby holds this member's ports.
pub async fn check_stopped(options: &Options) -> Result<(), Error> {
    for address in ports(options) {
        TcpListener::bind(address).map_err(|source| Error::Listen { address: address.to_string(), source })?;
    }
    // An etcd that has lost its lobby still calls the other members, and votes.
    match call_as_peer(options).await {
        Err(error) if error.kind() != io::ErrorKind::WouldBlock => Ok(()),
        _ => Err(Error::StillRuns),
    }
}

/// Connects to this member's etcd, past its lobby.
async fn call_as_peer(options: &Options) -> io::Result<UnixStream> {
    let folder = tokio::fs::File::open(options.data_dir.join(SOCKETS)).await?;
    // The folder's own path may be too long for a socket's.
    UnixStream::connect(format!("/proc/self/fd/{}/{PEER_SOCKET}", folder.as_raw_fd())).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_process_goes_on_though_its_pause_is_cancelled() {
        let process = Etcd::new(Command::new("sleep").arg("600").kill_on_drop(true).spawn().unwrap());
        let status = format!("/proc/{}/status", process.process.id().unwrap());
        let until_stopped_is = async |wanted: bool| {
            while fs::read_to_string(&status).unwrap().contains("(stopped)") != wanted {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let patience = Duration::from_secs(120);
        tokio::select! {
            () = process.pausable().pause(patience) => panic!("the process is not paused"),
            () = until_stopped_is(true) => {}
        }
        timeout(patience, until_stopped_is(false)).await.expect("the process goes on");
    }

    #[test]
    fn only_known_releases_that_keep_their_data_and_can_be_emptied_are_run() {
        let check = |version| check_version("etcd".as_ref(), &format!("etcd Version: {version}\nGit SHA: none\n"));
        for version in ["3.4.21", "3.4.23", "3.5.7", "3.5.10", "3.5.21"] {
            assert!(check(version).is_ok(), "{version}");
        }
        for version in ["3.4.0", "3.4.19", "3.4.20", "3.5.0", "3.5.0-rc.1", "3.5.1", "3.5.2", "3.5.3", "3.5.6"] {
            assert!(matches!(check(version), Err(Error::OldEtcd { .. })), "{version}");
        }
        for version in ["3.3.27", "3.6.0", "3.50.1", ""] {
            assert!(matches!(check(version), Err(Error::OtherEtcd { .. })), "{version}");
        }
    }
}
