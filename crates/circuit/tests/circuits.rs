//! Circuits written as a user would write them, and what the checker says of their batches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, BigInt, Field, PrimeField};
use bytes::Bytes;
use proptest::test_runner::Config;
use proptest::{prop_assert, proptest};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tutti_circuit::batch::{self, Header};
use tutti_circuit::random::{Params, Random};
use tutti_circuit::*;
use tutti_testing::damaged;

/// Adds bytes to a total, three to a slice. The state's second value is never looked at.
struct Sum {
    chain: Chain<Fr>,
    addend: Variable,
    change_links: fn(&mut Vec<Link>),
}

impl Sum {
    fn new() -> Self {
        let mut builder = Builder::new();
        let [total, ignored, addend] = [(); 3].map(|()| builder.input());
        builder.labelled("a byte", |builder| builder.to_bits(addend, 8));
        let state_out = vec![builder.add(total, addend), ignored];
        let step = Step {
            program: builder.finish(),
            state_in: vec![total, ignored],
            state_out,
            batch: BatchValues::default(),
            shared: vec![],
        };
        Sum { chain: Chain::new(step, 3, 6, 4, 3).unwrap().with_sizes(3).unwrap(), addend, change_links: |_| () }
    }

    fn header() -> Header {
        Header::new::<Fr>("sum", &[])
    }

    /// Each input is the state that enters the slice, then its addends.
    fn check<const SLICES: usize>(&self, public_inputs: [u64; 4], inputs: [[u64; 5]; SLICES]) -> Result<(), Broken> {
        let inputs = inputs.map(|input| input.map(|value| batch::to_word(Fr::from(value))).concat());
        check(self, &self.split(&Self::header().pack(&public_inputs.map(Fr::from), &inputs)).unwrap())
    }
}

impl Circuit<Fr> for Sum {
    fn shape(&self) -> Shape {
        self.chain.shape()
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<Fr>, Unavailable> {
        let mut layout = self.chain.layout(slice);
        (self.change_links)(&mut layout.links);
        Ok(layout)
    }

    fn batch_bytes_max(&self) -> usize {
        batch::container_bytes_max(self.shape(), 5 * batch::WORD_BYTES)
    }

    fn sizes(&self) -> Sizes {
        self.chain.sizes().clone()
    }

    fn links_at(&self, active: u32, slice: SliceId) -> Result<Option<Vec<Link>>, Unavailable> {
        Ok(self.chain.links_at(active, slice))
    }

    fn split(&self, batch: &Bytes) -> Result<Split<Fr>, BatchError> {
        Self::header().split_at_its_size(batch, self.shape(), self.chain.sizes())
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<Fr>, NoWitness> {
        let (public_inputs, mut reader) = batch::open_input(self.shape(), slice, input)?;
        let state = reader.scalars(2)?;
        let mut witness = self.chain.steps().blank(&public_inputs);
        for values in self.chain.steps().values_mut(&mut witness) {
            values[self.addend as usize] = reader.scalar()?;
        }
        self.chain.steps().run(&mut witness, &state)?;
        Ok(witness)
    }

    fn example(&self, _: SliceId) -> Result<Example, Unavailable> {
        unreachable!("no coordinator runs this circuit")
    }
}

const GOOD: [[u64; 5]; 3] = [[10, 7, 1, 2, 3], [16, 7, 4, 5, 6], [31, 7, 0, 0, 255]];

#[test]
fn a_chain_accepts_a_good_batch_and_shares_one_template() {
    let sum = Sum::new();
    assert_eq!(sum.check([10, 7, 286, 7], GOOD), Ok(()));
    assert!(Arc::ptr_eq(&sum.layout(0).unwrap().template, &sum.layout(2).unwrap().template));
}

#[test]
fn links_that_leave_no_permutation_are_refused() {
    assert_eq!(check_links(&Sum::new()), Ok(()));
    let refusal = |change_links| check_links(&Sum { change_links, ..Sum::new() }).unwrap_err().0;
    assert!(refusal(|links| links.push(links[0])).contains("two start at"));
    assert!(refusal(|links| _ = links.pop()).contains("do not close"));
    assert!(refusal(|links| links[0].successor = links[1].successor).contains("do not close"));
    assert!(refusal(|links| links[0].successor.0 = 3).contains("a cell that there is not"));
}

#[test]
fn a_chain_binds_each_public_input_and_each_boundary() {
    let sum = Sum::new();
    for index in 0..4 {
        let mut public_inputs = [10, 7, 286, 7];
        public_inputs[index] += 1;
        assert!(matches!(sum.check(public_inputs, GOOD), Err(Broken::Copy { .. })), "public input {index}");
    }
    let jumps = [GOOD[0], [17, 7, 3, 5, 6], GOOD[2]];
    assert_eq!(
        sum.check([10, 7, 286, 7], jumps).unwrap_err().to_string(),
        "wire C of row 57 of slice 0 must be a copy of wire A of row 20 of slice 1, and differs"
    );
    let forgets = [GOOD[0], [16, 8, 4, 5, 6], GOOD[2]];
    assert!(matches!(sum.check([10, 7, 286, 7], forgets), Err(Broken::Copy { .. })));
}

#[test]
fn each_size_of_a_chain_binds_the_public_inputs_to_its_own_last_slice() {
    let sum = Sum::new();
    let (one, two) = ([GOOD[0]], [GOOD[0], GOOD[1]]);
    assert_eq!(sum.check([10, 7, 16, 7], one), Ok(()));
    assert_eq!(sum.check([10, 7, 31, 7], two), Ok(()));
    for index in 0..4 {
        let raised = |mut public_inputs: [u64; 4]| {
            public_inputs[index] += 1;
            public_inputs
        };
        assert!(matches!(sum.check(raised([10, 7, 16, 7]), one), Err(Broken::Copy { .. })), "public input {index}");
        assert!(matches!(sum.check(raised([10, 7, 31, 7]), two), Err(Broken::Copy { .. })), "public input {index}");
    }
    assert!(matches!(sum.check([10, 7, 16, 7], two), Err(Broken::Copy { .. })));
}

#[test]
fn sizes_grow_as_squares_and_are_all_different() {
    let choose = |slices: u32, count| {
        let sizes = Sizes::choose((1..=slices).map(|active| Size { active, capacity: 10 * u64::from(active) }), count);
        sizes.map(|sizes| Vec::from_iter(sizes.iter().map(|size| size.active)))
    };
    assert_eq!(choose(100, 1), Ok(vec![100]));
    assert_eq!(choose(100, 4), Ok(vec![7, 25, 57, 100]));
    assert_eq!(choose(5, 5), Ok(vec![1, 2, 3, 4, 5]));
    assert_eq!(choose(5, 6), Err(ShapeError::Sizes { count: 6, count_max: 5 }));
    assert_eq!(choose(5, 0), Err(ShapeError::Sizes { count: 0, count_max: 5 }));
    let fits = [0, 3, 4, 9, 10].map(|steps| Sum::new().sizes().smallest_for(steps).map(|size| size.active));
    assert_eq!(fits, [Some(1), Some(1), Some(2), Some(3), None]);
}

/// Takes a fee from each amount, at the batch's own rate. The state is the total of the amounts.
struct Fees {
    chain: Chain<Fr>,
    amount: Variable,
}

impl Fees {
    /// Two slices of two steps. The total of the fees is public, and a count from 100 is not.
    fn new() -> Self {
        let mut builder = Builder::new();
        let [total, rate, count, fees, amount] = [(); 5].map(|()| builder.input());
        let fee = builder.mul(rate, amount);
        let counted = builder.compute(Gate::ZERO.qa(1).qk(1), count, UNUSED);
        let accumulators = vec![
            Accumulator { start: Fr::from(100), before: count, after: counted, is_public: false },
            Accumulator { start: Fr::ZERO, before: fees, after: builder.add(fees, fee), is_public: true },
        ];
        let batch = BatchValues { inputs: vec![rate], accumulators, ..BatchValues::default() };
        let state_out = vec![builder.add(total, amount)];
        let step = Step { program: builder.finish(), state_in: vec![total], state_out, batch, shared: vec![] };
        Fees { chain: Chain::new(step, 2, 5, 2, 2).unwrap(), amount }
    }

    /// Each input is the total, the rate, the count and the fees as they enter the slice, and then its amounts.
    fn check(&self, public_inputs: [u64; 4], inputs: [[u64; 6]; 2]) -> Result<(), Broken> {
        let inputs = inputs.map(|input| input.map(|value| batch::to_word(Fr::from(value))).concat());
        check(self, &self.split(&Sum::header().pack(&public_inputs.map(Fr::from), &inputs)).unwrap())
    }
}

impl Circuit<Fr> for Fees {
    fn shape(&self) -> Shape {
        self.chain.shape()
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<Fr>, Unavailable> {
        Ok(self.chain.layout(slice))
    }

    fn batch_bytes_max(&self) -> usize {
        batch::container_bytes_max(self.shape(), 6 * batch::WORD_BYTES)
    }

    fn split(&self, batch: &Bytes) -> Result<Split<Fr>, BatchError> {
        Sum::header().split(batch, self.shape())
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<Fr>, NoWitness> {
        let (public_inputs, mut reader) = batch::open_input(self.shape(), slice, input)?;
        let carried = reader.scalars(4)?;
        let mut witness = self.chain.steps().blank(&public_inputs);
        for values in self.chain.steps().values_mut(&mut witness) {
            values[self.amount as usize] = reader.scalar()?;
        }
        self.chain.steps().run(&mut witness, &carried)?;
        Ok(witness)
    }

    fn example(&self, _: SliceId) -> Result<Example, Unavailable> {
        unreachable!("no coordinator runs this circuit")
    }
}

#[test]
fn a_batchs_own_values_follow_the_states_and_are_bound_in_every_slice() {
    let fees = Fees::new();
    assert_eq!(fees.layout(0).unwrap().template.rows.len(), fees.chain.steps().rows());
    let good = [[50, 3, 100, 0, 1, 2], [53, 3, 102, 9, 3, 4]];
    assert_eq!(fees.check([50, 60, 3, 30], good), Ok(()));
    for (cheat, public_inputs, inputs) in [
        ("another public rate", [50, 60, 4, 30], good),
        ("another public total", [50, 60, 3, 31], good),
        ("another rate in one slice", [50, 60, 3, 37], [good[0], [53, 4, 102, 9, 3, 4]]),
        ("a jump between the slices", [50, 60, 3, 31], [good[0], [53, 3, 102, 10, 3, 4]]),
        ("another start", [50, 60, 3, 31], [[50, 3, 100, 1, 1, 2], [53, 3, 102, 10, 3, 4]]),
        ("another private start", [50, 60, 3, 30], [[50, 3, 0, 0, 1, 2], [53, 3, 2, 9, 3, 4]]),
    ] {
        assert!(matches!(fees.check(public_inputs, inputs), Err(Broken::Copy { .. })), "{cheat}");
    }

    let template = fees.layout(1).unwrap().template;
    let mut witness = fees.witness(1, &[0; 192]).unwrap();
    witness.values[template.rows[4].wires[2] as usize] = Fr::ZERO;
    let broken = template.check(1, &witness, &[]).unwrap_err();
    assert_eq!(broken.to_string(), "slice 1: the gate of row 4 (an accumulator's start) does not hold");
}

#[test]
fn a_broken_gate_is_named() {
    let broken = Sum::new().check([10, 7, 287, 7], [GOOD[0], GOOD[1], [31, 7, 0, 0, 256]]).unwrap_err();
    assert_eq!(broken.to_string(), "slice 2: the gate of row 15 (a byte) does not hold in step 2");

    let sum = Sum::new();
    let template = sum.layout(1).unwrap().template;
    let mut witness = sum.witness(1, &[0; 160]).unwrap();
    witness.values[template.rows[22].wires[0] as usize] = Fr::from(2);
    let broken = template.check(1, &witness, &[]).unwrap_err();
    assert_eq!(broken.to_string(), "slice 1: the gate of row 22 (step 1: a byte) does not hold");
}

#[test]
fn a_step_that_does_not_fit_says_what_would() {
    let mut builder = Builder::<Fr>::new();
    builder.input_bits(100);
    let step = Step {
        program: builder.finish(),
        state_in: vec![],
        state_out: vec![],
        batch: BatchValues::default(),
        shared: vec![],
    };
    let error = Chain::new(step, 1, 6, 1, 1).err().unwrap();
    assert_eq!(error.to_string(), "a slice needs 100 rows and has 2^6; use slices of 2^7 rows or more");
}

/// The second step would ignore the first one's first output, and nothing would show it.
#[test]
#[should_panic(expected = "a variable of its own")]
fn a_state_that_repeats_a_variable_is_refused() {
    let mut builder = Builder::<Fr>::new();
    let x = builder.input();
    let state_out = vec![builder.add(x, x), builder.mul(x, x)];
    let _ = Chain::new(
        Step {
            program: builder.finish(),
            state_in: vec![x, x],
            state_out,
            batch: BatchValues::default(),
            shared: vec![],
        },
        2,
        6,
        1,
        1,
    );
}

#[test]
fn rewiring_keeps_each_equation_and_the_public_rows() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut selector = || Fr::from(rng.random_range(0..2) * rng.random_range(1..100));
    let gates: Vec<_> = (0..200).map(|_| Gate::from([(); 7].map(|()| selector()))).collect();
    let row = |_| Row { gate: rng.random_range(0..200), wires: [(); 3].map(|()| rng.random_range(0..500)) };
    let written = Template { gates, rows: (0..1000).map(row).collect(), variables: 500, labels: vec![] };
    let mut rewired = written.clone();
    rewired.rewire(20);

    let witness = Witness { values: (0..500).map(|_| Fr::from(rng.random::<u128>())).collect() };
    let sides = |template: &Template<Fr>| {
        let side = |row: &Row| template.gates[row.gate as usize].evaluate(witness.wires(row.wires));
        Vec::from_iter(template.rows.iter().map(side))
    };
    assert_eq!(sides(&rewired), sides(&written));
    assert!(rewired.rows.iter().zip(&written.rows).take(20).all(|(new, old)| new.wires == old.wires));
    let terms = |template: &Template<Fr>| BTreeSet::from_iter(template.cells().map(|(cell, v)| (cell.column, v))).len();
    assert!(terms(&rewired) < terms(&written));
}

/// Two cells are in one cycle exactly if the copies make them equal.
#[test]
fn copies_between_any_cells_make_the_right_cycles() {
    const ROWS_LOG2: u32 = 4;
    for seed in 0..50 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut template = || {
            let mut builder = Builder::<Fr>::new();
            let variables = [(); 6].map(|()| builder.input());
            for variable in variables {
                builder.constrain(Gate::ZERO, [variable, rng.random_range(0..=6), rng.random_range(0..=6)]);
            }
            builder.finish().template().clone()
        };
        let shared = template();
        let templates = [shared.clone(), template(), shared];
        let mut port = || (rng.random_range(0..3), rng.random_range(1..=6));
        let copies: Vec<_> = (0..seed % 16).map(|_| [port(), port()]).collect();

        let mut class: BTreeMap<Port, Port> = (0..3).flat_map(|s| (1..=6).map(move |v| ((s, v), (s, v)))).collect();
        for [a, b] in &copies {
            let (from, to) = (class[a], class[b]);
            class.values_mut().filter(|class| **class == from).for_each(|class| *class = to);
        }
        let (mut successors, mut classes) = (BTreeMap::new(), BTreeMap::new());
        for (slice, Layout { template, links }) in (0..).zip(connect(&templates, &copies)) {
            let inside = template.successors(ROWS_LOG2);
            for (cell, variable) in template.cells() {
                let successor = Cell::from_index(inside[cell.index(ROWS_LOG2) as usize], ROWS_LOG2);
                successors.insert((slice, cell), (slice, successor));
                classes.insert((slice, cell), class[&(slice, variable)]);
            }
            successors.extend(links.iter().map(|link| ((slice, link.cell), link.successor)));
        }
        for (&start, class) in &classes {
            let expected: Vec<_> = classes.keys().copied().filter(|cell| classes[cell] == *class).collect();
            let walk = std::iter::successors(Some(successors[&start]), |cell| Some(successors[cell]));
            let mut cycle: Vec<_> = walk.take(expected.len()).collect();
            cycle.sort();
            assert_eq!(cycle, expected, "seed {seed}");
        }
    }
}

#[test]
fn at_most_compares_as_integers_do() {
    for bound in 0..32u64 {
        let mut builder = Builder::<Fr>::new();
        let x = builder.input();
        let bits = builder.to_bits(x, 5);
        builder.assert_at_most(&bits, BigInt([bound]));
        let program = builder.finish();
        for value in 0..34 {
            assert_eq!(program.witness(&[(x, Fr::from(value))]).is_ok(), value <= bound, "{value} <= {bound}");
        }
    }
}

#[test]
fn a_zero_divisor_breaks_its_own_instance_alone() {
    let mut builder = Builder::<Fr>::new();
    let x = builder.input();
    builder.assert_differs(x, 5);
    let program = builder.finish();
    let mut values = [3, 4, 5, 6, 5].map(|x| [0, x, 0].map(Fr::from)).concat();
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    assert_eq!(one_thread.install(|| program.solve(&mut values)).unwrap_err().instance, 2);
    assert_eq!(program.solve(&mut values).unwrap_err().instance, 2);
    assert_eq!(values[11], Fr::ONE);
}

fn random_holds<F: PrimeField>(params: Params) {
    let circuit = Random::<F>::new(params).unwrap();
    let batch = circuit.generate(1);
    assert_eq!(batch.len(), circuit.batch_bytes_max() + tutti_circuit::batch::CHECKSUM_BYTES);
    assert_eq!(check(&circuit, &circuit.split(&batch).unwrap()), Ok(()));
    let template = circuit.layout(0).unwrap().template;
    assert_eq!((template.rows.len(), template.is_plain()), (circuit.shape().rows(), params.plain));
}

#[test]
fn random_batches_hold_at_every_size() {
    for (rows_log2, slices, plain) in [(2, 1, false), (3, 2, true), (10, 8, false), (13, 2, true)] {
        random_holds::<Fr>(Params { rows_log2, slices, plain });
        random_holds::<ark_bls12_381::Fr>(Params { rows_log2, slices, plain });
    }
}

#[test]
fn random_witnesses_differ_everywhere_and_their_copies_bind() {
    let circuit = Random::<Fr>::new(Params { rows_log2: 8, slices: 4, plain: false }).unwrap();
    let [one, two] = [1, 2].map(|seed| circuit.witness(0, &circuit.split(&circuit.generate(seed)).unwrap().inputs[0]));
    assert!(one.unwrap().values.iter().zip(two.unwrap().values).skip(1).all(|(&a, b)| a != b && a != Fr::ZERO));

    let split = circuit.split(&circuit.generate_with_broken_copy(1, 2)).unwrap();
    assert!(matches!(check(&circuit, &split), Err(Broken::Copy { from: (1, _), to: (2, _) })));
    let mut split = circuit.split(&circuit.generate(1)).unwrap();
    split.public_inputs[1] += Fr::ONE;
    assert_eq!(check(&circuit, &split), Err(Broken::PublicInput { index: 1 }));
}

#[test]
fn another_circuits_batch_is_recognised() {
    let params = Params { rows_log2: 4, slices: 2, plain: false };
    let circuit = Random::<Fr>::new(params).unwrap();
    let others = [
        Random::<Fr>::new(Params { plain: true, ..params }).unwrap().generate(1),
        Random::<Fr>::new(Params { slices: 4, ..params }).unwrap().generate(1),
        Random::<ark_bls12_381::Fr>::new(params).unwrap().generate(1),
    ];
    for batch in others {
        assert!(matches!(circuit.split(&batch), Err(BatchError::OtherCircuit(_))));
    }
    assert!(matches!(circuit.split(&Bytes::from(vec![7; 99])), Err(BatchError::Malformed(_))));
}

#[test]
fn mutated_batches_never_panic_and_pass_only_if_valid() {
    let circuit = Random::<Fr>::new(Params { rows_log2: 3, slices: 4, plain: true }).unwrap();
    let good = tutti_circuit::batch::without_checksum(&circuit.generate(1));
    // The batch ends with the three values that are copied between slices, each twice, and then one more word.
    let copied = good.len() - 7 * 32..good.len() - 32;
    proptest!(Config::with_cases(3000), |(batch in damaged(&good))| {
        if circuit.split(&batch).is_ok_and(|split| check(&circuit, &split).is_ok()) {
            // A run of zeros can change both ends of a copy alike, which makes another valid batch.
            prop_assert!(batch[..copied.start] == good[..copied.start] && batch[copied.end..] == good[copied.end..]);
            prop_assert!(batch[copied.clone()].chunks(64).all(|ends| ends[..32] == ends[32..]));
        }
    });
}

/// Keys that are out there depend on these rows, which a new release of `rand` could change.
#[test]
fn the_random_rows_are_pinned() {
    let circuit = Random::<Fr>::new(Params { rows_log2: 8, slices: 2, plain: false }).unwrap();
    assert_eq!(circuit.layout(0).unwrap().template.digest()[..4], [60, 253, 215, 140]);
}
