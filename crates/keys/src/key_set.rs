//! A set of keys, opened by a node.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use rayon::prelude::*;
use tutti_circuit::{Assets, Circuit, Recipe, SliceId};
use tutti_prover::{CoordinatorKey, Secrets, SliceKey};

use crate::store::object_name;
use crate::{Catalog, Error, Hash, KeyStore, Manifest, NamedCurve, SliceKeys};

/// A coordinator's key has a few MB, and checking its points takes one core about 20 ms.
const SIZES_READ_AT_ONCE: usize = 6;

/// A store's manifest, with the recipe that it names.
#[derive(Clone)]
pub struct KeySet {
    /// What the keys are for.
    pub manifest: Manifest,
    /// How to build their circuit.
    pub recipe: Recipe,
    /// Where they are.
    pub store: KeyStore,
}

impl KeySet {
    /// Reads the manifest. The circuit's files are read when the circuit asks for them.
    pub async fn open(store: KeyStore) -> Result<Self, Error> {
        Ok(KeySet::new(store.manifest().await?, store))
    }

    /// Opens the set of this name inside `store`, from whichever mirror has the manifest with this digest.
    pub async fn open_named(store: &KeyStore, name: &str, manifest: Hash) -> Result<Self, Error> {
        KeySet::open_with_digest(store.named(name)?, manifest).await
    }

    /// Reads the manifest from whichever mirror has the one with this digest.
    pub async fn open_with_digest(store: KeyStore, manifest: Hash) -> Result<Self, Error> {
        Ok(KeySet::new(store.manifest_with_digest(manifest).await?, store))
    }

    /// The set of a manifest that has been read from `store`.
    pub fn new(manifest: Manifest, store: KeyStore) -> Self {
        let hashes = manifest.assets.iter().map(|(name, hash)| (name.clone(), hash.0));
        let assets = Assets::new(hashes.collect(), Arc::new(store.clone()));
        let recipe = Recipe { assets, ..Recipe::new(&manifest.circuit, &manifest.params) };
        KeySet { manifest, recipe, store }
    }

    /// The circuit. `C` must be the manifest's curve.
    pub fn circuit<C: NamedCurve>(&self, catalog: &dyn Catalog) -> Result<Arc<dyn Circuit<C::Scalar>>, Error> {
        let circuit = C::circuit(catalog, &self.recipe).map_err(Error::Circuit)?;
        (circuit.shape() == self.manifest.shape).then_some(circuit).ok_or(Error::CircuitChanged)
    }

    /// The circuit, with its gates built and compared with the keys'. That takes a fraction of a second at full size.
    /// Stored gates are not built at all: each slice's are checked against their hash when they are read.
    pub fn checked_circuit<C: NamedCurve>(&self, catalog: &dyn Catalog) -> Result<Arc<dyn Circuit<C::Scalar>>, Error> {
        self.check::<C>(self.circuit::<C>(catalog)?)
    }

    /// The second half of [`KeySet::checked_circuit`], for a circuit that [`KeySet::circuit`] gave.
    pub fn check<C: NamedCurve>(
        &self,
        circuit: Arc<dyn Circuit<C::Scalar>>,
    ) -> Result<Arc<dyn Circuit<C::Scalar>>, Error> {
        (circuit.footprint().own_templates || tutti_circuit::digest(&*circuit)? == self.manifest.circuit_digest.0)
            .then_some(circuit)
            .ok_or(Error::CircuitChanged)
    }

    /// An active slice's key, straight from the store or the seed. Workers use a [`Cache`](crate::Cache) instead.
    pub async fn slice_key<C: NamedCurve>(&self, slice: SliceId) -> Result<SliceKey<C>, Error> {
        let shape = &self.manifest.shape;
        match &self.manifest.slice_keys {
            SliceKeys::InsecureTestSeed(seed) => {
                Ok(SliceKey::generate(&Secrets::from_seed(seed.as_bytes()), shape, slice))
            }
            SliceKeys::Stored(hashes) => {
                let hash = *hashes.get(slice as usize).ok_or_else(|| Error::Missing(format!("slice {slice}'s key")))?;
                SliceKey::read(shape, &self.store.object_within(hash, SliceKey::<C>::bytes(shape)).await?[..])
                    .map_err(|error| Error::damaged(self.store.describe(&object_name(hash)), error))
            }
        }
    }

    /// The points with which a coordinator combines replies, at the largest size.
    pub async fn coordinator_key<C: NamedCurve>(&self) -> Result<CoordinatorKey<C>, Error> {
        let hash = self.manifest.coordinator_key;
        self.decode_coordinator_key(hash, &self.store.shared_object(hash).await?)
    }

    /// The same for each size, by its count of active slices.
    pub async fn coordinator_keys<C: NamedCurve>(&self) -> Result<BTreeMap<usize, Arc<CoordinatorKey<C>>>, Error> {
        let mut keys = BTreeMap::new();
        for sizes in Vec::from_iter(self.manifest.sizes()).chunks(SIZES_READ_AT_ONCE) {
            let objects = try_join_all(sizes.iter().map(|size| self.store.shared_object(size.coordinator_key))).await?;
            let decoded = sizes.par_iter().zip(objects).map(|(size, bytes)| {
                Ok((size.active as usize, Arc::new(self.decode_coordinator_key(size.coordinator_key, &bytes)?)))
            });
            keys.extend(decoded.collect::<Result<Vec<_>, Error>>()?);
        }
        Ok(keys)
    }

    fn decode_coordinator_key<C: NamedCurve>(&self, hash: Hash, bytes: &[u8]) -> Result<CoordinatorKey<C>, Error> {
        CoordinatorKey::from_bytes(bytes)
            .map_err(|error| Error::damaged(self.store.describe(&object_name(hash)), error))
    }
}
