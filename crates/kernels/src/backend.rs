//! The run-time choice between the vector kernels and the portable ones.

use std::cell::Cell;
use std::sync::LazyLock;
use std::{env, fmt};

/// A set of kernels. All give the same answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backend {
    /// Arkworks' arithmetic, on any processor.
    Portable,
    /// Eight lanes of AVX-512 IFMA.
    Ifma,
}

static DEFAULT: LazyLock<Backend> = LazyLock::new(|| match env::var("TUTTI_KERNELS").as_deref() {
    Ok("portable") => Backend::Portable,
    _ if has_ifma() => Backend::Ifma,
    _ => Backend::Portable,
});

thread_local! {
    static FORCED: Cell<Option<Backend>> = const { Cell::new(None) };
}

impl Backend {
    /// The backend that kernels called from this thread use. It is never one that the processor lacks.
    ///
    /// It is the fastest one, unless `TUTTI_KERNELS=portable` is set or the call is inside [`Backend::run`].
    pub fn current() -> Self {
        FORCED.get().unwrap_or_else(|| *DEFAULT)
    }

    /// The backends that this processor can run, slowest first.
    pub fn available() -> &'static [Self] {
        if has_ifma() { &[Self::Portable, Self::Ifma] } else { &[Self::Portable] }
    }

    /// Runs `work` on a new pool of `threads` threads that all use this backend. For tests and benchmarks.
    ///
    /// # Panics
    /// If the backend is not [available](Backend::available).
    pub fn run<T: Send>(self, threads: usize, work: impl FnOnce() -> T + Send) -> T {
        assert!(Self::available().contains(&self), "this processor cannot run the {self} kernels");
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).start_handler(move |_| FORCED.set(Some(self)));
        pool.build().expect("threads can be started").install(work)
    }
}

impl fmt::Display for Backend {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Portable => "portable",
            Self::Ifma => "ifma",
        })
    }
}

/// Whether the processor has every feature that the vector kernels are compiled for.
#[cfg(target_arch = "x86_64")]
fn has_ifma() -> bool {
    crate::ifma::vector::available()
}

#[cfg(not(target_arch = "x86_64"))]
fn has_ifma() -> bool {
    false
}
