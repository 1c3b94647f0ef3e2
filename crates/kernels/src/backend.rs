//! The run-time choice of a backend, and the curves and fields that every backend serves.

use std::cell::Cell;
use std::sync::LazyLock;
use std::{env, fmt};

use crate::element::FourWords;
use crate::element::stored::Stored;
#[cfg(target_arch = "x86_64")]
use crate::fma::{Fma, vector::avx2::Avx2, vector::avx512::Avx512};
#[cfg(target_arch = "aarch64")]
use crate::fma::{Fma, vector::neon::Neon};
#[cfg(target_arch = "x86_64")]
use crate::ifma::Ifma;
use crate::interface::Kernels;
use crate::interface::form::Form;
use crate::portable::Portable;

/// The environment variable that forces a backend by its [name](Backend::name).
const VARIABLE: &str = "TUTTI_KERNELS";

/// A set of kernels. All give the same answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backend {
    /// Arkworks' arithmetic, on any processor.
    Portable,
    /// Two lanes of doubles, on 64-bit Arm.
    Neon,
    /// Four lanes of doubles, with AVX2 and FMA.
    Avx2,
    /// Eight lanes of doubles, with AVX-512F.
    Avx512,
    /// Eight lanes of integers, with AVX-512 IFMA.
    Ifma,
}

/// Why `TUTTI_KERNELS` cannot be followed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackendError {
    /// No backend has this name.
    #[error("{VARIABLE}={0} names no kernels; unset it, or set it to one of {names}", names = names(&Backend::ALL))]
    Unknown(String),
    /// The processor lacks instructions that this backend needs.
    #[error(
        "{VARIABLE}={0} needs instructions that this processor lacks; unset it, or set it to one of {names}",
        names = names(Backend::available())
    )]
    Unsupported(Backend),
}

thread_local! {
    static FORCED: Cell<Option<Backend>> = const { Cell::new(None) };
}

impl Backend {
    /// Every backend, the most preferred last. NEON has never been timed, so it is used only when it is named.
    pub const ALL: [Self; 5] = [Self::Neon, Self::Portable, Self::Avx2, Self::Avx512, Self::Ifma];

    /// The backend that kernels called from this thread use: that of [`Backend::run`] inside it, and otherwise
    /// [`Backend::configured`]. It is never one that the processor lacks.
    ///
    /// # Panics
    /// If [`Backend::configured`] is an error. A program should call that first, and report it.
    pub fn current() -> Self {
        FORCED.get().unwrap_or_else(|| Self::configured().unwrap_or_else(|error| panic!("{error}")))
    }

    /// The backend that `TUTTI_KERNELS` names, or the processor's most preferred if that is unset or empty.
    pub fn configured() -> Result<Self, BackendError> {
        static CONFIGURED: LazyLock<Result<Backend, BackendError>> = LazyLock::new(|| {
            Backend::named(&env::var_os(VARIABLE).unwrap_or_default().to_string_lossy(), Backend::available())
        });
        CONFIGURED.clone()
    }

    /// The backends that this processor can run, the most preferred last.
    pub fn available() -> &'static [Self] {
        static AVAILABLE: LazyLock<Vec<Backend>> = LazyLock::new(|| {
            let runs_here = |backend: &Backend| ark_bn254::g1::Config::kernels(*backend).is_some();
            Backend::ALL.into_iter().filter(runs_here).collect()
        });
        &AVAILABLE
    }

    /// What `TUTTI_KERNELS` calls this backend.
    pub fn name(self) -> &'static str {
        match self {
            Self::Portable => "portable",
            Self::Neon => "neon",
            Self::Avx2 => "avx2",
            Self::Avx512 => "avx512",
            Self::Ifma => "ifma",
        }
    }

    /// Runs `work` on a new [pool](Backend::pool).
    pub fn run<T: Send>(self, threads: usize, work: impl FnOnce() -> T + Send) -> T {
        self.pool(threads).install(work)
    }

    /// A pool of `threads` threads that all use this backend.
    ///
    /// # Panics
    /// If the backend is not [available](Backend::available).
    pub fn pool(self, threads: usize) -> rayon::ThreadPool {
        assert!(Self::available().contains(&self), "this processor cannot run the {self} kernels");
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).start_handler(move |_| FORCED.set(Some(self)));
        pool.build().expect("threads can be started")
    }

    fn named(name: &str, available: &[Self]) -> Result<Self, BackendError> {
        if name.is_empty() {
            return Ok(*available.last().expect("the portable backend runs everywhere"));
        }
        match Self::ALL.into_iter().find(|backend| backend.name() == name) {
            Some(backend) if available.contains(&backend) => Ok(backend),
            Some(backend) => Err(BackendError::Unsupported(backend)),
            None => Err(BackendError::Unknown(name.to_owned())),
        }
    }
}

impl fmt::Display for Backend {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

fn names(backends: &[Backend]) -> String {
    Vec::from_iter(backends.iter().map(|backend| backend.name())).join(", ")
}

/// The kernels of the [current](Backend::current) backend.
pub(crate) fn kernels<G: Group>() -> &'static dyn Kernels<G> {
    G::kernels(Backend::current()).expect("the current backend is one that the processor has")
}

/// The group G1 of a supported curve. Other crates cannot implement it.
pub trait Group: Stored<ScalarField: Scalar<Group = Self>> + HasKernels {}

/// The scalar field of a supported curve. Other crates cannot implement it.
pub trait Scalar: FourWords {
    /// The group whose scalars these are.
    type Group: Group<ScalarField = Self>;
}

/// A curve for which the backends are compiled: once, in this crate, and not again in each crate that uses them.
pub trait HasKernels: Stored {
    /// A backend's kernels, if the processor has their instructions.
    fn kernels(backend: Backend) -> Option<&'static dyn Kernels<Self>>;

    /// The form in which a backend adds this curve's points faster than in the stored one, if it has any.
    fn own_form(_backend: Backend) -> Option<&'static dyn Form<Self>> {
        None
    }
}

macro_rules! supported_curve {
    ($curve:ident $(, $own_form:item)?) => {
        impl Group for $curve::g1::Config {}

        impl Scalar for $curve::Fr {
            type Group = $curve::g1::Config;
        }

        impl HasKernels for $curve::g1::Config {
            fn kernels(backend: Backend) -> Option<&'static dyn Kernels<Self>> {
                match backend {
                    Backend::Portable => Some(&Portable),
                    #[cfg(target_arch = "x86_64")]
                    Backend::Avx2 => Some(Fma::<Avx2>::detect()?),
                    #[cfg(target_arch = "x86_64")]
                    Backend::Avx512 => Some(Fma::<Avx512>::detect()?),
                    #[cfg(target_arch = "x86_64")]
                    Backend::Ifma => Some(Ifma::detect()?),
                    #[cfg(not(target_arch = "x86_64"))]
                    Backend::Avx2 | Backend::Avx512 | Backend::Ifma => None,
                    #[cfg(target_arch = "aarch64")]
                    Backend::Neon => Some(Fma::<Neon>::detect()?),
                    #[cfg(not(target_arch = "aarch64"))]
                    Backend::Neon => None,
                }
            }

            $($own_form)?
        }
    };
}
supported_curve!(ark_bn254);
supported_curve!(
    ark_bls12_381,
    // Pairs would serve NEON too, but it has never been timed: journal/pairs.md.
    #[cfg(target_arch = "x86_64")]
    fn own_form(backend: Backend) -> Option<&'static dyn Form<Self>> {
        match backend {
            Backend::Avx2 => Some(Fma::<Avx2>::detect()?),
            Backend::Avx512 => Some(Fma::<Avx512>::detect()?),
            Backend::Portable | Backend::Neon | Backend::Ifma => None,
        }
    }
);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_picks_its_backend_and_no_name_the_fastest() {
        for backend in Backend::ALL {
            assert_eq!(Backend::named(backend.name(), &Backend::ALL), Ok(backend));
        }
        assert_eq!(Backend::named("", &[Backend::Portable, Backend::Ifma]), Ok(Backend::Ifma));
    }

    #[test]
    fn an_unknown_name_and_missing_instructions_are_errors() {
        assert_eq!(Backend::named("IFMA", &Backend::ALL), Err(BackendError::Unknown("IFMA".to_owned())));
        assert_eq!(Backend::named("ifma", &[Backend::Portable]), Err(BackendError::Unsupported(Backend::Ifma)));
    }
}
