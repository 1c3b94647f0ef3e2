//! The two fields that payments run over, each with its Edwards curve and its Poseidon.

pub(crate) mod curve;

use std::sync::LazyLock;

use ark_ec::CurveConfig;
use ark_ec::scalar_mul::BatchMulPreprocessing;
use ark_ec::twisted_edwards::{Affine, MontCurveConfig, Projective, TECurveConfig};
use ark_ff::MontFp;
use tutti_kernels::Scalar;

use self::curve::Curve;
use crate::DEPTH;
use crate::poseidon::Poseidon;

/// The scalar field of BN254 or of BLS12-381.
pub trait PaymentField: Scalar {
    /// The curve of keys and signatures. Its cofactor is 8, and its addition law is complete.
    type Curve: TECurveConfig<BaseField = Self>;
    /// The pairing curve's name, as flags and files spell it.
    const NAME: &str;

    #[doc(hidden)]
    fn constants() -> &'static Constants<Self>;
}

/// Coordinates `x` and `y`, which may be off the curve.
pub type Point<F> = [F; 2];

/// A multiplier of curve points.
pub(crate) type Exponent<F> = <<F as PaymentField>::Curve as CurveConfig>::ScalarField;

impl PaymentField for ark_bn254::Fr {
    type Curve = BabyJubjub;
    const NAME: &str = "bn254";

    fn constants() -> &'static Constants<Self> {
        // circomlib's rounds.
        static CONSTANTS: LazyLock<Constants<ark_bn254::Fr>> = LazyLock::new(|| Constants::new(57, 60));
        &CONSTANTS
    }
}

impl PaymentField for ark_bls12_381::Fr {
    type Curve = ark_ed_on_bls12_381::JubjubConfig;
    const NAME: &str = "bls12-381";

    fn constants() -> &'static Constants<Self> {
        // The rounds that the Poseidon authors' generate_params_poseidon.sage picks for 128 bits.
        static CONSTANTS: LazyLock<Constants<ark_bls12_381::Fr>> = LazyLock::new(|| Constants::new(56, 57));
        &CONSTANTS
    }
}

/// What is worked out once for a field.
pub struct Constants<F: PaymentField> {
    pub(crate) poseidon2: Poseidon<F, 3>,
    pub(crate) poseidon5: Poseidon<F, 6>,
    /// The root of an empty tree of each height.
    pub(crate) empty: [F; DEPTH + 1],
    /// Multiples of the curve's base point.
    pub(crate) base: BatchMulPreprocessing<Projective<F::Curve>>,
    /// The curve, for vector lanes.
    pub(crate) curve: Curve<F>,
}

impl<F: PaymentField> Constants<F> {
    fn new(partial_rounds_of_2: usize, partial_rounds_of_5: usize) -> Self {
        let poseidon2 = Poseidon::new(partial_rounds_of_2);
        let mut empty = [F::ZERO; DEPTH + 1];
        for height in 0..DEPTH {
            empty[height + 1] = poseidon2.hash(&[empty[height]; 2]);
        }
        let table = || BatchMulPreprocessing::new(<F::Curve as TECurveConfig>::GENERATOR.into(), 1 << 12);
        let (base, curve) = on_threads_of_its_own(1, || (table(), Curve::new()));
        Constants { poseidon2, poseidon5: Poseidon::new(partial_rounds_of_5), empty, base, curve }
    }
}

/// Works out a static value whose making may use rayon. A thread that waits for the shared pool runs that pool's other
/// tasks, and one that wanted the same value would then wait for itself.
pub(crate) fn on_threads_of_its_own<T: Send>(threads: usize, make: impl FnOnce() -> T + Send) -> T {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().expect("threads can be started");
    std::thread::scope(|scope| scope.spawn(|| pool.install(make)).join()).expect("making a constant does not panic")
}

/// Poseidon of two inputs: the hash of keys, leaves, nodes and payments.
pub(crate) fn hash<F: PaymentField>(left: F, right: F) -> F {
    F::constants().poseidon2.hash(&[left, right])
}

/// 2^256. In memory, each element is a number that is this many times its value.
pub(crate) fn radix<F: PaymentField>() -> F {
    F::from(2).pow([256])
}

/// `number` over the [`radix`], which takes no arithmetic. A formula can then make up for that in vector lanes.
pub(crate) fn over_radix<F: PaymentField>(number: u64) -> F {
    F::from_montgomery_words([number, 0, 0, 0]).expect("one word is below the modulus")
}

/// Baby Jubjub as ERC-2494 and circomlib give it, with their base point `B8`. arkworks' own has other coordinates.
pub struct BabyJubjub;

impl CurveConfig for BabyJubjub {
    type BaseField = ark_bn254::Fr;
    type ScalarField = ark_ed_on_bn254::Fr;
    const COFACTOR: &[u64] = &[8];
    const COFACTOR_INV: Self::ScalarField = ark_ed_on_bn254::EdwardsConfig::COFACTOR_INV;
}

impl TECurveConfig for BabyJubjub {
    type MontCurveConfig = Self;
    const COEFF_A: Self::BaseField = MontFp!("168700");
    const COEFF_D: Self::BaseField = MontFp!("168696");
    const GENERATOR: Affine<Self> = Affine::new_unchecked(
        MontFp!("5299619240641551281634865583518297030282874472190772894086521144482721001553"),
        MontFp!("16950150798460657717958625567821834550301663161624707787222815936182638968203"),
    );
}

impl MontCurveConfig for BabyJubjub {
    type TECurveConfig = Self;
    const COEFF_A: Self::BaseField = MontFp!("168698");
    const COEFF_B: Self::BaseField = MontFp!("1");
}
