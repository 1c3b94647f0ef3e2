//! The setup ceremony of docs/protocol/CEREMONY.md, which makes keys that no single party can forge for.
//!
//! | The page's step | Here |
//! |---|---|
//! | 1. Contribute | [`Ceremony::contribute`], and [`Ceremony::resume`] after an interruption |
//! | 2. Check a table | [`Ceremony::check`], and [`Ceremony::accept`] for an upload |
//! | 3. Finalise a shape, and 4. derive a circuit's key | [`Ceremony::make_keys`] |
//! | 5. Audit | [`audit()`] |
//!
//! A ceremony is a [`Store`] with these files. An upload is the same, with one more record.
//!
//! ```text
//! curve                     bn254 or bls12-381
//! chain/00000               the header
//! chain/00001, …            one record for each contribution; end to end, these files are the page's chain
//! tables/N-DIGEST/hashes    the keccak256 of each strip of contribution N's table
//! tables/N-DIGEST/g2        its three points of G2
//! tables/N-DIGEST/00000, …  its strips, compressed
//! tables/N-DIGEST.incoming  those that are on their way in
//! ```
//!
//! Invariants:
//! - A [`Chain`] exists only once each of its records is checked.
//! - Creating a record's file is the one write that changes a ceremony. It comes after the table's files, and it fails
//!   if the file exists, so of two contributions that follow the same record just one gets in.
//! - A table is read back before its record is made, and is deleted only once the chain has passed it.
//! - Every byte that is read from a store may be hostile. It gives an [`Error`], never a panic.
//!
//! All functions block, and must not be called from an async task. This crate knows nothing of clusters or terminals.
//!
//! # Example
//!
//! Start a small ceremony, contribute to it, and check it.
//!
//! ```
//! use std::num::NonZeroUsize;
//! use tutti_ceremony::{Ceremony, Header, Runner, Secrets, Store};
//! use tutti_prover::Bn254;
//!
//! # let scratch = [tempfile::tempdir()?, tempfile::tempdir()?];
//! # let [folder, work_folder] = scratch.each_ref().map(|dir| dir.path().to_str().unwrap());
//! // For at most 2^2 slices of 2^6 rows, and 2^8 rows in all.
//! let header = Header::new("An example".parse()?, 6, 2, 8)?;
//! let ceremony = Ceremony::<Bn254>::create(Store::open(folder)?, header)?;
//!
//! let work = Store::open(work_folder)?;
//! let runner = Runner { threads: NonZeroUsize::MIN, part: None, progress: &() };
//! let ceremony = ceremony.contribute("Ada".parse()?, Secrets::random, None, &work, &runner)?;
//! ceremony.discard_work("Ada".parse()?, &work);
//! ceremony.check(&work, &runner)?;
//! assert_eq!(ceremony.chain().contributions().len(), 1);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod algebra;
mod audit;
mod ceremony;
mod chain;
mod check;
mod checked;
mod contribute;
mod derive;
mod error;
mod finalise;
mod header;
mod invalid;
mod jobs;
mod store;
mod table;
mod words;

use ark_ec::short_weierstrass::SWCurveConfig;
pub use audit::{HashedCircuit, audit, audit_sizes};
pub use ceremony::{Ceremony, curve_of, header_of};
pub use chain::{Chain, Contribution, Secrets};
pub use error::Error;
pub use header::Header;
pub use invalid::Invalid;
pub use jobs::{Part, Progress, Runner};
pub use store::Store;
use tutti_kernels::Branchless;
use tutti_keys::NamedCurve;
use tutti_prover::{Bls12_381, Bn254};
pub use words::{Hash, Name};

/// A curve that a ceremony can be held on.
pub trait Curve: NamedCurve<G2: SWCurveConfig<BaseField: Branchless, ZeroFlag = ()>> {}

impl Curve for Bn254 {}
impl Curve for Bls12_381 {}
