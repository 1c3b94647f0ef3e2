//! Slices large enough for the vector kernels and for threads, idle slices, budgets and changed challenges.

use std::ops::ControlFlow;
use std::sync::Arc;

use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_circuit::{
    BatchError, Circuit, Gate, Layout, Refusal, Row, Shape, SliceId, Split, Template, UNUSED, Witness, connect,
};
use tutti_kernels::{Backend, Msm};
use tutti_prover::{Bls12_381, Bn254, ComputeError, Curve, Prover, Secrets, THREAD_BYTES_MAX};
use tutti_work::{Piece, Verdict};

use crate::cluster::Cluster;

crate::on_both_curves!(backends_threads_and_budgets_give_the_same_proof, idle_slices_prove_as_empty_active_ones_do);

fn backends_threads_and_budgets_give_the_same_proof<C: Curve>() {
    for plain in [false, true] {
        let mut cluster = Cluster::<C>::random(9, 2, plain);
        let expected = Backend::Portable.run(1, || cluster.prove().verdict);
        assert!(matches!(expected, Verdict::Proven(_)));
        let useful = Prover::<C>::memory_bytes_useful(&cluster.circuit.shape(), 1);
        for (eighths, &backend) in (0..=8).zip(Backend::available().iter().cycle().skip(1)) {
            let memory = useful.start() + (useful.end() - useful.start()) * eighths / 8;
            cluster.prover = cluster.prover_within(memory, 1);
            backend.run(eighths % 3 + 1, || {
                cluster.prover.warm(1);
                assert_eq!(cluster.prove().verdict, expected, "{backend}, {memory} bytes");
            });
        }
    }
}

#[test]
fn a_run_follows_changed_challenges() {
    let mut cluster = Cluster::<Bn254>::random(8, 2, false);
    let first = cluster.prove();
    cluster.batch_id += 1;
    let second = cluster.prove();
    let mut run = cluster.start(1);
    for piece in Piece::PROOF.into_iter().chain(Piece::PROOF.into_iter().rev()) {
        for (steps, record) in [(0, &first), (3, &second), (30, &first), (usize::MAX, &second), (usize::MAX, &first)] {
            let mut left = 0..steps;
            let mut pace = |_| left.next().map_or(ControlFlow::Break(()), |_| ControlFlow::Continue(()));
            let reply = run.compute(piece, cluster.slice_keys.get(1), &record.told[1], &mut pace).unwrap();
            assert!(reply.is_none_or(|reply| reply == record.replies[1][piece as usize]), "{piece:?}");
        }
    }
}

#[test]
fn runs_that_push_each_other_out_of_the_working_memory_redo_no_msm() {
    let mut cluster = Cluster::<Bn254>::random(8, 2, false);
    let (record, useful) = (cluster.prove(), Prover::<Bn254>::memory_bytes_useful(&cluster.circuit.shape(), 2));
    for (steps, memory) in (1..70).step_by(4).zip([*useful.start(), useful.start().midpoint(*useful.end())].repeat(9)) {
        cluster.prover = cluster.prover_within(memory, 2);
        cluster.prover.warm(0);
        let [mut own, mut other] = [0, 1].map(|slice| cluster.start(slice));
        let mut left = 0..steps;
        let mut pace = |_| left.next().map_or(ControlFlow::Break(()), |_| ControlFlow::Continue(()));
        let early = own.compute(Piece::H0, cluster.slice_keys.first(), &record.told[0], &mut pace).unwrap();
        assert_eq!(cluster.compute(&mut other, 1, Piece::H1, &record.told[1]), record.replies[1][Piece::H1 as usize]);
        let reply = early.unwrap_or_else(|| cluster.compute(&mut own, 0, Piece::H0, &record.told[0]));
        assert_eq!((&reply, cluster.prover.msm_count()), (&record.replies[0][Piece::H0 as usize], 2));
    }
}

#[test]
fn a_request_without_what_it_needs_is_an_error() {
    let cluster = Cluster::<Bn254>::random(2, 1, false);
    let compute = |piece| cluster.start(0).compute(piece, None, &[], &mut |_| ControlFlow::Continue(()));
    assert_eq!(compute(Piece::A), Err(ComputeError::MissingKey { piece: Piece::A }));
    assert_eq!(compute(Piece::H0), Err(ComputeError::MissingChallenges { piece: Piece::H0, needed: 2, given: 0 }));
    assert!(cluster.prover.start(1, &[]).is_err());
}

#[test]
fn no_thread_takes_more_than_its_bound() {
    Backend::current().run(2, || {
        for rows_log2 in 2..=28 {
            assert!(Msm::<<Bls12_381 as tutti_verifier::Curve>::G1>::thread_bytes(1 << rows_log2) <= THREAD_BYTES_MAX);
        }
    });
}

#[test]
fn the_budget_bounds_the_runs() {
    let cluster = Cluster::<Bn254>::random(4, 1, false);
    for runs in 1..4 {
        let least = *Prover::<Bn254>::memory_bytes_useful(&cluster.circuit.shape(), runs).start();
        assert_eq!(cluster.prover_within(least, runs).runs_max(), runs);
        assert_eq!(cluster.prover_within(least - 1, runs).runs_max(), 1.max(runs - 1));
    }
}

/// Of eight slices, the first three each square the number that the one before left. The batch is what each gets.
struct Squares {
    active: u32,
}

impl<F: PrimeField> Circuit<F> for Squares {
    fn shape(&self) -> Shape {
        Shape { rows_log2: 3, slices: 8, active: self.active, public_inputs: 0 }
    }

    fn layout(&self, slice: SliceId) -> Layout<F> {
        let rows = vec![Row { gate: 0, wires: [1, 1, 2] }, Row { gate: 1, wires: [2, UNUSED, UNUSED] }];
        let gates = vec![Gate::ZERO.qm(1).qc(-1), Gate::ZERO];
        let empty = Template { gates: Vec::new(), rows: Vec::new(), variables: 3, labels: Vec::new() };
        let square = Template { gates, rows, variables: 3, labels: vec![(0, "the square".into())] };
        let (square, empty) = (Arc::new(square), Arc::new(empty));
        let templates = [vec![square; 3], vec![empty; 5]].concat();
        connect(&templates, &[[(0, 2), (1, 1)], [(1, 2), (2, 1)]]).swap_remove(slice as usize)
    }

    fn batch_bytes_max(&self) -> usize {
        3
    }

    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError> {
        let input = |slice: usize| batch.slice(slice.min(3)..);
        Ok(Split { public_inputs: Vec::new(), inputs: (0..self.active as usize).map(input).collect() })
    }

    fn witness(&self, _: SliceId, input: &[u8]) -> Result<Witness<F>, Refusal> {
        let number = input.first().map_or(0, |&byte| u32::from(byte));
        let square = input.get(1).map_or(number * number, |&byte| byte.into());
        Ok(Witness { values: [0, number, square].map(F::from).to_vec() })
    }
}

fn squares<C: Curve>(active: u32, batch: &'static [u8; 3]) -> Cluster<C> {
    Cluster::new(Arc::new(Squares { active }), &Secrets::from_seed(b"squares"), &Bytes::from_static(batch), 1)
}

fn idle_slices_prove_as_empty_active_ones_do<C: Curve>() {
    let clusters = [3, 8].map(|active| squares::<C>(active, &[2, 4, 16]));
    let [with_idle, without] = clusters.map(|cluster| (cluster.key.verifying_key(), cluster.prove().verdict));
    assert!(matches!(with_idle.1, Verdict::Proven(_)));
    assert_eq!(with_idle, without);
}

#[test]
fn a_broken_gate_is_refused_by_name() {
    let cluster = squares::<Bn254>(3, &[2, 4, 15]);
    let refusal = cluster.prover.start(1, &cluster.split.inputs[1]).err().unwrap();
    assert!(refusal.0.contains("the square"), "{refusal}");
}
