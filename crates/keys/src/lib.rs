//! A cluster's keys: made by [`setup()`] or a ceremony, kept in a [`KeyStore`], opened as a [`KeySet`], and held in a
//! [`Cache`].
//!
//! ```text
//! manifest.json        the circuit's recipe, the verifying key, and the hash of every object
//! verifying-key.hex    a copy of the largest size's verifying key, for `tutti verify`
//! verifying-keys.txt   a copy of every size's, one to a line, the smallest first
//! objects/HASH         the coordinator's key, each slice's key, the circuit's files, and a ceremony's chain
//! NAME/                a later set of keys for the same cluster, laid out in the same way
//! ```
//!
//! Everything is checked against its hash each time that it is read, from the store or from a cache. Slices' fixed
//! columns are not stored at all: a worker builds them from the recipe. Nor are test keys' slices, which each worker
//! derives from a public seed. Secrets are never written. A mirror may hang, or send
//! anything: every read is bounded, and no setup replaces a manifest or a verifying key.
//!
//! This crate knows nothing of rounds, scheduling or links.
//!
//! # Example
//!
//! Make keys in a folder, and read them as a node would.
//!
//! ```
//! use std::sync::Arc;
//! use tutti_circuit::random::{Params, Random};
//! use tutti_circuit::{Circuit, Recipe};
//! use tutti_keys::{Catalog, CurveName, KeySet, KeyStore, Secrecy, setup};
//!
//! /// The circuits that this program can build from a recipe.
//! struct OnlyRandom;
//!
//! impl Catalog for OnlyRandom {
//!     fn bn254(&self, recipe: &Recipe) -> anyhow::Result<Arc<dyn Circuit<ark_bn254::Fr>>> {
//!         Ok(Arc::new(Random::new(serde_json::from_value(recipe.params.clone())?)?))
//!     }
//!
//!     fn bls12_381(&self, _: &Recipe) -> anyhow::Result<Arc<dyn Circuit<ark_bls12_381::Fr>>> {
//!         anyhow::bail!("this program has no circuit on BLS12-381")
//!     }
//! }
//!
//! # #[tokio::main] async fn main() -> anyhow::Result<()> {
//! # let scratch = tempfile::tempdir()?;
//! # let folder = scratch.path().to_str().unwrap();
//! let recipe = Recipe::new("random", &Params { rows_log2: 6, slices: 4, plain: false });
//! let show_progress = |done, slices| println!("{done} of {slices}");
//! setup(&KeyStore::open(folder)?, CurveName::Bn254, &recipe, &OnlyRandom, Secrecy::Real, show_progress).await?;
//!
//! let keys = KeySet::open(KeyStore::open(folder)?).await?;
//! assert_eq!(keys.manifest.shape.slices, 4);
//! keys.slice_key::<tutti_prover::Bn254>(3).await?;
//! # Ok(()) }
//! ```

mod assets;
mod cache;
mod catalog;
mod error;
mod folder;
mod hash;
mod key_set;
mod location;
mod manifest;
mod mirrors;
mod publish;
mod setup;
mod single_party;
mod slice_files;
mod store;
mod upload;

pub use assets::AssetCache;
pub use cache::Cache;
pub use catalog::{Catalog, CurveName, NamedCurve};
pub use error::Error;
pub use hash::Hash;
pub use key_set::KeySet;
pub use location::{install_tls, open_object_store};
pub use manifest::{CeremonyOrigin, Manifest, SizeKeys, SliceKeys, VERIFYING_KEY_FILE, VERIFYING_KEYS_FILE, key_lines};
pub use publish::NewKeys;
pub use setup::{Secrecy, is_test_key, setup};
pub use slice_files::SliceFiles;
pub use store::{FILE_BYTES_MAX, FIRST_KEYS, KeyStore, Lender};
pub use tutti_api::{INSECURE_WARNING, KeyKind};
