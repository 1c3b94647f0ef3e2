//! How fast a core proves.

use tutti_kernels::Backend;

use crate::CurveName;

/// The size of slice that a speed is measured with, and stated for.
pub const SAMPLE_ROWS_LOG2: u32 = 18;

/// How fast one core proves.
#[derive(Clone, Copy, Debug)]
pub struct Speed {
    /// For a row of a slice with fifth powers, of the sample's size, with every cache but the shifted keys.
    pub row_seconds: f64,
}

impl Speed {
    pub fn of_microseconds(row_microseconds: f64) -> Speed {
        Speed { row_seconds: row_microseconds / 1e6 }
    }

    /// A core that runs these kernels on payments. The figures are those of docs/operating/operations.md.
    pub fn typical(backend: Backend, curve: CurveName) -> Speed {
        let [bn254, bls12_381] = match backend {
            Backend::Ifma => [5.5, 10.3],
            Backend::Avx512 => [13.1, 22.6],
            Backend::Avx2 => [23.4, 42.6],
            // NEON has never been timed.
            Backend::Portable | Backend::Neon => [59.1, 99.1],
        };
        Speed::of_microseconds(if curve == CurveName::Bn254 { bn254 } else { bls12_381 })
    }

    /// The core that shapes are picked for, whichever this machine has.
    pub fn reference(curve: CurveName) -> Speed {
        Speed::typical(Backend::Ifma, curve)
    }
}
