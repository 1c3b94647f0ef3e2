//! The vector backend: eight lanes of AVX-512 IFMA.
//!
//! Its one rule: nothing here runs unless [`vector::available`] is true, as it is wherever
//! [`Backend::Ifma`](crate::Backend::Ifma) is current.

pub(crate) mod affine;
pub(crate) mod digits;
pub(crate) mod field;
pub(crate) mod formula;
pub(crate) mod modulus;
pub(crate) mod ntt;
mod scalars;
pub(crate) mod scan;
mod transpose;
pub(crate) mod vector;
