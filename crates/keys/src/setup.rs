//! Making keys from secrets that one party draws, one slice at a time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ark_ec::short_weierstrass::SWCurveConfig;
use bytes::Bytes;
use tracing::warn;
use tutti_circuit::Recipe;
use tutti_kernels::Branchless;
use tutti_prover::{Bls12_381, Bn254, CoordinatorKey, Secrets, SliceCommitments, SliceKey};
use tutti_verifier::VerifyingKey;

use crate::single_party::SingleParty;
use crate::{Catalog, CurveName, Error, KeyStore, Manifest, NamedCurve, NewKeys, SliceKeys};

const TEST_SEED: &str = "tutti/v1/insecure test keys";
/// How long a setup waits for a store that has failed, with work that cannot be done again. It outlasts a night.
const OUTAGE_MAX: Duration = Duration::from_secs(12 * 60 * 60);
const RETRY_PAUSE_MIN: Duration = Duration::from_secs(1);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(60);

/// Where a setup's secrets come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Secrecy {
    /// The system's randomness. They stay in this process's memory, and the two scalars are wiped at the end.
    /// Values derived from them may stay on its stacks until the process exits. The setup's time does
    /// not depend on them.
    Real,
    /// A public seed, so that each worker can derive its own keys. Anyone can forge proofs.
    TestSeed,
}

/// Makes keys for a circuit in an empty store, on all cores. `progress` hears how many slices of how many are done.
///
/// The manifest is written last, so a setup that is cut short leaves no keys. Once a slice's key is stored, a
/// store that fails is waited for, since the secrets end with this call.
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
        store.ensure_publishable().await?;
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

async fn generate<C: NamedCurve<G2: SWCurveConfig<BaseField: Branchless, ZeroFlag = ()>>>(
    store: &KeyStore,
    recipe: &Recipe,
    catalog: &dyn Catalog,
    secrecy: Secrecy,
    progress: &mut impl FnMut(u32, u32),
) -> Result<Manifest, Error> {
    let circuit = C::circuit(catalog, recipe).map_err(Error::Circuit)?;
    let shape = circuit.shape();
    compute(&circuit, |circuit| tutti_circuit::check_links(&**circuit)).await?;
    let circuit_digest = compute(&circuit, |circuit| tutti_circuit::digest(&**circuit)).await?;

    let (by_size, slice_keys) = if secrecy == Secrecy::Real {
        let secrets = compute(&shape, |&shape| Arc::new(SingleParty::<C>::new(shape))).await;
        let (mut hashes, mut commitments) = (Vec::new(), Vec::new());
        for slice in 0..shape.active {
            let bytes = compute(&secrets, move |secrets| Bytes::from(secrets.slice_key(slice))).await;
            hashes.push(retry_if(slice > 0, || store.put_object(bytes.clone())).await?);
            let commit = compute(&circuit, move |circuit| {
                let key = SliceKey::<C>::read(&shape, &bytes[..]).expect("it has a point for each row");
                drop(bytes);
                SliceCommitments::at_each_size(&**circuit, slice, &key)
            });
            commitments.push(commit.await?);
            progress(slice + 1, shape.active);
        }
        let keys = move |secrets: &Arc<SingleParty<C>>| {
            CoordinatorKey::each_size_from_commitments(&*circuit, &commitments, &secrets.public_powers())
        };
        (compute(&secrets, keys).await, SliceKeys::Stored(hashes))
    } else {
        let secrets = Secrets::<C>::from_seed(TEST_SEED.as_bytes());
        let keys = compute(&circuit, move |circuit| CoordinatorKey::generate_each_size(&secrets, &**circuit)).await?;
        (keys, SliceKeys::InsecureTestSeed(TEST_SEED.into()))
    };

    let keys = || NewKeys {
        recipe,
        circuit_digest,
        coordinator_keys: &by_size,
        slice_keys: slice_keys.clone(),
        ceremony: None,
    };
    retry_if(secrecy == Secrecy::Real, || store.publish(keys())).await
}

/// Repeats a write for as long as the store fails, up to [`OUTAGE_MAX`], if to give up would lose work.
async fn retry_if<T, Writing: Future<Output = Result<T, Error>>>(
    has_work_to_lose: bool,
    write: impl Fn() -> Writing,
) -> Result<T, Error> {
    let (began, mut pause) = (Instant::now(), RETRY_PAUSE_MIN);
    loop {
        match write().await {
            Err(error @ Error::Unreachable { .. }) if has_work_to_lose && began.elapsed() < OUTAGE_MAX => {
                warn!("{error}; mend the store, and the setup goes on. It tries again in {pause:?}");
            }
            ended => return ended,
        }
        tokio::time::sleep(pause).await;
        pause = (2 * pause).min(RETRY_PAUSE_MAX);
    }
}

/// Runs `work` off the threads that do I/O.
async fn compute<Input: Clone + Send + 'static, T: Send + 'static>(
    input: &Input,
    work: impl FnOnce(&Input) -> T + Send + 'static,
) -> T {
    let input = input.clone();
    let done = tokio::task::spawn_blocking(move || work(&input)).await;
    done.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
