//! What a batch costs on Ethereum, with Osaka's prices. The tests hold these figures to real settlements.

use std::fmt;
use std::time::Duration;

use tutti_circuit::Recipe;
use tutti_payments::{RECORDS_PER_BLOB, RollupRules, Rules};

use crate::CurveName;
use crate::words::counted;

/// What a settlement adds to the check of its proof: the contract's storage, its event and the calls.
const SETTLING_GAS: u64 = 22_000;
/// The check of one blob's opening, with its calldata. The blob itself is paid for in blob gas.
const OPENING_GAS: u64 = 54_500;
/// What the contract of `rollup` adds for the fees, the queue and three more public inputs.
const BRIDGE_GAS: u64 = 20_000;
const DAY: Duration = Duration::from_secs(24 * 3600);

/// The cost of one transaction for each full batch.
pub struct Gas {
    /// "settle" if Tutti has a contract for the circuit, and otherwise "verify".
    verb: &'static str,
    gas: u64,
    blobs: u64,
    cadence: Duration,
}

impl Gas {
    pub fn new(curve: CurveName, recipe: &Recipe, cadence: Duration) -> Self {
        let verifying = match curve {
            CurveName::Bn254 => 438_000,
            CurveName::Bls12_381 => 510_000,
        };
        if recipe.kind != tutti_payments::KIND && recipe.kind != RollupRules::KIND {
            return Gas { verb: "verify", gas: verifying, blobs: 0, cadence };
        }
        let has_blobs = recipe.kind == RollupRules::KIND || recipe.params["blobs"] == true;
        let blobs =
            recipe.params["capacity"].as_u64().filter(|_| has_blobs).unwrap_or(0).div_ceil(RECORDS_PER_BLOB.into());
        let bridge = if recipe.kind == RollupRules::KIND { BRIDGE_GAS } else { 0 };
        let gas = verifying + SETTLING_GAS + blobs * OPENING_GAS + bridge;
        Gas { verb: "settle", gas, blobs, cadence }
    }
}

impl fmt::Display for Gas {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Gas { verb, gas, blobs, cadence } = *self;
        let thousands = gas.div_ceil(1000);
        let ether = gas as f64 * DAY.div_duration_f64(cadence) * 1e-9;
        let (with_blobs, blob_fees) = match blobs {
            0 => (String::new(), ""),
            _ => (format!(" and {}", counted(blobs, "blob")), ", before the blobs' fees"),
        };
        writeln!(f, "  gas      about {thousands} thousand{with_blobs} to {verb} a full batch on Ethereum")?;
        write!(f, "  ether    {ether:.2} a day for each gwei of the gas price{blob_fees}")
    }
}
