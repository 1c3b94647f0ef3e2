//! Our side: a worker and a coordinator in one thread.

use std::ops::ControlFlow;
use std::sync::Arc;

use ark_bn254::Fr;
use tutti_circuit::{Circuit, Split};
use tutti_prover::{Bn254, Combiner, CoordinatorKey, Prover, Secrets, SliceKey};
use tutti_work::{Round, SliceReplies, Verdict};

/// About what halo2 takes at 2^20 rows.
const MEMORY_BYTES_MAX: usize = 1900 << 20;

pub struct Keys {
    coordinator: Arc<CoordinatorKey<Bn254>>,
    slice: SliceKey<Bn254>,
    prover: Prover<Bn254>,
}

impl Keys {
    /// Warming up is our counterpart of halo2's proving key, and like it is not timed.
    pub fn new(circuit: Arc<dyn Circuit<Fr>>) -> Self {
        let secrets = Secrets::from_seed(b"benchmark");
        let prover = Prover::new(circuit.clone(), MEMORY_BYTES_MAX, 1);
        prover.expect(&[0]);
        let coordinator = Arc::new(CoordinatorKey::generate(&secrets, &*circuit).unwrap());
        let slice = SliceKey::generate(&secrets, &circuit.shape(), 0);
        while prover.precompute(0, &slice) {}
        Keys { coordinator, slice, prover }
    }

    /// The seconds from a slice's input to a verified proof.
    pub fn prove(&self, split: &Split<Fr>) -> f64 {
        let ((), seconds) = crate::timed(|| {
            let mut run = self.prover.start(0, &split.inputs[0]).unwrap();
            let mut combiner = Combiner::new(self.coordinator.clone(), 1, split.public_inputs.clone());
            let (mut replies, mut told) = ([SliceReplies::default()], Vec::new());
            for round in Round::ALL {
                for piece in (round.pieces() & self.coordinator.pieces()).iter() {
                    let reply = run.compute(piece, Some(&self.slice), &told, &mut |_| ControlFlow::Continue(()));
                    replies[0][piece as usize] = reply.unwrap().unwrap();
                }
                match combiner.combine(round, &replies) {
                    Verdict::Next(challenges) => told.extend(challenges),
                    verdict => assert!(matches!(verdict, Verdict::Proven(_)), "{verdict:?}"),
                }
            }
        });
        seconds
    }
}
