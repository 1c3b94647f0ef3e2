//! A split into as many bits as the field's order has is *wide*. Its sum may then have an *alias*: the sum plus the order,
//! whose bits satisfy the same constraint. The solver must not choose between the two.
//!
//! Most circuits refuse the alias, as circomlib's `AliasCheck` does, by constraints on the bits alone. So the solver tries the
//! alias on the split's *cone*: the wires that its bits determine by themselves. If no constraint there refuses it, the wasm decides.

use ark_ff::{BigInteger, PrimeField};
use rustc_hash::FxHashMap;

use super::{Action, Constraints, Solver, set_bits};
use crate::sum::Wire;

/// By the wire of each wide split's lowest bit.
pub(super) type Cones = FxHashMap<Wire, Cone>;

#[derive(Default)]
pub(super) struct Cone {
    /// The indices of the actions that give its other wires, in order.
    actions: Vec<usize>,
    /// The constraints that read no wire outside it.
    constraints: Vec<u32>,
}

/// What determines a wire.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// It is a constant, or no action has given it yet.
    Nothing,
    Split(Wire),
    Other,
}

impl<F: PrimeField> Solver<F> {
    /// `None` unless `sum` has no alias, or a constraint refuses that. The wires end as they were.
    pub(super) fn rule_out_alias(
        &self,
        constraints: &Constraints<F>,
        sum: F::BigInt,
        places: &[(Wire, u8)],
        wires: &mut [F],
    ) -> Option<()> {
        let mut alias = sum;
        if !is_wide::<F>(places) || alias.add_with_carry(&F::MODULUS) || alias.num_bits() > F::MODULUS_BIT_SIZE {
            return Some(());
        }
        let cone = self.cones.get_or_init(|| self.find_cones(constraints)).get(&places[0].0)?;
        set_bits(alias, places, wires);
        for &index in &cone.actions {
            self.follow_to_division(constraints, &self.actions[index..=index], wires)
                .expect("no cone has a wide split");
        }
        let is_refused = cone.constraints.iter().any(|&position| !constraints.residue(position, wires).is_zero());
        let tried = cone.actions.iter().flat_map(|&index| self.actions[index].wires());
        tried.chain(places.iter().map(|&(wire, _)| wire)).for_each(|wire| wires[wire as usize] = F::ZERO);
        is_refused.then_some(())
    }

    fn find_cones(&self, constraints: &Constraints<F>) -> Cones {
        let mut sources = vec![Source::Other; self.wires as usize];
        self.actions
            .iter()
            .flat_map(Action::wires)
            .chain([0])
            .for_each(|wire| sources[wire as usize] = Source::Nothing);
        let source_of = |position, sources: &[Source]| {
            constraints.wires(position).iter().map(|&wire| sources[wire as usize]).fold(Source::Nothing, Source::and)
        };
        let mut cones = Cones::default();
        for (index, action) in self.actions.iter().enumerate() {
            let source = match action {
                Action::Bits { places, .. } if is_wide::<F>(places) => {
                    cones.insert(places[0].0, Cone::default());
                    Source::Split(places[0].0)
                }
                Action::Linear { value, .. } | Action::Bits { sum: value, .. } => {
                    match source_of(value.constraint, &sources) {
                        // This constant is not yet known when an earlier split's alias is tried.
                        Source::Nothing if !cones.is_empty() => Source::Other,
                        Source::Split(split) => {
                            cones.entry(split).or_default().actions.push(index);
                            Source::Split(split)
                        }
                        source => source,
                    }
                }
                Action::Divide { .. } => Source::Other,
            };
            action.wires().for_each(|wire| sources[wire as usize] = source);
        }
        for position in 0..constraints.len() {
            if let Source::Split(split) = source_of(position, &sources) {
                cones.entry(split).or_default().constraints.push(position);
            }
        }
        cones
    }
}

impl Source {
    fn and(self, other: Source) -> Source {
        match (self, other) {
            (Source::Nothing, source) | (source, Source::Nothing) => source,
            _ if self == other => self,
            _ => Source::Other,
        }
    }
}

/// `places` are in rising order.
fn is_wide<F: PrimeField>(places: &[(Wire, u8)]) -> bool {
    places.last().is_some_and(|&(_, place)| u32::from(place) + 1 == F::MODULUS_BIT_SIZE)
}
