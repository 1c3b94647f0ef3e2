//! Steps 3 and 4 together: a circuit's keys from a table, written to a key store.
//!
//! There are three passes, and each needs all of the one before. Their outputs lie under `work/` in the key store until
//! the manifest is written.
//!
//! | Pass | A job | Leaves |
//! |---|---|---|
//! | across | a block of columns | a row of points for each slice |
//! | along | a slice | its key as an object, and its ten fixed commitments |
//! | certify | a slice | its part of Πx, which needs the challenges, and so the whole verifying key |

use ark_ec::CurveGroup;
use ark_ec::short_weierstrass::Projective;
use tutti_circuit::{Recipe, SliceId};
use tutti_kernels::{Domain, divide_by_linear};
use tutti_keys::{Catalog, CeremonyOrigin, KeyStore, Manifest, NewKeys, SliceKeys};
use tutti_prover::{CoordinatorKey, FixedColumns, SliceCommitments, SliceKey};
use tutti_verifier::Point;
use tutti_verifier::encoding::{self, Reader};

use crate::audit::{Challenges, HashedCircuit};
use crate::finalise::Corner;
use crate::jobs::Step;
use crate::store::{block_on, numbered};
use crate::{Ceremony, Curve, Error, Invalid, Runner, Store, audit};

const WORK: &str = "work";

impl<C: Curve> Ceremony<C> {
    /// Makes a circuit's keys in the key store at `location`, and audits them. A run for one part gives no manifest.
    ///
    /// The manifest is written last. A run that was cut short leaves no keys, and the next carries on from it.
    pub fn make_keys(
        &self,
        location: &str,
        recipe: &Recipe,
        catalog: &dyn Catalog,
        runner: &Runner,
    ) -> Result<Option<Manifest>, Error> {
        let keys = KeyStore::open(location)?;
        block_on(keys.ensure_vacant())?;
        let circuit = C::circuit(catalog, recipe).map_err(tutti_keys::Error::Circuit)?;
        let shape = circuit.shape();
        if !self.chain.header().serves(&shape) {
            let header = *self.chain.header();
            return Err(Error::TooLarge { slices: shape.slices, rows_log2: shape.rows_log2, header });
        }
        let table = self.table()?;
        block_on(keys.ensure_publishable())?;
        let circuit = runner.install(|| HashedCircuit::new(&*circuit))?;
        let all_work = Store::open(location)?.within(WORK);
        let work = all_work.within(format_args!("{:.32}-{:.32}", self.chain.state(), hex::encode(circuit.digest)));
        let corner = runner.install(|| Corner::open(table, shape, work.within("across")))?;

        let made = Deriving { keys: &keys, circuit: &circuit, corner: &corner, work: &work, runner }.run();
        let made = made.and_then(|made| {
            let Some(made) = made else { return Ok(None) };
            let key = made.key.verifying_key();
            runner.install(|| audit(&self.chain, &[], &circuit, &key, &made.certificate)).map(|()| Some(made))
        });
        // Whatever came from a damaged table or a damaged disk must not be carried on from.
        if matches!(made, Err(Error::Invalid { .. } | Error::Audit(_))) {
            work.discard();
        }
        let Some(Derived { key, slice_keys, certificate }) = made? else { return Ok(None) };

        let chain = block_on(keys.put_object(self.chain.as_bytes().to_vec().into()))?;
        let ceremony = CeremonyOrigin { contributions: self.chain.contributions().len() as u32, chain, certificate };
        let manifest = block_on(keys.publish(NewKeys {
            recipe,
            circuit_digest: circuit.digest,
            coordinator_key: &key,
            slice_keys: SliceKeys::Stored(slice_keys),
            ceremony: Some(ceremony),
        }))?;
        work.discard();
        all_work.discard_if_empty();
        Ok(Some(manifest))
    }
}

struct Deriving<'a, C: Curve> {
    keys: &'a KeyStore,
    circuit: &'a HashedCircuit<'a, C>,
    corner: &'a Corner<C>,
    work: &'a Store,
    runner: &'a Runner<'a>,
}

struct Derived<C: Curve> {
    key: CoordinatorKey<C>,
    slice_keys: Vec<tutti_keys::Hash>,
    certificate: Vec<u8>,
}

impl<C: Curve> Deriving<'_, C> {
    /// The output of a job along a strip: the hash of the slice's key, whether its gates are plain, and ten points.
    const ALONG_BYTES: usize = size_of::<tutti_keys::Hash>() + 1 + 10 * C::POINT_BYTES;

    fn run(&self) -> Result<Option<Derived<C>>, Error> {
        let shape = self.circuit.circuit.shape();
        let sizes = || vec![1; shape.active as usize];
        self.corner.transform_across(self.runner)?;

        let along = self.work.within("along");
        let job = |slice: usize| self.finalise_and_commit(slice as SliceId);
        let title = "Finalising along strips, and committing";
        self.runner.run_to_the_end(&Step { title, outputs: &along, sizes: sizes(), job: &job })?;
        let (slice_keys, commitments): (Vec<_>, Vec<_>) = self.gather(&along, Self::ALONG_BYTES, |reader| {
            let hash = tutti_keys::Hash(crate::header::read_word(reader)?);
            let plain = reader.take(1)? == [1];
            Ok((hash, SliceCommitments { plain, fixed: reader.several(Reader::curve_point::<C>)? }))
        })?;
        let key = self.runner.install(|| CoordinatorKey::from_commitments(&shape, &commitments, &self.corner.powers));

        let challenges = Challenges::new(&key.verifying_key(), self.circuit.digest);
        let openings = self.work.within("certify");
        let job = |slice: usize| self.open(slice as SliceId, slice_keys[slice], &challenges, &along);
        self.runner.run(&Step { title: "Certifying", outputs: &openings, sizes: sizes(), job: &job })?;
        if self.runner.part.is_some() {
            return Ok(None);
        }
        let parts: Vec<_> = self.gather(&openings, C::POINT_BYTES, |reader| Ok(reader.curve_point::<C>()?))?;
        let certificate = self.runner.install(|| self.certificate(&parts, &challenges))?;
        Ok(Some(Derived { key, slice_keys, certificate }))
    }

    fn finalise_and_commit(&self, slice: SliceId) -> Result<Vec<u8>, Error> {
        let key = SliceKey::<C>::from_points(self.corner.slice_key(slice)?);
        let SliceCommitments { plain, fixed } = FixedColumns::new(self.circuit.circuit, slice)?.commit(&key);
        let mut bytes = Vec::new();
        key.write(&mut bytes).expect("a Vec takes any bytes");
        drop(key);
        let hash = block_on(self.keys.put_object(bytes.into()))?;
        Ok([hash.0.as_slice(), &[plain.into()], &encoding::points::<C>(fixed)].concat())
    }

    /// A slice's part of Πx. It reads the key back, so this pass also shows that the store has every key whole.
    fn open(
        &self,
        slice: SliceId,
        hash: tutti_keys::Hash,
        challenges: &Challenges<C::Scalar>,
        along: &Store,
    ) -> Result<Vec<u8>, Error> {
        let shape = self.circuit.circuit.shape();
        let bytes = block_on(self.keys.object_within(hash, SliceKey::<C>::bytes(&shape))).inspect_err(|error| {
            if matches!(error, tutti_keys::Error::Missing(_) | tutti_keys::Error::Damaged { .. }) {
                // The next run then makes the key again.
                along.discard_file(&numbered(slice as usize));
            }
        })?;
        let key = SliceKey::<C>::read(&shape, bytes.as_ref());
        let key = key.map_err(|_| Invalid::WrongSliceKey(slice).at(along))?;
        drop(bytes);
        let part = FixedColumns::new(self.circuit.circuit, slice)?.open(&key, &challenges.weights, challenges.alpha);
        Ok(encoding::points::<C>([part]))
    }

    /// Πx and Πy of (12).
    fn certificate(&self, parts: &[Point<C>], challenges: &Challenges<C::Scalar>) -> Result<Vec<u8>, Error> {
        let shape = self.circuit.circuit.shape();
        let powers = &self.corner.powers;
        let open_x = parts.iter().sum::<Projective<_>>() + powers.open_idle_slices(&shape, &challenges.weights);
        let mut in_y = Domain::new(shape.slices.ilog2()).interpolate(&self.circuit.sums_at_alpha(challenges)?);
        divide_by_linear(&mut in_y, challenges.beta);
        Ok(encoding::points::<C>([open_x, powers.in_y.msm(&in_y)].map(CurveGroup::into_affine)))
    }

    /// Decodes each active slice's output.
    fn gather<T, All: FromIterator<T>>(
        &self,
        outputs: &Store,
        length: usize,
        decode: impl Fn(&mut Reader) -> Result<T, Invalid>,
    ) -> Result<All, Error> {
        let slices = 0..self.circuit.circuit.shape().active as usize;
        let bytes = outputs.read_ranges(slices.map(|slice| (numbered(slice), 0..length)))?;
        let decoded = bytes.chunks(length).map(|bytes| decode(&mut Reader::new(bytes, length, "an output")?));
        decoded.collect::<Result<_, _>>().map_err(|reason| reason.at(outputs))
    }
}
