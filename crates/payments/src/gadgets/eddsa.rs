//! The signature's gates: `R8 = S·B8 − 8h·A`.

use ark_ff::{BigInteger, Field, PrimeField};
use tutti_circuit::{BatchValues, Builder, Gate, Step, UNUSED, Variable};

use super::Bits;
use super::curve::{self, Point};
use crate::field::Exponent;
use crate::poseidon::{Input, input};
use crate::{PaymentField, Signature};

/// What a signature's rows on the curve take from the rest of its payment.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    key: Point,
    r8: Point,
    /// `h`, the hash of `R8`, the key and the message.
    challenge: Variable,
}

impl Claim {
    /// Adds the rows that hash a message for its signature.
    pub fn hash<F: PaymentField>(builder: &mut Builder<F>, key: Point, message: Input<F>) -> Self {
        // R8 needs no check of its own: it must equal a point that is computed from points on the curve.
        let r8 = [builder.input(), builder.input()];
        let inputs = [input(r8[0]), input(r8[1]), input(key[0]), input(key[1]), message];
        let challenge = builder.labelled("challenge hash", |builder| F::constants().poseidon5.gadget(builder, &inputs));
        Claim { key, r8, challenge }
    }

    /// A claim whose values are all inputs, to be tied to those of one that is hashed in another slice.
    pub fn given<F: PaymentField>(builder: &mut Builder<F>) -> Self {
        let [key, r8] = [(); 2].map(|()| [builder.input(), builder.input()]);
        Claim { key, r8, challenge: builder.input() }
    }

    pub fn variables(&self) -> Vec<Variable> {
        let Claim { key: [key_x, key_y], r8: [r8_x, r8_y], challenge } = *self;
        vec![key_x, key_y, r8_x, r8_y, challenge]
    }

    /// Where the challenge is hashed, solving overwrites it.
    pub fn assign<F: PaymentField>(&self, values: &mut [F], signed: &Signed<F>) {
        let Signed { key: [key_x, key_y], signature: Signature { r8: [r8_x, r8_y], .. }, challenge } = *signed;
        let challenge = F::from_le_bytes_mod_order(&challenge.to_bytes_le());
        for (variable, value) in self.variables().into_iter().zip([key_x, key_y, r8_x, r8_y, challenge]) {
            values[variable as usize] = value;
        }
    }
}

/// All that a prover chooses for a signature.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Signed<F: PaymentField> {
    pub key: [F; 2],
    pub signature: Signature<F>,
    pub challenge: F::BigInt,
}

/// The variables that take a [`Signed`]'s values.
pub struct SignatureInputs {
    claim: Claim,
    s: Bits,
    challenge: Bits,
}

/// The rows of a signature alone, for a plain slice. It has no state, and shares its claim.
pub(crate) fn signature_step<F: PaymentField>() -> (Step<F>, SignatureInputs) {
    let mut builder = Builder::new();
    let claim = Claim::given(&mut builder);
    let inputs = builder.labelled("signature", |builder| SignatureInputs::verify(builder, claim));
    let (batch, shared) = (BatchValues::default(), claim.variables());
    (Step { program: builder.finish(), state_in: vec![], state_out: vec![], batch, shared }, inputs)
}

impl SignatureInputs {
    /// Adds the rows that require a claim's signature to be valid. They are all plain.
    pub(super) fn verify<F: PaymentField>(builder: &mut Builder<F>, claim: Claim) -> Self {
        // Without the comparison, many a challenge would have a second form, h + p.
        let challenge = builder.labelled("challenge bits", |builder| {
            let bits = reduced_bits::<F, F>(builder);
            let packed = builder.pack(&bits.0);
            builder.assert_equal(packed, claim.challenge);
            bits
        });
        let s = builder.labelled("S bits", reduced_bits::<F, Exponent<F>>);

        let minus_8h_key = minus_8h_times(builder, &challenge.0, claim.key);
        let s_base = builder.labelled("S times the base", |builder| curve::multiple_of_base(builder, &s.0));
        builder.labelled("equation", |builder| {
            let sum = curve::add(builder, s_base, minus_8h_key);
            sum.into_iter().zip(claim.r8).for_each(|(computed, given)| builder.assert_equal(computed, given));
        });
        SignatureInputs { claim, s, challenge }
    }

    /// Sets the inputs among one signature's values.
    pub(crate) fn assign<F: PaymentField>(&self, values: &mut [F], signed: &Signed<F>) {
        self.claim.assign(values, signed);
        self.s.assign(values, signed.signature.s.into_bigint());
        self.challenge.assign(values, signed.challenge);
    }
}

/// The bits of a number below the modulus of `M`.
fn reduced_bits<F: PaymentField, M: PrimeField>(builder: &mut Builder<F>) -> Bits {
    let bits = builder.input_bits(M::MODULUS_BIT_SIZE as usize);
    builder.assert_at_most(&bits, <M as Field>::NEG_ONE.into_bigint());
    Bits(bits)
}

/// `−8h·A`, as `(2h + 1)·(−4A) + 4A`. It also requires `A` to be on the curve, and not of small order.
fn minus_8h_times<F: PaymentField>(builder: &mut Builder<F>, h: &[Variable], key: Point) -> Point {
    builder.labelled("key on the curve", |builder| curve::assert_on_curve(builder, key));
    let (key4, q, q2) = builder.labelled("key of large order", |builder| {
        let key2 = curve::double(builder, key);
        let key4 = curve::double(builder, key2);
        let q = [builder.compute(Gate::ZERO.qa(-1), key4[0], UNUSED), key4[1]];
        let q2 = curve::double(builder, q);
        // −8A is in the subgroup, where only the identity has x = 0.
        builder.assert_differs(q2[0], 0);
        (key4, q, q2)
    });
    builder.labelled("h times the key", |builder| {
        let q3 = curve::add(builder, q, q2);
        let product = curve::odd_multiple(builder, h, q, q3);
        curve::add(builder, product, key4)
    })
}
