//! The ceremony against its model, against damage, and against the keys that its secrets would give.

mod keys;
mod model;
mod stores;
mod support;

/// Makes a test of each generic function for each curve.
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
