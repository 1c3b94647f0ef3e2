//! Tutti's MSM against blst's, on BLS12-381: the same points and random scalars, on one core, in turns, with every sum checked.
//!
//!     cargo run --release --manifest-path bench/blst/Cargo.toml -- 16 18
//!
//! The arguments are sizes, as log2 of the points. Both libraries get their points in their own form beforehand.
//! Times are of the CPU, so other programs disturb them less.

use std::time::Duration;

use ark_bls12_381::{Fq, Fr, G1Affine, G1Projective, g1};
use ark_ec::PrimeGroup;
use ark_ff::{BigInt, BigInteger, PrimeField, UniformRand};
use blst::{MultiPoint, blst_fp, blst_p1, blst_p1_affine};
use rustix::time::{ClockId, clock_gettime};
use tutti_kernels::{Backend, Bases, PreparedBases, Shifting, dot};

const REPEATS: usize = 5;

struct Rival<'a> {
    name: String,
    msm: Box<dyn Fn() -> G1Projective + 'a>,
    times: Vec<Duration>,
}

impl<'a> Rival<'a> {
    fn new(name: String, msm: impl Fn() -> G1Projective + 'a) -> Self {
        Self { name, msm: Box::new(msm), times: Vec::new() }
    }
}

fn main() {
    let sizes: Vec<u32> = std::env::args().skip(1).map(|size| size.parse().expect("log2 of the points")).collect();
    for len_log2 in if sizes.is_empty() { vec![16, 18] } else { sizes } {
        println!("2^{len_log2} points, in ms of CPU: median (best to worst)");
        compare(1 << len_log2);
    }
}

fn compare(len: usize) {
    let random = || Vec::from_iter((0..len).map(|_| Fr::rand(&mut rand::thread_rng())));
    let (logarithms, scalars) = (&random(), &random());
    let expected = G1Projective::generator() * dot(logarithms, scalars);
    let bases = &Bases::<g1::Config>::multiples_of_generator(logarithms);
    let points = Vec::from_iter((0..len).map(|index| to_blst(bases.point(index))));
    let bytes = Vec::from_iter(scalars.iter().flat_map(|scalar| scalar.into_bigint().to_bytes_le()));

    let mut rivals = vec![Rival::new("blst".into(), || from_blst(points.mult(&bytes, Fr::MODULUS_BIT_SIZE as usize)))];
    for backend in Backend::available() {
        // Each backend has its own form for the points.
        let (bases, shifted) = backend.run(1, || {
            let bases = PreparedBases::from(Bases::<g1::Config>::multiples_of_generator(logarithms));
            let shifted = Shifting::new(len, usize::MAX).advance(&bases, len).ok().expect("all points were shifted");
            (bases, shifted)
        });
        rivals.push(Rival::new(format!("Tutti, {backend}"), move || backend.run(1, || bases.msm(scalars))));
        rivals
            .push(Rival::new(format!("Tutti, {backend}, all copies"), move || backend.run(1, || shifted.msm(scalars))));
    }
    for _ in 0..REPEATS {
        for Rival { name, msm, times } in &mut rivals {
            let start = cpu_time();
            let sum = msm();
            times.push(cpu_time() - start);
            assert_eq!(sum, expected, "{name} gave a wrong sum");
        }
    }
    for Rival { name, mut times, .. } in rivals {
        times.sort();
        let [best, median, worst] = [0, REPEATS / 2, REPEATS - 1].map(|index| times[index].as_millis());
        println!("  {name:28} {median:6} ({best} to {worst})");
    }
}

/// Both libraries keep a coordinate as six words in the same Montgomery form.
fn to_blst(point: G1Affine) -> blst_p1_affine {
    blst_p1_affine { x: blst_fp { l: point.x.0.0 }, y: blst_fp { l: point.y.0.0 } }
}

fn from_blst(point: blst_p1) -> G1Projective {
    let [x, y, z] = [point.x, point.y, point.z].map(|coordinate| Fq::new_unchecked(BigInt(coordinate.l)));
    G1Projective::new(x, y, z)
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
