//! Runs one case on a circuit of one slice.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use tutti_circuit::Circuit;
use tutti_circuit::random::{self, Random};
use tutti_kernels::{Backend, Bases, Column, Formula};
use tutti_payments::{PaymentField, Payments, State, Traffic};
use tutti_prover::{Combiner, CoordinatorKey, Curve, Prover, Secrets, SliceKey, SliceRun};
use tutti_work::{Piece, Round, SliceReplies, Verdict};

use crate::{Case, Kind};

const ACCOUNTS: u32 = 10_000;

/// Medians, but for the peak.
pub struct Figures {
    /// The witness and all five rounds.
    pub seconds: f64,
    /// One MSM of random scalars, on as many threads.
    pub msm_seconds: f64,
    /// Of the whole process, from after the setup. Zero where the system does not tell.
    pub peak_mib: usize,
}

struct Bench<C: Curve> {
    circuit: Arc<dyn Circuit<C::Scalar>>,
    key: Arc<CoordinatorKey<C>>,
    slice_key: SliceKey<C>,
    prover: Prover<C>,
}

pub fn measure<C: Curve<Scalar: PaymentField>>(case: Case) -> Figures {
    let (circuit, batches) = circuit_and_batches::<C::Scalar>(case);
    let secrets = Secrets::<C>::from_seed(b"benchmark");
    let runs = 1 + usize::from(case.stand_in);
    let bench = Bench {
        key: Arc::new(CoordinatorKey::generate(&secrets, &*circuit)),
        slice_key: SliceKey::generate(&secrets, &circuit.shape(), 0),
        prover: Backend::current().run(case.threads, || Prover::new(circuit.clone(), case.memory << 20, runs)),
        circuit,
    };
    Backend::current().run(case.threads, || {
        let msm_before = bench.msm_seconds(case.repeats);
        tutti_kernels::release_spare_columns();
        let _ = std::fs::write("/proc/self/clear_refs", "5");
        println!("warming up: {:.3} s", timed(|| bench.prover.warm(0)).1);
        let seconds: Vec<_> = batches.iter().map(|batch| bench.prove(batch, case.stand_in)).collect();
        let peak_mib = peak_mib().unwrap_or_default();
        let msm_seconds = median([msm_before, bench.msm_seconds(case.repeats)].concat());
        let (worst, seconds) = (seconds.iter().copied().fold(0.0, f64::max), median(seconds));
        let msms = seconds / msm_seconds;
        println!(
            "median {seconds:.3} s = {msms:.1} MSMs of {msm_seconds:.4} s; worst {worst:.3} s; peak {peak_mib} MiB"
        );
        Figures { seconds, msm_seconds, peak_mib }
    })
}

fn circuit_and_batches<F: PaymentField>(case: Case) -> (Arc<dyn Circuit<F>>, Vec<Bytes>) {
    let (Case { rows_log2, .. }, seeds) = (case, 0..case.repeats as u64);
    if case.kind == Kind::Payments {
        let circuit = Payments::new(tutti_payments::Params::new(rows_log2, 1, None)).unwrap();
        let mut state = State::for_tests(ACCOUNTS, circuit.chain_id());
        let traffic = seeds.map(|seed| Traffic { seed, payments: None, flaw: None });
        let batches = traffic.map(|traffic| tutti_payments::generate(&mut state, &circuit, traffic)).collect();
        (Arc::new(circuit), batches)
    } else {
        let circuit =
            Random::new(random::Params { rows_log2, slices: 1, plain: case.kind == Kind::RandomPlain }).unwrap();
        let batches = seeds.map(|seed| circuit.generate(seed)).collect();
        (Arc::new(circuit), batches)
    }
}

impl<C: Curve> Bench<C> {
    /// Prints each piece's milliseconds, and returns the worker's seconds in all.
    fn prove(&self, batch: &Bytes, stand_in: bool) -> f64 {
        let split = self.circuit.split(batch).unwrap();
        let mut combiner = Combiner::new(self.key.clone(), 1, split.public_inputs);
        let (mut run, mut total) = timed(|| self.prover.start(0, &split.inputs[0]).unwrap());
        print!("start {:.0}", total * 1e3);
        let (mut replies, mut told) = ([SliceReplies::default()], Vec::new());
        for round in Round::ALL {
            // H3 and H4 come first, as they do in a cluster.
            for piece in (round.pieces() & self.key.pieces()).iter().rev() {
                let (reply, seconds) = timed(|| self.compute(&mut run, piece, &told));
                print!(", {piece:?} {:.0}", seconds * 1e3);
                (replies[0][piece as usize], total) = (reply, total + seconds);
            }
            match combiner.combine(round, &replies) {
                Verdict::Next(challenges) => told.extend(challenges),
                verdict => assert!(matches!(verdict, Verdict::Proven(_)), "{verdict:?}"),
            }
        }
        println!(" ms; verified");
        drop(run);
        if stand_in {
            self.stand_in(&split.inputs[0], &told, &replies[0]);
        }
        total
    }

    fn stand_in(&self, input: &[u8], told: &[Bytes], expected: &SliceReplies) {
        // The worst moment for memory: a second key, and a run stopped with its quotient half done.
        let _own_key = self.bases();
        let mut own = self.prover.start(0, input).unwrap();
        self.compute(&mut own, Piece::H3, told);
        self.compute(&mut own, Piece::Z, told);
        let mut spent = 0.0;
        let mut pace = |cost| {
            spent += cost;
            if spent < 1.0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        own.compute(Piece::H0, Some(&self.slice_key), told, &mut pace).unwrap();

        print!("from cold");
        for piece in [Piece::A, Piece::Z, Piece::H3, Piece::H0, Piece::Values, Piece::Opening] {
            let (reply, seconds) = timed(|| self.compute(&mut self.prover.start(0, input).unwrap(), piece, told));
            assert!(reply == expected[piece as usize] || !self.key.pieces().contains(piece));
            print!(", {piece:?} {:.0}", seconds * 1e3);
        }
        println!(" ms");
    }

    fn compute(&self, run: &mut SliceRun<C>, piece: Piece, told: &[Bytes]) -> Bytes {
        run.compute(piece, Some(&self.slice_key), told, &mut |_| ControlFlow::Continue(())).unwrap().unwrap()
    }

    fn msm_seconds(&self, repeats: usize) -> Vec<f64> {
        let (bases, ratio) = (self.bases(), tutti_verifier::domain::delta::<C::Scalar>());
        let scalars: Column<_> = Formula::new(bases.len()).geometric(ratio, ratio).collect();
        (0..=repeats).map(|_| timed(|| bases.msm(&scalars)).1).skip(1).collect()
    }

    /// A copy of the slice's key.
    fn bases(&self) -> Bases<C::G1> {
        let (reader, writer) = std::io::pipe().unwrap();
        let (key, rows) = (&self.slice_key, self.circuit.shape().rows());
        std::thread::scope(|scope| {
            scope.spawn(move || key.write(writer).unwrap());
            Bases::read(rows, reader).unwrap()
        })
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (work(), start.elapsed().as_secs_f64())
}

fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

fn peak_mib() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.trim().strip_suffix(" kB")?;
    Some(kib.parse::<usize>().ok()? / 1024)
}
