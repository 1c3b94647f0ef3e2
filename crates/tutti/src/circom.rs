//! From the command line's flags to a circom circuit's recipe.

use anyhow::{Result, ensure};
use ark_ff::PrimeField;
use tutti_circom::{Files, KIND, Lowered, Params};
use tutti_circuit::Recipe;
use tutti_coordinator::PUBLIC_INPUTS_MAX;

use crate::{CurveName, Request, Size};

/// What to say wherever someone who knows snarkjs will see it.
pub const PRIVACY_NOTE: &str = "A receipt hides the private inputs, by an argument that nobody has audited. Batches, \
    workers and coordinators have them in the clear";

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
    ensure!(request.sizes() == 1 || request.steps.is_some(), "a circom circuit has several sizes only with --steps");
    let lowered = Lowered::<F>::new(files, request.steps)?.with_sizes(request.sizes());
    let public_inputs = lowered.public_inputs();
    check_public_inputs(public_inputs)?;
    let rows_log2 = match (request.rows_log2, request.slices) {
        (Some(rows_log2), _) => rows_log2,
        (None, Some(slices)) => smallest_rows_log2(&lowered, slices),
        (None, None) => {
            let size = Size { own_templates: true, ..Size::rows(lowered.rows()) };
            let without_fleet = smallest_rows_log2(&lowered, SLICES_DEFAULT_MAX).min(ROWS_LOG2_DEFAULT_MAX);
            // The public inputs must all be in the first slice.
            let least = public_inputs.next_power_of_two().ilog2();
            let best = request.best_rows_log2(size, without_fleet).max(least);
            let has_sizes =
                |&rows_log2: &u32| lowered.shape(rows_log2, None).and_then(|shape| lowered.sizes(shape)).is_ok();
            (least..=best).rfind(has_sizes).unwrap_or(best)
        }
    };
    Ok(lowered.cut(rows_log2, request.slices)?)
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
    let Params { rows, hints, steps, .. } = Params::of(recipe).ok()?;
    // A batch of steps can pass the usual size: two Poseidon steps in room for 1,000 come near the bound.
    let most = if steps.is_some() { hints.bytes_max() } else { hints.bytes_usual_max() };
    let [least, most] = [hints.bytes_min(), most].map(|bytes| bytes.div_ceil(1000));
    Some(format!(
        "The circuit takes {rows} rows. A batch will be {least} to {most} KB, by how large its values are.\n\
         {PRIVACY_NOTE}."
    ))
}
