//! What a coordinator knows of the cluster's certificates: when they expire, whose are old, and whose are revoked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};

use time::OffsetDateTime;
use tokio::sync::watch;
use tutti_net::credentials::{Authority, Certificate, Error};

use crate::options::Options;

/// How long before the certificates expire the status calls it a problem.
const WARNING_DAYS: i64 = 90;

pub(crate) struct Credentials {
    /// When each authority that this coordinator trusts expires. During a rotation the new one is the last.
    expiries: Vec<(Authority, Vec<OffsetDateTime>)>,
    /// The names that are revoked. The set only grows.
    revoked: watch::Sender<BTreeSet<String>>,
    /// The certificate that each worker showed on its latest link, while that link is open, and how many it has open.
    shown: Mutex<BTreeMap<String, (Certificate, usize)>>,
}

impl Credentials {
    /// Reads the dates of the authorities that this coordinator's links depend on.
    pub fn load(options: &Options) -> Result<Self, Error> {
        let is_used = |authority: &Authority| match authority {
            Authority::Nodes => true,
            Authority::Api => options.api_tls,
            Authority::Ledger => !options.ledger.is_empty(),
        };
        let with_expiries = |authority: Authority| Ok((authority, authority.expiries(&options.credentials)?));
        let expiries = Authority::ALL.into_iter().filter(is_used).map(with_expiries).collect::<Result<_, Error>>()?;
        Ok(Credentials { expiries, revoked: watch::Sender::default(), shown: Mutex::default() })
    }

    /// When the first certificate of each authority can expire. An old authority counts until its rotation is finished.
    pub fn first_expiries(&self) -> impl Iterator<Item = (Authority, OffsetDateTime)> {
        self.expiries.iter().filter_map(|(authority, dates)| Some((*authority, *dates.iter().min()?)))
    }

    /// What an operator should do soon, if anything.
    pub fn problem(&self) -> Option<String> {
        let expires = self.first_expiry();
        let advice = if self.is_rotating() { "finish the rotation" } else { "run `tutti credentials rotate --help`" };
        ((expires - OffsetDateTime::now_utc()).whole_days() < WARNING_DAYS).then(|| {
            format!(
                "the cluster's certificates expire on {}, and no node can connect after that: {advice}",
                expires.date()
            )
        })
    }

    pub fn status(&self) -> tutti_api::Credentials {
        let newest = self
            .expiries
            .iter()
            .find(|(authority, _)| *authority == Authority::Nodes)
            .and_then(|(_, dates)| dates.last());
        let shown = self.shown();
        let old = shown.iter().filter(|(_, (certificate, _))| Some(&certificate.expires) != newest);
        tutti_api::Credentials {
            expires_at: self.first_expiry().unix_timestamp(),
            rotating: self.is_rotating(),
            workers_on_old_authority: old.map(|(name, _)| name.clone()).collect(),
            workers_sharing_a_certificate: shown
                .values()
                .filter(|(certificate, _)| certificate.worker.is_none())
                .count() as u32,
            revoked: self.revoked.borrow().iter().cloned().collect(),
        }
    }

    /// Notes the certificate of a worker's link, until the result is dropped.
    pub fn note_link<'a>(&'a self, worker: &'a str, certificate: Certificate) -> NotedLink<'a> {
        let mut shown = self.shown();
        let links = shown.get(worker).map_or(0, |(_, links)| *links);
        shown.insert(worker.to_owned(), (certificate, links + 1));
        NotedLink { credentials: self, worker }
    }

    pub fn is_linked(&self, worker: &str) -> bool {
        self.shown().contains_key(worker)
    }

    /// The revoked names, now and as they grow.
    pub fn revoked(&self) -> watch::Receiver<BTreeSet<String>> {
        self.revoked.subscribe()
    }

    /// Closes these workers' links, and refuses them from now on.
    pub fn add_revoked(&self, names: impl IntoIterator<Item = String>) {
        self.revoked.send_if_modified(|revoked| {
            let before = revoked.len();
            revoked.extend(names);
            revoked.len() > before
        });
    }

    fn first_expiry(&self) -> OffsetDateTime {
        self.first_expiries().map(|(_, date)| date).min().expect("the nodes' authority is always used")
    }

    fn is_rotating(&self) -> bool {
        self.expiries.iter().any(|(_, dates)| dates.len() > 1)
    }

    fn shown(&self) -> MutexGuard<'_, BTreeMap<String, (Certificate, usize)>> {
        self.shown.lock().expect("no holder of the lock panics")
    }
}

/// One open link of a worker.
pub(crate) struct NotedLink<'a> {
    credentials: &'a Credentials,
    worker: &'a str,
}

impl Drop for NotedLink<'_> {
    fn drop(&mut self) {
        let mut shown = self.credentials.shown();
        match shown.get_mut(self.worker) {
            Some((_, links)) if *links > 1 => *links -= 1,
            _ => _ = shown.remove(self.worker),
        }
    }
}
