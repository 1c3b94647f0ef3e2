//! The prover against the spec's vectors, against faults, and on circuits that the vectors do not cover.

mod cluster;
mod faults;
mod runs;
mod tasks;
mod vectors;

/// Runs a generic test on both curves.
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
