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
mod buffer;
mod column;
mod domain;
mod formula;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod msm;
mod portable;
mod reduce;
mod scalar;
mod scan;

pub use backend::Backend;
pub use column::{Column, release_spare_columns};
pub use domain::Domain;
pub use formula::{Expr, Formula};
pub use msm::{Bases, Group, Msm};
pub use reduce::{dot, evaluate_at};
pub use scalar::Scalar;
pub use scan::{batch_invert, divide_by_linear, running_product};

/// How many rows a thread takes at a time: enough to hide the cost of a task, and few enough to share 2^16 rows evenly.
const ROWS_PER_TASK: usize = 1 << 12;
