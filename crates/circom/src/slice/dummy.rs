//! Dummy inputs for a slice, which are a circom circuit's [example](tutti_circuit::Circuit::example).
//!
//! To find a witness of any `.r1cs` is as hard as its statement. But a plan runs to its end on any hints, whether or not
//! the gates then hold. So made-up ones take it through the same code as real ones.

use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_circuit::batch::to_word;

use super::bits::BitWriter;
use super::{HintSource, Slice};

impl<F: PrimeField> Slice<F> {
    /// One input of small values, which meets zero divisors, and one of large values, which is the most work.
    pub fn dummy_inputs(&self, public_inputs: usize, before_hints: &[u8]) -> Vec<Bytes> {
        let input = |is_small| {
            let mut hints = DummyHints {
                is_small,
                random: blake3::Hasher::new().finalize_xof(),
                given: BitWriter::after(before_hints.to_vec()),
            };
            let mut values = vec![F::ZERO; self.layout.variables as usize];
            values[1..=public_inputs].fill_with(|| hints.draw());
            self.follow_plan(&mut values, &mut hints).expect("dummy hints never run out");
            values[1..=public_inputs].iter().flat_map(|&value| to_word(value)).chain(hints.given.bytes).collect()
        };
        [true, false].map(input).into()
    }
}

/// Makes each hint up when the plan asks for it, and writes it down.
struct DummyHints {
    is_small: bool,
    random: blake3::OutputReader,
    given: BitWriter,
}

impl DummyHints {
    fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.random.fill(&mut bytes);
        bytes
    }

    fn draw<F: PrimeField>(&mut self) -> F {
        match self.is_small {
            true => [F::ZERO, F::ZERO, F::ONE, -F::ONE][usize::from(self.bytes::<1>()[0] % 4)],
            false => F::from_le_bytes_mod_order(&self.bytes::<32>()),
        }
    }
}

impl<F: PrimeField> HintSource<F> for DummyHints {
    fn bit(&mut self) -> Option<bool> {
        let bit = self.bytes::<1>()[0] & 1 == 1;
        self.given.bit(bit);
        Some(bit)
    }

    fn value(&mut self) -> Option<F> {
        let value = self.draw();
        self.given.value(value);
        Some(value)
    }
}
