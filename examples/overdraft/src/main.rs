//! A program with a circuit of its own. It has all of `tutti`'s commands, and changes none of Tutti's crates.
//!
//! ```text
//! cargo run --release -p overdraft -- bench --slices 4 --rows-log2 13
//! cargo run --release -p overdraft -- up --dir cluster
//! ```

mod circuit;

use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use ark_ff::PrimeField;
use bytes::Bytes;
use circuit::{KIND, Overdraft};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tutti::{Catalog, Circuits, CurveName, Request, Traffic};
use tutti_circuit::{Circuit, Recipe};

fn main() -> ExitCode {
    tutti::main(Ours)
}

struct Ours;

/// Every node makes the circuit again from the recipe, which is stored with the keys.
fn open<F: PrimeField>(recipe: &Recipe) -> Result<Arc<Overdraft<F>>> {
    ensure!(recipe.kind == KIND, "these keys are for `{}`, and this program knows only `{KIND}`", recipe.kind);
    let (rows_log2, slices, sizes) = match serde_json::from_value::<Vec<u32>>(recipe.params.clone())?[..] {
        [rows_log2, slices] => (rows_log2, slices, 1),
        [rows_log2, slices, sizes] => (rows_log2, slices, sizes),
        _ => bail!("these keys have parameters that this program does not know"),
    };
    Ok(Arc::new(Overdraft::new(rows_log2, slices, sizes)?))
}

impl Catalog for Ours {
    fn bn254(&self, recipe: &Recipe) -> Result<Arc<dyn Circuit<ark_bn254::Fr>>> {
        Ok(open(recipe)?)
    }

    fn bls12_381(&self, recipe: &Recipe) -> Result<Arc<dyn Circuit<ark_bls12_381::Fr>>> {
        Ok(open(recipe)?)
    }
}

impl Circuits for Ours {
    fn recipe(&self, request: &Request) -> Result<Recipe> {
        let mut params = vec![request.rows_log2(), request.slices()];
        params.extend(request.sizes.filter(|&sizes| sizes > 1));
        Ok(Recipe::new(KIND, &params))
    }

    /// The gates come from our code alone, so an audit can vouch for them.
    fn is_built_in(&self, kind: &str) -> bool {
        kind == KIND
    }

    /// Only `generate` and `bench` need this. A real program would pack its real entries.
    fn generate(&self, curve: CurveName, recipe: &Recipe, state: &Path, traffic: Traffic) -> Result<Bytes> {
        let mut rng = StdRng::seed_from_u64(Traffic { fill: None, ..traffic }.only_seed()?);
        let fill = traffic.fill.map_or(usize::MAX, |fill| fill as usize);
        let opening = if state.try_exists()? { std::fs::read_to_string(state)?.parse()? } else { 1 << 40 };
        let mut closing: i64 = opening;
        let entries =
            std::iter::repeat_with(|| rng.random_range(-1000..1000)).take(fill).inspect(|entry| closing += entry);
        let batch = match curve {
            CurveName::Bn254 => open::<ark_bn254::Fr>(recipe)?.pack(opening, entries),
            CurveName::Bls12_381 => open::<ark_bls12_381::Fr>(recipe)?.pack(opening, entries),
        };
        std::fs::write(state, closing.to_string())?;
        Ok(batch)
    }
}
