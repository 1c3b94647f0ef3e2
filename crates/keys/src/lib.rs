//! A cluster's keys: made by [`setup()`] or a ceremony, kept in a [`KeyStore`], opened as a [`KeySet`], and held in a
//! [`Cache`].
//!
//! ```text
//! manifest.json        the circuit's recipe, the verifying key, and the hash of every object
//! verifying-key.hex    a copy of the verifying key, for `tutti verify`
//! objects/HASH         the coordinator's key, each slice's key, the circuit's files, and a ceremony's chain
//! ```
//!
//! Everything is checked against its hash each time that it is read, from the store or from a cache. Slices' fixed
//! columns are not stored at all: a worker builds them from the recipe. Nor are test keys' slices, which each worker
//! derives from a public seed. Secrets are never written.
//!
//! This crate knows nothing of rounds, scheduling or links.

mod assets;
mod cache;
mod catalog;
mod error;
mod hash;
mod key_set;
mod manifest;
mod mirrors;
mod publish;
mod setup;
mod store;

pub use cache::Cache;
pub use catalog::{Catalog, CurveName, NamedCurve};
pub use error::Error;
pub use hash::Hash;
pub use key_set::KeySet;
pub use manifest::{CeremonyOrigin, Manifest, SliceKeys};
pub use publish::NewKeys;
pub use setup::{Secrecy, is_test_key, setup};
pub use store::{KeyStore, install_tls, open_object_store};
pub use tutti_api::{INSECURE_WARNING, KeyKind};
