//! Every valid vector, reply by reply and byte for byte, on every backend.

use std::sync::Arc;

use ark_ec::CurveGroup;
use ark_ec::short_weierstrass::Projective;
use ark_ff::{FftField, Field, PrimeField};
use bytes::Bytes;
use serde::Deserialize;
use tutti_circuit::{
    BatchError, Cell, Circuit, Example, Gate, Layout, Link, NoWitness, Row, Shape, SliceId, Split, Template,
    Unavailable, Witness,
};
use tutti_kernels::Backend;
use tutti_protocol::Verdict;
use tutti_prover::compressed::{compress, decompress};
use tutti_prover::{Budget, Curve, Prover, Round, Secrets, Seed, Task, prove};
use tutti_verifier::encoding;

use crate::cluster::{Cluster, Record};

/// The tasks that have replies, in the order in which the spec gives those.
const IN_SPEC_ORDER: [Task; 12] = {
    use Task::*;
    [A, B, C, Z, Product, R1, R2, R3, H3, H4, Values, Opening]
};

tutti_testing::on_both_curves!(keys_replies_and_proofs_match, each_task_matches_alone, masked_proofs_match,);

#[derive(Clone, Deserialize)]
struct Vector {
    name: String,
    key: String,
    batch_id: u64,
    public_inputs: Vec<String>,
    proof: String,
    trace: Trace,
}

#[derive(Clone, Deserialize)]
struct Trace {
    rows: u32,
    slices: u32,
    tau_x: String,
    tau_y: String,
    selectors: Vec<[String; 7]>,
    copies: Vec<[Vec<[u32; 3]>; 3]>,
    wires: Vec<[String; 3]>,
    replies: Vec<Vec<String>>,
}

fn bytes(text: &str) -> Vec<u8> {
    hex::decode(&text[2..]).unwrap()
}

fn scalars<F: PrimeField>(text: &str) -> Vec<F> {
    bytes(text).chunks(32).map(F::from_be_bytes_mod_order).collect()
}

/// Each cell is a variable of its own, and every copy is a link.
impl<F: PrimeField> Circuit<F> for Vector {
    fn shape(&self) -> Shape {
        let Trace { rows, slices, .. } = self.trace;
        Shape { rows_log2: rows.ilog2(), slices, active: slices, public_inputs: self.public_inputs.len() as u32 }
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable> {
        let (rows, selectors) = (self.trace.rows, self.trace.selectors[slice as usize].each_ref().map(|q| scalars(q)));
        let template = Template {
            gates: (0..rows as usize).map(|row| Gate::from(selectors.each_ref().map(|q| q[row]))).collect(),
            rows: (0..rows).map(|row| Row { gate: row, wires: [0, 1, 2].map(|s| 1 + s * rows + row) }).collect(),
            variables: 1 + 3 * rows,
            labels: Vec::new(),
        };
        let links = (0..).zip(self.trace.copies[slice as usize].concat()).map(|(index, [slice, column, row])| Link {
            cell: Cell::from_index(index, rows.ilog2()),
            successor: (slice, Cell { column, row }),
        });
        Ok(Layout { template: Arc::new(template), links: links.collect() })
    }

    fn batch_bytes_max(&self) -> usize {
        0
    }

    fn split(&self, _: &Bytes) -> Result<Split<F>, BatchError> {
        let public_inputs = self.public_inputs.iter().flat_map(|input| scalars::<F>(input)).collect();
        Ok(Split { public_inputs, inputs: vec![Bytes::new(); self.trace.slices as usize] })
    }

    fn witness(&self, slice: SliceId, _: &[u8]) -> Result<Witness<F>, NoWitness> {
        let cells = self.trace.wires[slice as usize].iter().flat_map(|wire| scalars::<F>(wire));
        Ok(Witness { values: [F::ZERO].into_iter().chain(cells).collect() })
    }

    fn example(&self, _: SliceId) -> Result<Example, Unavailable> {
        unreachable!("no coordinator runs this circuit")
    }
}

/// A reply with its point written in full.
fn as_in_spec<C: Curve>(task: Task, reply: &[u8]) -> Vec<u8> {
    if task.needs_key() { encoding::points::<C>([decompress::<C>(&[reply])[0].unwrap()]) } else { reply.to_vec() }
}

/// The spec's reply in round 3 has the five pieces. A worker's has `(t − 1)·Σ t^k·H_k` for three `t` in place of the
/// first three.
fn residues_for_pieces<C: Curve>(reply: &[u8], rows: u32) -> Vec<u8> {
    let mut reader = encoding::Reader::new(reply, 5 * C::POINT_BYTES, "round 3").unwrap();
    let pieces = [(); 5].map(|()| reader.curve_point::<C>().unwrap());
    let [r1, r2, r3] = [1, 2, 3].map(|coset| {
        let t = C::Scalar::GENERATOR.pow([coset * u64::from(rows)]);
        let sum = pieces.iter().rev().fold(Projective::default(), |higher, piece| higher * t + piece);
        (sum * (t - C::Scalar::ONE)).into_affine()
    });
    encoding::points::<C>([r1, r2, r3, pieces[3], pieces[4]])
}

/// Calls `check` with each vector's cluster and its record, once every reply in the record has matched.
fn for_each_vector<C: Curve>(check: impl Fn(&Vector, &mut Cluster<C>, &Record) + Sync) {
    #[derive(Deserialize)]
    struct File {
        valid: Vec<Vector>,
    }
    let path = format!("{}/../../docs/protocol/vectors/{}.json", env!("CARGO_MANIFEST_DIR"), C::NAME);
    let file: File = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert_eq!(file.valid.len(), 5);
    for (vector, backend) in file.valid.iter().flat_map(|v| Backend::available().iter().map(move |b| (v, b))) {
        backend.run(1, || {
            let secrets = Secrets::from_scalars(scalars(&vector.trace.tau_x)[0], scalars(&vector.trace.tau_y)[0]);
            let mut cluster = Cluster::<C>::new(Arc::new(vector.clone()), &secrets, &Bytes::new(), vector.batch_id);
            cluster.seed = None;
            let mut record = cluster.prove();
            for (slice, replies) in record.replies.iter_mut().enumerate() {
                for task in [Task::H3, Task::H4].into_iter().filter(|_| cluster.key.has_plain_gates()) {
                    replies[task as usize] = compress::<C>(Default::default());
                }
                for round in Round::ALL {
                    let tasks = IN_SPEC_ORDER.into_iter().filter(|task| task.round() == round);
                    let reply: Vec<u8> =
                        tasks.flat_map(|task| as_in_spec::<C>(task, &replies[task as usize])).collect();
                    let mut expected = bytes(&vector.trace.replies[round as usize][slice]);
                    if round == Round::Quotient {
                        expected = residues_for_pieces::<C>(&expected, vector.trace.rows);
                    }
                    assert_eq!(reply, expected, "{}, {backend}: slice {slice}, {round:?}", vector.name);
                }
            }
            check(vector, &mut cluster, &record);
        });
    }
}

fn keys_replies_and_proofs_match<C: Curve>() {
    for_each_vector::<C>(|vector, cluster, record| {
        assert_eq!(cluster.key.verifying_key(), bytes(&vector.key));
        assert_eq!(cluster.key.has_plain_gates(), vector.name.contains("plain"));
        for (slice, empty) in (0..).zip(cluster.key.empty_tasks()) {
            assert_eq!(empty.contains(Task::H3.id()), cluster.circuit.layout(slice).unwrap().template.is_plain());
        }
        assert_eq!(record.verdict, Verdict::Proven(bytes(&vector.proof).into()));
        assert_eq!(cluster.combiner().combine(Round::Opening, &record.replies), record.verdict);
        let Cluster { circuit, key, slice_keys, batch_id, .. } = cluster;
        // Each call draws its own seed, and verifies its proof.
        let proven = || prove(circuit.clone(), key.clone(), slice_keys, *batch_id, &Bytes::new()).unwrap().proof;
        assert_ne!(proven(), proven());
    });
}

fn masked_proofs_match<C: Curve>() {
    let path = format!("{}/../../docs/protocol/vectors/hiding-{}.json", env!("CARGO_MANIFEST_DIR"), C::NAME);
    let masked: Vec<serde_json::Value> = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    for_each_vector::<C>(|vector, cluster, _| {
        let expected = masked.iter().find(|masked| masked["name"] == vector.name).unwrap();
        let field = |name| bytes(expected[name].as_str().unwrap());
        cluster.seed = Some(Seed::insecure(field("seed").try_into().unwrap()));
        assert_eq!(cluster.prove().verdict, Verdict::Proven(field("proof").into()), "{}", vector.name);
    });
}

fn each_task_matches_alone<C: Curve>() {
    for_each_vector::<C>(|_, cluster, record| {
        for budget_bytes in [0, usize::MAX] {
            cluster.prover = Prover::new(cluster.circuit.clone(), &Budget::new(budget_bytes, 1));
            for (slice, (replies, told)) in (0..).zip(record.replies.iter().zip(&record.told)) {
                for task in IN_SPEC_ORDER {
                    let told = &told[..task.challenges_needed()];
                    assert_eq!(cluster.compute(&mut cluster.start(slice), slice, task, told), replies[task as usize]);
                }
            }
        }
    });
}
