//! Runs a program one scalar at a time.

use std::mem;
use std::ops::Range;

use crate::element::FourWords;
use crate::interface::program::{Machine, Program, Sink, Sum, TILE_ROWS, Value, tiles};

pub(crate) struct Interpreter<'a, F>(pub Program<'a, F>);

impl<F: FourWords> Machine<F> for Interpreter<'_, F> {
    fn run(&self, rows: Range<usize>, mut sink: Sink<F>) {
        let Program { steps, registers, outputs } = &self.0;
        let mut registers = vec![vec![F::ZERO; TILE_ROWS]; *registers];
        // For each geometric sequence, its next term.
        let mut terms = vec![None; steps.len()];
        for tile in tiles(rows.clone()) {
            for (step, term) in steps.iter().zip(&mut terms) {
                let mut target = mem::take(&mut registers[step.target]);
                let cells = &mut target[..tile.len()];
                match &step.value {
                    Value::Input(input) => input.gather(tile.clone(), cells),
                    Value::Geometric { first, ratio } => {
                        let term = term.get_or_insert_with(|| ratio.pow([rows.start as u64]) * first);
                        cells.fill_with(|| mem::replace(term, *term * ratio));
                    }
                    Value::Sum(sum) => add_up(sum, &registers, cells),
                }
                registers[step.target] = target;
            }
            for (output, &register) in outputs.iter().enumerate() {
                sink.put(output, tile.start - rows.start, &registers[register][..tile.len()]);
            }
        }
    }
}

fn add_up<F: FourWords>(sum: &Sum<F>, registers: &[Vec<F>], cells: &mut [F]) {
    cells.fill(sum.constant);
    for &[a, b] in &sum.products {
        cells.iter_mut().zip(&registers[a]).zip(&registers[b]).for_each(|((cell, a), b)| *cell = cell.plus(*a * b));
    }
    for &(register, factor) in &sum.scaled {
        cells.iter_mut().zip(&registers[register]).for_each(|(cell, value)| *cell = cell.plus(factor * value));
    }
    for &register in &sum.added {
        cells.iter_mut().zip(&registers[register]).for_each(|(cell, &value)| *cell = cell.plus(value));
    }
    for &register in &sum.subtracted {
        cells.iter_mut().zip(&registers[register]).for_each(|(cell, &value)| *cell = cell.minus(value));
    }
}
