//! Field and curve arithmetic in bulk. This crate knows nothing of Plonk, circuits or slices.
//!
//! The algorithms are written once. Their inner loops are a [`Backend`]'s, which is picked at run time.
//! Imports only go down this list:
//!
//! | Modules | |
//! |---|---|
//! | `msm`, `domain`, `formula`, `scan`, `reduce`, `column`, `points`, `secret` | the algorithms and their threads |
//! | `backend` | the choice of a backend |
//! | `portable`, `fma`, `ifma` | the backends |
//! | `interface` | the trait that a backend implements, and the jobs that it is handed |
//! | `element`, `buffer` | scalars and points in memory |
//!
//! Invariants:
//! - All backends give the same bytes, on any number of threads. The threads are those of the ambient rayon pool.
//! - Scalars at rest are plain arkworks elements. Lanes and lazy reduction never leave a kernel.
//! - The API is safe. This is the only crate of the project that holds `unsafe`.
#![allow(unsafe_code)]

mod backend;
mod buffer;
mod column;
mod domain;
mod element;
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
mod fma;
mod formula;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod interface;
mod msm;
mod points;
mod portable;
mod reduce;
mod scan;
mod secret;

pub use backend::{Backend, BackendError, Group, Scalar};
pub use column::{Column, release_spare_columns};
pub use domain::Domain;
pub use element::branchless::Branchless;
pub use formula::{Expr, Formula};
pub use msm::{Bases, ShiftedBases, Shifting, msm_thread_bytes, warm_msm};
pub use points::{BadPoint, Flaw};
pub use reduce::{dot, evaluate_at};
pub use scan::{batch_invert, divide_by_linear, running_product};
pub use secret::Secret;
