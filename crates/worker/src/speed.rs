//! A first guess at this machine's speed, by which a leader judges whether a queue fits before any batch has been timed.

use cpu_time::ThreadTime;
use tutti_kernels::Bases;
use tutti_prover::{Bn254, Curve};

/// So few that a thousand workers can start on one host: the whole test takes 10 to 100 ms.
const POINTS: usize = 1 << 12;
/// What a point costs in an MSM of 2^18, against one of [`POINTS`]. We measured 0.44 with IFMA, and about 0.7
/// with AVX2 or no vectors.
const COST_AT_FULL_SIZE: f64 = 0.55;

/// The nanoseconds that one core takes for each point of a BN254 MSM of 2^18 points.
///
/// It counts this thread's processor time, which a crowded host does not stretch. So the caller must be the only thread
/// of its rayon pool.
pub(crate) fn point_ns() -> u32 {
    (small_msm_point_ns::<Bn254>() * COST_AT_FULL_SIZE) as u32
}

fn small_msm_point_ns<C: Curve>() -> f64 {
    let factor = C::Scalar::from(rand::random::<u128>());
    let scalars = Vec::from_iter(std::iter::successors(Some(factor), |&power| Some(power * factor)).take(POINTS));
    let bases = Bases::<C::G1>::multiples_of_generator(&scalars);
    // The first MSM takes its memory from the system, so the second is timed.
    let _ = std::hint::black_box(bases.msm(&scalars));
    let started = ThreadTime::now();
    let _ = std::hint::black_box(bases.msm(&scalars));
    started.elapsed().as_nanos() as f64 / POINTS as f64
}
