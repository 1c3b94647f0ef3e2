//! Times the MSM and key generation, and says how far each is from the floor that its multiplications set.
//!
//!     cargo run --release -p tutti-kernels --example msm -- [POINTS_LOG2] [THREADS] [portable] [bls12-381] [skewed]
//!
//! Every run has new scalars, and every answer is checked. A time is the median of its runs.

mod floor;

use std::env;
use std::time::{Duration, Instant};

use ark_ff::{AdditiveGroup, PrimeField, UniformRand};
use ark_std::rand::rngs::StdRng;
use ark_std::rand::{Rng, SeedableRng};
use tutti_kernels::{Backend, Bases, Column, Group, dot};

const TIME_PER_KERNEL: Duration = Duration::from_millis(1500);

fn main() {
    let number = |index, default| env::args().nth(index).map_or(default, |text| text.parse().expect("a number"));
    let (points_log2, threads) = (number(1, 21), number(2, 1));
    let fastest = Backend::available()[Backend::available().len() - 1];
    let backend = if asked_for("portable") { Backend::Portable } else { fastest };
    let ifma_ns = if backend == Backend::Ifma { floor::ifma_ns() } else { f64::NAN };
    println!("2^{points_log2} points, {threads} threads, {backend} kernels, {ifma_ns:.3} ns an IFMA");
    println!("{:<22}{:>10}{:>10}{:>10}{:>10}{:>8}", "kernel", "ms", "best ms", "worst ms", "floor ms", "ratio");
    let ms_per_ifma = ifma_ns / 8e6 / threads as f64;
    backend.run(threads, || {
        if asked_for("bls12-381") {
            bench::<ark_bls12_381::g1::Config>(1 << points_log2, 1200.0 * ms_per_ifma);
        } else {
            bench::<ark_bn254::g1::Config>(1 << points_log2, 480.0 * ms_per_ifma);
        }
    });
}

fn asked_for(option: &str) -> bool {
    env::args().any(|word| word == option)
}

fn bench<G: Group>(len: usize, addition_ms: f64) {
    // The fewest additions that Pippenger's method needs: one for each digit, and one for each bucket.
    let bits = G::ScalarField::MODULUS_BIT_SIZE as f64;
    let additions = |windows: f64| windows * (len as f64 + (bits / windows - 1.0).exp2());
    let floor_ms = (10..60).map(|windows| additions(windows.into())).fold(f64::MAX, f64::min) * addition_ms;

    let rng = &mut StdRng::seed_from_u64(len as u64);
    let logarithms = Column::from_slice(&Vec::from_iter((0..len).map(|_| G::ScalarField::rand(rng))));
    let mut bases = Bases::<G>::from_points(&[]);
    report("key generation", floor_ms, || timed(|| bases = Bases::multiples_of_generator(&logarithms)).1);

    let mut scalars = Column::zeros(len);
    let mut msm = |name, floor_ms, scalar: &dyn Fn(&mut StdRng) -> G::ScalarField| {
        report(name, floor_ms, || {
            scalars.fill_with(|| scalar(rng));
            let (sum, ms) = timed(|| bases.msm(&scalars));
            assert_eq!(sum, G::GENERATOR * dot(&scalars, &logarithms));
            ms
        });
    };
    if asked_for("skewed") {
        msm("bits", f64::NAN, &|rng| rng.gen_bool(0.5).into());
        msm("32-bit values", f64::NAN, &|rng| rng.r#gen::<i32>().into());
        msm("half zeros", f64::NAN, &|rng| if rng.r#gen() { G::ScalarField::rand(rng) } else { G::ScalarField::ZERO });
        msm("one value", f64::NAN, &|_| logarithms[0]);
        msm("1000 values", f64::NAN, &|rng| logarithms[rng.gen_range(0..len.min(1000))]);
    }
    msm("MSM", floor_ms, &G::ScalarField::rand);
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (work(), start.elapsed().as_secs_f64() * 1e3)
}

fn report(name: &str, floor_ms: f64, mut run_ms: impl FnMut() -> f64) {
    run_ms();
    let (mut times, begun) = (Vec::new(), Instant::now());
    while times.len() < 3 || begun.elapsed() < TIME_PER_KERNEL {
        times.push(run_ms());
    }
    times.sort_by(f64::total_cmp);
    let (median, best, worst) = (times[times.len() / 2], times[0], times[times.len() - 1]);
    println!("{name:<22}{median:>10.2}{best:>10.2}{worst:>10.2}{floor_ms:>10.2}{:>8.2}", median / floor_ms);
}
