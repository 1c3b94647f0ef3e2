//! snarkjs's `.wtns` file: the value of each wire.

use std::fs::File;
use std::path::Path;

use ark_ff::{BigInteger, PrimeField};

use super::{Extent, HEADER_BYTES_MAX, Reader, sections};
use crate::PackError;
use crate::encoding::element;

/// Wires that are closer than this are read with one system call.
const GAP_WIRES_MAX: u64 = 128;
const READ_WIRES_MAX: usize = 1 << 12;

/// Values that lie end to end in a file.
pub(crate) struct WireFile {
    pub file: File,
    /// Where wire 0 is.
    pub offset: u64,
}

pub(crate) struct Wtns {
    /// How many wires it says it has.
    pub declared: u64,
    /// How many of those it has.
    pub present: u64,
    pub wires: WireFile,
}

impl Wtns {
    pub fn open<F: PrimeField>(path: &Path) -> Result<Self, PackError> {
        let unreadable = |error| PackError::Read { path: path.to_owned(), error };
        let file = File::open(path).map_err(unreadable)?;
        let length = file.metadata().map_err(unreadable)?.len();
        let Some(&[(1, header), (2, values)]) = sections(&file, b"wtns", 2).as_deref() else {
            return Err(PackError::Wtns("it is cut short, or not in version 2 of the format"));
        };
        let header = Extent { bytes: header.bytes.min(HEADER_BYTES_MAX), ..header }.read(&file).map_err(unreadable)?;
        let mut header = Reader(&header);
        let (prime, declared) = header.prime().zip(header.u32()).ok_or(PackError::Wtns("its header is cut short"))?;
        if prime != F::MODULUS.to_bytes_le() {
            return Err(PackError::OtherField);
        }
        let present = values.bytes.min(length.saturating_sub(values.offset)) / element_bytes::<F>();
        let declared = u64::from(declared);
        Ok(Wtns { declared, present: present.min(declared), wires: WireFile { file, offset: values.offset } })
    }

    /// Why this is no witness of a circuit with that many wires, whatever its constraints are.
    pub fn fault_of_form<F: PrimeField>(&self, wires: u32) -> Result<Option<String>, PackError> {
        let Wtns { declared, present, .. } = *self;
        Ok(if declared != u64::from(wires) {
            Some(format!("the witness is for another circuit: it has {declared} wires, and this one {wires}"))
        } else if present < declared {
            Some(format!("the witness is cut short: it has {present} of its {wires} wires"))
        } else if self.wires.gather::<F>([0].into_iter())? != [F::ONE] {
            Some("the witness does not start with the constant 1".to_owned())
        } else {
            None
        })
    }
}

pub(crate) fn element_bytes<F: PrimeField>() -> u64 {
    8 * F::BigInt::NUM_LIMBS as u64
}

impl WireFile {
    /// The values of some wires, in the order in which they are asked for.
    pub fn gather<F: PrimeField>(&self, wires: impl Iterator<Item = u64>) -> Result<Vec<F>, PackError> {
        let size = element_bytes::<F>();
        let mut wanted: Vec<(u64, usize)> = wires.zip(0..).collect();
        wanted.sort_unstable();
        let mut values = vec![F::ZERO; wanted.len()];
        let neighbours = wanted.chunk_by(|a, b| b.0 - a.0 <= GAP_WIRES_MAX);
        for group in neighbours.flat_map(|neighbours| neighbours.chunks(READ_WIRES_MAX)) {
            let first = group[0].0;
            let count = group[group.len() - 1].0 - first + 1;
            let bytes = Extent { offset: self.offset + first * size, bytes: count * size }.read(&self.file)?;
            for &(wire, place) in group {
                let value = element(&bytes[((wire - first) * size) as usize..][..size as usize]);
                values[place] = value.ok_or_else(|| PackError::Witness {
                    fault: format!("the value of wire {wire} is not below the field's order"),
                })?;
            }
        }
        Ok(values)
    }
}
