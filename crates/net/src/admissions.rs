//! Which workers a coordinator lets in, and for how long: revoked names, join tokens, and the names that are in use.
//!
//! A name is in use while a link has it, and nothing is kept of the name afterwards. A joined worker is known by its key,
//! which lasts as long as its process.
//!
//! ```text
//! the name is held by       a joined worker calls            a worker with an ordinary certificate calls
//! nobody                    let in                           let in
//! a joined worker           let in only with the same key,   let in, and the joined worker is shut out
//!                           or a claim of a higher rank
//! an ordinary certificate   refused                          let in; the scheduler chooses between the two
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};

use crate::claims::Rank;
use crate::credentials::{Certificate, JoinToken, JoinTokens};
use crate::join::Refusal;

/// One coordinator's rules for workers, and the names that its links hold.
pub struct Admissions {
    credentials: PathBuf,
    /// Workers' names, and the ids of join tokens.
    revoked: watch::Receiver<BTreeSet<String>>,
    join_tokens: watch::Sender<JoinTokens>,
    /// Held while the list is read, so that an older list never replaces a newer. It says whether the last read failed.
    reading: Arc<tokio::sync::Mutex<bool>>,
    holders: Mutex<BTreeMap<String, Holder>>,
}

/// What a joined worker's certificate says, besides its name.
#[derive(Clone)]
pub(crate) struct Joined {
    pub token_id: String,
    pub public_key: Vec<u8>,
    /// That of its claim from before this coordinator's start, while such claims count.
    pub rank: Option<Rank>,
}

impl Joined {
    pub fn of(certificate: &Certificate) -> Self {
        let unit = certificate.unit.as_deref().unwrap_or_default();
        let (token_id, rank) = unit.split_once(' ').unwrap_or((unit, ""));
        Joined { token_id: token_id.into(), public_key: certificate.public_key.clone(), rank: rank.parse().ok() }
    }

    /// The certificate's organizational unit, which [`Joined::of`] reads.
    pub fn unit(&self) -> String {
        self.rank.map_or_else(|| self.token_id.clone(), |rank| format!("{} {rank}", self.token_id))
    }

    fn may_follow(&self, holder: &Joined) -> bool {
        self.public_key == holder.public_key || self.rank > holder.rank
    }
}

#[derive(Default)]
struct Holder {
    /// `None` for an ordinary certificate.
    joined: Option<Joined>,
    links: usize,
    /// Cancelled when the holder is taken out of the table with its links still open.
    evicted: CancellationToken,
}

/// One link's hold on its worker's name, until it is dropped.
pub struct Admission {
    admissions: Arc<Admissions>,
    name: String,
    token_id: Option<String>,
    evicted: CancellationToken,
}

impl Admissions {
    /// Goes by the join tokens among these `credentials`, and refuses the names and the tokens' ids in `revoked`.
    pub fn new(credentials: &Path, revoked: watch::Receiver<BTreeSet<String>>) -> Arc<Self> {
        Arc::new(Admissions {
            credentials: credentials.into(),
            revoked,
            join_tokens: watch::Sender::default(),
            reading: Arc::default(),
            holders: Mutex::default(),
        })
    }

    /// Reads the list of join tokens again. A list that cannot be read changes nothing.
    pub async fn reload_join_tokens(self: &Arc<Self>) {
        let (this, mut had_failed) = (self.clone(), self.reading.clone().lock_owned().await);
        let reload = move || {
            let known = this.join_tokens.borrow().clone();
            let loaded = known.reload(&this.credentials);
            let has_warned = std::mem::replace(&mut *had_failed, loaded.is_err());
            match loaded {
                Ok(tokens) if tokens != known => {
                    info!(tokens = ?Vec::from_iter(tokens.notes()), "the list of join tokens has changed");
                    this.join_tokens.send_replace(tokens);
                }
                Err(error) if !has_warned => warn!("keeping the join tokens as they were: {error}"),
                _ => {}
            }
        };
        let _ = tokio::task::spawn_blocking(reload).await;
    }

    /// Whether a linked worker has joined by the token with this id.
    pub fn has_joined_by(&self, token_id: &str) -> bool {
        self.holders.lock().values().flat_map(|holder| &holder.joined).any(|joined| joined.token_id == token_id)
    }

    /// Whether the list, as it is now, has a token with this id.
    pub async fn lists_join_token(self: &Arc<Self>, id: &str) -> bool {
        self.is_true_of_list(|list| list.has_id(id)).await
    }

    async fn is_true_of_list(self: &Arc<Self>, holds: impl Fn(&JoinTokens) -> bool) -> bool {
        if !holds(&self.join_tokens.borrow()) {
            self.reload_join_tokens().await; // A token may have been made a moment ago.
        }
        holds(&self.join_tokens.borrow())
    }

    /// Whether the holder of `token` may have a certificate. The name is not taken until a link shows that certificate.
    pub(crate) async fn check_join(
        self: &Arc<Self>,
        name: &str,
        token: &JoinToken,
        joined: &Joined,
    ) -> Result<(), Refusal> {
        if !self.is_true_of_list(|list| list.contains(token)).await {
            return Err(Refusal::UnknownToken(token.id()));
        }
        self.check(name, Some(joined), self.holders.lock().get(name))
    }

    /// Gives `name` to a link whose certificate has that name.
    pub(crate) fn admit(self: &Arc<Self>, name: &str, joined: Option<Joined>) -> Result<Admission, Refusal> {
        let mut holders = self.holders.lock();
        self.check(name, joined.as_ref(), holders.get(name))?;
        let holder = holders.entry(name.into()).or_default();
        if holder.joined.as_ref().is_some_and(|held| joined.as_ref().is_none_or(|it| it.public_key != held.public_key))
        {
            std::mem::take(holder).evicted.cancel();
        }
        let token_id = joined.as_ref().map(|joined| joined.token_id.clone());
        holder.joined = joined;
        holder.links += 1;
        Ok(Admission { admissions: self.clone(), name: name.into(), token_id, evicted: holder.evicted.clone() })
    }

    fn check(&self, name: &str, joined: Option<&Joined>, holder: Option<&Holder>) -> Result<(), Refusal> {
        let is_revoked = |name| self.revoked.borrow().contains(name);
        if is_revoked(name) {
            return Err(Refusal::Revoked(name.into()));
        }
        let Some(joined @ Joined { token_id, .. }) = joined else { return Ok(()) };
        if is_revoked(token_id) {
            Err(Refusal::WithdrawnToken(token_id.clone()))
        } else if !self.join_tokens.borrow().has_id(token_id) {
            Err(Refusal::UnknownToken(token_id.clone()))
        } else if holder.is_some_and(|holder| holder.joined.as_ref().is_none_or(|held| !joined.may_follow(held))) {
            Err(Refusal::NameInUse(name.into()))
        } else {
            Ok(())
        }
    }
}

impl Admission {
    /// Waits until the link must be closed, and says why.
    pub async fn until_shut_out(&self) -> &'static str {
        let Admissions { revoked, join_tokens, .. } = &*self.admissions;
        let withdrawal = async {
            let Some(id) = &self.token_id else { return pending().await };
            tokio::select! {
                () = until(revoked.clone(), |revoked| revoked.contains(id)) => {}
                () = until(join_tokens.subscribe(), |listed| !listed.has_id(id)) => {}
            }
        };
        tokio::select! {
            () = until(revoked.clone(), |revoked| revoked.contains(&self.name)) => "it is revoked",
            () = withdrawal => "its join token is withdrawn",
            () = self.evicted.cancelled() => "a worker with a certificate for its name, or with a better claim to it, has connected",
        }
    }
}

async fn until<T>(mut watched: watch::Receiver<T>, holds: impl FnMut(&T) -> bool) {
    if watched.wait_for(holds).await.is_err() {
        pending().await
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        let mut holders = self.admissions.holders.lock();
        if self.evicted.is_cancelled() {
            return;
        }
        let holder = holders.get_mut(&self.name).expect("a holder stays until it is evicted or its last link ends");
        holder.links -= 1;
        if holder.links == 0 {
            holders.remove(&self.name);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn nothing_is_kept_of_ten_thousand_names() {
        let admissions = Admissions::new(Path::new("unread"), watch::Sender::default().subscribe());
        let mut list = JoinTokens::default();
        let token = list.add("").unwrap();
        admissions.join_tokens.send_replace(list);
        let joined = Joined { token_id: token.id(), public_key: vec![1], rank: None };
        for number in 0..10_000 {
            let name = format!("spot-{number}");
            admissions.check_join(&name, &token, &joined).await.unwrap();
            let _links = [(); 2].map(|()| admissions.admit(&name, Some(joined.clone())).unwrap());
            let _owner = (number % 2 == 0).then(|| admissions.admit(&name, None).unwrap());
            assert_eq!(admissions.holders.lock().len(), 1);
        }
        assert!(admissions.holders.lock().is_empty());
    }
}
