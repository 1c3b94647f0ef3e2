//! A plain slice that checks a *group* of signatures by one equation, in about 2,400 rows each.
//!
//! ```text
//! Σ z·(R8/8) + Σ w·A + s·B8 = 0,   where w = z·h mod L
//! ```
//!
//! [`multipliers::pair`](super::multipliers::pair) draws `z` and `w` in a hash slice, and says what the caller must
//! ensure. The prover gives `s`, so no `S` is in the circuit, and all doublings are shared.
//!
//! The numbers have digits from −3 to 3 in base 7. One running sum goes through each digit's *position*, the highest
//! first. There it is multiplied by 7 and gains its multiple of `B8`, and then it passes through each signature's *place*:
//!
//! ```text
//! 0 → position 89 → place 0 → place 1 → … → last place ┐
//!   ┌──────────────────────────────────────────────────┘
//!   └ position 88 → place 0 → place 1 → … → last place ┐
//!   …
//!   └ position 0  → place 0 → place 1 → … → last place → 0
//! ```
//!
//! # Example
//! Two slices that prove two messages signed. A real circuit would also constrain the keys and the messages.
//!
//! ```
//! use std::sync::Arc;
//!
//! use tutti_circuit::{Builder, Gate, UNUSED, connect};
//! use tutti_payments::parts::multipliers::{self, Claim, MULTIPLIERS};
//! use tutti_payments::parts::{Fr, group::Group, signature::Signed};
//!
//! let mut builder = Builder::new();
//! let claims = [(); 2].map(|()| Claim { key: builder.input(), r8: builder.input(), message: builder.input() });
//! let chain = builder.compute(Gate::ZERO, UNUSED, UNUSED);
//! let (_, shared) = multipliers::pair(&mut builder, chain, claims);
//! let hashes = builder.finish();
//!
//! let group = Group::new(Group::places_max(14));
//! let (template, ports) = group.lay_out();
//! let (fed, unfed) = ports.shared.split_at(2);
//! let claimed = shared.iter().flatten().zip(fed.iter().flatten()).map(|(&own, &its)| [(0, own), (1, its)]);
//! let zeros = unfed.iter().flat_map(|place| &place[MULTIPLIERS]).map(|&port| [(1, ports.public[0]), (1, port)]);
//! let layouts = connect(&[hashes.template().clone(), Arc::new(template)], &Vec::from_iter(claimed.chain(zeros)));
//!
//! let signed = [7, 8].map(|secret| Signed::new(secret.into(), Fr::from(100)));
//! let (witness, verdict) = group.witness(Fr::from(0), &signed);
//! verdict?;
//! layouts[1].template.check(1, &witness, &[])?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod rows;
#[cfg(test)]
mod tests;
mod witness;

use std::sync::LazyLock;

use tutti_circuit::{Gate, Ports, Program, Row, Template, UNUSED, Variable};

use self::rows::{POSITIONS, Place, Position, Sum};
pub use self::witness::Refused;
use super::Fr;
use super::multipliers::SHARED;

/// The slice's own variables. A block for each position follows them, and then one for each place.
const ZERO: Variable = 1;
const ONE: Variable = 2;
/// The rows of those two, that of the last sum, and the port of [`ZERO`].
const OWN_ROWS: usize = 4;

static POSITION: LazyLock<(Program<Fr>, Position)> = LazyLock::new(Position::new);
static PLACE: LazyLock<(Program<Fr>, Place)> = LazyLock::new(Place::new);

/// The rows of a plain slice. Many slices can share them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Group {
    places: u32,
}

impl Group {
    /// A slice with a place for each of so many signatures.
    pub fn new(places: u32) -> Self {
        Group { places }
    }

    /// How many places fit in a slice of `2^rows_log2` rows. It is even, since signatures come in pairs.
    pub fn places_max(rows_log2: u32) -> u32 {
        let [once, with_one] = [0, 1].map(|places| Group { places }.rows());
        ((1usize << rows_log2.min(31)).saturating_sub(once) / (with_one - once) / 2 * 2) as u32
    }

    /// How many places there are.
    pub fn places(&self) -> u32 {
        self.places
    }

    /// How many rows the slice has.
    pub fn rows(&self) -> usize {
        let [position, place] = [&POSITION.0, &PLACE.0].map(|program| program.template().rows.len());
        OWN_ROWS + POSITIONS * position + self.places as usize * (place + SHARED)
    }

    /// How many variables it has.
    pub fn variables(&self) -> u32 {
        place_start(self.places)
    }

    /// The slice's rows, and its ports, which are on wire C.
    ///
    /// [`Ports::shared`] has each place's [`SHARED`] values, and [`Ports::public`] has a variable that is 0.
    /// **If no signature feeds a place, tie its [`MULTIPLIERS`](super::multipliers::MULTIPLIERS) to that 0.** Otherwise
    /// the place can cancel a forgery.
    pub fn lay_out(&self) -> (Template<Fr>, Ports) {
        let (position, place) = (&POSITION.1, &PLACE.1);
        let mut template = Template {
            gates: Vec::new(),
            rows: Vec::with_capacity(self.rows()),
            variables: self.variables(),
            labels: Vec::new(),
        };
        push_on_wire_c(&mut template, "constants: 0", Gate::ZERO.qc(1), [ZERO]);
        push_on_wire_c(&mut template, "constants: 1", Gate::ZERO.qc(1).qk(-1), [ONE]);

        let positions = (0..POSITIONS).map(|j| {
            let higher = (j + 1 < POSITIONS).then(|| reaching(self.places, j + 1));
            let higher = higher.map_or([ZERO, ONE], |sum| [sum.quartic.r, sum.y]);
            (position_start(j), position.before.into_iter().zip(higher).collect())
        });
        push_instances(&mut template, "position", &POSITION.0, positions);
        let places = (0..self.places).map(|index| {
            let tied = |j: usize| place.before[j].variables().into_iter().zip(reaching(index, j).quartic.variables());
            (place_start(index), (0..POSITIONS).flat_map(tied).collect())
        });
        push_instances(&mut template, "place", &PLACE.0, places);
        // Only the identity and the point of order 2 have x/y = 0.
        push_on_wire_c(&mut template, "end: the sum is zero", Gate::ZERO.qc(1), [reaching(self.places, 0).quartic.r]);

        let of_place = |index| place.shared.map(|variable| place_start(index) + variable).to_vec();
        let shared = Vec::from_iter((0..self.places).map(of_place));
        push_on_wire_c(&mut template, "ports", Gate::ZERO, shared.iter().flatten().copied().chain([ZERO]));
        let none = Vec::new;
        let ports =
            Ports { public: vec![ZERO], first: none(), last: vec![], entering: none(), leaving: none(), shared };
        (template, ports)
    }
}

/// The running sum of position `j` as it reaches a place, or as it leaves the last one.
fn reaching(place: u32, j: usize) -> Sum {
    match place.checked_sub(1) {
        None => POSITION.1.after.shifted(position_start(j)),
        Some(earlier) => PLACE.1.after[j].shifted(place_start(earlier)),
    }
}

fn position_start(j: usize) -> Variable {
    ONE + 1 + j as u32 * POSITION.0.template().variables
}

fn place_start(index: u32) -> Variable {
    position_start(POSITIONS) + index * PLACE.0.template().variables
}

fn push_on_wire_c(template: &mut Template<Fr>, label: &str, gate: Gate<Fr>, all: impl IntoIterator<Item = Variable>) {
    template.labels.push((template.rows.len() as u32, label.to_owned()));
    let row = |variable| Row { gate: template.gates.len() as u32, wires: [UNUSED, UNUSED, variable] };
    template.rows.extend(all.into_iter().map(row));
    template.gates.push(gate);
}

/// Adds a program's rows for each instance. That is where its variables start, and the inputs that are another block's.
fn push_instances(
    template: &mut Template<Fr>,
    name: &str,
    program: &Program<Fr>,
    instances: impl Iterator<Item = (Variable, Vec<(Variable, Variable)>)>,
) {
    let (own, first_gate) = (program.template(), template.gates.len() as u32);
    template.gates.extend(&own.gates);
    for (index, (start, tied)) in instances.enumerate() {
        let mut in_slice = Vec::from_iter(start..start + own.variables);
        tied.into_iter().chain([(UNUSED, UNUSED)]).for_each(|(input, variable)| in_slice[input as usize] = variable);
        let first_row = template.rows.len() as u32;
        let labels = own.labels.iter().map(|(row, label)| (first_row + row, format!("{name} {index}: {label}")));
        template.labels.extend(labels);
        let moved = |row: &Row| Row { gate: first_gate + row.gate, wires: row.wires.map(|v| in_slice[v as usize]) };
        template.rows.extend(own.rows.iter().map(moved));
    }
}
