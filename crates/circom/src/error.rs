//! What can be wrong with a circuit's files, with one step, and with the inputs of a batch.

use std::path::PathBuf;

use tutti_circuit::ShapeError;

/// Why these files and parameters make no circuit.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum LoadError {
    #[error("cannot read {}: {error}; give the .r1cs that `circom --r1cs --wasm` wrote", .path.display())]
    Read { path: PathBuf, error: std::io::Error },
    #[error("the .r1cs file is damaged: {0}; compile the circuit again")]
    R1cs(&'static str),
    #[error("the .wasm file is no witness calculator of circom 2.1 or later: {0}; compile the circuit again")]
    Wasm(String),
    #[error(
        "the circuit was compiled for another curve; compile with `--prime bn128` for bn254, or `--prime bls12381`"
    )]
    OtherField,
    #[error("the circuit has custom gates, which its R1CS does not constrain; use plain templates")]
    CustomGates,
    #[error("the .r1cs and the .wasm are of different circuits; compile both in one run")]
    Mismatch,
    #[error(
        "this is no step circuit: it has {outputs} outputs, {public_inputs} public inputs and a step_in of {step_in}; \
         give it one public input step_in[n] and one output step_out[n], with `component main {{public [step_in]}}`"
    )]
    NotAStep { outputs: u32, public_inputs: u32, step_in: u32 },
    #[error(
        "this step's step_out is only its step_in, so a proof of many steps would say no more than a proof of one; \
         put what each step shows into step_out"
    )]
    UnchangingStep,
    #[error("a step takes {rows} rows, too many for 2^{rows_log2}; use --rows-log2 {rows_log2_min} or more")]
    StepTooLarge { rows: usize, rows_log2: u32, rows_log2_min: u32 },
    #[error("the recipe is not one of a circom circuit: {0}; make the keys again")]
    Recipe(String),
    #[error("the witness calculator cannot start: {0}")]
    Start(StepError),
    #[error(transparent)]
    Shape(#[from] ShapeError),
}

/// Why a step has no witness. It is the same on every machine.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum StepError {
    #[error("the circuit has no private input named `{0}`")]
    UnknownSignal(String),
    #[error("`{name}` takes {expected} values, not {actual}")]
    SignalLength { name: String, expected: usize, actual: usize },
    #[error("the circuit takes {expected} private input values, not {actual}; give every input signal")]
    InputCount { expected: usize, actual: usize },
    #[error("{0}")]
    Failed(String),
    #[error("it ran more than {0} wasm instructions; if it needs them, make keys with a higher --step-fuel")]
    OutOfFuel(u64),
    #[error("it needs more than {0} MiB; if it should, make keys with a higher --step-memory")]
    OutOfMemory(u32),
    #[error("constraint {0} of the R1CS does not hold")]
    Constraint(usize),
}

/// Why these inputs make no batch.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum PackError {
    #[error(r#"the inputs are not {{"step_in": [...], "steps": [{{"signal": value, ...}}, ...]}}: {0}"#)]
    Json(#[from] serde_json::Error),
    #[error("a batch holds 1 to {capacity} steps, not {steps}; send several batches, or use more slices")]
    StepCount { steps: usize, capacity: usize },
    #[error("{place} is {value}; give an integer below the field's order, as a string if it is above 2^63")]
    Number { place: String, value: String },
    #[error("step {step} has other signals than step 0; give each step the same ones")]
    OtherSignals { step: usize },
    #[error("step {step}: {error}")]
    Step { step: usize, error: StepError },
}
