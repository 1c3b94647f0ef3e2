//! What a coordinator knows of the cluster's certificates: when they expire, and whose are revoked.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use time::OffsetDateTime;
use tokio::sync::watch;
use tutti_net::Admissions;
use tutti_net::credentials::{Authority, Error, coordinator_certificate};
use tutti_records::{Digest, digest};

use crate::linked_workers::LinkedWorkers;
use crate::options::Options;

/// How long before the certificates expire the status calls it a problem.
const WARNING_DAYS: i64 = 90;

pub(crate) struct Credentials {
    /// When each authority that this coordinator trusts expires. During a rotation the new one is the last.
    expiries: Vec<(Authority, Vec<OffsetDateTime>)>,
    /// When this coordinator's own certificate expires.
    pub own_expiry: OffsetDateTime,
    pub admissions: Arc<Admissions>,
    /// The workers' names and the join tokens' ids that are revoked. One leaves the set only if it is damaged in memory.
    revoked: watch::Sender<BTreeSet<String>>,
    /// The digest of each name that was added to it.
    revoked_digests: Mutex<HashSet<Digest>>,
}

impl Credentials {
    /// Reads the dates of the authorities that this coordinator's links depend on.
    pub fn load(options: &Options) -> Result<Self, Error> {
        let is_used = |authority: &Authority| match authority {
            Authority::Nodes | Authority::Ledger => true,
            Authority::Api => options.api_tls,
        };
        let with_expiries = |authority: Authority| Ok((authority, authority.expiries(&options.credentials)?));
        let expiries = Authority::ALL.into_iter().filter(is_used).map(with_expiries).collect::<Result<_, Error>>()?;
        let own_expiry = coordinator_certificate(&options.credentials)?.expires;
        Ok(Self::new(&options.credentials, expiries, own_expiry, options.workers as usize))
    }

    fn new(
        dir: &Path,
        expiries: Vec<(Authority, Vec<OffsetDateTime>)>,
        own_expiry: OffsetDateTime,
        workers_expected: usize,
    ) -> Self {
        let revoked = watch::Sender::default();
        let admissions = Admissions::new(dir, revoked.subscribe(), workers_expected);
        Credentials { expiries, own_expiry, admissions, revoked, revoked_digests: Mutex::default() }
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

    pub fn status(&self, workers: &LinkedWorkers) -> tutti_api::Credentials {
        let of_nodes = self.expiries.iter().find(|(authority, _)| *authority == Authority::Nodes);
        let newest = of_nodes.and_then(|(_, dates)| dates.last()).expect("the nodes' authority is always used");
        tutti_api::Credentials {
            expires_at: self.first_expiry().unix_timestamp(),
            rotating: self.is_rotating(),
            workers_on_old_authority: workers.certified_by_other_than(*newest),
            revoked: self.revoked.borrow().iter().cloned().collect(),
        }
    }

    /// The revoked names, now and as they grow.
    pub fn revoked(&self) -> watch::Receiver<BTreeSet<String>> {
        self.revoked.subscribe()
    }

    /// Closes these workers' links, and refuses them from now on. It also forgets any name that has changed in memory,
    /// which may now be a sound worker's, and which a leader would save for good.
    pub fn add_revoked(&self, names: impl IntoIterator<Item = String>) {
        self.revoked.send_if_modified(|revoked| {
            let mut digests = self.revoked_digests.lock();
            let mut sound: BTreeSet<String> = names.into_iter().collect();
            digests.extend(sound.iter().map(|name| digest(name.as_bytes())));
            sound.extend(revoked.iter().filter(|name| digests.contains(&digest(name.as_bytes()))).cloned());
            std::mem::replace(revoked, sound) != *revoked
        });
    }

    fn first_expiry(&self) -> OffsetDateTime {
        self.first_expiries().map(|(_, date)| date).min().expect("the nodes' authority is always used")
    }

    fn is_rotating(&self) -> bool {
        self.expiries.iter().any(|(_, dates)| dates.len() > 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names<const N: usize>(names: [&str; N]) -> BTreeSet<String> {
        names.map(String::from).into()
    }

    #[test]
    fn a_bad_bit_in_a_revoked_name_revokes_no_other() {
        let credentials = Credentials::new(Path::new("unread"), Vec::new(), OffsetDateTime::UNIX_EPOCH, 0);
        credentials.add_revoked(names(["lost-in-a-restore", "worker-1"]));
        credentials.revoked.send_replace(names(["lost-in-a-restore", "worker-0"]));
        let watcher = credentials.revoked();

        credentials.add_revoked(names(["worker-1"]));
        assert_eq!(*watcher.borrow(), names(["lost-in-a-restore", "worker-1"]));
        assert!(watcher.has_changed().unwrap());
    }
}
