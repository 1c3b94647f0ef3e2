//! The circuit: a list of entries takes an account from its opening balance to its closing one, and never below zero.
//!
//! Each slice runs its share of the entries. Copies between the slices carry the balance along:
//!
//! ```text
//! opening ─▶ slice 0 ─▶ slice 1 ─▶ … ─▶ the last slice ─▶ closing
//! ```
//!
//! With several sizes, a batch of few entries takes only the first slices, and the last of those leads to `closing`.
//!
//! To stay short, the statement does not name the entries. A real one would also make their hash public.

use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_circuit::batch::{Header, container_bytes_max, open_input};
use tutti_circuit::{
    BatchError, Builder, Circuit, Example, Layout, Link, NoWitness, Program, Refusal, Shape, ShapeError, Size,
    SizedLayouts, Sizes, SliceId, Split, Unavailable, Variable, Witness, connect,
};

pub const KIND: &str = "overdraft";
/// An entry is one addition and a range check of 64 bits, with rows to spare.
const ROWS_PER_ENTRY: usize = 256;
/// The range check of a slice's first balance takes the spare rows of two entries.
const ROWS_MIN: usize = 2 * ROWS_PER_ENTRY;

pub struct Overdraft<F> {
    shape: Shape,
    header: Header,
    program: Program<F>,
    /// The opening and closing balances, the balance that enters the slice, and then its entries.
    inputs: Vec<Variable>,
    sizes: Sizes,
    layouts: SizedLayouts<F>,
}

impl<F: PrimeField> Overdraft<F> {
    pub fn new(rows_log2: u32, slices: u32, sizes: u32) -> Result<Self, ShapeError> {
        let shape = Shape { rows_log2, slices, active: slices, public_inputs: 2 }.checked()?;
        if shape.rows() < ROWS_MIN {
            return Err(ShapeError::TooFewRows { needed: ROWS_MIN, rows_log2 });
        }

        // One slice's rows. All slices share them; the public inputs are zero in all but slice 0.
        let mut builder = Builder::new();
        let (opening, closing, entering) = (builder.public_input(), builder.public_input(), builder.input());
        let (mut inputs, mut balance) = (vec![opening, closing, entering], entering);
        builder.labelled("the account is overdrawn from the start", |builder| builder.to_bits(entering, 64));
        for k in 0..shape.rows() / ROWS_PER_ENTRY {
            let entry = builder.input();
            balance = builder.add(balance, entry);
            builder.labelled(&format!("entry {k} overdraws the account"), |builder| builder.to_bits(balance, 64));
            inputs.push(entry);
        }
        let program = builder.finish();

        // A size may end after any slice.
        let size = |active| Size { active, capacity: u64::from(active) * (shape.rows() / ROWS_PER_ENTRY) as u64 };
        let sizes = Sizes::choose((1..=slices).map(size), sizes)?;

        // The wiring, at each size. A copy may join any variable of any slice to any other.
        let layouts = SizedLayouts::new(&sizes, |slices| {
            let mut copies = vec![[(0, opening), (0, entering)], [(slices - 1, balance), (0, closing)]];
            copies.extend((1..slices).map(|slice| [(slice - 1, balance), (slice, entering)]));
            connect(&vec![program.template().clone(); slices as usize], &copies)
        });

        Ok(Overdraft {
            shape,
            header: Header::new::<F>(KIND, &rows_log2.to_be_bytes()),
            program,
            inputs,
            sizes,
            layouts,
        })
    }

    /// A batch of the first entries, padded with zeros to the smallest size that holds them. Each slice is told its first
    /// balance, so none waits for another.
    pub fn pack(&self, opening: i64, entries: impl Iterator<Item = i64>) -> Bytes {
        let mut entries =
            Vec::from_iter(entries.take(self.shape.active as usize * self.entries_per_slice())).into_iter();
        let size = self.sizes.smallest_for(entries.len() as u64).expect("the largest size holds them");
        let mut balance = opening;
        let mut pack_slice = |_| {
            let mut input = balance.to_be_bytes().to_vec();
            for entry in (0..self.entries_per_slice()).map(|_| entries.next().unwrap_or(0)) {
                balance += entry;
                input.extend(entry.to_be_bytes());
            }
            input
        };
        let inputs: Vec<_> = (0..size.active).map(&mut pack_slice).collect();
        self.header.pack(&[F::from(opening), F::from(balance)], &inputs)
    }

    fn entries_per_slice(&self) -> usize {
        self.shape.rows() / ROWS_PER_ENTRY
    }
}

impl<F: PrimeField> Circuit<F> for Overdraft<F> {
    fn shape(&self) -> Shape {
        self.shape
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable> {
        Ok(self.layouts.layout(slice))
    }

    fn sizes(&self) -> Sizes {
        self.sizes.clone()
    }

    fn links_at(&self, active: u32, slice: SliceId) -> Result<Option<Vec<Link>>, Unavailable> {
        Ok(self.layouts.links_at(active, slice))
    }

    /// The balance. With this, the cluster fails a batch that does not open with the last proof's closing balance.
    fn state_length(&self) -> usize {
        1
    }

    fn batch_bytes_max(&self) -> usize {
        container_bytes_max(self.shape, 8 * (1 + self.entries_per_slice()))
    }

    /// Runs on the coordinator.
    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError> {
        self.header.split_at_its_size(batch, self.shape, &self.sizes)
    }

    /// Runs on a worker, for its own slice only.
    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        let (mut values, mut reader) = open_input::<F>(self.shape, slice, input)?;
        values.resize(2, F::ZERO);
        for _ in 0..=self.entries_per_slice() {
            values.push(F::from(i64::from_be_bytes(*reader.array()?)));
        }
        reader.finish()?;
        let inputs: Vec<_> = self.inputs.iter().copied().zip(values).collect();
        self.program.witness(&inputs).map_err(|unsatisfied| Refusal(unsatisfied.label).into())
    }

    /// Any valid batch. It lets a new cluster tell a batch that crashes this code from a machine that does.
    fn example(&self, _: SliceId) -> Result<Example, Unavailable> {
        Ok(Example::Batch(self.pack(0, std::iter::repeat(1))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks a batch of two slices of two entries, with no cluster and no proof.
    fn check(entries: [i64; 4], tamper: impl FnOnce(&mut Vec<u8>)) -> Result<(), String> {
        let circuit = Overdraft::<ark_bn254::Fr>::new(9, 2, 1).unwrap();
        let mut batch = tutti_circuit::batch::without_checksum(&circuit.pack(10, entries.into_iter()));
        tamper(&mut batch);
        tutti_circuit::check(&circuit, &circuit.split(&batch.into()).unwrap()).map_err(|broken| broken.to_string())
    }

    #[test]
    fn an_overdraft_is_named() {
        assert_eq!(check([5, -15, 1, -1], |_| ()), Ok(()));
        assert!(check([5, -15, 1, -2], |_| ()).unwrap_err().contains("entry 1 overdraws"));
    }

    #[test]
    fn an_account_cannot_open_below_zero() {
        let circuit = Overdraft::<ark_bn254::Fr>::new(9, 2, 1).unwrap();
        let split = circuit.split(&circuit.pack(-5, [10, 1].into_iter())).unwrap();
        assert!(tutti_circuit::check(&circuit, &split).unwrap_err().to_string().contains("overdrawn from the start"));
    }

    #[test]
    fn a_slice_cannot_make_up_its_first_balance() {
        // The last slice starts with one more and takes one less, so it is valid alone and closes as claimed.
        let one_more = |batch: &mut Vec<u8>| {
            let end = batch.len();
            batch[end - 17] += 1;
            batch[end - 1] -= 1;
        };
        assert!(check([1, 1, 1, 1], one_more).unwrap_err().contains("copy"));
    }
}
