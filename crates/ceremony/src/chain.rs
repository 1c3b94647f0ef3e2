//! The chain: a header, and a record for each contribution. Reading a chain checks it, and needs no table.
//!
//! ```text
//! record = name ‖ the table's digest ‖ [τx]₁ ‖ [τy]₁ ‖ c ‖ z_x ‖ z_y
//! ```
//!
//! The last three are a Schnorr proof of knowing the secrets that lead to the two points from the record before.

use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{BigInteger, PrimeField};
use tutti_kernels::{Bases, Secret};
use tutti_verifier::Point;
use tutti_verifier::encoding::{self, Reader, WORD_BYTES};

use crate::algebra::{G2Powers, challenge, is_multiple, keccak256, pairs_cancel};
use crate::header::read_word;
use crate::{Curve, Hash, Header, Invalid, Name};

/// A chain whose every record is valid.
#[derive(Clone, Debug)]
pub struct Chain<C: Curve> {
    header: Header,
    contributions: Vec<Contribution>,
    bytes: Vec<u8>,
    /// The hash of all of it.
    state: Hash,
    /// `[τx]₁` and `[τy]₁`.
    points: [Point<C>; 2],
}

/// What a record says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contribution {
    /// What the contributor called itself.
    pub name: Name,
    /// The digest of the table that it made.
    pub table: Hash,
    /// The chain's hash up to this record, which the contributor publishes.
    pub fingerprint: Hash,
}

/// All that a contributor must erase.
pub struct Secrets<C: Curve> {
    /// `s_x` and `s_y`.
    pub factors: [Secret<C::Scalar>; 2],
    /// One for each factor. A nonce that served both would give away their difference.
    pub nonces: [Secret<C::Scalar>; 2],
}

impl<C: Curve> Secrets<C> {
    /// Four independent scalars from the operating system.
    pub fn random() -> Self {
        Secrets { factors: [Secret::random(), Secret::random()], nonces: [Secret::random(), Secret::random()] }
    }
}

impl<C: Curve> Chain<C> {
    /// The bytes of a record.
    pub const RECORD_BYTES: usize = 5 * WORD_BYTES + 2 * C::POINT_BYTES;

    /// The chain that nobody has contributed to, whose secrets are both 1.
    pub fn new(header: Header) -> Self {
        let bytes = header.to_bytes();
        let state = keccak256([b"tutti/v1/ceremony".as_slice(), &C::Scalar::MODULUS.to_bytes_be(), &bytes]);
        Chain { header, contributions: Vec::new(), bytes, state, points: [Point::<C>::generator(); 2] }
    }

    /// Reads and checks a whole chain.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        let (header, records) = bytes.split_at(Header::BYTES.min(bytes.len()));
        let mut chain = Chain::new(Header::from_bytes(header)?);
        records.chunks(Self::RECORD_BYTES).try_for_each(|record| chain.follow(record))?;
        Ok(chain)
    }

    /// Checks a record, and appends it.
    pub(crate) fn follow(&mut self, record: &[u8]) -> Result<(), Invalid> {
        let mut reader = Reader::new(record, Self::RECORD_BYTES, "a record")?;
        let name = Name(read_word(&mut reader)?);
        let table = Hash(read_word(&mut reader)?);
        let points: [Point<C>; 2] = reader.several(Reader::point::<C>)?;
        let [c, responses @ ..] = reader.scalars::<C::Scalar, 3>()?;

        Invalid::SecretIsZero.unless(!points.iter().any(AffineRepr::is_zero))?;
        Invalid::SecretIsOne.unless(points[0] != self.points[0] && points[1] != self.points[1])?;
        let masks = [0, 1].map(|k| (self.points[k] * responses[k] - points[k] * c).into_affine());
        let claim = &record[..Self::RECORD_BYTES - 3 * WORD_BYTES];
        Invalid::UnknownSecrets.unless(c == self.challenge(claim, masks))?;
        Invalid::UsedTwice.unless(points[0] != points[1] && masks[0] != masks[1])?;

        self.state = keccak256([&self.state.0, record]);
        self.points = points;
        self.bytes.extend(record);
        self.contributions.push(Contribution { name, table, fingerprint: self.state });
        Ok(())
    }

    /// The record of the next contribution. This is the secrets' last use, and wipes them.
    pub(crate) fn record(&self, name: Name, table: Hash, Secrets { factors, nonces }: Secrets<C>) -> Vec<u8> {
        let points = [0, 1].map(|k| factors[k].times_point(self.points[k]));
        let masks = [0, 1].map(|k| nonces[k].times_point(self.points[k]));
        let (claim, c) = self.publish_claim(name, table, points, masks);
        let [nonce_x, nonce_y] = nonces;
        Self::publish_proof(claim, [c, nonce_x.reveal_plus(c, &factors[0]), nonce_y.reveal_plus(c, &factors[1])])
    }

    /// A record up to its proof, and the proof's challenge. Anyone can work the masks out from the record.
    #[inline(never)]
    fn publish_claim(
        &self,
        name: Name,
        table: Hash,
        points: [Point<C>; 2],
        masks: [Point<C>; 2],
    ) -> (Vec<u8>, C::Scalar) {
        let claim = [name.0.as_slice(), &table.0, &encoding::points::<C>(points)].concat();
        let c = self.challenge(&claim, masks);
        (claim, c)
    }

    #[inline(never)]
    fn publish_proof(claim: Vec<u8>, proof: [C::Scalar; 3]) -> Vec<u8> {
        [claim, encoding::words(proof)].concat()
    }

    fn challenge(&self, claim: &[u8], masks: [Point<C>; 2]) -> C::Scalar {
        challenge([b"tutti/v1/contribution".as_slice(), &self.state.0, claim, &encoding::points::<C>(masks)])
    }

    /// Checks that all three points of G2 are those of the last record's secrets. A wrong square would pass every other
    /// check, and let false proofs through.
    pub(crate) fn check_g2(&self, [tau_x, tau_x2, tau_y]: G2Powers<C>) -> Result<(), Invalid> {
        Invalid::NoContribution.unless(!self.contributions.is_empty())?;
        let [x, y] = self.points;
        let one = Point::<C>::generator();
        Invalid::WrongG2.unless(is_multiple::<C>(x.into(), one.into(), tau_x))?;
        Invalid::WrongG2.unless(is_multiple::<C>(y.into(), one.into(), tau_y))?;
        Invalid::NoSquare.unless(pairs_cancel::<C, 2>([-x, one], [tau_x, tau_x2]))
    }

    /// The header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The contributions, oldest first.
    pub fn contributions(&self) -> &[Contribution] {
        &self.contributions
    }

    /// The hash of the whole chain: the last fingerprint, if there is one.
    pub fn state(&self) -> Hash {
        self.state
    }

    /// The bytes that the table's points take in a store.
    pub fn table_bytes(&self) -> u64 {
        self.header.points() * Bases::<C::G1>::COMPRESSED_BYTES as u64
    }

    /// The header and the records.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The header, and then each record.
    pub(crate) fn entries(&self) -> impl Iterator<Item = &[u8]> {
        let (header, records) = self.bytes.split_at(Header::BYTES);
        [header].into_iter().chain(records.chunks(Self::RECORD_BYTES))
    }
}
