//! Field and curve arithmetic in bulk. This crate knows nothing of Plonk, circuits or slices.
//!
//! Every kernel has two [`Backend`]s, picked at run time: eight lanes of AVX-512 IFMA, and a portable one on arkworks.
//!
//! Invariants:
//! - Both backends give the same bytes, on any number of threads. The threads are those of the ambient rayon pool.
//! - Scalars at rest are plain arkworks elements. Lanes and lazy reduction never leave a kernel.
//! - The API is safe. This is the only crate of the project that holds `unsafe`.
#![allow(unsafe_code)]

mod backend;
mod scalar;

pub use backend::Backend;
pub use scalar::Scalar;
