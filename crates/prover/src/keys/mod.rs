//! SPEC.md's "Setup": the secrets, and the keys that are made from them.

mod coordinator;
pub(crate) mod copies;
mod public;
mod sizes;

use std::io::{self, Read, Write};

use ark_ec::AffineRepr;
use ark_ec::short_weierstrass::Affine;
use ark_ff::PrimeField;
pub use coordinator::{CoordinatorKey, KeyError, fixed_values};
pub use public::{FixedColumns, PublicPowers, SliceCommitments};
use rand::TryRngCore;
use tutti_circuit::{Shape, SliceId};
use tutti_kernels::{Bases, Column, Domain, PreparedBases};
use tutti_verifier::VerifyingKey;
use tutti_verifier::domain::{first_and_last, root_of_unity};
use zeroize::{Zeroize, Zeroizing};

use self::copies::ShiftedKey;
use crate::{Curve, Reservation};

/// `τx` and `τy`. Whoever knows either can forge proofs, so they cannot be printed or saved, and are wiped on drop.
pub struct Secrets<C: Curve> {
    tau_x: Zeroizing<C::Scalar>,
    tau_y: Zeroizing<C::Scalar>,
}

impl<C: Curve> Secrets<C> {
    /// Fresh secrets from the operating system.
    ///
    /// # Panics
    /// If the system has no randomness to give.
    pub fn random() -> Self {
        Self::drawn(|bytes| rand::rngs::OsRng.try_fill_bytes(bytes).expect("the system gives random bytes"))
    }

    /// Secrets that anyone with `seed` can make again. **Insecure**: only for tests and benchmarks.
    pub fn from_seed(seed: &[u8]) -> Self {
        let mut stream = blake3::Hasher::new_derive_key("tutti/v1/insecure-secrets").update(seed).finalize_xof();
        Self::drawn(|bytes| stream.fill(bytes))
    }

    /// These very secrets, as the spec's vectors give them.
    pub fn from_scalars(tau_x: C::Scalar, tau_y: C::Scalar) -> Self {
        Secrets { tau_x: tau_x.into(), tau_y: tau_y.into() }
    }

    /// Whether a verifying key has either of these secrets, whatever its circuit. One is enough to forge with.
    pub fn can_forge_for(&self, key: &VerifyingKey<C>) -> bool {
        let in_g2 = |secret: C::Scalar| Affine::<C::G2>::generator() * secret;
        key.powers[0] == in_g2(*self.tau_x) || key.powers[2] == in_g2(*self.tau_y)
    }

    fn drawn(mut fill: impl FnMut(&mut [u8])) -> Self {
        // Twice the field's bytes, so that the reduction leaves no bias.
        let mut bytes = Zeroizing::new([0; 128]);
        fill(bytes.as_mut());
        let (x, y) = bytes.split_at(64);
        Self::from_scalars(PrimeField::from_le_bytes_mod_order(x), PrimeField::from_le_bytes_mod_order(y))
    }

    /// Lends `scale·L_j(τx)` for each row to `work`, then wipes them, since any two give `τx` away.
    fn with_lagranges<T>(&self, shape: &Shape, scale: C::Scalar, work: impl FnOnce(&[C::Scalar]) -> T) -> T {
        let mut lagranges: Column<_> = Domain::new(shape.rows_log2).lagrange_at(*self.tau_x, scale);
        let result = work(&lagranges);
        lagranges.iter_mut().zeroize();
        result
    }

    /// `R_i(τy)`, which is `R_0(τy·μ^-i)`.
    fn slice_weight(&self, shape: &Shape, slice: SliceId) -> C::Scalar {
        let slices_log2 = shape.slices.ilog2();
        let turn = ark_ff::Field::pow(&root_of_unity::<C::Scalar>(slices_log2), [u64::from(shape.slices - slice)]);
        first_and_last(slices_log2, *self.tau_y * turn)[0]
    }
}

/// What a worker needs to commit for one slice: `[R_i(τy)·L_j(τx)]₁` for each row `j`.
pub struct SliceKey<C: Curve> {
    pub(crate) bases: PreparedBases<C::G1>,
    pub(crate) shifted: ShiftedKey<C::G1>,
    _room: Option<Reservation>,
}

impl<C: Curve> From<Bases<C::G1>> for SliceKey<C> {
    fn from(bases: Bases<C::G1>) -> Self {
        SliceKey { bases: bases.into(), shifted: ShiftedKey::default(), _room: None }
    }
}

impl<C: Curve> SliceKey<C> {
    /// Makes one slice's key, on all threads.
    pub fn generate(secrets: &Secrets<C>, shape: &Shape, slice: SliceId) -> Self {
        let weight = secrets.slice_weight(shape, slice);
        secrets.with_lagranges(shape, weight, Bases::multiples_of_generator).into()
    }

    /// The key that a ceremony's table gives.
    pub fn from_points(bases: Bases<C::G1>) -> Self {
        bases.into()
    }

    /// Writes what [`SliceKey::generate`] would make. At any size it holds only a table of up to `table_bytes_max`,
    /// which must be 1 MiB or more, and under 1 MiB for each thread. A larger table is faster.
    pub fn generate_into(
        secrets: &Secrets<C>,
        shape: &Shape,
        slice: SliceId,
        table_bytes_max: usize,
        writer: impl Write,
    ) -> io::Result<()> {
        let (domain, weight) = (Domain::new(shape.rows_log2), secrets.slice_weight(shape, slice));
        let lagranges = |part| domain.lagrange_part_at(part, *secrets.tau_x, weight);
        Bases::<C::G1>::write_multiples_of_generator(shape.rows(), lagranges, table_bytes_max, writer)
    }

    /// The bytes that a key takes, in memory and when written.
    pub fn bytes(shape: &Shape) -> usize {
        shape.rows() * Bases::<C::G1>::POINT_BYTES
    }

    /// The same key, which holds `room` in a budget until it is dropped. [Reserve](crate::Budget::reserve) that before
    /// reading the key.
    #[must_use]
    pub fn holding(self, room: Reservation) -> Self {
        SliceKey { _room: Some(room), ..self }
    }

    /// Writes the key. Its bytes are the same on every machine.
    pub fn write(&self, writer: impl Write) -> io::Result<()> {
        self.bases.write(writer)
    }

    /// Reads what [`SliceKey::write`] wrote. Damage goes unnoticed here and gives wrong replies, so check its hash.
    pub fn read(shape: &Shape, reader: impl Read) -> io::Result<Self> {
        Ok(Bases::read(shape.rows(), reader)?.into())
    }
}
