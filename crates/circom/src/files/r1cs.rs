//! circom's `.r1cs` file, read in runs of constraints that belong together.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use ark_ff::{BigInteger, PrimeField};

use super::sort::Sorter;
use super::{Extent, HEADER_BYTES_MAX, Reader, sections, unreadable};
use crate::SetupError;
use crate::run::RunBuilder;
use crate::sum::Wire;

const HEADER: u32 = 1;
const CONSTRAINTS: u32 = 2;
const WIRE_LABELS: u32 = 3;
/// Each is a count, and then that many custom gates, or uses of them.
const CUSTOM_GATES: [u32; 2] = [4, 5];
/// Without labels, nothing in a file vouches for its wires. It may have one for each of its bytes, and this many more.
const UNLABELLED_WIRES_MAX: u64 = 1 << 20;
/// Three counts of terms.
const CONSTRAINT_BYTES_MIN: u64 = 12;
const CUT_SHORT: SetupError = SetupError::R1cs("it is cut short");
const WIRE_OUT_OF_RANGE: SetupError = SetupError::R1cs("a wire is out of range");

/// The wires are 1, the outputs, the public inputs, the private inputs, and then all the others.
pub(crate) struct R1cs {
    pub wires: u32,
    pub outputs: u32,
    pub public_inputs: u32,
    pub private_inputs: u32,
    pub constraints: u32,
    element_bytes: usize,
    body: Extent,
    file: File,
    path: PathBuf,
}

/// Which constraints make each run, and where they are.
pub(crate) struct Index {
    /// Each run's constraints, in the file's order.
    pub runs: Vec<Vec<u32>>,
    /// Where each constraint starts, and last where they end.
    offsets: Vec<u64>,
}

impl R1cs {
    /// Reads the header. Every count is checked against the bytes that follow it, so memory is bounded by the file's
    /// length.
    pub fn open<F: PrimeField>(path: &Path) -> Result<Self, SetupError> {
        Self::in_file::<F>(File::open(path).map_err(unreadable(path))?, path)
    }

    /// Reads from a private copy from now on, so that compiling the circuit again changes nothing. `hasher` gets exactly
    /// the bytes of that copy.
    pub fn into_copy<F: PrimeField>(self, hasher: &mut blake3::Hasher) -> Result<Self, SetupError> {
        let mut copy = tempfile::tempfile()?;
        let mut original = &self.file;
        original.rewind().map_err(unreadable(&self.path))?;
        let mut buffer = vec![0; 1 << 20];
        while let length @ 1.. = original.read(&mut buffer).map_err(unreadable(&self.path))? {
            hasher.update(&buffer[..length]);
            copy.write_all(&buffer[..length])?;
        }
        Self::in_file::<F>(copy, &self.path)
    }

    fn in_file<F: PrimeField>(file: File, path: &Path) -> Result<Self, SetupError> {
        let length = file.metadata().map_err(unreadable(path))?.len();
        let [header, body, labels] = main_sections(&file, length)?;
        let header = Extent { bytes: header.bytes.min(HEADER_BYTES_MAX), ..header };
        let header = header.read(&file).map_err(unreadable(path))?;
        let mut header = Reader(&header);
        let prime = header.prime().ok_or(CUT_SHORT)?;
        if prime != F::MODULUS.to_bytes_le() {
            return Err(SetupError::OtherField);
        }
        // The fifth and sixth are the halves of a count of labels.
        let counts: Option<Vec<_>> = (0..7).map(|_| header.u32()).collect();
        let Some(&[wires, outputs, public_inputs, private_inputs, _, _, constraints]) = counts.as_deref() else {
            return Err(CUT_SHORT);
        };
        let are_wires_there = match labels.bytes {
            0 => u64::from(wires) <= length + UNLABELLED_WIRES_MAX,
            bytes => bytes == 8 * u64::from(wires),
        };
        if !are_wires_there || outputs.saturating_add(public_inputs) >= wires {
            return Err(SetupError::R1cs("its counts of wires disagree"));
        }
        if u64::from(constraints) * CONSTRAINT_BYTES_MIN > body.bytes {
            return Err(CUT_SHORT);
        }
        let element_bytes = prime.len();
        let path = path.to_owned();
        Ok(R1cs { wires, outputs, public_inputs, private_inputs, constraints, element_bytes, body, file, path })
    }

    /// Reads through the constraints, to find where each is and which belong together.
    pub fn index(&self, run_constraints_max: usize) -> Result<Index, SetupError> {
        let mut file = &self.file;
        file.seek(SeekFrom::Start(self.body.offset)).map_err(unreadable(&self.path))?;
        let mut body = BufReader::with_capacity(1 << 20, file.take(self.body.bytes));
        let mut offsets = Vec::with_capacity(self.constraints as usize + 1);
        let mut offset = self.body.offset;
        let mut sorter = Sorter::new(self.wires, self.constraints);
        let mut term = vec![0; 4 + self.element_bytes];
        let mut wires = Vec::new();
        for _ in 0..self.constraints {
            skim(&mut body, &mut term, &mut wires).map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => CUT_SHORT,
                _ => unreadable(&self.path)(error),
            })?;
            sorter.add(&wires).ok_or(WIRE_OUT_OF_RANGE)?;
            offsets.push(offset);
            offset += CONSTRAINT_BYTES_MIN + (wires.len() * term.len()) as u64;
        }
        offsets.push(offset);
        if offset != self.body.end() {
            return Err(SetupError::R1cs("it has more constraints than it says"));
        }
        let runs = sorter.into_runs(run_constraints_max, |index| offsets[index as usize + 1] - offsets[index as usize]);
        Ok(Index { runs, offsets })
    }

    /// Reads one run's constraints.
    pub fn read(&self, index: &Index, run: usize) -> Result<RunBuilder, SetupError> {
        let mut builder = RunBuilder::new();
        for adjacent in index.runs[run].chunk_by(|a, b| a + 1 == *b) {
            let offset = index.offsets[adjacent[0] as usize];
            let end = index.offsets[adjacent[0] as usize + adjacent.len()];
            let bytes = Extent { offset, bytes: end - offset }.read(&self.file).map_err(unreadable(&self.path))?;
            let mut reader = Reader(&bytes);
            for &constraint in adjacent {
                for _ in 0..3 {
                    self.read_sum(&mut reader, &mut builder).ok_or(WIRE_OUT_OF_RANGE)?;
                }
                builder.end_constraint(constraint);
            }
        }
        Ok(builder)
    }

    fn read_sum(&self, reader: &mut Reader, builder: &mut RunBuilder) -> Option<()> {
        for _ in 0..reader.u32()? {
            let wire = reader.u32().filter(|&wire| wire < self.wires)?;
            builder.term(wire, reader.take(self.element_bytes)?);
        }
        builder.end_sum();
        Some(())
    }
}

/// The header, the constraints and the wires' labels, which a file may hold in any order. The labels may be empty or
/// missing, as tools other than circom leave them.
fn main_sections(file: &File, length: u64) -> Result<[Extent; 3], SetupError> {
    let all =
        sections(file, b"r1cs", 1).ok_or(SetupError::R1cs("it is cut short, or not in version 1 of the format"))?;
    match all.last().map_or(length, |(_, last)| last.end()).cmp(&length) {
        Ordering::Greater => return Err(CUT_SHORT),
        Ordering::Less => return Err(SetupError::R1cs("it has bytes after its last section")),
        Ordering::Equal => {}
    }
    // circom 2.0.8 writes the sections of custom gates for every circuit, and later releases do for a pragma.
    let is_empty = |extent: Extent| extent.bytes == 4 && extent.read(file).is_ok_and(|count| count == [0; 4]);
    let mut found = BTreeMap::new();
    for (kind, extent) in all {
        // To skip any other section would be to prove less than the circuit's author wrote.
        if !(matches!(kind, HEADER | CONSTRAINTS | WIRE_LABELS) || CUSTOM_GATES.contains(&kind) && is_empty(extent)) {
            return Err(SetupError::CustomGates);
        }
        if found.insert(kind, extent).is_some() {
            return Err(SetupError::R1cs("it has a section twice"));
        }
    }
    match [HEADER, CONSTRAINTS, WIRE_LABELS].map(|kind| found.remove(&kind)) {
        [Some(header), Some(body), labels] => Ok([header, body, labels.unwrap_or_default()]),
        _ => Err(SetupError::R1cs("it lacks its header or its constraints")),
    }
}

/// Reads past one constraint, and lists the wire of each of its terms. `term` has room for one term.
fn skim(body: &mut impl Read, term: &mut [u8], wires: &mut Vec<Wire>) -> io::Result<()> {
    wires.clear();
    for _ in 0..3 {
        let mut count = [0; 4];
        body.read_exact(&mut count)?;
        for _ in 0..u32::from_le_bytes(count) {
            body.read_exact(term)?;
            wires.push(Reader(term).u32().expect("a term starts with its wire"));
        }
    }
    Ok(())
}
