//! What can be wrong with a circuit's files, with a witness, and with the inputs of steps.

use std::io;
use std::path::PathBuf;

use tutti_circuit::{ShapeError, Unavailable};

/// Why these files, or these keys, make no circuit.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum SetupError {
    #[error("cannot read {}: {error}; give the .r1cs that `circom --r1cs` wrote, with --wasm and --sym for steps", .path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot use a temporary file: {0}; set TMPDIR to a folder with room for a few copies of the .r1cs")]
    Scratch(#[from] io::Error),
    #[error("the .r1cs file is damaged: {0}; compile the circuit again")]
    R1cs(&'static str),
    #[error("the .wasm file is no witness calculator of circom 2.1 or later: {0}; compile the circuit again")]
    Wasm(String),
    #[error(
        "the circuit was compiled for another curve; compile with `--prime bn128` for bn254, or `--prime bls12381`"
    )]
    OtherField,
    #[error(
        "the circuit has the constants of circomlib's {0}, which are valid only for BN254, but it was compiled for \
         another field, where they are insecure or have no witness; compile it again with `--prime bn128`. \
         Without --prime, circom 2.3 and later choose BLS12-381"
    )]
    Bn254Gadgets(String),
    #[error("the circuit has custom gates, which its R1CS does not constrain; use plain templates")]
    CustomGates,
    #[error("the .r1cs and the .wasm are of different circuits; compile both in one run")]
    Mismatch,
    #[error(
        "this is no step circuit: it has {outputs} outputs, {public_inputs} public inputs and a step_in of {step_in}; \
         drop --steps to prove it as it is, or give it one public input step_in[n] and one output step_out[n], with \
         `component main {{public [step_in]}}`. Beside those it may have only the public inputs batch_in[k] and \
         batch_constants[m], and the output batch_out[k]"
    )]
    NotAStep { outputs: u32, public_inputs: u32, step_in: u32 },
    #[error(
        "this step's `{0}` is a private input, so a prover could give it any value; name it in \
         `component main {{public [...]}}`, in place of the other input that is there"
    )]
    PrivateInput(&'static str),
    #[error("a step needs its .sym file beside its .r1cs; compile with --sym")]
    NoNames,
    #[error(
        "this step's public signals are not step_out, batch_out, step_in, batch_in and batch_constants; \
         declare those that it has in that order"
    )]
    SignalOrder,
    #[error(
        "steps are chained value by value, so each step's `{output}` would become the next one's `{input}`; declare the \
         two with the same bus, or the same dimensions"
    )]
    OtherLayout { output: String, input: String },
    #[error(
        "these keys make each step's `{output}` the next one's `{input}`, so their proofs do not say what the circuit \
         means; declare the two with the same bus, or the same dimensions, make new keys, and replace the verifier"
    )]
    CrossedKeys { output: String, input: String },
    #[error(
        "this step's step_out is only its step_in, so a proof of many steps would say no more than a proof of one; \
         put what each step shows into step_out, or drop --steps to prove just one"
    )]
    UnchangingStep,
    #[error("a batch must have room for one step or more; raise --steps")]
    NoSteps,
    #[error("these keys hold a circom circuit in a form that this release cannot read; use the one that made them")]
    Format,
    #[error("the witness calculator cannot start: {0}")]
    Start(StepError),
    #[error(transparent)]
    Shape(#[from] ShapeError),
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
}

/// Why a step, or the input of a plain circuit, has no witness.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum StepError {
    #[error("the circuit has no private input named `{0}`")]
    UnknownSignal(String),
    #[error("`{name}` takes {expected} values, not {actual}")]
    SignalLength { name: String, expected: usize, actual: usize },
    #[error("`{0}` is a ragged array; give every item of an array the same shape")]
    Ragged(String),
    #[error("`{0}` is given twice, under two spellings")]
    Repeated(String),
    #[error("`{0}` is no field of that bus, or is given twice")]
    UnknownField(String),
    #[error("the circuit takes {expected} private input values, not {actual}; give {}", .missing.as_ref().map_or("every input signal".into(), |name| format!("`{name}`")))]
    InputCount { expected: usize, actual: usize, missing: Option<String> },
    #[error("a value of `{name}` is {value}; give an integer below the field's order, with no fraction or exponent")]
    Number { name: String, value: String },
    #[error("{0}")]
    Failed(String),
    #[error("this machine cannot run the witness calculator: {0}")]
    Machine(String),
    #[error("it ran more than {0} wasm instructions; if it needs them, pack or prove with a higher --step-fuel")]
    OutOfFuel(u64),
    #[error("it needs more than {0} MiB; if it should, give `circom pack` a higher --step-memory")]
    OutOfMemory(u32),
    #[error("its step_out is not the one that the inputs give")]
    OtherStepOut,
    #[error("its batch_out is not the one that the inputs give")]
    OtherBatchOut,
}

/// Why a witness, or the inputs of some steps, make no batch.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum PackError {
    #[error("cannot read {}: {error}", .path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot use a file of wires: {0}; for steps, set TMPDIR to a folder with room for their witnesses")]
    Wires(#[from] io::Error),
    #[error("this is no .wtns file: {0}; give one, or the circuit's inputs in a file whose name ends in .json")]
    Wtns(&'static str),
    #[error("the witness is for another curve than the keys; compute it from the same compilation as the .r1cs")]
    OtherField,
    #[error("{fault}; compute the witness again, from the same compilation as the .r1cs")]
    Witness { fault: String },
    #[error(
        "these keys are for one witness of the whole circuit; give one .wtns or input.json, or make keys with --steps"
    )]
    NotSteps,
    #[error("these keys are for steps; give their inputs as JSON or a .wtns for each, or make keys without --steps")]
    Steps,
    #[error(r#"the inputs are not {{"step_in": [...], "steps": [{{"signal": value, ...}}, ...]}}: {0}"#)]
    Json(serde_json::Error),
    #[error(
        "a batch holds 1 to {capacity} steps, not {steps}, so none was packed; send several batches, or make keys with more --steps"
    )]
    StepCount { steps: usize, capacity: u32 },
    #[error("step {step} has other signals than step 0: only one of them has `{name}`; give each step the same ones")]
    OtherSignals { step: usize, name: String },
    #[error("step {step}: {error}")]
    Step { step: usize, error: StepError },
    #[error("step {step}, in {}: {error}", .path.display())]
    StepWitness { step: usize, path: PathBuf, error: Box<PackError> },
    #[error(
        "it does not start where the step before it ended, or has other batch_constants; give the files in the steps' \
         order, the first with a batch_in of zero"
    )]
    NotInChain,
    #[error(r#"the input is not {{"signal": value, ...}}: {0}"#)]
    InputJson(serde_json::Error),
    #[error("the input has no witness: {0}")]
    Input(StepError),
    #[error("these keys have no witness calculator; give --wasm, with the file that `circom --wasm` wrote, or a .wtns")]
    NoWasm,
    #[error("{0}. To pack for these keys all the same, give --allow-unsound-keys")]
    UnsoundKeys(SetupError),
    #[error(transparent)]
    Setup(#[from] SetupError),
    #[error(transparent)]
    Output(#[from] tutti_files::Error),
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
}

/// `#[from]` would make the error a source too, and the command line would then print it twice.
impl From<serde_json::Error> for PackError {
    fn from(error: serde_json::Error) -> Self {
        PackError::Json(error)
    }
}
