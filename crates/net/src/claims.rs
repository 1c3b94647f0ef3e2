//! How a joined worker keeps its name at a coordinator that restarts, and so has forgotten every name.
//!
//! With each certificate, a coordinator gives the worker a [`Claim`] to its name. The worker shows it when it joins again.
//! For [`CONTEST_TIME`] after a start, a claim from before that start takes the name from a worker with none, or with one
//! of a lower [`Rank`]. So nothing is stored for a name, and the name is free once its process has ended.
//!
//! The key for claims follows from the coordinators' TLS key, which `rotate switch` replaces. So until `rotate finish`,
//! a line in the new `key.pem` has the earlier key for claims, and the claims that it made still count.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use time::OffsetDateTime;
use tokio::time::Instant;

use crate::tls::{EARLIER_KEY_LABEL, Identity};

/// A worker dials a coordinator that is away several times in each second, and a handshake may take 20 s.
pub(crate) const CONTEST_TIME: Duration = Duration::from_secs(60);

const KEY_PURPOSE: &str = "tutti/v1/claims";

/// The time at which a name was taken, in microseconds, so that a worker beats the one that had left the name free.
/// Just after a start a name may only seem free. The time is then negated, so that the worker loses to any earlier holder.
pub(crate) type Rank = i64;

/// One coordinator's word that it gave a name to a key. Only that coordinator can make or check it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Claim {
    rank: Rank,
    /// The [`Claims::run`] that made it.
    run: u64,
    tag: [u8; 32],
}

/// Makes and checks one coordinator's claims.
#[derive(Clone)]
pub(crate) struct Claims {
    key: [u8; 32],
    /// Checks claims, and makes none.
    earlier_key: Option<[u8; 32]>,
    /// Tells this start of the coordinator from the others.
    run: u64,
    started: Instant,
}

/// The line for the `key.pem` that replaces this identity's. A switch that was cut short has made that line already.
pub(crate) fn earlier_key_line(replaced: &Identity) -> String {
    let key = replaced.earlier_claims_key.unwrap_or_else(|| replaced.derive_key(KEY_PURPOSE));
    format!("{EARLIER_KEY_LABEL}{}\n", hex::encode(key))
}

impl Claims {
    pub fn new(identity: &Identity) -> Self {
        let (key, earlier_key) = (identity.derive_key(KEY_PURPOSE), identity.earlier_claims_key);
        Claims { key, earlier_key, run: rand::random(), started: Instant::now() }
    }

    /// Coordinators share their identity. A name that one has given out says nothing of who holds it at another.
    pub fn of_coordinator(self, name: &str) -> Self {
        let own = |key| blake3::keyed_hash(&key, name.as_bytes()).into();
        Claims { key: own(self.key), earlier_key: self.earlier_key.map(own), ..self }
    }

    pub fn are_contested(&self) -> bool {
        self.started.elapsed() < CONTEST_TIME
    }

    /// The claim that a worker is to have if it gets the name, and the rank by which it may take the name from another.
    pub fn renew(&self, shown: Option<Claim>, name: &str, public_key: &[u8]) -> (Claim, Option<Rank>) {
        let tag = |key: [u8; 32], rank: Rank, run: u64| {
            let signed = postcard::to_stdvec(&(rank, run, name, public_key)).expect("it is plain data");
            blake3::keyed_hash(&key, &signed)
        };
        let sign = |rank, run| Claim { rank, run, tag: tag(self.key, rank, run).into() };
        let mut keys = [self.key].into_iter().chain(self.earlier_key);
        // Hashes compare in constant time.
        let is_genuine = |claim: &Claim| keys.any(|key| tag(key, claim.rank, claim.run) == claim.tag);
        let are_contested = self.are_contested();
        if are_contested && let Some(Claim { rank, run, .. }) = shown.filter(is_genuine) {
            return (sign(rank, run), (run != self.run).then_some(rank));
        }
        let now = (OffsetDateTime::now_utc().unix_timestamp_nanos() / 1000) as Rank;
        let rank = if are_contested { -now } else { now };
        (sign(rank, self.run), None)
    }
}
