//! What the command line asks of a set of circuits.

use std::path::Path;

use anyhow::{Result, bail};
use bytes::Bytes;
use tutti_ceremony::Header;
use tutti_circuit::{Recipe, SIZES_MAX};
use tutti_keys::{Catalog, CurveName};
use tutti_payments::{RollupRules, Rules};

use crate::shape::Cut;
use crate::{Filled, Filling, Fleet, Keep, Size, Traffic, files, shape};

pub(crate) const BUILT_IN: [&str; 4] = ["payments", "rollup", "random", "random-plain"];
const SLICES_DEFAULT: u32 = 4;
const ROWS_LOG2_DEFAULT: u32 = 16;

// The headings, in `--help`, of the flags that only one kind of circuit takes.
const RANDOM: &str = "For a random circuit";
const PAYMENTS: &str = "For payments and rollup";
const CIRCOM: &str = "For a circom circuit";

/// The circuits that a program knows. The daemons need only the [`Catalog`]; the rest serves the other commands.
pub trait Circuits: Catalog {
    /// The circuit that `setup`, `up` and `bench` make keys for, given their flags.
    fn recipe(&self, request: &Request) -> Result<Recipe>;

    /// Whether keys with this recipe serve for these flags.
    fn is_for(&self, recipe: &Recipe, request: &Request) -> Result<bool> {
        Ok(self.recipe(request)? == *recipe)
    }

    /// Whether this program's own code fixes every gate of this kind of circuit, whatever a key store says. Only then
    /// does `audit --trust` take the circuit from the store, and not from the auditor's flags.
    fn is_built_in(&self, kind: &str) -> bool {
        let _ = kind;
        false
    }

    /// The next batch, for `generate` and `bench`. A circuit whose batches follow on from each other keeps what it must
    /// in the file `state`, which does not exist at first.
    fn generate(&self, curve: CurveName, recipe: &Recipe, state: &Path, traffic: Traffic) -> Result<Bytes> {
        let _ = (curve, state, traffic);
        bail!("batches for the circuit `{}` cannot be made up; pack one from real inputs", recipe.kind)
    }

    /// Hands the same batch to `keep`, with its blobs if its circuit binds it to any. The state moves on only once
    /// `keep` has succeeded. For that, this gives [`Circuits::generate`] a copy of the state.
    fn generate_and_keep(
        &self,
        curve: CurveName,
        recipe: &Recipe,
        state: &Path,
        traffic: Traffic,
        keep: &mut Keep,
    ) -> Result<()> {
        let scratch = tempfile::tempdir()?;
        let next = scratch.path().join("state");
        if tutti_files::exists(state)? {
            files::replace(&next, &files::read(state)?)?;
        }
        keep(&self.generate(curve, recipe, &next, traffic)?, None)?;
        if tutti_files::exists(&next)? { files::replace(state, &files::read(&next)?) } else { Ok(()) }
    }

    /// The same batch as its client would write it over time, for `bench --fill-time`.
    fn generate_over_time(
        &self,
        curve: CurveName,
        recipe: &Recipe,
        state: &Path,
        traffic: Traffic,
        filling: &Filling,
    ) -> Result<Filled> {
        Ok(filling.spread(&self.generate(curve, recipe, state, traffic)?))
    }
}

/// The flags that choose a circuit. Each may be missing, so that a cluster can resume without them.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args, serde::Serialize, serde::Deserialize)]
#[command(next_help_heading = "The circuit")]
pub struct Request {
    /// payments, rollup, random, random-plain, or the .r1cs file of a circom circuit [default: payments]
    #[arg(long)]
    pub circuit: Option<String>,
    /// bn254 is faster, but Ethereum's developers treat it as insecure [default: that of a .r1cs file, a ceremony or existing keys; otherwise bls12-381]
    #[arg(long, value_name = "bn254|bls12-381")]
    pub curve: Option<CurveName>,
    /// How many slices the circuit is cut into, a power of two [default: as many as the circuit's size needs, or 4]
    #[arg(long, value_name = "M")]
    pub slices: Option<u32>,
    /// A slice has 2^K rows [default: given --workers and the circuit's size, the best for them; otherwise 16]
    #[arg(long, value_name = "K")]
    pub rows_log2: Option<u32>,
    /// How many capacities the keys have, up to the full one, each with a verifying key. A batch is proven at the
    /// smallest that holds it [default: 1]
    // With twelve, a batch that is a tenth full costs about an eighth of a full one. One is the default, since a verifier
    // must then trust a list of keys, and a chain needs a contract for each. Raise it if batches are seldom full:
    // journal/sizes.md.
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u32).range(1..=i64::from(SIZES_MAX)))]
    pub sizes: Option<u32>,
    /// The size of a random circuit in all, such as 2^30. It is rounded up to a power of two
    #[arg(long, value_name = "COUNT", value_parser = count, help_heading = RANDOM)]
    pub rows: Option<u64>,
    /// The most payments in a batch [default: as many as fit]
    #[arg(long, value_name = "CAPACITY", help_heading = PAYMENTS)]
    pub payments: Option<u32>,
    /// How many payments each slice takes, unless it has only signatures; fuller slices mean fewer to prove
    #[arg(long, value_name = "COUNT", help_heading = PAYMENTS)]
    pub payments_per_slice: Option<u32>,
    /// Payments can name only the first N accounts, rounded up to a power of two. Fewer make a large batch cheaper to
    /// prove [default: 2^24]
    // With 2^20, a full batch takes the workers a fifth less CPU. Off, since more accounts than that need new keys. Set
    // it if the rollup has a known bound: journal/cut-tree.md.
    #[arg(long, value_name = "N", value_parser = accounts, help_heading = PAYMENTS)]
    pub accounts_max: Option<u32>,
    /// The chain that payments' signatures must name. Real keys need one [default: for test keys, 7]
    #[arg(long, value_name = "ID", help_heading = PAYMENTS)]
    pub chain_id: Option<u64>,
    /// Bind each batch of payments to the EIP-4844 blobs that publish it. It needs the curve bls12-381
    // Makes a batch settle only with its payments published, so that anyone can rebuild the state. Off, since it
    // needs BLS12-381, and costs 17 rows a payment and about 53,000 gas a blob. The wait was the same, within the
    // noise. Turn it on for a rollup that keeps its data on Ethereum: journal/blobs.md.
    #[arg(long, help_heading = PAYMENTS)]
    #[serde(default)]
    pub blobs: bool,
    /// Repeat the circom circuit as a step from step_in to step_out, with room for this many in a batch
    #[arg(long, value_name = "CAPACITY", help_heading = CIRCOM)]
    pub steps: Option<u32>,
    /// The machines that will prove it, if the command was given `--workers`.
    #[arg(skip)]
    #[serde(skip)]
    pub fleet: Option<Fleet>,
    /// The ceremony whose table must be large enough for it, if the command was given `--ceremony`.
    #[arg(skip)]
    #[serde(skip)]
    pub ceremony_header: Option<Header>,
    /// Whether the recipe is only compared with keys that exist already.
    #[arg(skip)]
    #[serde(skip)]
    pub is_for_audit: bool,
    /// Whether a plain circom circuit's keys are to hold its wasm, if it has one.
    #[arg(skip)]
    #[serde(skip)]
    pub keeps_wasm: bool,
}

fn count(text: &str) -> Result<u64, &'static str> {
    let count = match text.strip_prefix("2^") {
        Some(exponent) => exponent.parse().ok().and_then(|exponent| 1u64.checked_shl(exponent)),
        None => text.parse().ok(),
    };
    count.filter(|count| (1..=1 << 48).contains(count)).ok_or("give a number, or a power of two such as 2^30")
}

fn accounts(text: &str) -> Result<u32, String> {
    let accounts = count(text).ok().filter(|accounts| (1..=1 << tutti_payments::DEPTH).contains(accounts));
    accounts
        .map(|accounts| accounts as u32)
        .ok_or_else(|| format!("give a number from 1 to 2^{}", tutti_payments::DEPTH))
}

impl Request {
    /// `--curve`, or the one that a circom circuit was compiled for, or the default.
    pub fn curve(&self) -> CurveName {
        let curve = self.curve;
        #[cfg(feature = "circom")]
        let curve = curve.or_else(|| curve_compiled_for(self.circom_path()?));
        curve.unwrap_or(CurveName::Bls12_381)
    }

    /// Whether the keys will bind each batch to blobs.
    pub(crate) fn has_blobs(&self) -> bool {
        self.blobs || self.circuit.as_deref() == Some(RollupRules::KIND)
    }

    /// `--circuit`, if it is a path and not a built-in circuit's name.
    pub(crate) fn circom_path(&self) -> Option<&Path> {
        let name = self.circuit.as_deref().filter(|name| !BUILT_IN.contains(name))?;
        (name.contains(['.', '/']) || tutti_files::exists(name).unwrap_or(true)).then(|| Path::new(name))
    }

    /// `--slices`, or as many as `--rows` needs, or the default.
    pub fn slices(&self) -> u32 {
        let needed = |rows: u64| rows.div_ceil(1 << self.rows_log2().min(u32::BITS)).next_power_of_two();
        let needed = self.rows.map(|rows| u32::try_from(needed(rows)).unwrap_or(u32::MAX));
        self.slices.or(needed).unwrap_or(SLICES_DEFAULT)
    }

    /// `--sizes`, or the default.
    pub fn sizes(&self) -> u32 {
        self.sizes.unwrap_or(1)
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
        self.best_of(&size.cuts(self.curve()), without_fleet)
    }

    /// [`Request::best_rows_log2`], given the circuit in each size of slice that it allows.
    pub(crate) fn best_of(&self, cuts: &[Cut], without_fleet: u32) -> u32 {
        let picked = self.fleet.and_then(|fleet| shape::pick(cuts, fleet));
        let best = picked.map_or(without_fleet, |cut| cut.shape.rows_log2);
        let Some(header) = self.ceremony_header else { return best };
        let served = cuts.iter().filter(|cut| header.serves(&cut.shape)).map(|cut| cut.shape.rows_log2);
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
            sizes: self.sizes.or(earlier.sizes),
            rows: self.rows.or(earlier.rows),
            payments: self.payments.or(earlier.payments),
            payments_per_slice: self.payments_per_slice.or(earlier.payments_per_slice),
            accounts_max: self.accounts_max.or(earlier.accounts_max),
            chain_id: self.chain_id.or(earlier.chain_id),
            blobs: self.blobs || earlier.blobs,
            steps: self.steps.or(earlier.steps),
            fleet: self.fleet.or(earlier.fleet),
            ceremony_header: self.ceremony_header.or(earlier.ceremony_header),
            is_for_audit: self.is_for_audit || earlier.is_for_audit,
            keeps_wasm: self.keeps_wasm || earlier.keeps_wasm,
        }
    }
}

/// The curve that a circom circuit was compiled for, if its file can be read.
#[cfg(feature = "circom")]
pub fn curve_compiled_for(circuit: &Path) -> Option<CurveName> {
    let is_bn254 = tutti_circom::Files::find(circuit).is_over::<ark_bn254::Fr>().ok()?;
    Some(if is_bn254 { CurveName::Bn254 } else { CurveName::Bls12_381 })
}
