//! One step: its two files, loaded and matched against each other.

use std::path::Path;

use ark_ff::PrimeField;
use bytes::Bytes;

use crate::calculator::{Calculator, Run};
use crate::r1cs::{Constraint, R1cs};
use crate::sum::{Term, Wire};
use crate::{Limits, LoadError, StepError};

const STEP_IN: &str = "step_in";
const NAME_CHARS_SHOWN: usize = 80;

/// What `circom --r1cs --wasm` writes.
#[derive(Clone, Debug)]
pub struct Files {
    /// The constraints.
    pub r1cs: Bytes,
    /// The witness calculator.
    pub wasm: Bytes,
}

impl Files {
    /// Reads `NAME.r1cs`, and `NAME.wasm` from beside it or from `NAME_js/`, where circom puts it.
    /// `path` is the `.r1cs`, with or without that ending, or a folder that holds only one.
    pub fn read(path: &Path) -> Result<Self, LoadError> {
        let entries = path.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
        let r1cs = &match &entries.filter(|file| file.extension() == Some("r1cs".as_ref())).collect::<Vec<_>>()[..] {
            [only] => only.clone(),
            _ => path.with_extension("r1cs"),
        };
        let read = |path: &Path| std::fs::read(path).map_err(|error| LoadError::Read { path: path.to_owned(), error });
        let name = r1cs.file_stem().unwrap_or_default().to_string_lossy();
        let beside = r1cs.with_extension("wasm");
        let wasm = if beside.exists() { beside } else { r1cs.with_file_name(format!("{name}_js/{name}.wasm")) };
        Ok(Files { r1cs: read(r1cs)?.into(), wasm: read(&wasm)?.into() })
    }
}

/// A step circuit, ready to run.
pub struct Step<F> {
    pub(crate) r1cs: R1cs<F>,
    calculator: Calculator,
    private_inputs: usize,
    wasm_memory_bytes: usize,
    pub(crate) digest: [u8; 32],
}

/// The private input signals in some order, with how many values each takes. A step's inputs follow that order.
pub struct Signals<'a>(pub(crate) Vec<(&'a str, usize)>);

impl<F: PrimeField> Step<F> {
    /// Checks the files against each other, and compiles the wasm.
    pub fn new(files: &Files, limits: Limits) -> Result<Self, LoadError> {
        let r1cs = R1cs::from_bytes(&files.r1cs)?;
        let calculator = Calculator::new(&files.wasm, limits)?;
        let mut run = calculator.start().map_err(LoadError::Start)?;
        let ask = |run: &mut Run| Ok((run.is_over::<F>()?, run.wires()?, run.inputs()?, run.signal_length(STEP_IN)?));
        let (same_field, wires, inputs, step_in) = ask(&mut run).map_err(LoadError::Start)?;
        if !same_field || wires != r1cs.wires || inputs < step_in {
            return Err(LoadError::Mismatch);
        }
        let R1cs { outputs, public_inputs, .. } = r1cs;
        if step_in == 0 || outputs != step_in || public_inputs != step_in {
            return Err(LoadError::NotAStep { outputs, public_inputs, step_in });
        }
        if copies_its_input(&r1cs) {
            return Err(LoadError::UnchangingStep);
        }
        let mut hasher = blake3::Hasher::new_derive_key("tutti/v1/circom");
        hasher.update(blake3::hash(&files.r1cs).as_bytes()).update(&files.wasm);
        Ok(Step {
            r1cs,
            calculator,
            private_inputs: (inputs - step_in) as usize,
            wasm_memory_bytes: run.memory_bytes(),
            digest: hasher.finalize().into(),
        })
    }

    /// The length of `step_in`, and of `step_out`.
    pub fn state_length(&self) -> usize {
        self.r1cs.outputs as usize
    }

    /// How many values a step takes besides `step_in`.
    pub fn private_inputs(&self) -> usize {
        self.private_inputs
    }

    /// How many constraints the R1CS has.
    pub fn constraints(&self) -> usize {
        self.r1cs.constraints.len()
    }

    /// The memory that the wasm starts with.
    pub fn wasm_memory_bytes(&self) -> usize {
        self.wasm_memory_bytes
    }

    /// Looks up the private input signals by name, and checks that none is missing.
    pub fn signals<'a>(&self, names: impl IntoIterator<Item = &'a str>) -> Result<Signals<'a>, StepError> {
        let mut run = self.calculator.start()?;
        let signal = |name: &'a str| match run.signal_length(name)? {
            length if length > 0 && name != STEP_IN => Ok((name, length as usize)),
            _ => Err(StepError::UnknownSignal(name.chars().take(NAME_CHARS_SHOWN).collect())),
        };
        let signals = names.into_iter().map(signal).collect::<Result<Vec<_>, _>>()?;
        match signals.iter().map(|&(_, length)| length).sum() {
            actual if actual == self.private_inputs => Ok(Signals(signals)),
            actual => Err(StepError::InputCount { expected: self.private_inputs, actual }),
        }
    }

    /// Runs one step, and returns all the wires of the R1CS, checked: 1, `step_out`, `step_in` and the others.
    ///
    /// # Panics
    /// If `step_in` or `inputs` has the wrong length.
    pub fn wires(&self, step_in: &[F], signals: &Signals, mut inputs: &[F]) -> Result<Vec<F>, StepError> {
        assert_eq!((step_in.len(), inputs.len()), (self.state_length(), self.private_inputs));
        let mut run = self.calculator.start()?;
        run.set(STEP_IN, step_in)?;
        for &(name, length) in &signals.0 {
            run.set(name, inputs.split_off(..length).expect("the signals take all the inputs"))?;
        }
        let wires = (0..self.r1cs.wires).map(|index| run.wire(index)).collect::<Result<Vec<F>, _>>()?;
        if wires[0] != F::ONE || wires[1 + step_in.len()..][..step_in.len()] != *step_in {
            return Err(StepError::Failed("the wasm's wires do not start with 1, step_out and step_in".to_owned()));
        }
        match self.r1cs.constraints.iter().position(|constraint| !constraint.holds(&wires)) {
            Some(index) => Err(StepError::Constraint(index)),
            None => Ok(wires),
        }
    }
}

/// Whether constraints of the form `x = y` lead from each value of `step_in` to the same one of `step_out`.
fn copies_its_input<F: PrimeField>(step: &R1cs<F>) -> bool {
    // A union-find forest, with path halving.
    let mut parents: Vec<Wire> = (0..step.wires).collect();
    let root = |parents: &mut [Wire], mut wire: Wire| {
        while parents[wire as usize] != wire {
            parents[wire as usize] = parents[parents[wire as usize] as usize];
            wire = parents[wire as usize];
        }
        wire
    };
    for Constraint { a, b, c } in &step.constraints {
        if let [(Term::Linear(x), j), (Term::Linear(y), k)] = c.iter().collect::<Vec<_>>()[..]
            && j == -k
            && (a.is_zero() || b.is_zero())
        {
            let joined = root(&mut parents, x);
            parents[joined as usize] = root(&mut parents, y);
        }
    }
    (1..=step.outputs).all(|k| root(&mut parents, k) == root(&mut parents, step.outputs + k))
}
