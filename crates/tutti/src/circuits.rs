//! What the command line asks of a set of circuits.

use std::path::Path;

use anyhow::{Result, bail};
use bytes::Bytes;
use tutti_ceremony::Header;
use tutti_circuit::Recipe;
use tutti_keys::{Catalog, CurveName};

use crate::{Fleet, Size, Traffic, shape};

const SLICES_DEFAULT: u32 = 4;
const ROWS_LOG2_DEFAULT: u32 = 16;

/// The circuits that a program knows. The daemons need only the [`Catalog`]; the rest serves the other commands.
pub trait Circuits: Catalog {
    /// The circuit that `setup`, `up` and `bench` make keys for, given their flags.
    fn recipe(&self, request: &Request) -> Result<Recipe>;

    /// Whether keys with this recipe serve for these flags.
    fn is_for(&self, recipe: &Recipe, request: &Request) -> Result<bool> {
        Ok(self.recipe(request)? == *recipe)
    }

    /// The next batch, for `generate` and `bench`. A circuit whose batches follow on from each other keeps what it must
    /// in the file `state`, which does not exist at first.
    fn generate(&self, curve: CurveName, recipe: &Recipe, state: &Path, traffic: Traffic) -> Result<Bytes> {
        let _ = (curve, state, traffic);
        bail!("batches for the circuit `{}` cannot be made up; pack one from real inputs", recipe.kind)
    }
}

/// The flags that choose a circuit. Each may be missing, so that a cluster can resume without them.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args, serde::Serialize, serde::Deserialize)]
#[command(next_help_heading = "The circuit")]
pub struct Request {
    /// payments, random, random-plain, or the .r1cs file of a circom circuit [default: payments]
    #[arg(long)]
    pub circuit: Option<String>,
    /// bn254 is cheaper to prove and to verify on chain; bls12-381 is stronger [default: a .r1cs file's; for `up` and `bench`, bn254]
    #[arg(long, value_name = "bn254|bls12-381")]
    pub curve: Option<CurveName>,
    /// How many slices the circuit is cut into, a power of two [default: as many as the circuit's size needs, or 4]
    #[arg(long, value_name = "M")]
    pub slices: Option<u32>,
    /// A slice has 2^K rows [default: given --workers and the circuit's size, the best for them; otherwise 16]
    #[arg(long, value_name = "K")]
    pub rows_log2: Option<u32>,
    /// The size of a random circuit in all, such as 2^30. It is rounded up to a power of two
    #[arg(long, value_name = "COUNT", value_parser = count)]
    pub rows: Option<u64>,
    /// The most payments in a batch [default: as many as fit]
    #[arg(long, value_name = "CAPACITY")]
    pub payments: Option<u32>,
    /// How many payments each slice takes; fuller slices mean fewer to prove
    #[arg(long, value_name = "COUNT")]
    pub payments_per_slice: Option<u32>,
    /// The chain that payments' signatures must name [default: 7]
    #[arg(long, value_name = "ID")]
    pub chain_id: Option<u64>,
    /// Repeat the circom circuit as a step from step_in to step_out, with room for this many in a batch
    #[arg(long, value_name = "CAPACITY")]
    pub steps: Option<u32>,
    /// The machines that will prove it, if the command was given `--workers`.
    #[arg(skip)]
    #[serde(skip)]
    pub fleet: Option<Fleet>,
    /// The ceremony whose table must be large enough for it, if the command was given `--ceremony`.
    #[arg(skip)]
    #[serde(skip)]
    pub ceremony_header: Option<Header>,
}

fn count(text: &str) -> Result<u64, &'static str> {
    let count = match text.strip_prefix("2^") {
        Some(exponent) => exponent.parse().ok().and_then(|exponent| 1u64.checked_shl(exponent)),
        None => text.parse().ok(),
    };
    count.filter(|count| (1..=1 << 48).contains(count)).ok_or("give a number, or a power of two such as 2^30")
}

impl Request {
    /// `--curve`, or the one that a circom circuit was compiled for, or the default.
    pub fn curve(&self) -> CurveName {
        let curve = self.curve;
        #[cfg(feature = "circom")]
        let curve = curve.or_else(|| curve_compiled_for(self.circom_path()?));
        curve.unwrap_or(CurveName::Bn254)
    }

    /// `--circuit`, if it is a path and not a built-in circuit's name.
    pub(crate) fn circom_path(&self) -> Option<&Path> {
        let name = self.circuit.as_deref().filter(|name| !["payments", "random", "random-plain"].contains(name))?;
        (name.contains(['.', '/']) || Path::new(name).exists()).then(|| Path::new(name))
    }

    /// `--slices`, or as many as `--rows` needs, or the default.
    pub fn slices(&self) -> u32 {
        let needed = |rows: u64| rows.div_ceil(1 << self.rows_log2().min(u32::BITS)).next_power_of_two();
        let needed = self.rows.map(|rows| u32::try_from(needed(rows)).unwrap_or(u32::MAX));
        self.slices.or(needed).unwrap_or(SLICES_DEFAULT)
    }

    /// `--rows-log2`, or what suits `--rows`, or the default.
    pub fn rows_log2(&self) -> u32 {
        let rows = self.rows.map(u64::next_power_of_two);
        let needed = rows.zip(self.slices).map(|(rows, slices)| rows.div_ceil(slices.max(1).into()).ilog2());
        let best = || Some(self.best_rows_log2(Size::rows(rows?), ROWS_LOG2_DEFAULT));
        self.rows_log2.or(needed).or_else(best).unwrap_or(ROWS_LOG2_DEFAULT)
    }

    /// The size of slice to use when no flag gives a shape: the best for the fleet, or `without_fleet` if there is
    /// none. If the ceremony's table is too small for that shape, it is the nearest size that the table serves.
    pub fn best_rows_log2(&self, size: Size, without_fleet: u32) -> u32 {
        let best = self.fleet.map_or(without_fleet, |fleet| shape::pick(size, self.curve(), fleet));
        let Some(header) = self.ceremony_header else { return best };
        let shapes = (0..u32::BITS).filter_map(|rows_log2| size.shape(rows_log2));
        let served = shapes.filter(|shape| header.serves(shape)).map(|shape| shape.rows_log2);
        served.min_by_key(|rows_log2| rows_log2.abs_diff(best)).unwrap_or(best)
    }

    /// Whether a flag gives the slices' size or number.
    pub(crate) fn has_shape(&self) -> bool {
        self.slices.or(self.rows_log2).is_some()
    }

    /// These flags, with each missing one taken from `earlier`.
    pub(crate) fn or(self, earlier: Request) -> Request {
        Request {
            circuit: self.circuit.or(earlier.circuit),
            curve: self.curve.or(earlier.curve),
            slices: self.slices.or(earlier.slices),
            rows_log2: self.rows_log2.or(earlier.rows_log2),
            rows: self.rows.or(earlier.rows),
            payments: self.payments.or(earlier.payments),
            payments_per_slice: self.payments_per_slice.or(earlier.payments_per_slice),
            chain_id: self.chain_id.or(earlier.chain_id),
            steps: self.steps.or(earlier.steps),
            fleet: self.fleet.or(earlier.fleet),
            ceremony_header: self.ceremony_header.or(earlier.ceremony_header),
        }
    }
}

/// The curve that a circom circuit was compiled for, if its file can be read.
#[cfg(feature = "circom")]
pub fn curve_compiled_for(circuit: &Path) -> Option<CurveName> {
    let is_bn254 = tutti_circom::Files::find(circuit).is_over::<ark_bn254::Fr>().ok()?;
    Some(if is_bn254 { CurveName::Bn254 } else { CurveName::Bls12_381 })
}
