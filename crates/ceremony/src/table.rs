//! A table's files, and reading its points from them.
//!
//! The table's digest is the page's: the hash of each strip's hash and of the G2 points' hash, with points as the EVM
//! encodes them. The file `hashes` holds the strips' hashes, so that any one file can be checked alone.

use std::ops::Range;

use ark_ec::AffineRepr;
use bytes::Bytes;
use sha3::{Digest, Keccak256};
use tutti_kernels::Bases;
use tutti_verifier::Point;
use tutti_verifier::encoding::{self, Reader, WORD_BYTES};

use crate::algebra::{G2Powers, keccak256};
use crate::store::numbered;
use crate::{Chain, Curve, Error, Hash, Header, Invalid, Store};

const HASHES: &str = "hashes";
const G2: &str = "g2";

/// Narrow strips share a file, up to this many points.
const SHARED_FILE_POINTS_MAX: usize = 1 << 16;

/// The strips in one file. They have the same width.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct File {
    pub name: String,
    pub strips: Range<usize>,
    pub width: usize,
}

impl File {
    /// The files of a table, in the order of their strips.
    pub fn all(header: &Header) -> Vec<File> {
        let mut files: Vec<File> = Vec::new();
        for strip in 0..header.strips() {
            let width = header.width(strip);
            match files.last_mut() {
                Some(file) if file.width == width && file.points() + width <= SHARED_FILE_POINTS_MAX => {
                    file.strips.end += 1;
                }
                _ => files.push(File { name: numbered(files.len()), strips: strip..strip + 1, width }),
            }
        }
        files
    }

    pub fn points(&self) -> usize {
        self.strips.len() * self.width
    }

    /// The hash of each strip of these points, end to end.
    pub fn hashes<C: Curve>(&self, points: &Bases<C::G1>) -> Vec<u8> {
        let strip_bytes = self.width * C::POINT_BYTES;
        let mut hashes = Vec::new();
        let mut hasher = Keccak256::new();
        let mut wanted = strip_bytes;
        points.encode_plain(C::COORDINATE_BYTES, |mut bytes| {
            while let Some(end_of_strip) = bytes.split_off(..wanted) {
                hasher.update(end_of_strip);
                hashes.extend(hasher.finalize_reset());
                wanted = strip_bytes;
            }
            hasher.update(bytes);
            wanted -= bytes.len();
        });
        hashes
    }

    /// This file's points before anyone has contributed.
    pub fn blank<C: Curve>(&self) -> Bases<C::G1> {
        Bases::from_points(&vec![Point::<C>::generator(); self.points()])
    }
}

/// The table of a chain's last record. Its hashes and its G2 points are checked, and its strips are as they are read.
#[derive(Clone)]
pub(crate) struct Table<C: Curve> {
    pub store: Store,
    pub files: Vec<File>,
    pub index: Index<C>,
}

/// A table's two small files.
#[derive(Clone)]
pub(crate) struct Index<C: Curve> {
    /// The hash of each strip, end to end.
    pub hashes: Bytes,
    pub g2: G2Powers<C>,
}

impl<C: Curve> Index<C> {
    pub fn digest(&self) -> Hash {
        digest(&self.hashes, &self.g2_bytes())
    }

    pub fn write(&self, store: &Store) -> Result<(), Error> {
        store.write(HASHES, self.hashes.clone())?;
        store.write(G2, self.g2_bytes())
    }

    fn g2_bytes(&self) -> Vec<u8> {
        self.g2.into_iter().flat_map(encoding::g2_point::<C>).collect()
    }
}

fn digest(hashes: &[u8], g2: &[u8]) -> Hash {
    keccak256([hashes, &keccak256([g2]).0])
}

impl<C: Curve> Table<C> {
    /// Opens the table in the folder `store`.
    pub fn open(store: Store, chain: &Chain<C>) -> Result<Self, Error> {
        let hashes = store.read(HASHES, chain.header().strips() * WORD_BYTES)?;
        let g2 = store.read(G2, 6 * C::POINT_BYTES)?;
        let checked = || {
            let last = chain.contributions().last().ok_or(Invalid::NoContribution)?;
            Invalid::WrongTable.unless(digest(&hashes, &g2) == last.table)?;
            let g2 = Reader::new(&g2, g2.len(), "the G2 file")?.several(Reader::g2_point::<C>)?;
            chain.check_g2(g2).map(|()| g2)
        };
        let g2 = checked().map_err(|reason| reason.at(&store))?;
        Ok(Table { store, files: File::all(chain.header()), index: Index { hashes, g2 } })
    }

    /// A file's bytes, unchecked.
    pub fn bytes(&self, file: &File) -> Result<Bytes, Error> {
        self.store.read(&file.name, file.points() * Bases::<C::G1>::COMPRESSED_BYTES)
    }

    /// The points in a file's bytes: each on the curve, in the subgroup, not infinity, and the one that the chain names.
    pub fn decode(&self, file: &File, bytes: Bytes) -> Result<Bases<C::G1>, Error> {
        let points = Bases::decompress(&bytes).map_err(|bad| self.invalid(file, bad.into()))?;
        drop(bytes);
        let expected = &self.index.hashes[file.strips.start * WORD_BYTES..file.strips.end * WORD_BYTES];
        if file.hashes::<C>(&points) == expected { Ok(points) } else { Err(self.invalid(file, Invalid::WrongTable)) }
    }

    /// These columns of each of the first `strips` strips, strip by strip. Each point is checked as a point, but no hash
    /// covers just these, so the caller must check what it makes of them.
    pub fn corner(&self, strips: usize, columns: Range<usize>) -> Result<Bases<C::G1>, Error> {
        let point_bytes = Bases::<C::G1>::COMPRESSED_BYTES;
        let mut ranges: Vec<(&File, Range<usize>)> = Vec::new();
        for file in self.files.iter().take_while(|file| file.strips.start < strips) {
            for row in 0..file.strips.end.min(strips) - file.strips.start {
                let [start, end] = [columns.start, columns.end].map(|column| (row * file.width + column) * point_bytes);
                match ranges.last_mut() {
                    Some((_, last)) if row > 0 && last.end == start => last.end = end,
                    _ => ranges.push((file, start..end)),
                }
            }
        }
        let bytes = self.store.read_ranges(ranges.into_iter().map(|(file, range)| (file.name.clone(), range)))?;
        Bases::decompress(&bytes).map_err(|mut bad| {
            let strip = bad.index / columns.len();
            let file = &self.files[self.files.partition_point(|file| file.strips.end <= strip)];
            bad.index = (strip - file.strips.start) * file.width + columns.start + bad.index % columns.len();
            self.invalid(file, bad.into())
        })
    }

    /// Each file's units of work.
    pub fn sizes(&self) -> Vec<u64> {
        self.files.iter().map(|file| file.points() as u64).collect()
    }

    pub fn invalid(&self, file: &File, reason: Invalid) -> Error {
        reason.at(self.store.describe(&file.name))
    }
}
