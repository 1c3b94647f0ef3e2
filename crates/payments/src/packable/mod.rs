//! What the operator's side needs of a circuit, beyond its [`Rules`]: how operations are written, counted and made up.

mod overlay;
mod payments;

use rand_chacha::ChaCha8Rng;
use serde::Deserializer;

pub use self::overlay::Overlay;
use crate::rules::Rules;
use crate::{Flaw, Invalid, Leaf, State, Tally};

/// Rules whose batches a [`State`](crate::State) can pack: each field, for `payments`, and [`RollupRules`](crate::RollupRules).
pub trait Packable: Rules {
    /// An operation as a line of JSON, with its end.
    fn to_json_line(operation: &Self::Operation) -> String;
    #[doc(hidden)]
    fn from_json<'de, D: Deserializer<'de>>(json: D) -> Result<Self::Operation, D::Error>;

    /// The nonce that an operation spends, if it is signed.
    #[doc(hidden)]
    fn nonce(operation: &Self::Operation) -> Option<u32>;
    /// Fills in what the operation's writer has left to the packer.
    #[doc(hidden)]
    fn complete(operation: Self::Operation, _: &Overlay<Self>) -> Self::Operation {
        operation
    }
    /// Refuses what the circuit would prove, and no honest operator would pack.
    #[doc(hidden)]
    fn admit(_: &Self::Operation, _: &Overlay<Self>) -> Result<(), Invalid> {
        Ok(())
    }
    #[doc(hidden)]
    fn tally(leaves: &[Leaf<Self::Field>]) -> Tally;
    #[doc(hidden)]
    fn count(_: &Self::Operation, _: &mut Tally) {}

    #[doc(hidden)]
    fn is_record(record: u128) -> bool;
    /// The operation that has this record here, with no signature. `keys` has those of the sign-ups that are to come.
    #[doc(hidden)]
    fn of_record(
        record: u128,
        state: &Overlay<Self>,
        keys: &mut dyn Iterator<Item = Self::Field>,
    ) -> Result<Self::Operation, Invalid>;

    /// Those of this many made-up accounts.
    #[doc(hidden)]
    fn test_leaves(accounts: u32) -> Vec<Leaf<Self::Field>>;
    /// Valid operations but for the flaw. They name no account from `accounts_max` on.
    #[doc(hidden)]
    fn make_up(
        state: Overlay<Self>,
        rng: &mut ChaCha8Rng,
        count: u32,
        accounts_max: u32,
        flaw: Option<(u32, Flaw)>,
    ) -> Vec<Self::Operation>;
}

impl<R: Packable> State<R> {
    /// A state before any batch, whose tree starts with these leaves.
    ///
    /// # Panics
    /// If they do not fit in the tree.
    pub fn of_leaves(leaves: Vec<Leaf<R::Field>>, domain: u128) -> Self {
        let tally = R::tally(&leaves);
        Self::of_counted_leaves(leaves, tally, domain)
    }
}
