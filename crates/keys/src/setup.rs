//! Making keys from secrets that one party draws, one slice at a time.

use std::sync::Arc;

use tutti_circuit::Recipe;
use tutti_prover::{Bls12_381, Bn254, CoordinatorKey, Secrets, SliceKey};
use tutti_verifier::VerifyingKey;

use crate::{Catalog, CurveName, Error, KeyStore, Manifest, NamedCurve, NewKeys, SliceKeys};

const TEST_SEED: &str = "tutti/v1/insecure test keys";

/// Where a setup's secrets come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Secrecy {
    /// The system's randomness. They stay in this process's memory, and the two scalars are wiped at the end.
    /// Values derived from them may stay in the kernels' scratch memory until the process exits.
    Real,
    /// A public seed, so that each worker can derive its own keys. Anyone can forge proofs.
    TestSeed,
}

/// Makes keys for a circuit in an empty store, on all cores. `progress` hears how many slices of how many are done.
///
/// The manifest is written last, so a setup that is cut short leaves no keys.
pub async fn setup(
    store: &KeyStore,
    curve: CurveName,
    recipe: &Recipe,
    catalog: &dyn Catalog,
    secrecy: Secrecy,
    mut progress: impl FnMut(u32, u32),
) -> Result<Manifest, Error> {
    store.ensure_vacant().await?;
    if secrecy == Secrecy::Real {
        store.ensure_no_verifying_key().await?;
    }
    match curve {
        CurveName::Bn254 => generate::<Bn254>(store, recipe, catalog, secrecy, &mut progress).await,
        CurveName::Bls12_381 => generate::<Bls12_381>(store, recipe, catalog, secrecy, &mut progress).await,
    }
}

/// Whether a verifying key, on either curve, was made from the public seed of [`Secrecy::TestSeed`].
pub fn is_test_key(verifying_key: &[u8]) -> bool {
    fn on<C: NamedCurve>(key: &[u8]) -> bool {
        VerifyingKey::<C>::from_bytes(key).is_ok_and(|key| Secrets::from_seed(TEST_SEED.as_bytes()).can_forge_for(&key))
    }
    on::<Bn254>(verifying_key) || on::<Bls12_381>(verifying_key)
}

async fn generate<C: NamedCurve>(
    store: &KeyStore,
    recipe: &Recipe,
    catalog: &dyn Catalog,
    secrecy: Secrecy,
    progress: &mut impl FnMut(u32, u32),
) -> Result<Manifest, Error> {
    let circuit = C::circuit(catalog, recipe).map_err(Error::Circuit)?;
    let shape = circuit.shape();
    let secrets = Arc::new(match secrecy {
        Secrecy::Real => Secrets::<C>::random(),
        Secrecy::TestSeed => Secrets::from_seed(TEST_SEED.as_bytes()),
    });

    let (key, circuit_digest) = compute(&secrets, move |secrets| {
        Ok::<_, Error>((CoordinatorKey::generate(secrets, &*circuit)?, tutti_circuit::digest(&*circuit)?))
    })
    .await?;

    let slice_keys = if secrecy == Secrecy::Real {
        let mut hashes = Vec::new();
        for slice in 0..shape.active {
            let bytes = compute(&secrets, move |secrets| {
                let mut bytes = Vec::with_capacity(SliceKey::<C>::bytes(&shape));
                SliceKey::generate_into(secrets, &shape, slice, usize::MAX, &mut bytes).expect("a Vec takes any bytes");
                bytes
            });
            hashes.push(store.put_object(bytes.await.into()).await?);
            progress(slice + 1, shape.active);
        }
        SliceKeys::Stored(hashes)
    } else {
        SliceKeys::InsecureTestSeed(TEST_SEED.into())
    };

    store.publish(NewKeys { recipe, circuit_digest, coordinator_key: &key, slice_keys, ceremony: None }).await
}

/// Runs `work` off the threads that do I/O.
async fn compute<C: NamedCurve, T: Send + 'static>(
    secrets: &Arc<Secrets<C>>,
    work: impl FnOnce(&Secrets<C>) -> T + Send + 'static,
) -> T {
    let secrets = secrets.clone();
    let done = tokio::task::spawn_blocking(move || work(&secrets)).await;
    done.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
