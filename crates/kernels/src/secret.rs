//! A scalar that must not leak, and the little that can be done with it.

use ark_ec::short_weierstrass::{Affine, SWCurveConfig};
use ark_ff::{AdditiveGroup, Field};
use rand::TryRngCore;
use rand::rngs::OsRng;
use zeroize::Zeroizing;

use crate::Scalar;
use crate::element::branchless::Branchless;

/// More than any function that handles a secret puts on the stack.
const STACK_BYTES_MAX: usize = 256 << 10;

/// A scalar that cannot be printed or saved, and is wiped when it is dropped.
///
/// It stays in one place on the heap, so that moving it leaves no copies. Each method takes the same steps and touches
/// the same memory whatever the scalar is, and wipes the stack that it used.
pub struct Secret<F: Scalar>(Box<Zeroizing<F>>);

impl<F: Scalar> Secret<F> {
    /// A uniform scalar from the operating system.
    ///
    /// # Panics
    /// If the system has no randomness to give.
    pub fn random() -> Self {
        Self::made(|| {
            let mut words = [[0; 4]; 2];
            OsRng.try_fill_bytes(bytemuck::cast_slice_mut(&mut words)).expect("the system gives random bytes");
            F::from_wide(words)
        })
    }

    /// A scalar that is no secret at all, for tests that must give known bytes.
    pub fn known(scalar: F) -> Self {
        Self::made(|| scalar)
    }

    /// This secret to a public power.
    pub fn pow(&self, exponent: usize) -> Self {
        Self::made(|| power(*self.scalar(), exponent))
    }

    /// `self + factor·other`, which is a Schnorr proof's response if this is its nonce. That uses the nonce up.
    pub fn reveal_plus(self, factor: F, other: &Self) -> F {
        leaving_no_trace(|| self.scalar().plus(factor.times(*other.scalar())))
    }

    /// One point times this secret, in either group. The point must be in its subgroup.
    pub fn times_point<G>(&self, point: Affine<G>) -> Affine<G>
    where
        G: SWCurveConfig<ScalarField = F, BaseField: Branchless, ZeroFlag = ()>,
    {
        leaving_no_trace(|| {
            let words = self.scalar().integer();
            let mut sum = [G::BaseField::ZERO, G::BaseField::ONE, G::BaseField::ZERO];
            for bit in (0..256).rev() {
                sum = add::<G>(sum, sum);
                let with_point = add::<G>(sum, [point.x, point.y, G::BaseField::ONE]);
                for (coordinate, other) in sum.iter_mut().zip(with_point) {
                    *coordinate = coordinate.or_if(words[bit / 64] >> (bit % 64) & 1 == 1, other);
                }
            }
            // At infinity z is zero, which gives (0, 0). That is how a curve with no `ZeroFlag` writes infinity.
            let [x, y, z] = sum;
            let inverse = z.inverted();
            Affine::new_unchecked(x.times(inverse), y.times(inverse))
        })
    }

    /// Read it only inside [`leaving_no_trace`].
    pub(crate) fn scalar(&self) -> &F {
        &self.0
    }

    fn made(make: impl FnOnce() -> F) -> Self {
        leaving_no_trace(|| Secret(Box::new(Zeroizing::new(make()))))
    }
}

/// Runs `work`, and then wipes the stack that it used.
pub(crate) fn leaving_no_trace<T>(work: impl FnOnce() -> T) -> T {
    #[inline(never)]
    fn in_own_frame<T>(work: impl FnOnce() -> T) -> T {
        work()
    }
    let result = in_own_frame(work);
    zeroize::zeroize_stack::<STACK_BYTES_MAX>();
    result
}

/// A secret base to a public exponent.
pub(crate) fn power<F: Scalar>(base: F, exponent: usize) -> F {
    (0..usize::BITS - exponent.leading_zeros()).rev().fold(F::ONE, |power, bit| {
        let square = power.times(power);
        if exponent >> bit & 1 == 1 { square.times(base) } else { square }
    })
}

/// The complete addition law of Renes, Costello and Batina (ePrint 2015/1060) on `y² = x³ + b`, in projective
/// coordinates. It has no special cases, not even doubling or infinity.
fn add<G: SWCurveConfig<BaseField: Branchless>>(
    [x1, y1, z1]: [G::BaseField; 3],
    [x2, y2, z2]: [G::BaseField; 3],
) -> [G::BaseField; 3] {
    let triple = |value: G::BaseField| value.plus(value).plus(value);
    let b3 = triple(G::COEFF_B);
    let xy = x1.times(y2).plus(x2.times(y1));
    let yz = y1.times(z2).plus(y2.times(z1));
    let xz = b3.times(x1.times(z2).plus(x2.times(z1)));
    let xx = triple(x1.times(x2));
    let yy = y1.times(y2);
    let zz = b3.times(z1.times(z2));
    [
        xy.times(yy.minus(zz)).minus(yz.times(xz)),
        yy.plus(zz).times(yy.minus(zz)).plus(xx.times(xz)),
        yz.times(yy.plus(zz)).plus(xx.times(xy)),
    ]
}
