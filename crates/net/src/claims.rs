//! How a joined worker keeps its name at a coordinator that restarts, and so has forgotten every name.
//!
//! With each certificate, a coordinator gives the worker a [`Claim`] to its name. The worker shows it when it joins again.
//! For [`CONTEST_TIME`] after a start, a claim from before that start takes the name from a worker with none, or with one
//! of a lower [`Rank`]. So nothing is stored for a name, and the name is free once its process has ended.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use time::OffsetDateTime;
use tokio::time::Instant;

use crate::credentials::Identity;

/// A worker dials a coordinator that is away several times in each second, and a handshake may take 20 s.
pub(crate) const CONTEST_TIME: Duration = Duration::from_secs(60);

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
    /// Tells this start of the coordinator from the others.
    run: u64,
    started: Instant,
}

impl Claims {
    pub fn new(identity: &Identity) -> Self {
        Claims { key: identity.derive_key("tutti/v1/claims"), run: rand::random(), started: Instant::now() }
    }

    /// Coordinators share their identity. A name that one has given out says nothing of who holds it at another.
    pub fn of_coordinator(self, name: &str) -> Self {
        Claims { key: blake3::keyed_hash(&self.key, name.as_bytes()).into(), ..self }
    }

    pub fn are_contested(&self) -> bool {
        self.started.elapsed() < CONTEST_TIME
    }

    /// The claim that a worker is to have if it gets the name, and the rank by which it may take the name from another.
    pub fn renew(&self, shown: Option<Claim>, name: &str, public_key: &[u8]) -> (Claim, Option<Rank>) {
        let tag = |rank: Rank, run: u64| {
            let signed = postcard::to_stdvec(&(rank, run, name, public_key)).expect("it is plain data");
            blake3::keyed_hash(&self.key, &signed)
        };
        let are_contested = self.are_contested();
        // Hashes compare in constant time.
        if let Some(claim) = shown.filter(|claim| are_contested && tag(claim.rank, claim.run) == claim.tag) {
            let rank = (claim.run != self.run).then_some(claim.rank);
            return (claim, rank);
        }
        let now = (OffsetDateTime::now_utc().unix_timestamp_nanos() / 1000) as Rank;
        let rank = if are_contested { -now } else { now };
        (Claim { rank, run: self.run, tag: tag(rank, self.run).into() }, None)
    }
}
