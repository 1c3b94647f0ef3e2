//! What the benchmarks measure their kernels against.

/// The time of one IFMA when nothing else is in the way.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
pub fn ifma_ns() -> f64 {
    use std::arch::x86_64::*;
    use std::hint::black_box;
    use std::time::Instant;

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn once() -> f64 {
        let (mut sums, start) = (black_box([_mm512_set1_epi64(3); 16]), Instant::now());
        for _ in 0..100_000 {
            for sum in &mut sums {
                *sum = _mm512_madd52hi_epu64(*sum, *sum, *sum);
            }
        }
        black_box(sums);
        start.elapsed().as_secs_f64() * 1e9 / 1.6e6
    }
    // SAFETY: this is called only if the processor runs the vector kernels.
    (0..50).map(|_| unsafe { once() }).fold(f64::MAX, f64::min)
}

#[cfg(not(target_arch = "x86_64"))]
pub fn ifma_ns() -> f64 {
    f64::NAN
}
