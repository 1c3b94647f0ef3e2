//! From the command line's flags to a circom circuit's recipe.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use anyhow::{Result, ensure};
use ark_ff::PrimeField;
use tutti_circom::{Estimate, Files, InCluster, KIND, Lowered, Params, STEP_ROWS_MAX};
use tutti_circuit::{Recipe, Shape};
use tutti_coordinator::PUBLIC_INPUTS_MAX;

use crate::{CurveName, Fleet, Request, Size, shape};

/// What to say wherever someone who knows snarkjs will see it.
pub const PRIVACY_NOTE: &str = "A receipt hides the private inputs, by an argument that nobody has audited. Batches, \
    workers and coordinators have them in the clear";

const STEP_WASM_NOTE: &str = "The keys hold the step's wasm, so its constants are as public as they are.";

/// With no flag for the shape or the fleet, slices are as small as they can be if there are at most this many.
const SLICES_DEFAULT_MAX: u32 = 8;
/// But they are no larger than this, which one machine with 4 GiB can prove.
const ROWS_LOG2_DEFAULT_MAX: u32 = 21;
const ROWS_LOG2_MIN: u32 = 8;

/// Lowers the circuit and cuts it into slices.
pub fn recipe(files: &Files, request: &Request) -> Result<Recipe> {
    match request.curve() {
        CurveName::Bn254 => cut::<ark_bn254::Fr>(files, request),
        CurveName::Bls12_381 => cut::<ark_bls12_381::Fr>(files, request),
    }
}

fn cut<F: PrimeField>(files: &Files, request: &Request) -> Result<Recipe> {
    let lowered = lower::<F>(files, request)?;
    let lowered =
        if request.keeps_wasm && tutti_files::is_file(&files.wasm)? { lowered.with_wasm(files)? } else { lowered };
    let rows_log2 = rows_log2(&lowered, request);
    Ok(lowered.cut(rows_log2, request.slices)?)
}

/// Says about how [`recipe`] would cut a circuit of steps for a fleet, in a time that does not grow with their number.
pub type Estimator = Box<dyn Fn(Option<Fleet>) -> Result<Estimate>>;

/// Lowers the step once, for any number of estimates.
pub fn estimator(files: &Files, request: &Request) -> Result<Estimator> {
    match request.curve() {
        CurveName::Bn254 => estimator_over::<ark_bn254::Fr>(files, request.clone()),
        CurveName::Bls12_381 => estimator_over::<ark_bls12_381::Fr>(files, request.clone()),
    }
}

fn estimator_over<F: PrimeField>(files: &Files, request: Request) -> Result<Estimator> {
    let lowered = lower::<F>(files, &request)?;
    let by_rows_log2 = RefCell::new(BTreeMap::new());
    Ok(Box::new(move |fleet| {
        let rows_log2 = rows_log2(&lowered, &Request { fleet, ..request.clone() });
        Ok(match by_rows_log2.borrow_mut().entry(rows_log2) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(place) => *place.insert(lowered.estimate(rows_log2, request.slices)?),
        })
    }))
}

fn lower<F: PrimeField>(files: &Files, request: &Request) -> Result<Lowered<F>> {
    ensure!(request.sizes() == 1 || request.steps.is_some(), "a circom circuit has several sizes only with --steps");
    let lower = if request.is_for_audit { Lowered::<F>::for_audit } else { Lowered::new };
    let lowered = lower(files, request.steps)?.with_sizes(request.sizes());
    check_public_inputs(lowered.public_inputs())?;
    Ok(lowered)
}

fn rows_log2<F: PrimeField>(lowered: &Lowered<F>, request: &Request) -> u32 {
    match (request.rows_log2, request.slices) {
        (Some(rows_log2), _) => rows_log2,
        (None, Some(slices)) => smallest_rows_log2(lowered, slices),
        (None, None) => {
            let size = Size { own_templates: true, ..Size::rows(lowered.rows()) };
            let without_fleet = smallest_rows_log2(lowered, SLICES_DEFAULT_MAX).min(ROWS_LOG2_DEFAULT_MAX);
            // The public inputs must all be in the first slice.
            let least = lowered.public_inputs().next_power_of_two().ilog2();
            // In smaller slices `pack` would run every step itself, on one machine.
            let for_steps = lowered.rows_log2_to_run_steps().filter(|&rows_log2| allows(request, size, rows_log2));
            let best = request.best_rows_log2(size, without_fleet).max(least).max(for_steps.unwrap_or(0));
            let has_sizes =
                |&rows_log2: &u32| lowered.shape(rows_log2, None).and_then(|shape| lowered.sizes(shape)).is_ok();
            (least..=best).rfind(has_sizes).unwrap_or(best)
        }
    }
}

/// Whether the workers' memory, and any ceremony's table, allow slices of this size.
fn allows(request: &Request, size: Size, rows_log2: u32) -> bool {
    let cut = size.cuts(request.curve()).into_iter().find(|cut| cut.shape.rows_log2 == rows_log2);
    cut.is_some_and(|cut| {
        request.ceremony_header.is_none_or(|header| header.serves(&cut.shape))
            && request.fleet.map_or(rows_log2 <= ROWS_LOG2_DEFAULT_MAX, |fleet| shape::fits_in_memory(cut, fleet))
    })
}

/// Fails if no receipt can hold this many.
pub fn check_public_inputs(count: u32) -> Result<()> {
    ensure!(
        count <= PUBLIC_INPUTS_MAX,
        "the circuit has {count} public inputs, and a receipt holds at most {PUBLIC_INPUTS_MAX}; publish a hash of them"
    );
    Ok(())
}

/// The smallest slices of which `slices` hold the circuit.
fn smallest_rows_log2<F: PrimeField>(lowered: &Lowered<F>, slices: u32) -> u32 {
    let rows = lowered.rows().div_ceil(slices.max(1).into()).max(lowered.public_inputs().into());
    rows.next_power_of_two().ilog2().max(ROWS_LOG2_MIN)
}

/// Whether a recipe is of these files and agrees with the flags that are given. This lowers nothing.
pub fn is_for(recipe: &Recipe, files: &Files, request: &Request) -> Result<bool> {
    if recipe.kind != KIND {
        return Ok(false);
    }
    let params = Params::of(recipe)?;
    let sizes = params.sizes().len();
    let Params { shape, steps, source, .. } = params;
    Ok(request.rows_log2.is_none_or(|rows_log2| rows_log2 == shape.rows_log2)
        && request.slices.is_none_or(|slices| slices == shape.slices)
        && request.sizes() as usize == sizes
        && request.steps == steps.map(|steps| steps.capacity)
        && files.digest(steps.is_some())? == source)
}

/// What the maker of a circom circuit's keys should know.
pub fn advice(recipe: &Recipe) -> Option<String> {
    let params = Params::of(recipe).ok()?;
    let Params { rows, hints, steps, in_cluster, shape, .. } = params;
    // A batch of steps can pass the usual size: two Poseidon steps in room for 1,000 come near the bound.
    let most = if steps.is_some() { params.inputs_bytes_max() } else { hints.bytes_usual_max() }.div_ceil(1000);
    let least = if in_cluster.is_some() { 1 } else { hints.bytes_min().div_ceil(1000) };
    let who = steps.map_or(String::new(), |steps| {
        format!("{STEP_WASM_NOTE} {}\n", who_runs_steps(in_cluster, rows / u64::from(steps.capacity), shape))
    });
    Some(format!(
        "The circuit takes {rows} rows. A batch will be {least} to {most} KB, by how large its values are.\n\
         {who}{PRIVACY_NOTE}."
    ))
}

/// A sentence on where the witness of a circuit of steps is computed.
pub fn who_runs_steps(in_cluster: Option<InCluster>, step_rows: u64, shape: Shape) -> String {
    const BY_WORKERS: &str = "If each step gives its step_out, the workers compute the witness, by the step's wasm.";
    const BY_PACK: &str = "`tutti circom pack` computes the witness, and no forecast includes that time.";
    let holds_a_step = step_rows.next_power_of_two().ilog2();
    match in_cluster.map(|in_cluster| in_cluster.is_solvable) {
        Some(true) => format!(
            "{BY_WORKERS} With `tutti circom pack --skip-asserts` they solve it from the constraints, in about a tenth of \
             that time."
        ),
        Some(false) => BY_WORKERS.into(),
        None if shape.rows_log2 < holds_a_step && step_rows <= STEP_ROWS_MAX => {
            format!("{BY_PACK} A step is too large for these slices; with --rows-log2 {holds_a_step} one fits.")
        }
        None => format!("{BY_PACK} A step is too large for any worker to run, or its .sym file is not its .wasm's."),
    }
}
