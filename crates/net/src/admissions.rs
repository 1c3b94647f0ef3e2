//! Which workers a coordinator lets in, and for how long: revoked names, and join tokens.
//!
//! A joined worker's [name](tutti_protocol::joined_name) follows from its key, so no two workers contend for one, and nothing
//! is kept of a name once its links have ended. Its key ends with its process, so a revocation goes by its label.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use tracing::{info, warn};
use tutti_protocol::{joined_name, label_of};

use crate::credentials::{JoinToken, JoinTokens};
use crate::join::Refusal;

/// Finding a key with another's fingerprint takes 2^80 tries.
const FINGERPRINT_DIGITS: usize = 20;

/// One coordinator's rules for workers.
pub struct Admissions {
    credentials: PathBuf,
    /// Workers' names, and the ids of join tokens.
    revoked: watch::Receiver<BTreeSet<String>>,
    join_tokens: watch::Sender<JoinTokens>,
    /// Held while the list is read, so that an older list never replaces a newer. It says whether the last read failed.
    reading: Arc<tokio::sync::Mutex<bool>>,
    /// How many links of joined workers have each label, and each token's id. No label looks like such an id.
    in_use: Mutex<BTreeMap<String, usize>>,
    /// So a token's thief cannot use up the open files, and an operator can still withdraw that token.
    links_per_token_max: usize,
}

/// One link's leave to stay, until it is dropped.
pub struct Admission {
    admissions: Arc<Admissions>,
    /// What its certificate says: a name, or a joined worker's label.
    certified: String,
    token_id: Option<String>,
}

/// The name of the joined worker with this label and this key.
pub(crate) fn name_of(label: &str, public_key: &[u8]) -> String {
    joined_name(label, &blake3::hash(public_key).to_hex()[..FINGERPRINT_DIGITS])
}

impl Admissions {
    /// Goes by the join tokens among these `credentials`, and refuses the names and the tokens' ids in `revoked`. One token
    /// may hold as many links as a lobby has strangers, on top of `workers_expected`.
    pub fn new(credentials: &Path, revoked: watch::Receiver<BTreeSet<String>>, workers_expected: usize) -> Arc<Self> {
        Arc::new(Admissions {
            credentials: credentials.into(),
            revoked,
            join_tokens: watch::Sender::default(),
            reading: Arc::default(),
            in_use: Mutex::default(),
            links_per_token_max: workers_expected + crate::Lobby::capacity(),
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

    /// Whether a linked worker has joined by the token with this id, or by this label.
    pub fn has_joined_by(&self, id_or_label: &str) -> bool {
        self.in_use.lock().contains_key(id_or_label)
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

    /// Whether the holder of `token` may have a certificate.
    pub(crate) async fn check_join(self: &Arc<Self>, label: &str, token: &JoinToken) -> Result<(), Refusal> {
        if !self.is_true_of_list(|list| list.contains(token)).await {
            return Err(Refusal::UnknownToken(token.id()));
        }
        self.check(label, Some(&token.id()))
    }

    /// Lets a link in, by what its certificate says. Only a joined worker's has a token's id.
    pub(crate) fn admit(self: &Arc<Self>, certified: &str, token_id: Option<String>) -> Result<Admission, Refusal> {
        self.check(certified, token_id.as_deref())?;
        let mut in_use = self.in_use.lock();
        if let Some(id) = token_id.as_ref().filter(|&id| in_use.get(id) >= Some(&self.links_per_token_max)) {
            return Err(Refusal::TooManyLinks(id.clone(), self.links_per_token_max));
        }
        let admission = Admission { admissions: self.clone(), certified: certified.into(), token_id };
        admission.uses().for_each(|word| *in_use.entry(word.into()).or_default() += 1);
        Ok(admission)
    }

    fn check(&self, certified: &str, token_id: Option<&str>) -> Result<(), Refusal> {
        let revoked = self.revoked.borrow();
        match token_id {
            _ if is_revoked(&revoked, certified, token_id.is_some()) => Err(Refusal::Revoked(certified.into())),
            Some(id) if revoked.contains(id) => Err(Refusal::WithdrawnToken(id.into())),
            Some(id) if !self.join_tokens.borrow().has_id(id) => Err(Refusal::UnknownToken(id.into())),
            _ => Ok(()),
        }
    }
}

/// A joined worker's revoked name stands for its label, or a restart would undo the revocation.
fn is_revoked(revoked: &BTreeSet<String>, certified: &str, has_joined: bool) -> bool {
    let first_with_label = || revoked.range(joined_name(certified, "")..).next();
    revoked.contains(certified)
        || has_joined && first_with_label().is_some_and(|name| label_of(name) == Some(certified))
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
            () = until(revoked.clone(), |revoked| is_revoked(revoked, &self.certified, self.token_id.is_some())) => "it is revoked",
            () = withdrawal => "its join token is withdrawn",
        }
    }

    /// Its entries in [`Admissions::in_use`].
    fn uses(&self) -> impl Iterator<Item = &str> {
        self.token_id.iter().flat_map(|id| [id.as_str(), &self.certified])
    }
}

async fn until<T>(mut watched: watch::Receiver<T>, holds: impl FnMut(&T) -> bool) {
    if watched.wait_for(holds).await.is_err() {
        pending().await
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        let mut in_use = self.admissions.in_use.lock();
        for word in self.uses() {
            let links = in_use.get_mut(word).expect("an entry stays until its last link ends");
            *links -= 1;
            if *links == 0 {
                in_use.remove(word);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn nothing_is_kept_of_ten_thousand_names() {
        let admissions = Admissions::new(Path::new("unread"), watch::Sender::default().subscribe(), 0);
        let mut list = JoinTokens::default();
        let token = list.add("").unwrap();
        admissions.join_tokens.send_replace(list);
        for number in 0..10_000 {
            let label = format!("spot-{number}");
            admissions.check_join(&label, &token).await.unwrap();
            let _links = [(); 2].map(|()| admissions.admit(&label, Some(token.id())).unwrap());
            let _ordinary = (number % 2 == 0).then(|| admissions.admit(&label, None).unwrap());
            assert!(admissions.has_joined_by(&label) && admissions.has_joined_by(&token.id()));
            assert_eq!(admissions.in_use.lock().len(), 2);
        }
        assert!(admissions.in_use.lock().is_empty());
    }

    #[test]
    fn one_token_cannot_hold_half_of_the_open_files_or_keep_another_out() {
        let admissions = Admissions::new(Path::new("unread"), watch::Sender::default().subscribe(), 0);
        let mut list = JoinTokens::default();
        let [stolen, honest] = [(); 2].map(|()| list.add("").unwrap().id());
        admissions.join_tokens.send_replace(list);
        let admit = |token: &String| admissions.admit("spot", Some(token.clone()));
        let tries = (crate::host::open_files_max() / 2).min(100_000);
        let mut held = Vec::from_iter((0..tries).map_while(|_| admit(&stolen).ok()));
        assert!(held.len() < tries && admit(&honest).is_ok() && admissions.admit("own", None).is_ok());
        held.pop();
        assert!(admit(&stolen).is_ok());
    }
}
