//! Keys from a table: the same as its secrets would give, for every shape that fits, however the work is cut up.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_ceremony::{Curve, Error, HashedCircuit, Invalid, Progress, Runner, audit};
use tutti_circuit::random::{Params, Random};
use tutti_circuit::{BatchError, Circuit, Example, Layout, NoWitness, Shape, SliceId, Split, Unavailable, Witness};
use tutti_keys::{Hash, Manifest, SliceKeys};
use tutti_prover::{Bn254, CoordinatorKey, SliceKey};

use crate::support::*;

tutti_testing::on_both_curves!(one_table_gives_each_shape_the_keys_of_its_secrets);

const TAU: [u64; 2] = [0x1234_5678_9abc, 0xfeed_f00d];

/// A random circuit, followed by idle slices, with a change to the layout of its last active one.
struct Variant<F> {
    inner: Random<F>,
    slices: u32,
    change: fn(&mut Layout<F>),
}

fn circuit<F: PrimeField>(rows_log2: u32, active: u32, slices: u32, change: fn(&mut Layout<F>)) -> Arc<dyn Circuit<F>> {
    let inner = Random::new(Params { rows_log2, slices: active, plain: slices == 2 }).unwrap();
    Arc::new(Variant { inner, slices, change })
}

impl<F: PrimeField> Circuit<F> for Variant<F> {
    fn shape(&self) -> Shape {
        Shape { slices: self.slices, ..self.inner.shape() }
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable> {
        let mut layout = self.inner.layout(slice)?;
        if slice + 1 == self.shape().active {
            (self.change)(&mut layout);
        }
        Ok(layout)
    }

    fn batch_bytes_max(&self) -> usize {
        0
    }

    fn split(&self, _: &Bytes) -> Result<Split<F>, BatchError> {
        unreachable!("keys need no batch")
    }

    fn witness(&self, _: SliceId, _: &[u8]) -> Result<Witness<F>, NoWitness> {
        unreachable!("keys need no witness")
    }

    fn example(&self, _: SliceId) -> Result<Example, Unavailable> {
        unreachable!("no coordinator runs this circuit")
    }
}

fn ceremony<C: Curve>(sizes: [u32; 3]) -> Folder {
    let ceremony = started::<C>(sizes);
    ceremony.contribute::<C>("Ada", known([TAU[0], TAU[1], 3, 4].map(C::Scalar::from)), None).unwrap();
    ceremony
}

#[track_caller]
fn assert_are_the_secrets_keys<C: Curve>(manifest: &Manifest, keys: &Folder, circuit: &dyn Circuit<C::Scalar>) {
    let secrets = tutti_prover::Secrets::<C>::from_scalars(TAU[0].into(), TAU[1].into());
    assert_eq!(manifest.coordinator_key, Hash::of(&CoordinatorKey::generate(&secrets, circuit).unwrap().to_bytes()));
    let slice_key = |slice| {
        let mut bytes = Vec::new();
        SliceKey::generate_into(&secrets, &circuit.shape(), slice, usize::MAX, &mut bytes).unwrap();
        Hash::of(&bytes)
    };
    assert_eq!(manifest.slice_keys, SliceKeys::Stored((0..circuit.shape().active).map(slice_key).collect()));
    assert!(!keys.path().join("work").exists());
}

fn one_table_gives_each_shape_the_keys_of_its_secrets<C: Curve>() {
    let ceremony = ceremony::<C>([13, 4, 14]);
    for (rows_log2, active, slices) in [(13, 2, 2), (12, 4, 4), (10, 4, 16), (3, 1, 1), (5, 1, 8)] {
        let keys = Folder::new();
        let circuit = circuit(rows_log2, active, slices, |_| ());
        let manifest = make_keys::<C>(&ceremony, &keys, &circuit, &RUNNER).unwrap().unwrap();
        assert_are_the_secrets_keys::<C>(&manifest, &keys, &*circuit);
    }
    for (rows_log2, slices) in [(14, 1), (3, 32), (13, 4)] {
        let made = make_keys::<C>(&ceremony, &Folder::new(), &circuit(rows_log2, 1, slices, |_| ()), &RUNNER);
        assert!(matches!(made, Err(Error::TooLarge { .. })));
    }
}

#[test]
fn the_audit_and_the_digest_see_the_last_slice_its_links_and_the_count_of_slices_in_use() {
    let ceremony = ceremony::<Bn254>([5, 3, 8]);
    let right = circuit(5, 4, 8, |_| ());
    let manifest = make_keys::<Bn254>(&ceremony, &Folder::new(), &right, &RUNNER).unwrap().unwrap();
    let run = |circuit: &dyn Circuit<_>, digest| {
        let certificate = &manifest.ceremony.as_ref().unwrap().certificate;
        let circuit = HashedCircuit::<Bn254> { circuit, digest };
        audit(ceremony.open().unwrap().chain(), &[], &circuit, &manifest.verifying_key, certificate)
    };
    run(&*right, manifest.circuit_digest.0).unwrap();
    let wrong = [
        circuit(5, 4, 8, |layout| Arc::make_mut(&mut layout.template).rows[31].gate ^= 1),
        circuit(5, 4, 8, |layout| Arc::make_mut(&mut layout.template).rows[31].wires.swap(0, 2)),
        circuit(5, 4, 8, |layout| layout.links[0].successor.0 ^= 1),
        circuit(5, 4, 8, |layout| layout.links.clear()),
        circuit(5, 8, 8, |_| ()),
    ];
    for circuit in wrong {
        assert_ne!(tutti_circuit::digest(&*circuit).unwrap(), manifest.circuit_digest.0);
        assert!(matches!(run(&*circuit, manifest.circuit_digest.0), Err(Error::Audit(Invalid::WrongCircuit))));
    }
}

/// Counts the units of work that are done, and panics after so many, as if the process were killed.
struct Budget(AtomicU64);

impl Progress for Budget {
    fn begin(&self, _: &str, _: u64, _: u64) {}

    fn advance(&self, units: u64) {
        if self.0.fetch_sub(units, Ordering::Relaxed) == units {
            std::panic::resume_unwind(Box::new("killed"));
        }
    }
}

#[test]
fn a_setup_that_is_killed_after_every_job_does_each_job_once() {
    let (ceremony, keys) = (ceremony::<Bn254>([13, 2, 15]), Folder::new());
    let circuit = circuit(13, 2, 4, |_| ());
    let mut kills = 0;
    let manifest = loop {
        let runner = Runner { threads: 1.try_into().unwrap(), part: None, progress: &Budget(1.into()) };
        let attempt = std::panic::AssertUnwindSafe(|| make_keys::<Bn254>(&ceremony, &keys, &circuit, &runner));
        match std::panic::catch_unwind(attempt) {
            Ok(made) => break made.unwrap().unwrap(),
            Err(_) => kills += 1,
        }
        assert!(!keys.path().join("manifest.json").exists());
    };
    assert_eq!(kills, 4 + 2 + 2, "four blocks, and two jobs for each active slice");
    assert_are_the_secrets_keys::<Bn254>(&manifest, &keys, &*circuit);
}

/// Runs these of three parts at once, and then finishes. Returns how many jobs that last run did.
fn in_parts(parts: &[&str]) -> u64 {
    let (ceremony, keys) = (ceremony::<Bn254>([13, 2, 15]), Folder::new());
    let circuit = circuit(13, 4, 4, |_| ());
    std::thread::scope(|scope| {
        for part in parts {
            let runner = Runner { part: Some(part.parse().unwrap()), ..RUNNER };
            let (ceremony, keys, circuit) = (&ceremony, &keys, &circuit);
            scope.spawn(move || assert!(make_keys::<Bn254>(ceremony, keys, circuit, &runner).unwrap().is_none()));
        }
    });
    let budget = Budget(100.into());
    let manifest = make_keys::<Bn254>(&ceremony, &keys, &circuit, &Runner { progress: &budget, ..RUNNER });
    assert_are_the_secrets_keys::<Bn254>(&manifest.unwrap().unwrap(), &keys, &*circuit);
    100 - budget.0.into_inner()
}

#[test]
fn parts_share_the_work_and_leave_none_to_the_last_run() {
    assert_eq!(in_parts(&["1/3", "2/3", "3/3"]), 0);
}

#[test]
fn parts_take_over_from_one_that_never_comes() {
    assert_eq!(in_parts(&["1/3", "3/3"]), 1, "only the certificate needs nobody to wait");
}

#[test]
fn a_damaged_table_gives_no_keys_and_a_mended_one_does() {
    let (ceremony, keys) = (ceremony::<Bn254>([6, 2, 8]), Folder::new());
    let circuit = circuit(6, 4, 4, |_| ());
    let (name, good) = ceremony.files().into_iter().find(|(name, _)| name.starts_with("tables")).unwrap();
    // Flipping the top bit gives the negated point, which is still a point.
    for point in [1, 70, 255] {
        let mut bad = good.clone();
        bad[32 * point] ^= 0x80;
        ceremony.write(&name, &bad);
        assert!(matches!(make_keys::<Bn254>(&ceremony, &keys, &circuit, &RUNNER), Err(Error::Invalid { .. })));
    }
    ceremony.write(&name, &good);
    let manifest = make_keys::<Bn254>(&ceremony, &keys, &circuit, &RUNNER).unwrap().unwrap();
    assert_are_the_secrets_keys::<Bn254>(&manifest, &keys, &*circuit);
}

#[test]
fn a_setup_deletes_only_its_own_work() {
    let (ceremony, keys) = (ceremony::<Bn254>([5, 1, 6]), Folder::new());
    keys.write("work/notes", b"somebody's own");
    make_keys::<Bn254>(&ceremony, &keys, &circuit(5, 2, 2, |_| ()), &RUNNER).unwrap().unwrap();
    let left = Vec::from_iter(keys.files().into_keys().filter(|name| name.starts_with("work")));
    assert_eq!(left, [std::path::Path::new("work/notes")]);
}
