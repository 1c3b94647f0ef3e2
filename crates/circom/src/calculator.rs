//! circom's `.wasm` witness calculator, in a sandbox with limits on its instructions and its memory.

use std::ops::Range;

use ark_ff::{BigInteger, PrimeField};
use nix::sys::signal::{SigSet, SigmaskHow, Signal};
use serde::{Deserialize, Serialize};
use wasmtime::{Caller, Config, Engine, InstancePre, Linker, Memory, Module, ResourceLimiter, Store, Trap, TypedFunc};

use crate::encoding::element;
use crate::{SetupError, StepError};

const ELEMENT_BYTES: usize = 32;
const MESSAGE_BYTES_MAX: usize = 512;
const TABLE_ELEMENTS_MAX: usize = 1 << 20;
/// Half as much again as Node gives circom's own calculator. It leaves a thread of 2 MiB room for its callers.
const WASM_STACK_BYTES: usize = 1536 << 10;
/// For what the wasm calls at its deepest.
const HOST_STACK_BYTES: usize = 128 << 10;

/// What one step may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// About one for each wasm instruction.
    pub fuel_max: u64,
    /// The wasm's memory.
    pub memory_mib_max: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Limits { fuel_max: 100_000_000_000, memory_mib_max: 4096 }
    }
}

/// The compiled module.
pub(crate) struct Calculator {
    module: InstancePre<Host>,
    limits: Limits,
}

impl Calculator {
    pub fn new(wasm: &[u8], limits: Limits) -> Result<Self, SetupError> {
        let mut config = Config::new();
        config.consume_fuel(true).cranelift_nan_canonicalization(true).wasm_relaxed_simd(false);
        config.wasm_multi_memory(false).wasm_memory64(false).max_wasm_stack(WASM_STACK_BYTES);
        let compile = || {
            let engine = Engine::new(&config)?;
            linker(&engine)?.instantiate_pre(&Module::new(&engine, wasm)?)
        };
        Ok(Calculator { module: compile().map_err(|error| SetupError::Wasm(format!("{error:#}")))?, limits })
    }

    /// A fresh instance, which remembers nothing of earlier steps.
    pub fn start(&self) -> Result<Calculation, StepError> {
        let mut store = Store::new(self.module.module().engine(), Host { limits: self.limits, message: Vec::new() });
        store.limiter(|host| host);
        store.set_fuel(self.limits.fuel_max).expect("the engine counts fuel");
        let instance = with_stack(|| self.module.instantiate(&mut store)).map_err(|error| blame(error, self.limits))?;
        let exports = Exports::find(&instance, &mut store).map_err(|error| StepError::Failed(error.to_string()))?;
        let mut calculation = Calculation { store, exports, buffer: 0 };
        calculation.buffer = calculation.call(|e| &e.buffer, ())? as usize;
        calculation.call(|e| &e.init, 1)?;
        Ok(calculation)
    }
}

/// One step's calculation. It runs when the last input is set.
pub(crate) struct Calculation {
    store: Store<Host>,
    exports: Exports,
    /// Where in the wasm's memory an element is passed in or out.
    buffer: usize,
}

impl Calculation {
    pub fn is_over<F: PrimeField>(&mut self) -> Result<bool, StepError> {
        self.call(|e| &e.prime, ())?;
        Ok(*self.buffer()? == F::MODULUS.to_bytes_le())
    }

    pub fn memory_bytes(&self) -> usize {
        self.exports.memory.data_size(&self.store)
    }

    pub fn wires(&mut self) -> Result<u32, StepError> {
        self.call(|e| &e.wires, ())
    }

    /// How many values all the input signals take.
    pub fn inputs(&mut self) -> Result<u32, StepError> {
        self.call(|e| &e.inputs, ())
    }

    /// How many values an input signal takes: 0 if there is none of that name.
    pub fn signal_length(&mut self, name: &str) -> Result<u32, StepError> {
        Ok(self.call(|e| &e.signal_length, hash(name))?.max(0) as u32)
    }

    pub fn set<F: PrimeField>(&mut self, name: &str, values: &[F]) -> Result<(), StepError> {
        let (high, low) = hash(name);
        for (index, value) in (0..).zip(values) {
            self.buffer()?.copy_from_slice(&value.into_bigint().to_bytes_le());
            self.call(|e| &e.set, (high, low, index))?;
        }
        Ok(())
    }

    pub fn wires_in<F: PrimeField>(&mut self, range: Range<u32>) -> Result<Vec<F>, StepError> {
        range.map(|index| self.wire(index)).collect()
    }

    pub fn wire<F: PrimeField>(&mut self, index: u32) -> Result<F, StepError> {
        self.call(|e| &e.wire, index)?;
        element(self.buffer()?).ok_or_else(|| StepError::Failed(format!("wire {index} is not reduced")))
    }

    fn buffer(&mut self) -> Result<&mut [u8], StepError> {
        let buffer = self.exports.memory.data_mut(&mut self.store).get_mut(self.buffer..self.buffer + ELEMENT_BYTES);
        buffer.ok_or_else(|| StepError::Failed("the wasm's buffer is outside its memory".to_owned()))
    }

    fn call<P: wasmtime::WasmParams, R: wasmtime::WasmResults>(
        &mut self,
        function: impl Fn(&Exports) -> &TypedFunc<P, R>,
        arguments: P,
    ) -> Result<R, StepError> {
        with_stack(|| function(&self.exports).call(&mut self.store, arguments))
            .map_err(|error| blame(error, self.store.data().limits))
    }
}

/// Runs wasm on another stack if this thread's has too little left. wasmtime does not check that, and the process would end.
fn with_stack<T>(run: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(WASM_STACK_BYTES + HOST_STACK_BYTES, WASM_STACK_BYTES + HOST_STACK_BYTES, run)
}

/// Runs wasm on a thread that may block the signals of a crash, as an executor's threads do. wasmtime learns of a trap
/// by such a signal, and the kernel ends a process that raises a blocked one.
pub(crate) fn with_traps_unblocked<T>(run: impl FnOnce() -> Result<T, StepError>) -> Result<T, StepError> {
    let trouble = |error: nix::Error| StepError::Machine(error.to_string());
    let traps = SigSet::from_iter([Signal::SIGSEGV, Signal::SIGBUS, Signal::SIGILL, Signal::SIGFPE]);
    let blocked = traps.thread_swap_mask(SigmaskHow::SIG_UNBLOCK).map_err(trouble)?;
    let result = run();
    blocked.thread_set_mask().map_err(trouble)?;
    result
}

fn blame(error: wasmtime::Error, limits: Limits) -> StepError {
    match (error.downcast_ref::<StepError>(), error.downcast_ref::<Trap>()) {
        (Some(error), _) => error.clone(),
        (_, Some(Trap::OutOfFuel)) => StepError::OutOfFuel(limits.fuel_max),
        (_, Some(trap)) => StepError::Failed(trap.to_string()),
        _ => StepError::Machine(format!("{error:#}")),
    }
}

/// circom finds a signal by the 64-bit FNV-1a hash of its name, given in two halves.
fn hash(name: &str) -> (u32, u32) {
    let hash = name.bytes().fold(0xcbf29ce484222325_u64, |hash, b| (hash ^ u64::from(b)).wrapping_mul(0x100000001b3));
    ((hash >> 32) as u32, hash as u32)
}

struct Exports {
    memory: Memory,
    buffer: TypedFunc<(), u32>,
    init: TypedFunc<u32, ()>,
    prime: TypedFunc<(), ()>,
    wires: TypedFunc<(), u32>,
    inputs: TypedFunc<(), u32>,
    signal_length: TypedFunc<(u32, u32), i32>,
    set: TypedFunc<(u32, u32, u32), ()>,
    wire: TypedFunc<u32, ()>,
}

impl Exports {
    fn find(instance: &wasmtime::Instance, store: &mut Store<Host>) -> wasmtime::Result<Self> {
        Ok(Exports {
            memory: instance.get_memory(&mut *store, "memory").ok_or_else(|| wasmtime::Error::msg("no memory"))?,
            buffer: instance.get_typed_func(&mut *store, "getSharedRWMemoryStart")?,
            init: instance.get_typed_func(&mut *store, "init")?,
            prime: instance.get_typed_func(&mut *store, "getRawPrime")?,
            wires: instance.get_typed_func(&mut *store, "getWitnessSize")?,
            inputs: instance.get_typed_func(&mut *store, "getInputSize")?,
            signal_length: instance.get_typed_func(&mut *store, "getInputSignalSize")?,
            set: instance.get_typed_func(&mut *store, "setInputSignal")?,
            wire: instance.get_typed_func(&mut *store, "getWitness")?,
        })
    }
}

/// The four functions that the module may call. `log()` in a circuit prints nothing.
fn linker(engine: &Engine) -> wasmtime::Result<Linker<Host>> {
    let mut linker = Linker::new(engine);
    linker.func_wrap("runtime", "printErrorMessage", read_message)?;
    linker.func_wrap("runtime", "exceptionHandler", exception)?;
    linker.func_wrap("runtime", "writeBufferMessage", || ())?;
    linker.func_wrap("runtime", "showSharedRWMemory", || ())?;
    Ok(linker)
}

/// Keeps one line of an error's trace, which names a template and a line of it.
fn read_message(mut caller: Caller<'_, Host>) -> wasmtime::Result<()> {
    let next = caller.get_export("getMessageChar").and_then(|export| export.into_func());
    let Some(next) = next.and_then(|next| next.typed::<(), u32>(&caller).ok()) else { return Ok(()) };
    while caller.data().message.len() < MESSAGE_BYTES_MAX {
        let byte = next.call(&mut caller, ())? as u8;
        caller.data_mut().message.push(byte);
        if byte == 0 {
            break;
        }
    }
    Ok(())
}

fn exception(caller: Caller<'_, Host>, code: u32) -> wasmtime::Result<()> {
    let what = match code {
        3 => "an input was set twice",
        4 => "an assertion failed",
        7 => "an index is out of bounds",
        8 => "a division by zero",
        _ => &format!("the witness calculator failed with code {code}"),
    };
    let trace = String::from_utf8_lossy(&caller.data().message);
    let places =
        trace.split_terminator('\0').map(|line| line.trim_start_matches("Error ").replace(char::is_control, ""));
    let text = places.fold(what.to_owned(), |text, place| format!("{text}, {place}"));
    Err(StepError::Failed(text).into())
}

struct Host {
    limits: Limits,
    /// The lines of a trace, each ending in a zero.
    message: Vec<u8>,
}

impl ResourceLimiter for Host {
    fn memory_growing(&mut self, _: usize, desired: usize, maximum: Option<usize>) -> wasmtime::Result<bool> {
        let mib_max = self.limits.memory_mib_max;
        if desired > (mib_max as usize) << 20 || maximum.is_some_and(|maximum| desired > maximum) {
            return Err(StepError::OutOfMemory(mib_max).into());
        }
        Ok(true)
    }

    /// By default the wasm would see that memory did not grow, and report the machine's failure as the step's.
    fn memory_grow_failed(&mut self, error: wasmtime::Error) -> wasmtime::Result<()> {
        Err(error)
    }

    fn table_growing(&mut self, _: usize, desired: usize, _: Option<usize>) -> wasmtime::Result<bool> {
        if desired > TABLE_ELEMENTS_MAX {
            return Err(StepError::Failed("the wasm's table is too large".to_owned()).into());
        }
        Ok(true)
    }
}
