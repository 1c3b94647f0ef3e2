//! How the rows of `rollup` plug into the cut tree.

use std::ops::Range;

use tutti_circuit::{Builder, Gate, Ports, Refusal, ShapeError, SliceId, Step, Template, UNUSED, Variable, Witness};

use super::slot::{PairInputs, number, pair_step};
use super::{Operation, Rollup, RollupRules, padding, signed};
use crate::batch::Input;
use crate::batch::replay::invalid;
use crate::filled::Filled;
use crate::gadgets::{Bits, Checked, Gates, StepRows};
use crate::parts::group::Group;
use crate::parts::hash::{self, compress};
use crate::parts::signature::challenges;
use crate::parts::{Fr, multipliers};
use crate::{Cut, Design, Invalid, Leaf, Params, Rules};

#[allow(private_interfaces, reason = "as for the trait")]
impl Gates for RollupRules {
    type SlotInputs = PairInputs;
    type Plain = Group;

    const SLOTS_PER_STEP: u32 = 2;
    const CLAIM_VALUES: usize = multipliers::SHARED;
    const MULTIPLIERS: Range<usize> = multipliers::MULTIPLIERS;
    const HAS_TALLY: bool = true;
    const IS_CUT_FOR_A_FULL_BATCH: bool = true;
    const WORDS_PER_HASH: usize = 1;

    fn absorb_rows(builder: &mut Builder<Fr>, words: &[Variable]) -> Variable {
        let zero = builder.compute(Gate::ZERO, UNUSED, UNUSED);
        words.iter().fold(zero, |so_far, &word| hash::gadget(builder, so_far, word))
    }

    fn hash_rows(builder: &mut Builder<Fr>, left: Variable, right: Variable) -> Variable {
        hash::gadget(builder, left, right)
    }

    fn number(builder: &mut Builder<Fr>, label: &str, bits: usize) -> (Bits, Variable) {
        let number = number(builder, label, (1 << bits) - 1);
        (Bits::whole(number), number)
    }

    fn slot_step(_: Params, _: Checked, cut: Option<(Cut, u32)>) -> (Step<Fr>, PairInputs) {
        let (cut, time_bits) = cut.expect("the tree is always cut");
        pair_step(cut, time_bits)
    }

    fn check_signature(_: u64, _: &Operation, _: &Leaf<Fr>) -> Result<(), Invalid> {
        Ok(())
    }

    fn plain_rows() -> StepRows {
        let [once, with_one] = [0, 1].map(|places| Group::new(places).rows());
        StepRows { once, each: with_one - once }
    }

    fn plain(places: u32, _: u32) -> Result<Group, ShapeError> {
        Ok(Group::new(places))
    }

    fn plain_variables(group: &Group) -> u32 {
        group.variables()
    }

    fn lay_out_plain(group: &Group) -> (Template<Fr>, Ports) {
        group.lay_out()
    }
}

#[allow(private_interfaces, reason = "as for the trait")]
impl Design for RollupRules {
    type Padding = ();

    fn padding(_: u64) {}

    fn assign(circuit: &Rollup, values: &mut [Fr], slots: &[Filled<Self>]) {
        circuit.slots.1.assign(values, circuit.cut().expect("the tree is always cut"), slots);
    }

    fn plain_witness(_: &Rollup, group: &Group, _: SliceId, input: &Input<Self>) -> (Witness<Fr>, Result<(), Refusal>) {
        let (first, domain) = (input.slots.start, input.clocks[0].domain);
        // The first section may start before this slice does.
        let earlier = input.sections.first().map(|section| (section.first.min(first), section.moves()));
        let (start, earlier) = earlier.unwrap_or((first, Vec::new()));
        let earlier = Vec::from_iter(earlier[..(first - start) as usize].iter().map(|played| signed(played, domain)));
        let chain = challenges(&earlier).into_iter().fold(Self::pad(input.clocks[0], start).chain, compress);

        let padding = padding(domain);
        let claims = input.moves().into_iter().map(|played| played.map_or(padding, |played| signed(&played, domain)));
        let (witness, verdict) = group.witness(chain, &Vec::from_iter(claims));
        let verdict = verdict.map_err(|refused| {
            let slot = first + refused.place as u64;
            match input.sections.iter().find(|section| section.range().contains(&slot)) {
                Some(section) => invalid(section, slot, refused.why.into()),
                None => Refusal(format!("the padding in slot {slot} cannot be proven: {}", refused.why)),
            }
        });
        (witness, verdict)
    }
}
