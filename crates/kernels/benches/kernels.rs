//! Times each kernel on both curves, with every backend that this processor has.
//!
//!     cargo bench -p tutti-kernels                                  # everything, on 2^18 rows and one thread
//!     ROWS_LOG2=21 THREADS=8 cargo bench -p tutti-kernels -- msm    # the benchmarks whose names match

use std::env;

use ark_std::rand::rngs::StdRng;
use ark_std::rand::{Rng, SeedableRng};
use divan::Bencher;
use divan::counter::ItemsCount;
use tutti_kernels::{
    Backend, Bases, Column, Domain, Formula, PreparedBases, Scalar, Secret, Shifting, batch_invert, divide_by_linear,
    running_product,
};

fn main() {
    divan::Divan::default().sample_count(9).sample_size(1).config_with_args().main();
}

/// Gives a curve a short name in the report.
trait Curve {
    type Scalar: Scalar;
}

struct Bn254;
impl Curve for Bn254 {
    type Scalar = ark_bn254::Fr;
}

struct Bls12_381;
impl Curve for Bls12_381 {
    type Scalar = ark_bls12_381::Fr;
}

/// Declares a benchmark for each curve and backend. The body prepares the inputs, and gives the closure to time.
macro_rules! benchmarks {
    ($(fn $name:ident<$F:ident>($rows:ident) $body:block)*) => {$(
        #[divan::bench(types = [Bn254, Bls12_381], args = Backend::available())]
        fn $name<C: Curve>(bencher: Bencher, backend: &Backend) {
            fn prepare<$F: Scalar>($rows: usize) -> impl FnMut() + Send $body
            let rows = 1usize << setting("ROWS_LOG2", 18);
            let pool = backend.pool(setting("THREADS", 1));
            let mut kernel = pool.install(|| prepare::<C::Scalar>(rows));
            pool.install(&mut kernel);
            bencher.counter(ItemsCount::new(rows)).bench_local(|| pool.install(&mut kernel));
        }
    )*};
}

benchmarks! {
    fn key_generation<F>(rows) {
        let scalars = random::<F>(rows, 0);
        move || drop(Bases::<F::Group>::multiples_of_generator(&scalars))
    }

    fn msm<F>(rows) {
        msm_of(random::<F>(rows, 1))
    }

    fn msm_with_copies<F>(rows) {
        let (bases, scalars) = (Bases::multiples_of_generator(&random::<F>(rows, 0)).into(), random::<F>(rows, 1));
        let shifted = Shifting::<F::Group>::new(rows, 16).advance(&bases, rows).ok().expect("every point was asked for");
        move || _ = divan::black_box(shifted.msm(&scalars))
    }

    fn msm_of_32_bit_values<F>(rows) {
        let mut rng = StdRng::seed_from_u64(1);
        msm_of(Vec::from_iter((0..rows).map(|_| F::from(rng.r#gen::<i32>()))))
    }

    fn msm_of_1000_values<F>(rows) {
        let (values, mut rng) = (random::<F>(1000, 1), StdRng::seed_from_u64(1));
        msm_of(Vec::from_iter((0..rows).map(|_| values[rng.gen_range(0..values.len())])))
    }

    // The ceremony's kernels cost far more for each point, so they get a sixty-fourth of the rows.
    fn decompress_a_64th<F>(rows) {
        let bytes = Bases::<F::Group>::multiples_of_generator(&random::<F>(rows / 64, 0)).compress();
        move || drop(Bases::<F::Group>::decompress(&bytes))
    }

    fn multiply_a_64th<F>(rows) {
        let mut points = Some(Bases::<F::Group>::multiples_of_generator(&random::<F>(rows / 64, 0)));
        let secret = Secret::random();
        move || points = points.take().map(|points| points.times_powers(rows, 1, &secret, &secret))
    }

    fn point_fft_of_a_64th<F>(rows) {
        let mut points = Some(Bases::<F::Group>::multiples_of_generator(&random::<F>(rows / 64, 0)));
        move || points = points.take().map(|points| points.inverse_fft(1))
    }

    fn shift_a_64th<F>(rows) {
        let points = Bases::<F::Group>::multiples_of_generator(&random::<F>(rows / 64, 0)).into();
        move || drop(Shifting::<F::Group>::new(rows / 64, 4).advance(&points, usize::MAX))
    }

    fn ntt<F>(rows) {
        let (domain, input) = (Domain::new(rows.ilog2()), random::<F>(rows, 0));
        move || drop(domain.evaluate(&input))
    }

    fn ntt_on_a_coset<F>(rows) {
        let (domain, input) = (Domain::new(rows.ilog2()), random::<F>(rows, 0));
        move || drop(domain.evaluate_coset(&input, F::GENERATOR))
    }

    fn formula_of_a_gate<F>(rows) {
        let columns = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9].map(|seed| random::<F>(rows, seed));
        move || {
            let formula = Formula::new(rows);
            let [a, b, c, qa, qb, qc, qm, qa5, qb5, qk] = columns.each_ref().map(|column| formula.column(column));
            let of_a = qa + qm * b + qa5 * a.square().square();
            let of_b = qb + qb5 * b.square().square();
            drop((of_a * a + of_b * b + qc * c + qk).collect());
        }
    }

    fn formula_of_30_products<F>(rows) {
        let input = random::<F>(rows, 0);
        move || {
            let formula = Formula::new(rows);
            drop((0..10).fold(formula.column(&input), |x, _| x.pow5()).collect());
        }
    }

    fn scan_for_inverses<F>(rows) {
        let mut values = Column::from_slice(&random::<F>(rows, 0));
        move || batch_invert(&mut values)
    }

    fn scan_for_products<F>(rows) {
        let mut values = Column::from_slice(&random::<F>(rows, 0));
        move || _ = running_product(&mut values)
    }

    fn scan_for_a_quotient<F>(rows) {
        let mut values = Column::from_slice(&random::<F>(rows, 0));
        move || _ = divide_by_linear(&mut values, F::GENERATOR)
    }
}

fn msm_of<F: Scalar>(scalars: Vec<F>) -> impl FnMut() + Send {
    let bases = PreparedBases::from(Bases::<F::Group>::multiples_of_generator(&random(scalars.len(), 0)));
    move || _ = divan::black_box(bases.msm(&scalars))
}

fn random<F: Scalar>(len: usize, seed: u64) -> Vec<F> {
    let mut rng = StdRng::seed_from_u64(seed);
    (0..len).map(|_| F::rand(&mut rng)).collect()
}

fn setting(name: &str, default: usize) -> usize {
    env::var(name).map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("{name} must be a number")))
}
