//! The first and last steps of any setup: making sure that a store is free, and writing its manifest.

use std::collections::BTreeMap;

use object_store::{ObjectStoreExt, PutMode};
use tutti_circuit::Recipe;
use tutti_prover::CoordinatorKey;

use crate::{CeremonyOrigin, Error, Hash, KeyStore, Manifest, NamedCurve, SizeKeys, SliceKeys, key_lines, manifest};

/// The file with which a setup tries the store out. Every setup writes the same bytes, and nothing reads them.
const TRIAL_FILE: &str = "trial-write";

/// Keys whose slices are in the store already.
pub struct NewKeys<'a, C: NamedCurve> {
    /// The circuit.
    pub recipe: &'a Recipe,
    /// Its [digest](tutti_circuit::digest).
    pub circuit_digest: [u8; 32],
    /// The coordinator's key for each size, the smallest first. Each holds its verifying key.
    pub coordinator_keys: &'a [CoordinatorKey<C>],
    /// The slices' keys.
    pub slice_keys: SliceKeys,
    /// The ceremony that made them, if any did.
    pub ceremony: Option<CeremonyOrigin>,
}

impl KeyStore {
    /// Fails if a setup has finished here.
    pub async fn ensure_vacant(&self) -> Result<(), Error> {
        self.only_mirror()?;
        match self.manifest().await {
            Err(Error::Missing(_)) => Ok(()),
            Err(error @ Error::Unreachable { .. }) => Err(error),
            _ => Err(Error::Occupied(self.describe(""))),
        }
    }

    /// Tries the kind of write that [`KeyStore::publish`] ends with, so that a store which lacks it costs no work.
    pub async fn ensure_publishable(&self) -> Result<(), Error> {
        let (objects, path) = self.only_mirror()?.for_writing(TRIAL_FILE)?;
        match objects.put_opts(&path, "This file may be deleted.\n".into(), PutMode::Create.into()).await {
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => {}
            Err(error) => return Err(Error::Unwritable(format!("{}: {error}", self.describe(TRIAL_FILE)))),
        }
        let _a_setup_needs_no_right_to_delete = objects.delete(&path).await;
        Ok(())
    }

    /// Fails if there is a verifying key here, which keys from new secrets could not have.
    pub(crate) async fn ensure_no_verifying_key(&self) -> Result<(), Error> {
        for file in [manifest::VERIFYING_KEY_FILE, manifest::VERIFYING_KEYS_FILE] {
            match self.keys_in(file).await {
                Err(Error::Missing(_)) => {}
                Err(error @ Error::Unreachable { .. }) => return Err(error),
                _ => return Err(Error::OtherVerifyingKey(self.describe(file))),
            }
        }
        Ok(())
    }

    /// Writes all that is left, and the manifest last, so that a setup which is cut short leaves no keys. It
    /// replaces neither a manifest nor a verifying key, so of several setups in one place only one can succeed.
    /// It may be repeated with the same keys.
    pub async fn publish<C: NamedCurve>(&self, keys: NewKeys<'_, C>) -> Result<Manifest, Error> {
        let NewKeys { recipe, circuit_digest, coordinator_keys, slice_keys, ceremony } = keys;
        let mut assets = BTreeMap::new();
        for name in recipe.assets.hashes().keys() {
            assets.insert(name.clone(), self.put_object(recipe.assets.read(name)?).await?);
        }
        let mut sizes = Vec::new();
        for key in coordinator_keys {
            let coordinator_key = self.put_object(key.to_bytes().into()).await?;
            sizes.push(SizeKeys { active: key.shape().active, verifying_key: key.verifying_key(), coordinator_key });
        }
        let largest = sizes.pop().expect("a circuit has a size");
        let manifest = Manifest {
            curve: C::CURVE_NAME,
            circuit: recipe.kind.clone(),
            params: recipe.params.clone(),
            assets,
            shape: coordinator_keys[sizes.len()].shape(),
            circuit_digest: Hash(circuit_digest),
            verifying_key: largest.verifying_key,
            coordinator_key: largest.coordinator_key,
            slice_keys,
            ceremony,
            smaller_sizes: sizes,
        };
        let json = manifest.to_json();
        Manifest::from_json(&json, &self.describe(manifest::FILE))?;
        // A setup can take hours, and another may have finished here since it began, or be finishing now.
        match self.manifest().await {
            Err(Error::Missing(_)) => {}
            Err(error @ Error::Unreachable { .. }) => return Err(error),
            Ok(found) if found == manifest => return Ok(manifest),
            _ => return Err(Error::Occupied(self.describe(""))),
        }
        for (file, text) in [
            (manifest::VERIFYING_KEY_FILE, key_lines(&[&manifest.verifying_key])),
            (manifest::VERIFYING_KEYS_FILE, key_lines(&manifest.verifying_keys())),
        ] {
            if !self.create(file, text.into()).await? {
                return Err(Error::OtherVerifyingKey(self.describe(file)));
            }
        }
        if !self.create(manifest::FILE, json.into()).await? {
            return Err(Error::Occupied(self.describe("")));
        }
        Ok(manifest)
    }
}
