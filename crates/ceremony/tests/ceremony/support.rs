//! Ceremonies in temporary folders.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tempfile::TempDir;
use tutti_ceremony::{Ceremony, Curve, Error, Header, Runner, Secrets, Store};
use tutti_circuit::{Circuit, Recipe};
use tutti_kernels::Secret;

pub const RUNNER: Runner = Runner { threads: NonZeroUsize::new(3).unwrap(), part: None, progress: &() };

pub struct Folder(TempDir);

impl Folder {
    pub fn new() -> Self {
        Folder(tempfile::tempdir().unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn location(&self) -> &str {
        self.path().to_str().unwrap()
    }

    pub fn store(&self) -> Store {
        Store::open(self.location()).unwrap()
    }

    /// Every file in here, by its path from here.
    pub fn files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let mut files = BTreeMap::new();
        let mut folders = vec![self.path().to_owned()];
        while let Some(folder) = folders.pop() {
            for path in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
                match std::fs::read(&path) {
                    Ok(bytes) => _ = files.insert(path.strip_prefix(self.path()).unwrap().to_owned(), bytes),
                    Err(_) => folders.push(path),
                }
            }
        }
        files
    }

    pub fn write(&self, name: impl AsRef<Path>, bytes: &[u8]) {
        let path = self.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, bytes).unwrap();
    }

    pub fn open<C: Curve>(&self) -> Result<Ceremony<C>, Error> {
        Ceremony::open(self.store())
    }

    pub fn check<C: Curve>(&self) -> Result<(), Error> {
        self.open::<C>()?.check(&Folder::new().store(), &RUNNER)
    }

    pub fn accept<C: Curve>(&self, upload: &Folder) -> Result<(), Error> {
        self.open::<C>()?.accept(&upload.open()?, &Folder::new().store(), &RUNNER)
    }

    /// Contributes to the ceremony in here, or builds on it in `upload`.
    pub fn contribute<C: Curve>(&self, name: &str, secrets: Secrets<C>, upload: Option<&Folder>) -> Result<(), Error> {
        let work = Folder::new();
        let upload = upload.map(Folder::store);
        let (ceremony, name) = (self.open()?, name.parse().unwrap());
        let result = ceremony.contribute(name, || secrets, upload, &work.store(), &RUNNER);
        let result = result.map(|_| ceremony.discard_work(name, &work.store()));
        assert!(work.files().is_empty());
        result
    }
}

/// A ceremony that nobody has contributed to, given the logarithms of T, M and N.
pub fn started<C: Curve>([rows_log2, slices_log2, area_log2]: [u32; 3]) -> Folder {
    let folder = Folder::new();
    let header = Header::new("A model".parse().unwrap(), rows_log2, slices_log2, area_log2).unwrap();
    Ceremony::<C>::create(folder.store(), header).unwrap();
    folder
}

pub fn known<C: Curve>([s_x, s_y, nonce_x, nonce_y]: [C::Scalar; 4]) -> Secrets<C> {
    Secrets { factors: [s_x, s_y].map(Secret::known), nonces: [nonce_x, nonce_y].map(Secret::known) }
}

/// A catalog with just the circuits of these tests.
pub struct Only<F>(pub Arc<dyn Circuit<F>>);

impl<F: 'static> Only<F> {
    fn on<G: 'static>(&self) -> anyhow::Result<Arc<dyn Circuit<G>>> {
        Ok((self as &dyn std::any::Any).downcast_ref::<Only<G>>().expect("the circuit's own curve").0.clone())
    }
}

impl<F: 'static> tutti_keys::Catalog for Only<F> {
    fn bn254(&self, _: &Recipe) -> anyhow::Result<Arc<dyn Circuit<ark_bn254::Fr>>> {
        self.on()
    }

    fn bls12_381(&self, _: &Recipe) -> anyhow::Result<Arc<dyn Circuit<ark_bls12_381::Fr>>> {
        self.on()
    }
}

/// Makes a circuit's keys in `keys`.
pub fn make_keys<C: Curve>(
    ceremony: &Folder,
    keys: &Folder,
    circuit: &Arc<dyn Circuit<C::Scalar>>,
    runner: &Runner,
) -> Result<Option<tutti_keys::Manifest>, Error> {
    ceremony.open::<C>()?.make_keys(keys.location(), &Recipe::new("test", &()), &Only(circuit.clone()), runner)
}
