//! The signature's gates: `R8 = S·B8 − 8h·A`.

use ark_ff::{Field, PrimeField};
use tutti_circuit::{Builder, Gate, UNUSED, Variable};

use super::Bits;
use super::curve::{self, Point};
use crate::field::Exponent;
use crate::poseidon::{Input, input};
use crate::{PaymentField, Signature};

/// What the prover supplies for a signature.
pub(super) struct SignatureInputs {
    r8: Point,
    s: Bits,
    challenge: Bits,
}

impl SignatureInputs {
    /// Adds the rows that require a valid signature of `message` by `key`.
    pub fn verify<F: PaymentField>(builder: &mut Builder<F>, key: Point, message: Input<F>) -> Self {
        // R8 needs no check of its own: it must equal a point that is computed from points on the curve.
        let r8 = [builder.input(), builder.input()];
        let h = builder.labelled("challenge hash", |builder| {
            F::constants()
                .poseidon5
                .gadget(builder, &[input(r8[0]), input(r8[1]), input(key[0]), input(key[1]), message])
        });
        // Without the comparison, many a challenge would have a second form, h + p.
        let challenge = builder.labelled("challenge bits", |builder| {
            let bits = reduced_bits::<F, F>(builder);
            let packed = builder.pack(&bits.0);
            builder.assert_equal(packed, h);
            bits
        });
        let s = builder.labelled("S bits", reduced_bits::<F, Exponent<F>>);

        let minus_8h_key = minus_8h_times(builder, &challenge.0, key);
        let s_base = builder.labelled("S times the base", |builder| curve::multiple_of_base(builder, &s.0));
        builder.labelled("equation", |builder| {
            let sum = curve::add(builder, s_base, minus_8h_key);
            sum.into_iter().zip(r8).for_each(|(computed, given)| builder.assert_equal(computed, given));
        });
        SignatureInputs { r8, s, challenge }
    }

    pub fn assign<F: PaymentField>(&self, values: &mut [F], signature: &Signature<F>, challenge: F::BigInt) {
        self.r8.iter().zip(signature.r8).for_each(|(&variable, value)| values[variable as usize] = value);
        self.s.assign(values, signature.s.into_bigint());
        self.challenge.assign(values, challenge);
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
