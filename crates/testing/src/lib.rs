//! What several crates' tests share. It depends on none of those crates, but for the trait that the feature `store` tests.
//!
//! # Example
//!
//! ```
//! use proptest::prelude::*;
//! use tutti_testing::damaged;
//!
//! proptest!(|(bytes in damaged(b"a message"))| {
//!     prop_assert_ne!(&bytes[..], b"a message");
//! });
//! ```

mod damage;
mod pause;
mod ports;
mod seaweed;
#[cfg(feature = "store")]
pub mod store;

pub use damage::{Damage, damage, damaged};
pub use pause::pause;
pub use ports::{free_port, is_taken};
pub use seaweed::Seaweed;

/// Makes a test of each generic function for each curve. The calling crate must depend on `tutti-prover`.
#[macro_export]
macro_rules! on_both_curves {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[test]
            fn bn254() {
                super::$test::<tutti_prover::Bn254>();
            }

            #[test]
            fn bls12_381() {
                super::$test::<tutti_prover::Bls12_381>();
            }
        }
    )*};
}
