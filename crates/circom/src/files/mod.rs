//! The files that circom and snarkjs write. None is ever held in memory whole, but for a step's wasm.

pub(crate) mod r1cs;
mod sort;
pub(crate) mod sym;
pub(crate) mod wtns;

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use ark_ff::PrimeField;
use tutti_circuit::Recipe;

use self::r1cs::R1cs;
use crate::SetupError;

/// The asset with a plain circuit's witness calculator, if setup was asked to keep it.
pub(crate) const WASM_ASSET: &str = "circuit.wasm";

/// Where a compiled circuit is. Only the `.r1cs` must exist, and for steps the `.wasm` and the `.sym`.
#[derive(Clone, Debug)]
pub struct Files {
    /// The constraints.
    pub r1cs: PathBuf,
    /// The signals' names, for error messages.
    pub sym: PathBuf,
    /// The witness calculator.
    pub wasm: PathBuf,
}

impl Files {
    /// `NAME.r1cs`, `NAME.sym`, and `NAME.wasm` in `NAME_js/`, where circom puts it, or else beside them.
    /// `path` is the `.r1cs`, with or without that ending, or a folder that holds only one. A path that has the ending,
    /// or that names a file, is never taken to mean another file. Nor is one that cannot be looked up.
    pub fn find(path: &Path) -> Self {
        let has_ending = |path: &Path| path.extension() == Some("r1cs".as_ref());
        let r1cs = if has_ending(path) || tutti_files::is_file(path).unwrap_or(true) {
            path.to_owned()
        } else {
            let circuits = |files: Vec<PathBuf>| Vec::from_iter(files.into_iter().filter(|file| has_ending(file)));
            match tutti_files::entries(path).map(circuits).as_deref() {
                Ok([only]) => only.clone(),
                Ok(_) => path.with_added_extension("r1cs"),
                Err(_) => path.to_owned(),
            }
        };
        let name = r1cs.file_stem().unwrap_or_default().to_string_lossy();
        // Compiling again replaces the one in `NAME_js/`, so a stray copy beside the `.r1cs` must not hide that one.
        let (compiled, beside) = (r1cs.with_file_name(format!("{name}_js/{name}.wasm")), r1cs.with_extension("wasm"));
        let wasm = if matches!([&beside, &compiled].map(tutti_files::exists), [Ok(true) | Err(_), Ok(false)]) {
            beside
        } else {
            compiled
        };
        Files { sym: r1cs.with_extension("sym"), wasm, r1cs }
    }

    /// Whether the circuit was compiled for this field.
    pub fn is_over<F: PrimeField>(&self) -> Result<bool, SetupError> {
        match R1cs::open::<F>(&self.r1cs) {
            Err(SetupError::OtherField) => Ok(false),
            opened => opened.map(|_| true),
        }
    }

    /// Whether a plain circuit's keys hold a witness calculator, and these files have another.
    pub fn has_other_wasm_than(&self, recipe: &Recipe) -> Result<bool, SetupError> {
        let Some(stored) = recipe.assets.hashes().get(WASM_ASSET) else { return Ok(false) };
        let wasm = tutti_files::found(std::fs::read(&self.wasm)).map_err(unreadable(&self.wasm))?;
        Ok(wasm.is_some_and(|wasm| blake3::hash(&wasm) != *stored))
    }

    /// The hash of the `.r1cs`, and of the `.wasm` if it is to be repeated in steps, in hex.
    pub fn digest(&self, has_steps: bool) -> Result<String, SetupError> {
        self.digest_showing(has_steps, |_, _| ())
    }

    /// [`Files::digest`], which shows `see` the very bytes that it hashes, piece by piece, with their file.
    pub fn digest_showing(&self, has_steps: bool, mut see: impl FnMut(&Path, &[u8])) -> Result<String, SetupError> {
        let (mut hasher, mut buffer) = (source_hasher(), vec![0; 1 << 20]);
        for path in [Some(&self.r1cs), has_steps.then_some(&self.wasm)].into_iter().flatten() {
            let mut file = File::open(path).map_err(unreadable(path))?;
            while let length @ 1.. = file.read(&mut buffer).map_err(unreadable(path))? {
                hasher.update(&buffer[..length]);
                see(path, &buffer[..length]);
            }
        }
        Ok(hasher.finalize().to_string())
    }
}

/// What makes [`Files::digest`].
pub(crate) fn source_hasher() -> blake3::Hasher {
    blake3::Hasher::new_derive_key("tutti/v1/circom")
}

pub(crate) fn unreadable(path: &Path) -> impl Fn(io::Error) -> SetupError {
    move |error| SetupError::Read { path: path.to_owned(), error }
}

/// Some bytes of a file.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Extent {
    pub offset: u64,
    pub bytes: u64,
}

impl Extent {
    pub fn read(self, file: &File) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.bytes as usize];
        file.read_exact_at(&mut bytes, self.offset)?;
        Ok(bytes)
    }

    pub fn end(self) -> u64 {
        self.offset.saturating_add(self.bytes)
    }
}

/// A file has far fewer sections than this.
const SECTIONS_MAX: u32 = 16;
/// A section that only describes the others is shorter than this.
const HEADER_BYTES_MAX: u64 = 1024;

/// The kind and place of each section, in the container that `.r1cs` and `.wtns` share. The last may reach past the
/// file's end. `None` if the file does not start with `magic` and `version`, or ends before its last section begins.
fn sections(file: &File, magic: &[u8; 4], version: u32) -> Option<Vec<(u32, Extent)>> {
    let start = Extent { offset: 0, bytes: 12 };
    let bytes = start.read(file).ok()?;
    let mut reader = Reader(&bytes);
    if reader.take(4)? != magic || reader.u32()? != version {
        return None;
    }
    let count = reader.u32().filter(|&count| count <= SECTIONS_MAX)?;
    let mut previous = start;
    let mut next = |_| {
        let heading = Extent { offset: previous.end(), bytes: 12 };
        let bytes = heading.read(file).ok()?;
        let mut reader = Reader(&bytes);
        let kind = reader.u32()?;
        previous = Extent { offset: heading.end(), bytes: reader.u64()? };
        Some((kind, previous))
    };
    (0..count).map(&mut next).collect()
}

/// Reads little-endian numbers.
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn take(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    fn u32(&mut self) -> Option<u32> {
        Some(u32::from_le_bytes(self.take(4)?.try_into().ok()?))
    }

    fn u64(&mut self) -> Option<u64> {
        Some(u64::from_le_bytes(self.take(8)?.try_into().ok()?))
    }

    /// A field's order, after its length.
    fn prime(&mut self) -> Option<&'a [u8]> {
        let length = self.u32()?;
        self.take(length as usize)
    }
}
