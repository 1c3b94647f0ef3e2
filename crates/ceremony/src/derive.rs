//! Steps 3 and 4 together: a circuit's keys from a table, written to a key store.
//!
//! There are three passes, and each needs all of the one before. Their outputs lie under `work/` in the key store until
//! the manifest is written.
//!
//! | Pass | A job | Leaves |
//! |---|---|---|
//! | across | a block of columns | a row of points for each slice |
//! | along | a slice | its key as an object, and its ten fixed commitments at each size |
//! | certify | a slice | its part of each size's Πx, which needs the challenges, and so the whole verifying key |

use ark_ec::CurveGroup;
use ark_ec::short_weierstrass::Projective;
use tutti_circuit::{AtSize, Circuit, Recipe, SliceId};
use tutti_kernels::{Domain, divide_by_linear};
use tutti_keys::{Catalog, CeremonyOrigin, KeyStore, Manifest, NewKeys, SliceKeys};
use tutti_prover::{CoordinatorKey, FixedColumns, SliceCommitments, SliceKey};
use tutti_verifier::Point;
use tutti_verifier::encoding::{self, Reader};

use crate::audit::{Challenges, HashedCircuit};
use crate::finalise::Corner;
use crate::jobs::Step;
use crate::store::{block_on, numbered};
use crate::{Ceremony, Curve, Error, Invalid, Runner, Store, audit_sizes};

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
        let circuit = runner.install(|| HashedCircuit::<C>::new(&*circuit))?;
        let all_work = Store::open(location)?.within(WORK);
        let work = all_work.within(format_args!("{:.32}-{:.32}", self.chain.state(), hex::encode(circuit.digest)));
        let corner = runner.install(|| Corner::open(table, shape, work.within("across")))?;

        let sizes = AtSize::all(circuit.circuit);
        let sizes: Vec<_> =
            runner.install(|| sizes.iter().map(|size| HashedCircuit::new(size)).collect::<Result<_, _>>())?;
        let made =
            Deriving { keys: &keys, circuit: circuit.circuit, sizes: &sizes, corner: &corner, work: &work, runner }
                .run();
        let made = made.and_then(|made| {
            let Some(made) = made else { return Ok(None) };
            let keys = Vec::from_iter(made.by_size.iter().map(CoordinatorKey::verifying_key));
            runner
                .install(|| audit_sizes(&self.chain, &[], circuit.circuit, &keys, &made.certificate))
                .map(|()| Some(made))
        });
        // Whatever came from a damaged table or a damaged disk must not be carried on from.
        if matches!(made, Err(Error::Invalid { .. } | Error::Audit(_))) {
            work.discard();
        }
        let Some(Derived { by_size, slice_keys, certificate }) = made? else { return Ok(None) };

        let chain = block_on(keys.put_object(self.chain.as_bytes().to_vec().into()))?;
        let ceremony = CeremonyOrigin { contributions: self.chain.contributions().len() as u32, chain, certificate };
        let manifest = block_on(keys.publish(NewKeys {
            recipe,
            circuit_digest: circuit.digest,
            coordinator_keys: &by_size,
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
    circuit: &'a dyn Circuit<C::Scalar>,
    sizes: &'a [HashedCircuit<'a, C>],
    corner: &'a Corner<C>,
    work: &'a Store,
    runner: &'a Runner<'a>,
}

struct Derived<C: Curve> {
    by_size: Vec<CoordinatorKey<C>>,
    slice_keys: Vec<tutti_keys::Hash>,
    certificate: Vec<u8>,
}

impl<C: Curve> Deriving<'_, C> {
    /// The output of a job along a strip is the hash of the slice's key, and then for each size whether its gates are
    /// plain, and ten points.
    fn along_bytes(&self) -> usize {
        size_of::<tutti_keys::Hash>() + self.sizes.len() * (1 + 10 * C::POINT_BYTES)
    }

    fn run(&self) -> Result<Option<Derived<C>>, Error> {
        let shape = self.circuit.shape();
        let sizes = || vec![1; shape.active as usize];
        self.corner.transform_across(self.runner)?;

        let along = self.work.within("along");
        let job = |slice: usize| self.finalise_and_commit(slice as SliceId);
        let title = "Finalising along strips, and committing";
        self.runner.run_to_the_end(&Step { title, outputs: &along, sizes: sizes(), job: &job })?;
        let (slice_keys, commitments): (Vec<_>, Vec<_>) = self.gather(&along, self.along_bytes(), |reader| {
            let hash = tutti_keys::Hash(crate::header::read_word(reader)?);
            let read = |_| {
                let plain = reader.take(1)? == [1];
                Ok(SliceCommitments { plain, fixed: reader.several(Reader::curve_point::<C>)? })
            };
            Ok((hash, self.sizes.iter().map(read).collect::<Result<Vec<_>, Invalid>>()?))
        })?;
        let by_size = self
            .runner
            .install(|| CoordinatorKey::each_size_from_commitments(self.circuit, &commitments, &self.corner.powers));

        let challenges =
            by_size.iter().zip(self.sizes).map(|(key, size)| Challenges::new(&key.verifying_key(), size.digest));
        let challenges = Vec::from_iter(challenges);
        let openings = self.work.within("certify");
        let job = |slice: usize| self.open(slice as SliceId, slice_keys[slice], &challenges, &along);
        self.runner.run(&Step { title: "Certifying", outputs: &openings, sizes: sizes(), job: &job })?;
        if self.runner.part.is_some() {
            return Ok(None);
        }
        let parts: Vec<Vec<_>> = self.gather(&openings, self.sizes.len() * C::POINT_BYTES, |reader| {
            self.sizes.iter().map(|_| Ok(reader.curve_point::<C>()?)).collect()
        })?;
        let mut certificate = Vec::new();
        for (index, (size, challenges)) in self.sizes.iter().zip(&challenges).enumerate() {
            let of_active = parts.iter().map(|by_size| by_size[index]).sum();
            certificate.extend(self.runner.install(|| self.certificate(size, of_active, challenges))?);
        }
        Ok(Some(Derived { by_size, slice_keys, certificate }))
    }

    fn finalise_and_commit(&self, slice: SliceId) -> Result<Vec<u8>, Error> {
        let key = SliceKey::<C>::from_points(self.corner.slice_key(slice)?);
        let by_size = SliceCommitments::at_each_size(self.circuit, slice, &key)?;
        let mut bytes = Vec::new();
        key.write(&mut bytes).expect("a Vec takes any bytes");
        drop(key);
        let hash = block_on(self.keys.put_object(bytes.into()))?;
        let mut output = hash.0.to_vec();
        for SliceCommitments { plain, fixed } in by_size {
            output.push(plain.into());
            output.extend(encoding::points::<C>(fixed));
        }
        Ok(output)
    }

    /// A slice's part of each Πx. It reads the key back, so this pass also shows that the store has every key whole.
    fn open(
        &self,
        slice: SliceId,
        hash: tutti_keys::Hash,
        challenges: &[Challenges<C::Scalar>],
        along: &Store,
    ) -> Result<Vec<u8>, Error> {
        let shape = self.circuit.shape();
        let bytes = block_on(self.keys.object_within(hash, SliceKey::<C>::bytes(&shape))).inspect_err(|error| {
            if matches!(error, tutti_keys::Error::Missing(_) | tutti_keys::Error::Damaged { .. }) {
                // The next run then makes the key again.
                along.discard_file(&numbered(slice as usize));
            }
        })?;
        let key = SliceKey::<C>::read(&shape, bytes.as_ref());
        let key = key.map_err(|_| Invalid::WrongSliceKey(slice).at(along))?;
        drop(bytes);
        let mut parts = vec![Point::<C>::default(); self.sizes.len()];
        for ((part, size), challenges) in parts.iter_mut().zip(self.sizes).zip(challenges) {
            if slice < size.circuit.shape().active {
                *part = FixedColumns::new(size.circuit, slice)?.open(&key, &challenges.weights, challenges.alpha);
            }
        }
        Ok(encoding::points::<C>(parts))
    }

    /// Πx and Πy of (12).
    fn certificate(
        &self,
        size: &HashedCircuit<C>,
        of_active: Projective<C::G1>,
        challenges: &Challenges<C::Scalar>,
    ) -> Result<Vec<u8>, Error> {
        let shape = size.circuit.shape();
        let powers = &self.corner.powers;
        let open_x = of_active + powers.open_idle_slices(&shape, &challenges.weights);
        let mut in_y = Domain::new(shape.slices.ilog2()).interpolate(&size.sums_at_alpha(challenges)?);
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
        let slices = 0..self.circuit.shape().active as usize;
        let bytes = outputs.read_ranges(slices.map(|slice| (numbered(slice), 0..length)))?;
        let decoded = bytes.chunks(length).map(|bytes| decode(&mut Reader::new(bytes, length, "an output")?));
        decoded.collect::<Result<_, _>>().map_err(|reason| reason.at(outputs))
    }
}
