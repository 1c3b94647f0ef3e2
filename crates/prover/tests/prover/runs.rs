//! Slices large enough for the vector kernels and for threads, idle slices and budgets.

use std::sync::Arc;

use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_circuit::{
    BatchError, Circuit, Example, Gate, Layout, NoWitness, Row, Shape, SliceId, Split, Template, UNUSED, Unavailable,
    Witness, connect,
};
use tutti_kernels::Backend;
use tutti_protocol::Verdict;
use tutti_prover::{Bls12_381, Bn254, Budget, Curve, Prover, Secrets, SliceKey, Task};

use crate::cluster::Cluster;

tutti_testing::on_both_curves!(
    backends_threads_and_budgets_give_the_same_proof,
    idle_slices_prove_as_empty_active_ones_do
);

fn backends_threads_and_budgets_give_the_same_proof<C: Curve>() {
    for plain in [false, true] {
        let mut cluster = Cluster::<C>::random(9, 2, plain);
        let expected = Backend::Portable.run(1, || cluster.prove().verdict);
        assert!(matches!(expected, Verdict::Proven(_)));
        let useful = Prover::<C>::memory_bytes_useful(&cluster.circuit.shape(), cluster.circuit.footprint(), 2, 1);
        for (eighths, &backend) in (0..=8).zip(Backend::available().iter().cycle().skip(1)) {
            let memory = useful.start() + (useful.end() - useful.start()) * eighths / 8;
            cluster.prover = Prover::new(cluster.circuit.clone(), &Budget::new(memory, 1));
            backend.run(eighths % 3 + 1, || {
                cluster.prover.set_expected_slices(&[1]);
                assert_eq!(cluster.prove().verdict, expected, "{backend}, {memory} bytes");
            });
        }
    }
}

#[test]
fn the_budget_bounds_the_runs() {
    let circuit = Cluster::<Bn254>::random(4, 1, false).circuit;
    for runs in 1..4 {
        let least = *Prover::<Bn254>::memory_bytes_useful(&circuit.shape(), circuit.footprint(), runs, 2).start();
        assert_eq!(Prover::<Bn254>::new(circuit.clone(), &Budget::new(least, 2)).runs_max(), runs);
        assert_eq!(Prover::<Bn254>::new(circuit.clone(), &Budget::new(least - 1, 2)).runs_max(), 1.max(runs - 1));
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

    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable> {
        let rows = vec![Row { gate: 0, wires: [1, 1, 2] }, Row { gate: 1, wires: [2, UNUSED, UNUSED] }];
        let gates = vec![Gate::ZERO.qm(1).qc(-1), Gate::ZERO];
        let empty = Template { gates: Vec::new(), rows: Vec::new(), variables: 3, labels: Vec::new() };
        let square = Template { gates, rows, variables: 3, labels: vec![(0, "the square".into())] };
        let (square, empty) = (Arc::new(square), Arc::new(empty));
        let templates = [vec![square; 3], vec![empty; 5]].concat();
        Ok(connect(&templates, &[[(0, 2), (1, 1)], [(1, 2), (2, 1)]]).swap_remove(slice as usize))
    }

    fn batch_bytes_max(&self) -> usize {
        3
    }

    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError> {
        let input = |slice: usize| batch.slice(slice.min(3)..);
        Ok(Split { public_inputs: Vec::new(), inputs: (0..self.active as usize).map(input).collect() })
    }

    fn witness(&self, _: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        let number = input.first().map_or(0, |&byte| u32::from(byte));
        let square = input.get(1).map_or(number * number, |&byte| byte.into());
        Ok(Witness { values: [0, number, square].map(F::from).to_vec() })
    }

    fn example(&self, _: SliceId) -> Result<Example, Unavailable> {
        unreachable!("no coordinator runs this circuit")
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
fn the_last_slice_before_the_idle_ones_is_not_blamed_for_a_wrong_product() {
    let cluster = squares::<Bn254>(3, &[2, 4, 16]);
    for culprit in 0..3 {
        let spoil =
            |slice, task, reply| if (slice, task) == (culprit, Task::Product) { vec![1; 32].into() } else { reply };
        assert_eq!(cluster.prove_with(spoil).verdict, Verdict::Suspect(vec![culprit]));
    }
}

#[test]
fn a_broken_gate_is_refused_by_name() {
    let cluster = squares::<Bn254>(3, &[2, 4, 15]);
    let refusal = cluster.prover.start(1, &cluster.split.inputs[1]).err().unwrap();
    assert!(refusal.to_string().contains("the square"), "{refusal}");
}

#[test]
fn a_key_that_is_made_in_parts_is_the_same_with_any_table() {
    fn check<C: Curve>() {
        let shape = tutti_circuit::Shape { rows_log2: 13, slices: 4, active: 4, public_inputs: 0 };
        let secrets = Secrets::<C>::from_seed(b"tests");
        let mut whole = Vec::new();
        SliceKey::generate(&secrets, &shape, 3).write(&mut whole).unwrap();
        for (threads, table_bytes_max) in [(1, 1 << 20), (2, usize::MAX)] {
            let mut parts = Vec::new();
            let make = || SliceKey::generate_into(&secrets, &shape, 3, table_bytes_max, &mut parts);
            Backend::current().run(threads, make).unwrap();
            assert!(parts == whole, "on {threads} threads");
        }
    }
    check::<Bn254>();
    check::<Bls12_381>();
}
