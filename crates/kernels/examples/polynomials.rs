//! Times the polynomial kernels on BN254, and says how far each is from the floor that its multiplications set.
//!
//!     cargo run --release -p tutti-kernels --example polynomials -- [ROWS_LOG2] [THREADS] [portable]
//!
//! Each kernel's answer is checked. A time is the median of its runs.

mod floor;

use std::env;
use std::time::{Duration, Instant};

use ark_bn254::Fr;
use ark_ff::{Field, UniformRand};
use tutti_kernels::{
    Backend, Column, Domain, Expr, Formula, batch_invert, divide_by_linear, dot, evaluate_at, running_product,
};

const TIME_PER_KERNEL: Duration = Duration::from_millis(700);

fn main() {
    let number = |index, default| env::args().nth(index).map_or(default, |text| text.parse().expect("a number"));
    let (rows_log2, threads) = (number(1, 21), number(2, 1));
    let fastest = Backend::available()[Backend::available().len() - 1];
    let backend = if env::args().any(|word| word == "portable") { Backend::Portable } else { fastest };
    let ifma_ns = (backend == Backend::Ifma).then(floor::ifma_ns);
    println!("2^{rows_log2} rows, {threads} threads, {backend} kernels, {:.3} ns an IFMA", ifma_ns.unwrap_or(f64::NAN));
    println!("{:<22}{:>10}{:>10}{:>10}{:>8}", "kernel", "ms", "best ms", "floor ms", "ratio");
    let ms_per_ifma = ifma_ns.unwrap_or(f64::NAN) * f64::from(1 << rows_log2) / 8e6 / f64::from(threads);
    backend.run(threads as usize, || {
        let rng = &mut ark_std::test_rng();
        let columns = [(); 10].map(|()| Formula::new(1 << rows_log2).geometric(Fr::rand(rng), Fr::rand(rng)).collect());
        let bench = Bench { ms_per_ifma, point: Fr::rand(rng) };
        bench.transforms(&columns[0]);
        bench.formulas(&columns);
        bench.scans(&columns[0]);
    });
}

struct Bench {
    /// What one IFMA for each eight rows takes.
    ms_per_ifma: f64,
    point: Fr,
}

impl Bench {
    fn transforms(&self, input: &[Fr]) {
        let (domain, shift) = (Domain::new(input.len().ilog2()), self.point);
        // Half a butterfly for each layer, of which four have only ones for twiddles; then the twist, and the coset.
        let ifma = 30 * (input.len().ilog2().max(4) - 4) + 160;
        let values = self.time("evaluate", ifma, || domain.evaluate(input));
        assert!(*self.time("interpolate", ifma, || domain.interpolate(&values)) == *input);
        let values = self.time("evaluate on a coset", ifma + 60, || domain.evaluate_coset(input, shift));
        assert!(*self.time("interpolate a coset", ifma + 60, || domain.interpolate_coset(&values, shift)) == *input);
        assert_eq!(values[1], self.time("evaluate at a point", 160, || evaluate_at(input, shift * domain.generator())));
    }

    fn formulas(&self, columns: &[Column<Fr>; 10]) {
        let rows = Formula::new(columns[0].len());
        let inputs = columns.each_ref().map(|column| rows.column(column));
        let products = self.time("a * b", 100, || (inputs[0] * inputs[1]).collect());
        assert_eq!(self.time("dot product", 100, || dot(&columns[0], &columns[1])), products.iter().sum());
        let gates = self.time("a gate of 10 columns", 970, || gate(inputs).collect());
        assert!(
            (0..gates.len()).step_by(61).all(|row| gates[row] == gate(columns.each_ref().map(|column| column[row])))
        );
        let chain = |x: Expr<Fr>| (0..10).fold(x, |x, _| x.pow5()).collect();
        let powers = self.time("30 products in cache", 2600, || chain(inputs[0]));
        assert_eq!(powers[1], columns[0][1].pow([5u64.pow(10)]));
    }

    fn scans(&self, input: &[Fr]) {
        let [mut cells, mut once] = [(); 2].map(|()| Column::from_slice(input));
        self.time("batch inversion", 280, || batch_invert(&mut cells));
        batch_invert(&mut once);
        assert_eq!(dot(&once, input), Fr::from(input.len() as u64));
        self.time("running product", 200, || running_product(&mut cells));
        assert_eq!(running_product(&mut once).inverse(), Some(input.iter().product()));
        self.time("division by X - a", 120, || divide_by_linear(&mut cells, self.point));
        assert_eq!(evaluate_at(&once, self.point), divide_by_linear(&mut once, self.point));
    }

    /// `ifma` is the number of multiplications that the algorithm needs for eight rows.
    fn time<T>(&self, name: &str, ifma: u32, mut kernel: impl FnMut() -> T) -> T {
        let (mut result, mut times, begun) = (kernel(), Vec::new(), Instant::now());
        while times.len() < 5 || begun.elapsed() < TIME_PER_KERNEL {
            drop(result);
            let start = Instant::now();
            result = kernel();
            times.push(start.elapsed().as_secs_f64() * 1e3);
        }
        times.sort_by(f64::total_cmp);
        let (median, floor) = (times[times.len() / 2], f64::from(ifma) * self.ms_per_ifma);
        println!("{name:<22}{median:>10.3}{:>10.3}{floor:>10.3}{:>8.2}", times[0], median / floor);
        result
    }
}

fn gate<T: Copy + std::ops::Add<Output = T> + std::ops::Mul<Output = T>>(columns: [T; 10]) -> T {
    let [a, b, c, qa, qb, qc, qm, qa5, qb5, qk] = columns;
    let (a2, b2) = (a * a, b * b);
    (qa + qm * b + qa5 * (a2 * a2)) * a + (qb + qb5 * (b2 * b2)) * b + qc * c + qk
}
