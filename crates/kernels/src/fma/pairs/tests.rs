//! The adder against arkworks, on limbs at the very edges of their bounds. Random elements never come near those.

use ark_ff::Field;
use ark_std::rand::Rng;
use ark_std::rand::seq::SliceRandom;
use ruint::aliases::U192;

use super::constants::{A, BIAS, BITS};
use super::words::{decode, encode};
use super::{Batch, Form, G1};
use crate::Backend;
use crate::backend::HasKernels;
use crate::buffer::Buffer;
use crate::interface::batch::{Addition, Ahead, LANES};

/// Its lowest limb is never zero, for which a batch would be refused.
fn edge(rng: &mut impl Rng) -> [u64; 6] {
    let mut limb = |i: usize| {
        let size = if i < 3 { BIAS[i] } else { A[3] / 100 * 56 };
        let limb = *[-size, size - 1, -1, i64::from(i == 0), rng.gen_range(-size..size)].choose(rng).unwrap();
        U192::from(limb + BIAS[i]) << (BITS as usize * i)
    };
    bytemuck::must_cast([(); 2].map(|()| (0..4).map(&mut limb).sum::<U192>().into_limbs()))
}

#[test]
fn points_and_sums_with_extreme_limbs_are_added_in_lanes() {
    [Backend::Avx2, Backend::Avx512].into_iter().filter_map(G1::own_form).for_each(check_extreme_limbs);
}

fn check_extreme_limbs(form: &dyn Form<G1>) {
    let (rng, scratch) = (&mut ark_std::test_rng(), &mut Buffer::zeroed(form.scratch_len()));
    for _ in 0..2000 {
        let [first, second] = [(); 2].map(|()| [edge(rng), edge(rng)]);
        let [[x1, y1], [x2, y2]] = [first, second].map(|point| point.each_ref().map(decode));
        assert_eq!(decode(&encode(x1)), x1);
        let Some(slope) = (x2 - x1).inverse().map(|inverse| (y2 - y1) * inverse) else { continue };
        let x3 = slope.square() - x1 - x2;
        let sums = &mut [first];
        // Taking the second point off again leaves a sum at the edges.
        for (subtracts, expected) in [(false, [x3, slope * (x1 - x3) - y1]), (true, [x1, y1])] {
            let (groups, ahead) = (&[[Addition::new(0, 0, subtracts); LANES]], Ahead::default());
            assert!(form.try_add(&mut Batch { sums, bases: &[second], groups, base_groups: 1, scratch, ahead }));
            assert_eq!(sums[0].each_ref().map(decode), expected);
        }
    }
}
