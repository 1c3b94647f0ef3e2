//! The AVX-512 kernels run the same instructions, on the same addresses, whatever a contributor's secrets are.
//!
//! Valgrind checks the other kernels, but has no AVX-512. So here the processor itself traps after each instruction, and
//! the handler hashes where that instruction lies and what memory it names. The kernels are compiled once, in their own
//! crate, so this is the machine code that ships. Unlike valgrind, it sees only a leak that the secrets tried here differ
//! in: one that depends on a digit or a carry, but not one that happens for a rare value.
// Debug assertions branch on the values that they check.
#![cfg(all(target_arch = "x86_64", target_os = "linux", not(debug_assertions)))]
#![allow(unsafe_code)]

use std::cell::Cell;
use std::hint::black_box;
use std::io::{Read, Write};

use ark_ff::UniformRand;
use iced_x86::{Decoder, DecoderOptions, Mnemonic, OpKind, Register};
use tutti_kernels::{Backend, Bases, Group, Secret};

type Bn254 = ark_bn254::g1::Config;
type Bls12_381 = ark_bls12_381::g1::Config;

#[test]
fn avx512f_takes_the_same_steps_on_bn254() {
    check::<Bn254>(Backend::Avx512);
}

#[test]
fn avx512f_takes_the_same_steps_on_bls12_381() {
    check::<Bls12_381>(Backend::Avx512);
}

#[test]
fn ifma_takes_the_same_steps_on_bn254() {
    check::<Bn254>(Backend::Ifma);
}

#[test]
fn ifma_takes_the_same_steps_on_bls12_381() {
    check::<Bls12_381>(Backend::Ifma);
}

fn check<G: Group>(backend: Backend) {
    if !Backend::available().contains(&backend) {
        eprintln!("this processor cannot run the {backend} kernels, so they are not checked");
        return;
    }
    let multiply = |[down, across]: &[Secret<G::ScalarField>; 2]| {
        // A point for each lane, so a trace has eight scalars of 64 digits each.
        let points = Bases::<G>::from_points(&[G::GENERATOR; 8]);
        black_box(points.times_powers(4, 1, down, across));
    };
    let mut rng = ark_std::test_rng();
    let scalars = [(); 2].map(|()| [(); 2].map(|()| G::ScalarField::rand(&mut rng)));
    let [first, second] = backend.run(1, || {
        // Whatever is set up on first use must be ready before a fork, which copies no other thread.
        multiply(&scalars[0].map(Secret::known));
        side_by_side(scalars, |scalars| {
            let secrets = scalars.map(Secret::known);
            stepping(|| multiply(&secrets))
        })
    });
    assert_eq!(first, second);
}

#[test]
fn a_trace_shows_a_branch_and_an_address() {
    let branch = |bit: usize| {
        if black_box(bit) == 1 {
            black_box(0);
        }
    };
    let [zero, one] = side_by_side([0, 1], |bit| stepping(|| branch(bit)));
    assert_ne!(zero, one);

    let look_up = |index: usize| _ = black_box(black_box(&[3, 5])[black_box(index)]);
    let [zero, one, zero_again] = side_by_side([0, 1, 0], |index| stepping(|| look_up(index)));
    assert_eq!(zero.steps, one.steps);
    assert_ne!(zero, one);
    assert_eq!(zero, zero_again);
}

#[derive(Clone, Copy, Debug, PartialEq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct Trace {
    steps: u64,
    hash: u64,
}

thread_local! {
    static TRACE: Cell<Trace> = const { Cell::new(Trace { steps: 0, hash: 0 }) };
}

/// Calls `trace` on each input, in processes that all start with the same stack, heap and mappings.
fn side_by_side<T: Copy, const N: usize>(inputs: [T; N], trace: impl Fn(T) -> Trace) -> [Trace; N] {
    // This sets up the decoder's tables, which a signal handler must not do.
    black_box(Decoder::new(64, &[0x90], DecoderOptions::NONE).decode());
    let mut pipes = [(); N].map(|()| std::io::pipe().unwrap());
    // The first fork leaves behind the other tests' threads, which would change the mappings between the later ones.
    in_child(|| {
        // The compiler must not unroll this loop, or the children would run different copies of the code.
        for (&input, (_, writer)) in black_box(&inputs[..]).iter().zip(&mut pipes) {
            in_child(|| writer.write_all(bytemuck::bytes_of(&trace(input))).unwrap());
        }
    });
    pipes.map(|(mut reader, writer)| {
        drop(writer);
        let mut trace = Trace { steps: 0, hash: 0 };
        reader.read_exact(bytemuck::bytes_of_mut(&mut trace)).expect("the child gives its trace");
        trace
    })
}

/// Starts `work` in a fork of this thread, and does not wait for it.
fn in_child(work: impl FnOnce()) {
    // SAFETY: the child only computes, allocates, which glibc allows after a fork, and writes to a pipe.
    let child = unsafe { libc::fork() };
    assert!(child >= 0, "cannot fork");
    if child == 0 {
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        // SAFETY: this ends the child without running any of the parent's handlers.
        unsafe { libc::_exit(outcome.is_err().into()) };
    }
}

/// Runs `work` with a trap after each instruction. SIGUSR1 switches that on, and then off.
fn stepping(work: impl FnOnce()) -> Trace {
    type Handler = extern "C" fn(libc::c_int, *mut libc::siginfo_t, &mut libc::ucontext_t);
    for (signal, handler) in [(libc::SIGUSR1, flip_trap_flag as Handler), (libc::SIGTRAP, note_step)] {
        // SAFETY: all zeros are a valid action, and the handlers have the form that SA_SIGINFO asks for.
        unsafe {
            let action =
                libc::sigaction { sa_sigaction: handler as usize, sa_flags: libc::SA_SIGINFO, ..std::mem::zeroed() };
            libc::sigaction(signal, &action, std::ptr::null_mut());
        }
    }
    // SAFETY: the signal has a handler. Unlike `raise`, `kill` blocks no signal meanwhile.
    let flip = || unsafe { libc::kill(libc::getpid(), libc::SIGUSR1) };
    flip();
    work();
    flip();
    TRACE.get()
}

extern "C" fn flip_trap_flag(_: libc::c_int, _: *mut libc::siginfo_t, context: &mut libc::ucontext_t) {
    const TRAP_FLAG: i64 = 1 << 8;
    context.uc_mcontext.gregs[libc::REG_EFL as usize] ^= TRAP_FLAG;
}

/// Hashes the place of the next instruction, the stack pointer, and each address that the instruction names.
extern "C" fn note_step(_: libc::c_int, _: *mut libc::siginfo_t, context: &mut libc::ucontext_t) {
    const INSTRUCTION_BYTES_MAX: usize = 15;
    let saved = |index: libc::c_int| context.uc_mcontext.gregs[index as usize] as u64;
    let mut trace = TRACE.get();
    let mut note = |word: u64| trace.hash = (trace.hash.rotate_left(23) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let place = saved(libc::REG_RIP);
    note(place);
    note(saved(libc::REG_RSP));

    // SAFETY: code is readable, and none that runs here ends a mapping.
    let code = unsafe { std::slice::from_raw_parts(place as *const u8, INSTRUCTION_BYTES_MAX) };
    let instruction = Decoder::with_ip(64, code, place, DecoderOptions::NONE).decode();
    assert!(!instruction.is_invalid() && !instruction.is_vsib(), "cannot follow the instruction at {place:#x}");
    // These two are written with an address, but touch no memory.
    if ![Mnemonic::Lea, Mnemonic::Nop].contains(&instruction.mnemonic()) {
        for operand in 0..instruction.op_count() {
            if [OpKind::Memory, OpKind::MemorySegRSI, OpKind::MemoryESRDI].contains(&instruction.op_kind(operand)) {
                let value = |register, _, _| Some(saved_index(register).map_or(0, saved));
                note(instruction.virtual_address(operand, 0, value).expect("every register has a value"));
            }
        }
    }
    trace.steps += 1;
    TRACE.set(trace);
}

/// Where a signal's context keeps a general register. It has no place for a segment's base, which never changes.
fn saved_index(register: Register) -> Option<libc::c_int> {
    use libc::*;
    const LOW: [c_int; 8] = [REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI];
    const HIGH: [c_int; 8] = [REG_R8, REG_R9, REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15];
    register.is_gpr().then(|| [LOW, HIGH].as_flattened()[register.full_register().number()])
}
