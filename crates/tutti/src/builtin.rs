//! The circuits that `tutti` itself knows.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use serde::Deserialize;
#[cfg(feature = "circom")]
use tutti_circom::{Circom, Files};
use tutti_circuit::random::{self, Random};
use tutti_circuit::{Circuit, Recipe};
use tutti_payments::{self as payments, Design, PaymentField, Payments, Rollup, RollupRules, Rules};

#[cfg(feature = "circom")]
use crate::circom;
use crate::circuits::BUILT_IN;
use crate::shape::{self, Cut};
use crate::traffic::Generator;
use crate::{Catalog, Circuits, CurveName, Filled, Filling, Keep, Request, Traffic};

const SLICES_MAX: u32 = 1 << 20;
/// Without a capacity, `rollup` has so many slices for each size. Three of them wait for the seal.
const ROLLUP_SLICES_DEFAULT: u32 = 8;
const ROLLUP: &str = RollupRules::KIND;
const WITHOUT_CIRCOM: &str = "this program was built without the feature `circom`; build it with that feature";

/// `payments`, `rollup`, `random`, `random-plain`, and any circom circuit.
pub struct Builtin;

enum Known<F: PaymentField> {
    Payments(Box<Payments<F>>),
    Random(Random<F>),
    #[cfg(feature = "circom")]
    Circom(Box<Circom<F>>),
}

impl<F: PaymentField> Known<F> {
    fn open(recipe: &Recipe) -> Result<Self> {
        Ok(match recipe.kind.as_str() {
            payments::KIND => Known::Payments(Payments::new(Deserialize::deserialize(&recipe.params)?)?.into()),
            ROLLUP => bail!("the circuit `rollup` needs the curve bls12-381"),
            "random" | "random-plain" => Known::Random(Random::new(Deserialize::deserialize(&recipe.params)?)?),
            #[cfg(feature = "circom")]
            tutti_circom::KIND => Known::Circom(Circom::new(recipe)?.into()),
            #[cfg(not(feature = "circom"))]
            "circom" => bail!(WITHOUT_CIRCOM),
            other => bail!("this program has no circuit `{other}`; run the one that made the keys"),
        })
    }

    fn shared(self) -> Arc<dyn Circuit<F>> {
        match self {
            Known::Payments(circuit) => Arc::new(*circuit),
            Known::Random(circuit) => Arc::new(circuit),
            #[cfg(feature = "circom")]
            Known::Circom(circuit) => Arc::new(*circuit),
        }
    }

    fn generate(self, state: &Path, traffic: Traffic, keep: &mut Keep) -> Result<Bytes> {
        match self {
            Known::Payments(circuit) => Generator { circuit: &circuit, state, traffic }.generate(keep),
            Known::Random(circuit) => {
                let batch = circuit.generate(traffic.only_seed()?);
                keep(&batch, None).map(|()| batch)
            }
            #[cfg(feature = "circom")]
            Known::Circom(_) => bail!("a circom circuit's witness cannot be made up; use `tutti circom pack`"),
        }
    }

    fn generate_over_time(self, state: &Path, traffic: Traffic, filling: &Filling) -> Result<Filled> {
        match self {
            Known::Payments(circuit) => Generator { circuit: &circuit, state, traffic }.generate_over_time(filling),
            other => Ok(filling.spread(&other.generate(state, traffic, &mut |_, _| Ok(()))?)),
        }
    }
}

impl Catalog for Builtin {
    fn bn254(&self, recipe: &Recipe) -> Result<Arc<dyn Circuit<ark_bn254::Fr>>> {
        Known::open(recipe).map(Known::shared)
    }

    fn bls12_381(&self, recipe: &Recipe) -> Result<Arc<dyn Circuit<ark_bls12_381::Fr>>> {
        if recipe.kind == ROLLUP {
            return Ok(Arc::new(open_rollup(recipe)?));
        }
        Known::open(recipe).map(Known::shared)
    }

    #[cfg(feature = "circom")]
    fn vet(&self, curve: CurveName, recipe: &Recipe) -> Result<()> {
        let verdict = match curve {
            _ if recipe.kind != tutti_circom::KIND => Ok(()),
            CurveName::Bn254 => Circom::<ark_bn254::Fr>::new(recipe)?.vet(),
            CurveName::Bls12_381 => Circom::<ark_bls12_381::Fr>::new(recipe)?.vet(),
        };
        verdict.map_err(|error| match error {
            tutti_circom::SetupError::Unavailable(unread) => unread.into(),
            flaw => flaw.into(),
        })
    }

    #[cfg(feature = "circom")]
    fn state_fields(&self, recipe: &Recipe) -> Result<Option<Vec<String>>> {
        let steps = if recipe.kind == tutti_circom::KIND { tutti_circom::Params::of(recipe)?.steps } else { None };
        steps.map_or(Ok(None), |steps| Ok(steps.state_fields(&recipe.assets)?))
    }
}

impl Circuits for Builtin {
    fn recipe(&self, request: &Request) -> Result<Recipe> {
        let name = request.circuit.as_deref().unwrap_or(payments::KIND);
        let sized_by_payments = request.payments.or(request.payments_per_slice).is_some();
        let has_payments = [payments::KIND, ROLLUP].contains(&name);
        ensure!(has_payments || !sized_by_payments, "--payments is only for the circuit `payments` or `rollup`");
        ensure!(has_payments || !request.blobs, "--blobs is only for the circuit `payments` or `rollup`");
        ensure!(
            name == payments::KIND || request.accounts_max.is_none(),
            "--accounts-max is only for the circuit `payments`"
        );
        let is_random = ["random", "random-plain"].contains(&name);
        ensure!(is_random || request.rows.is_none(), "--rows is only for the circuits `random` and `random-plain`");
        ensure!(!is_random || request.sizes() == 1, "a random circuit has no part-full batches; drop --sizes");
        #[cfg(feature = "circom")]
        if let Some(path) = request.circom_path() {
            return circom::recipe(&Files::find(path), request);
        }
        ensure!(request.circom_path().is_none(), "{WITHOUT_CIRCOM}");
        ensure!(request.steps.is_none(), "--steps is only for circom circuits");
        match name {
            payments::KIND => payments_recipe(request, Tree::CutIfThatPays),
            ROLLUP => rollup_recipe(request),
            _ if is_random => random_recipe(name, request),
            other => {
                bail!(
                    "there is no circuit `{other}`; choose payments, rollup, random, random-plain or a .r1cs file's path"
                )
            }
        }
    }

    fn is_for(&self, recipe: &Recipe, request: &Request) -> Result<bool> {
        #[cfg(feature = "circom")]
        if let Some(path) = request.circom_path() {
            return circom::is_for(recipe, &Files::find(path), request);
        }
        let best = self.recipe(request)?;
        // Earlier releases made keys with no cut from the same flags. Those keys prove the same statement.
        let may_be_uncut = best.kind == payments::KIND && request.accounts_max.is_none();
        Ok(best == *recipe
            || (may_be_uncut && payments_recipe(request, Tree::Uncut).is_ok_and(|uncut| uncut == *recipe)))
    }

    fn is_built_in(&self, kind: &str) -> bool {
        BUILT_IN.contains(&kind)
    }

    fn generate(&self, curve: CurveName, recipe: &Recipe, state: &Path, traffic: Traffic) -> Result<Bytes> {
        generate(curve, recipe, state, traffic, &mut |_, _| Ok(()))
    }

    fn generate_and_keep(
        &self,
        curve: CurveName,
        recipe: &Recipe,
        state: &Path,
        traffic: Traffic,
        keep: &mut Keep,
    ) -> Result<()> {
        generate(curve, recipe, state, traffic, keep).map(drop)
    }

    fn generate_over_time(
        &self,
        curve: CurveName,
        recipe: &Recipe,
        state: &Path,
        traffic: Traffic,
        filling: &Filling,
    ) -> Result<Filled> {
        match curve {
            CurveName::Bn254 => Known::<ark_bn254::Fr>::open(recipe)?.generate_over_time(state, traffic, filling),
            CurveName::Bls12_381 if recipe.kind == ROLLUP => {
                Generator { circuit: &open_rollup(recipe)?, state, traffic }.generate_over_time(filling)
            }
            CurveName::Bls12_381 => {
                Known::<ark_bls12_381::Fr>::open(recipe)?.generate_over_time(state, traffic, filling)
            }
        }
    }
}

fn generate(curve: CurveName, recipe: &Recipe, state: &Path, traffic: Traffic, keep: &mut Keep) -> Result<Bytes> {
    match curve {
        CurveName::Bn254 => Known::<ark_bn254::Fr>::open(recipe)?.generate(state, traffic, keep),
        CurveName::Bls12_381 if recipe.kind == ROLLUP => {
            Generator { circuit: &open_rollup(recipe)?, state, traffic }.generate(keep)
        }
        CurveName::Bls12_381 => Known::<ark_bls12_381::Fr>::open(recipe)?.generate(state, traffic, keep),
    }
}

fn random_recipe(name: &str, request: &Request) -> Result<Recipe> {
    let params = random::Params { rows_log2: request.rows_log2(), slices: request.slices(), plain: name != "random" };
    let slices_needed = Request { slices: None, rows_log2: Some(params.rows_log2), ..request.clone() }.slices();
    ensure!(
        request.rows.is_none() || params.slices == slices_needed,
        "--rows needs {slices_needed} slices of 2^{} rows, and not {}",
        params.rows_log2,
        params.slices
    );
    Ok(Recipe::new(name, &params))
}

/// What setup does with the tree of accounts.
#[derive(Clone, Copy, PartialEq)]
enum Tree {
    CutIfThatPays,
    Uncut,
}

/// Spells every default out, so that the keys stay good if a later version has other defaults.
fn payments_recipe(request: &Request, tree: Tree) -> Result<Recipe> {
    let params = match request.curve() {
        CurveName::Bn254 => payments_params::<ark_bn254::Fr>(request, tree),
        CurveName::Bls12_381 => payments_params::<ark_bls12_381::Fr>(request, tree),
    };
    Ok(Recipe::new(payments::KIND, &params?))
}

/// Its keys name no chain, since each batch gives its domain.
fn rollup_recipe(request: &Request) -> Result<Recipe> {
    ensure!(request.curve() == CurveName::Bls12_381, "the circuit `rollup` needs the curve bls12-381; drop --curve");
    ensure!(
        request.chain_id.is_none(),
        "keys for `rollup` name no chain, since each batch gives its domain as a public input; drop --chain-id"
    );
    let mut recipe = Recipe::new(ROLLUP, &payments_params::<RollupRules>(request, Tree::CutIfThatPays)?);
    recipe.params.as_object_mut().and_then(|params| params.remove("chain_id"));
    Ok(recipe)
}

fn open_rollup(recipe: &Recipe) -> Result<Rollup> {
    let mut params: serde_json::Map<_, _> = Deserialize::deserialize(&recipe.params)?;
    params.insert("chain_id".into(), payments::CHAIN_ID_DEFAULT.into());
    Ok(Rollup::new(serde_json::from_value(params.into())?)?)
}

fn payments_params<R: Design>(request: &Request, tree: Tree) -> Result<payments::Params> {
    let fits_capacity = request.slices.is_none() && request.payments.is_some();
    let for_each_size = if R::KIND == ROLLUP { ROLLUP_SLICES_DEFAULT } else { request.slices() };
    let slices_default =
        if fits_capacity { SLICES_MAX } else { for_each_size.saturating_mul(request.sizes().next_power_of_two()) };
    let slices = request.slices.unwrap_or(slices_default);
    let chain_id = request.chain_id.unwrap_or(payments::CHAIN_ID_DEFAULT);
    let mut asked = payments::Params {
        per_slice: request.payments_per_slice,
        chain_id,
        blobs: request.blobs,
        sizes: request.sizes(),
        ..payments::Params::new(request.rows_log2(), slices, request.payments)
    };
    if R::KIND == ROLLUP {
        asked = asked.for_rollup();
    }
    let has_choice = request.fleet.is_some() || request.ceremony_header.is_some();
    if has_choice && request.payments.is_some() && !request.has_shape() {
        asked.rows_log2 =
            request.best_of(&payments_cuts::<R>(request.curve(), asked, request.accounts_max), asked.rows_log2);
    }
    if tree == Tree::CutIfThatPays {
        asked = asked.with_best_cut::<R>(request.accounts_max)?;
    }
    let circuit = Payments::<R>::new(asked)?;
    let slices = if fits_capacity { circuit.shape().active.next_power_of_two() } else { slices };
    let Some(payments::Arrangement { capacity, per_slice, hash_slices, .. }) = circuit.arrangement() else {
        return Ok(payments::Params { slices, ..asked });
    };
    let [capacity, per_slice, hash_slices] = [capacity, per_slice, hash_slices].map(Some);
    Ok(payments::Params { slices, capacity, per_slice, hash_slices, ..asked })
}

/// The circuit in slices of each size that it allows, and in as few of them as it needs.
pub(crate) fn payments_cuts<R: Design>(
    curve: CurveName,
    params: payments::Params,
    accounts_max: Option<u32>,
) -> Vec<Cut> {
    let cut = |rows_log2| {
        let params = payments::Params { rows_log2, ..params }.with_best_cut::<R>(accounts_max).ok()?;
        let mut cut = Cut::of(curve, &Payments::<R>::new(params).ok()?);
        cut.shape.slices = cut.shape.active.next_power_of_two();
        Some(cut)
    };
    let payment_rows_log2 = Payments::<R::Field>::payment_rows(params.chain_id).ilog2();
    (payment_rows_log2..=*shape::ROWS_LOG2.end()).filter_map(cut).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flags_describe_keys_with_their_own_cut_and_older_keys_with_none() {
        let flags = Request { payments: Some(1024), slices: Some(512), rows_log2: Some(16), ..Request::default() };
        let fewer_accounts = Request { accounts_max: Some(5000), ..flags.clone() };
        let older = serde_json::json!({
            "capacity": 1024, "chain_id": 7, "hash_slices": 3, "per_slice": 3, "rows_log2": 16, "slices": 512,
        });
        let [cut, smaller] = [&flags, &fewer_accounts].map(|flags| Builtin.recipe(flags).unwrap());
        let recipes = [Recipe::new(payments::KIND, &older), cut, smaller];
        assert_ne!(recipes[0], recipes[1]);
        let described_by = |flags| recipes.each_ref().map(|recipe| Builtin.is_for(recipe, flags).unwrap());
        assert_eq!(described_by(&flags), [true, true, false]);
        assert_eq!(described_by(&fewer_accounts), [false, false, true]);
    }
}
