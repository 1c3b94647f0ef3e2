//! The coordinator's flags.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tutti_net::host;
use tutti_scheduler::{Config, Settings, Tuning};

/// A coordinator's settings. `cadence`, `deadline` and `backlog_max` hold for each queue that was not given its own.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// This coordinator's name, unique in the cluster [default: the host's name]
    #[arg(long)]
    pub name: Option<String>,
    /// Where to serve clients. With real keys, any but a loopback address needs --api-tls
    #[arg(long, value_name = "ADDRESS", default_value = "0.0.0.0:7700")]
    pub api: SocketAddr,
    /// Serve clients over TLS. They trust api-ca.pem from the credentials
    // Keeps tokens and batches from being read on the network. Off, since each client must then be given api-ca.pem.
    // Turn it on wherever the API is reached from another machine, as deploy/ does. Its cost was not measured, but
    // for 64 KiB for a connection in its handshake: journal/credentials.md.
    #[arg(long)]
    pub api_tls: bool,
    /// Serve clients in plain HTTP beyond this machine, even with real keys. The network can then read tokens and batches
    // Lets a proxy or a service mesh end the TLS. Off, since nothing shows that there is one. Turn it on only behind one:
    // journal/bugs/real-keys-in-plain-http.md.
    #[arg(long, conflicts_with = "api_tls")]
    pub api_plain_http: bool,
    /// More host names or addresses for the API's certificate, besides this host's name and localhost
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    pub api_name: Vec<String>,
    /// How a browser reaches --api, so that the dashboard can move here when another coordinator dies [default: that
    /// address, or the host of --advertise with its port]
    #[arg(long, value_name = "URL")]
    pub api_url: Option<String>,
    /// Where to accept workers and the other coordinators
    #[arg(long, value_name = "ADDRESS", default_value = "0.0.0.0:7701")]
    pub listen: SocketAddr,
    /// How the other coordinators reach --listen [default: that address, or the host's name with its port]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// Every coordinator's --advertise address, in the same order everywhere: one, three or five. Each keeps a mirror of the
    /// ledger. Without the list, this must be the only coordinator
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    pub coordinators: Vec<String>,
    /// The key store: a folder, or an http://, https:// or s3:// URL. Put commas between mirrors
    #[arg(long, value_name = "STORE")]
    pub keys: String,
    /// The credentials that `tutti setup` made
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    /// Where this coordinator's mirror of the ledger lives
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// A file on another disk, in which the leader records how far the ledger has got. A ledger that is behind it halts
    // Shows a loss when the archive and every mirror have gone back together. Off, since each change then waits for one more
    // disk. Turn it on where one snapshot could put all those copies back: journal/one-log/README.md.
    #[arg(long, value_name = "FILE")]
    pub mark_file: Option<PathBuf>,
    /// The members that keep the ledger's archive, as `tutti ledger --members` has them. It takes the place of --archive
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    pub ledger: Vec<String>,
    /// The ledger's archive, the same for every coordinator: a folder on another machine, or s3://BUCKET/PREFIX. Every
    /// change is saved there first, so the coordinators can lose all their disks. It is as secret as the batches
    #[arg(long, value_name = "FOLDER|URL")]
    pub archive: Option<String>,
    /// Refused, with advice
    #[arg(long, hide = true)]
    pub no_archive: bool,
    /// Refused, with advice
    #[arg(long, hide = true)]
    pub serve_without_archive: bool,
    /// Refused, with advice
    #[arg(long, hide = true)]
    pub keep_outcomes: Option<String>,
    /// Prove batches even under an earlier release's keys that setup would now refuse, whose proofs need not say what
    /// their circuit means. Give every coordinator the same choice
    // Keeps a rollup going until it has new keys. Off, since such proofs can be wrong. Turn it on only after judging the
    // flaw that the status names: journal/bugs/unsound-keys-still-served.md.
    #[arg(long)]
    pub allow_unsound_keys: bool,
    /// The largest batch to take. A circom circuit's own bound is far above its usual batch, and each queue's uploads may hold four
    /// of the largest in memory
    #[arg(long, value_name = "MIB", default_value_t = 256)]
    pub batch_max: usize,
    /// How long one upload may stay open. A batch that is sent while it fills takes about a cadence
    #[arg(long, value_name = "SECONDS", default_value_t = 600, value_parser = clap::value_parser!(u32).range(1..))]
    pub upload_time_max: u32,
    /// How many workers the cluster has when all is well. More may join, and down to a quarter can do the work
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
    pub workers: u32,
    /// How often a batch is expected. With too few workers to keep that up, as measured, new batches are refused
    #[arg(long, value_name = "SECONDS", default_value_t = 90, value_parser = clap::value_parser!(u32).range(1..))]
    pub cadence: u32,
    /// With fewer workers alive, new batches are refused however fast those are. With 0, batches are saved even if no
    /// worker is alive, until the backlog is full
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub workers_needed: u32,
    /// How many workers hold each key. More balance the work better, and take more disk [default: by the fleet]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    pub key_copies: Option<u8>,
    /// With this many batches waiting for their proofs, new ones are refused
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..))]
    pub backlog_max: u32,
    /// The wait that batches should stay under. The batch that is due first goes first. A miss is counted, shown and
    /// alerted on; no batch is given up for it
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    pub deadline: u32,
    /// The processor time that building one slice's witness may take when the leader checks a suspect batch. A batch
    /// that needs more fails. It also bounds the splitting of each piece of an upload [default: 30, and 1 more for each
    /// 2^14 rows of a slice; for splitting, 10]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    pub check_time: Option<u64>,
    /// The memory that either may take. It must be 512 or more, and a check gets at least a quarter of its slice's default
    /// [default: 2048, and 1 more for each 2^10 rows of a slice]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(512..))]
    pub check_memory: Option<u64>,
}

impl Options {
    pub(crate) fn name(&self) -> String {
        self.name.clone().unwrap_or_else(host::name)
    }

    pub(crate) fn exposes_plain_http(&self) -> bool {
        !self.api_tls && !self.api.ip().to_canonical().is_loopback()
    }

    /// Fails unless the flags name one archive, and this coordinator's place among the mirrors.
    pub(crate) fn check_ledger(&self) -> anyhow::Result<()> {
        const UPGRADE: &str = "(see docs/operating/upgrading.md)";
        ensure!(
            !self.no_archive,
            "--no-archive is gone, since every ledger has an archive; give --archive FOLDER, --archive s3://BUCKET/PREFIX \
             or --ledger with the members {UPGRADE}"
        );
        ensure!(
            !self.serve_without_archive,
            "--serve-without-archive is gone. To serve while a bucket is down, give only --ledger, so that the members are \
             the archive, and fill the bucket with `tutti ledger backup --follow` {UPGRADE}"
        );
        ensure!(self.keep_outcomes.is_none(), "--keep-outcomes is gone, since the ledger keeps every outcome; drop it");
        match (&self.archive, self.ledger.len()) {
            (Some(_), 0) => {}
            (None, 3 | 5) if are_different(&self.ledger) => {}
            (None, 0) => bail!(
                "the ledger needs an archive: give every coordinator --archive FOLDER or --archive s3://BUCKET/PREFIX, \
                 outside the coordinators' machines, or --ledger with three or five members"
            ),
            (None, _) => {
                bail!(
                    "--ledger needs three or five different addresses; give it the same list as the members' --members"
                )
            }
            (Some(_), _) => bail!(
                "give --archive or --ledger, and not both: the members are an archive themselves. With a folder or a \
                 bucket, drop --ledger and the members, and list the coordinators in --coordinators {UPGRADE}"
            ),
        }
        self.mirror_number().map(drop)
    }

    pub(crate) fn mirror_number(&self) -> anyhow::Result<u8> {
        ensure!(are_different(&self.coordinators), "--coordinators has an address twice");
        match self.coordinators.len() {
            0 => return Ok(0),
            1 | 3 | 5 => {}
            2 => bail!("--coordinators has two addresses, and the loss of either would stop the cluster; add a third"),
            count => bail!("--coordinators has {count} addresses; a cluster has one, three or five coordinators"),
        }
        let own = self.advertised();
        let place = (0..).zip(&self.coordinators).find(|(_, address)| **address == own).map(|(place, _)| place);
        place.with_context(|| {
            format!("--coordinators lacks {own}; give --advertise as that list spells this coordinator")
        })
    }

    pub(crate) fn advertised(&self) -> String {
        self.advertise.clone().unwrap_or_else(|| match self.listen {
            any if any.ip().is_unspecified() => format!("{}:{}", host::name(), any.port()),
            one => one.to_string(),
        })
    }

    pub(crate) fn api_url(&self) -> String {
        let scheme = if self.api_tls { "https" } else { "http" };
        let advertised = self.advertised();
        let host = advertised.rsplit_once(':').map_or(&*advertised, |(host, _)| host);
        match &self.api_url {
            Some(url) => url.trim_end_matches('/').to_owned(),
            None if self.api.ip().is_unspecified() => format!("{scheme}://{host}:{}", self.api.port()),
            None => format!("{scheme}://{}", self.api),
        }
    }

    pub(crate) fn api_names(&self) -> Vec<String> {
        let own = [host::name(), "localhost".into(), "127.0.0.1".into(), self.api.ip().to_string()];
        own.into_iter().chain(self.api_name.iter().cloned()).collect()
    }

    pub(crate) fn scheduling(&self) -> anyhow::Result<Config> {
        anyhow::ensure!(self.workers_needed <= self.workers, "--workers-needed must be at most --workers");
        let defaults = Settings {
            cadence: Duration::from_secs(self.cadence.into()),
            deadline: Some(Duration::from_secs(self.deadline.into())),
            backlog_max: self.backlog_max,
        };
        Ok(Config {
            workers_expected: self.workers,
            workers_min: self.workers_needed,
            upload_time_max: Duration::from_secs(self.upload_time_max.into()),
            defaults,
            tuning: Tuning { key_copies: self.key_copies.map(usize::from), ..Tuning::default() },
        })
    }
}

fn are_different(addresses: &[String]) -> bool {
    BTreeSet::from_iter(addresses).len() == addresses.len()
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Cli {
        #[command(flatten)]
        options: Options,
    }

    fn number(flags: &str) -> Result<u8, String> {
        let line = format!("coordinator --workers 1 --keys k --credentials c --data-dir d --advertise b:1 {flags}");
        let options = Cli::parse_from(line.split_whitespace()).options;
        options.check_ledger().and_then(|()| options.mirror_number()).map_err(|error| error.to_string())
    }

    #[test]
    fn a_mirrors_number_is_its_place_in_the_list() {
        assert_eq!(number("--archive a"), Ok(0));
        assert_eq!(number("--ledger x:1,y:1,z:1 --coordinators a:1,b:1,c:1"), Ok(1));
    }

    #[test]
    fn flags_that_name_no_sound_ledger_are_refused_with_advice() {
        for (flags, advice) in [
            ("", "needs an archive"),
            ("--archive a --ledger x:1,y:1,z:1", "not both"),
            ("--ledger x:1,y:1,y:1", "three or five different"),
            ("--archive a --coordinators a:1,b:1", "add a third"),
            ("--archive a --coordinators a:1,b:1,c:1,d:1", "one, three or five"),
            ("--archive a --coordinators a:1,b:1,b:1", "twice"),
            ("--archive a --coordinators a:1,c:1,d:1", "give --advertise"),
            ("--no-archive", "give --archive"),
            ("--archive a --serve-without-archive", "backup --follow"),
            ("--archive a --keep-outcomes 5", "keeps every outcome"),
        ] {
            assert!(number(flags).is_err_and(|error| error.contains(advice)), "{flags}: {:?}", number(flags));
        }
    }
}
