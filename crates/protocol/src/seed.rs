//! The secret from which a proof's masks are derived. See docs/protocol/HIDING.md.

use std::fmt;

use rand::TryRngCore;
use rand::rngs::OsRng;
use serde::{Deserialize, Serialize};

/// One batch's secret. Whoever knows it can test guesses at the witness against the batch's proof.
///
/// The leader draws it, the ledger keeps it, and the combiner uses it. It is in no message to a worker or a client, and
/// `Debug` does not show it. It has no default, so that nothing can fall back to a seed that everybody knows.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seed([u8; 32]);

impl Seed {
    /// Draws a seed from the operating system.
    pub fn random() -> Self {
        let mut bytes = [0; 32];
        OsRng.try_fill_bytes(&mut bytes).expect("the operating system has random bytes");
        Seed(bytes)
    }

    /// A seed for tests and simulations. **A proof hides nothing from anyone who can guess these bytes.**
    pub const fn insecure(bytes: [u8; 32]) -> Self {
        Seed(bytes)
    }

    /// The secret itself.
    pub fn expose(&self) -> &[u8; 32] {
        &self.0
    }
}

impl fmt::Debug for Seed {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Seed(secret)")
    }
}
