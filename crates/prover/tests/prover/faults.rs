//! Wrong replies are traced to their slices, and no bytes from a peer or a disk cause a panic.

use std::cell::RefCell;
use std::sync::Arc;

use ark_ec::{AffineRepr, CurveGroup};
use bytes::Bytes;
use proptest::prelude::*;
use tutti_circuit::random::{Params, Random};
use tutti_protocol::{EarlyReply, SliceReplies, Verdict, in_sum};
use tutti_prover::compressed::{compress, decompress};
use tutti_prover::{Bls12_381, Bn254, CoordinatorKey, Curve, Round, Secrets, SliceKey, Task};
use tutti_testing::{damage, damaged};
use tutti_verifier::Point;

use crate::cluster::Cluster;

tutti_testing::on_both_curves!(
    a_wrong_point_in_any_reply_is_traced_to_its_slice,
    several_culprits_are_all_found,
    a_wrong_point_in_a_sum_is_traced_to_the_slices_that_sums_tie_it_to,
    sums_give_the_same_proof_and_put_no_slice_under_suspicion,
    no_verdict_depends_on_what_the_combiner_was_shown_ahead,
    each_wrong_value_is_traced_to_its_slice,
    mutated_replies_never_give_a_proof_or_blame_another_slice,
    a_mutated_key_is_refused_or_harmless,
);

/// Adds `k` times the generator to the reply's point.
fn moved<C: Curve>(reply: Bytes, k: u32) -> Bytes {
    let point = decompress::<C>(&[&reply])[0].unwrap();
    compress::<C>((point + Point::<C>::generator() * C::Scalar::from(k)).into_affine())
}

fn flipped(reply: &[u8], byte: usize) -> Bytes {
    let mut reply = reply.to_vec();
    reply[byte] ^= 1;
    reply.into()
}

fn a_wrong_point_in_any_reply_is_traced_to_its_slice<C: Curve>() {
    let cluster = Cluster::<C>::random(3, 4, false);
    for wrong in cluster.key.replies().filter(|task| task.needs_key()) {
        let culprit = wrong as u32 % 4;
        let spoil = |slice, task, reply| if (slice, task) == (culprit, wrong) { moved::<C>(reply, 1) } else { reply };
        assert_eq!(cluster.prove_with(spoil).verdict, Verdict::Suspect(vec![culprit]), "{wrong:?}");
    }
}

/// The same replies, as they come from workers that each add up three slices' commitments.
fn in_groups<C: Curve>(replies: &[SliceReplies]) -> Vec<SliceReplies> {
    let (table, mut replies) = (Task::table::<C>(false), replies.to_vec());
    for (first, group) in (0..).step_by(3).zip(replies.chunks_mut(3)) {
        for task in table.summable().iter() {
            let parts = Vec::from_iter(
                group.iter_mut().map(|slice| std::mem::replace(&mut slice[task.index()], in_sum(first))),
            );
            group[0][task.index()] = table.add(&parts).unwrap();
        }
    }
    replies
}

fn sums_give_the_same_proof_and_put_no_slice_under_suspicion<C: Curve>() {
    let cluster = Cluster::<C>::random(3, 4, false);
    let honest = cluster.prove();
    assert!(matches!(honest.verdict, Verdict::Proven(_)));
    assert_eq!(cluster.combiner().combine(Round::Opening, &in_groups::<C>(&honest.replies)), honest.verdict);

    let spoil = |slice, task, reply| if (slice, task) == (1, Task::R2) { moved::<C>(reply, 1) } else { reply };
    let (wrong, mut combiner) = (cluster.prove_with(spoil).replies, cluster.combiner());
    assert_eq!(combiner.combine(Round::Opening, &in_groups::<C>(&wrong)), Verdict::Untraced(vec![0, 1, 2]));
    assert_eq!(combiner.combine(Round::Opening, &wrong), Verdict::Suspect(vec![1]));
    assert_eq!(combiner.combine(Round::Opening, &honest.replies), honest.verdict);
}

fn a_wrong_point_in_a_sum_is_traced_to_the_slices_that_sums_tie_it_to<C: Curve>() {
    let cluster = Cluster::<C>::random(3, 8, false);
    let spoil = |slice, task, reply| if (slice, task) == (4, Task::A) { moved::<C>(reply, 1) } else { reply };
    let mut replies = in_groups::<C>(&cluster.prove_with(spoil).replies);
    assert_eq!(cluster.combiner().combine(Round::Opening, &replies), Verdict::Untraced(vec![3, 4, 5]));

    let b = Task::B as usize;
    replies[3][b] = Task::table::<C>(false).add(&[replies[3][b].clone(), replies[6][b].clone()]).unwrap();
    replies[6..].iter_mut().for_each(|slice| slice[b] = in_sum(3));
    assert_eq!(cluster.combiner().combine(Round::Opening, &replies), Verdict::Untraced(vec![3, 4, 5, 6, 7]));
}

#[test]
fn commitments_whose_errors_cancel_give_a_proof_and_do_not_hold_alone() {
    let cluster = Cluster::<Bn254>::random(3, 8, false);
    let (honest, mut combiner, r1) = (cluster.prove(), cluster.combiner(), Task::R1 as usize);
    let mut replies = honest.replies.clone();
    (replies[1][r1], replies[2][r1]) = (replies[2][r1].clone(), replies[1][r1].clone());
    assert_eq!(combiner.combine(Round::Opening, &replies), honest.verdict);
    assert_eq!([&[0][..], &[1], &[2], &[1, 2]].map(|slices| combiner.hold_alone(slices)), [true, false, false, true]);

    assert_eq!(combiner.combine(Round::Opening, &in_groups::<Bn254>(&honest.replies)), honest.verdict);
    assert_eq!([&[4][..], &[3, 4, 5]].map(|slices| combiner.hold_alone(slices)), [false, true]);
}

fn several_culprits_are_all_found<C: Curve>() {
    let cluster = Cluster::<C>::random(3, 8, true);
    let wrong = [(0, Task::Opening), (1, Task::A), (4, Task::R2), (7, Task::Z)];
    let spoil = |slice, task, reply| if wrong.contains(&(slice, task)) { moved::<C>(reply, 1) } else { reply };
    assert_eq!(cluster.prove_with(spoil).verdict, Verdict::Suspect(vec![0, 1, 4, 7]));

    let spoil = |slice, task, reply| if task == Task::B { moved::<C>(reply, slice + 1) } else { reply };
    assert_eq!(cluster.prove_with(spoil).verdict, Verdict::Suspect((0..8).collect()));
}

fn each_wrong_value_is_traced_to_its_slice<C: Curve>() {
    let cluster = Cluster::<C>::random(3, 4, false);
    let (honest, mut combiner) = (cluster.prove(), cluster.combiner());
    for value in 0..16 {
        let mut replies = honest.replies.clone();
        for slice in [1, 3] {
            let reply = &mut replies[slice][Task::Values as usize];
            *reply = flipped(reply, 32 * value + 31);
        }
        assert_eq!(combiner.combine(Round::Values, &replies), Verdict::Suspect(vec![1, 3]));
    }
    assert_eq!(combiner.combine(Round::Opening, &honest.replies), honest.verdict);
}

#[test]
fn a_wrong_product_is_traced_to_its_slice() {
    for slices in [1, 4] {
        let cluster = Cluster::<Bn254>::random(3, slices, false);
        for culprit in 0..slices {
            let spoil = |slice, task, reply: Bytes| {
                if (slice, task) == (culprit, Task::Product) { flipped(&reply, 31) } else { reply }
            };
            assert_eq!(cluster.prove_with(spoil).verdict, Verdict::Suspect(vec![culprit]));
        }
    }
}

#[test]
fn a_broken_copy_is_nobodys_fault_but_the_batchs() {
    let mut cluster = Cluster::<Bn254>::random(3, 4, false);
    let circuit = Random::<ark_bn254::Fr>::new(Params { rows_log2: 3, slices: 4, plain: false }).unwrap();
    cluster.split = cluster.circuit.split(&circuit.generate_with_broken_copy(1, 2)).unwrap();
    let broken = cluster.prove();
    assert_eq!(broken.verdict, Verdict::Inconsistent);
    assert_eq!(cluster.combiner().combine(Round::Opening, &in_groups::<Bn254>(&broken.replies)), Verdict::Inconsistent);
}

#[test]
fn another_slices_key_is_traced() {
    let mut cluster = Cluster::<Bn254>::random(3, 4, false);
    cluster.slice_keys[2] = SliceKey::generate(&Secrets::from_seed(b"tests"), &cluster.circuit.shape(), 3);
    assert_eq!(cluster.prove().verdict, Verdict::Suspect(vec![2]));
}

#[test]
fn an_answer_from_an_earlier_batch_is_traced() {
    let mut cluster = Cluster::<Bn254>::random(3, 4, false);
    let earlier = cluster.prove().replies;
    cluster.batch_id += 1;
    for stale in [Task::R1, Task::Values, Task::Opening] {
        let spoil =
            |slice, task, reply| if (slice, task) == (1, stale) { earlier[1][stale as usize].clone() } else { reply };
        assert_eq!(cluster.prove_with(spoil).verdict, Verdict::Suspect(vec![1]), "{stale:?}");
    }
}

#[test]
fn public_inputs_that_the_wires_do_not_hold_make_slice_0_suspect() {
    let mut cluster = Cluster::<Bn254>::random(3, 4, false);
    cluster.split.public_inputs.reverse();
    let record = cluster.prove();
    assert_eq!((record.last_round, record.verdict), (Round::Values, Verdict::Suspect(vec![0])));
}

#[test]
fn a_point_outside_the_subgroup_is_malformed() {
    let cluster = Cluster::<Bls12_381>::random(3, 4, false);
    let of_order_3 = Point::<Bls12_381>::new_unchecked(0.into(), 2.into());
    let outside = compress::<Bls12_381>((of_order_3 + Point::<Bls12_381>::generator()).into_affine());
    for wrong in [Task::B, Task::Z, Task::H4, Task::Opening] {
        let spoil = |slice, task, reply| if (slice, task) == (1, wrong) { outside.clone() } else { reply };
        assert_eq!(cluster.prove_with(spoil).verdict, Verdict::Malformed(vec![(1, wrong.id())]));
    }
}

fn mutated_replies_never_give_a_proof_or_blame_another_slice<C: Curve>() {
    let cluster = Cluster::<C>::random(2, 2, false);
    let replies = prop::sample::select(Vec::from_iter(cluster.key.replies()));
    proptest!(ProptestConfig::with_cases(450), |(wrong in (0..2u32, replies), damage in damage())| {
        let spoil = |slice, task, reply: Bytes| if (slice, task) == wrong { damage.done_to(&reply) } else { reply };
        match cluster.prove_with(spoil).verdict {
            Verdict::Malformed(tasks) => prop_assert_eq!(tasks, [(wrong.0, wrong.1.id())]),
            Verdict::Suspect(slices) => prop_assert_eq!(slices, [wrong.0]),
            verdict => panic!("{wrong:?} gave {verdict:?}"),
        }
    });
    let missing = [Task::A, Task::B, Task::C].map(|task| (1, task.id()));
    let verdict = cluster.combiner().combine(Round::Opening, &cluster.prove().replies[..1]);
    assert_eq!(verdict, Verdict::Malformed(missing.to_vec()));
}

#[test]
fn mutated_challenges_give_an_error_or_a_reply() {
    let cluster = Cluster::<Bn254>::random(2, 1, false);
    let honest = cluster.prove();
    let replies = prop::sample::select(Vec::from_iter(cluster.key.replies()));
    let orders = prop::collection::vec((replies, 0..4usize, damage(), 0..8usize), 1..=300);
    proptest!(ProptestConfig::with_cases(16), |(orders in orders)| {
        let mut run = cluster.start(0);
        for (task, round, damage, rounds_told) in orders {
            let mut told = honest.told[0].clone();
            told[round] = damage.done_to(&told[round]);
            told.truncate(rounds_told);
            let _ = run.run(task, cluster.slice_keys.first(), &told);
        }
        for task in cluster.key.replies() {
            prop_assert_eq!(&cluster.compute(&mut run, 0, task, &honest.told[0]), &honest.replies[0][task as usize]);
        }
    });
}

fn a_mutated_key_is_refused_or_harmless<C: Curve>() {
    let cluster = Cluster::<C>::random(2, 2, false);
    let replies = cluster.prove().replies;
    let keys = damaged(&cluster.key.to_bytes());
    let cluster = RefCell::new(cluster);
    proptest!(ProptestConfig::with_cases(900), |(bytes in keys)| {
        if let Ok(key) = CoordinatorKey::from_bytes(&bytes) {
            cluster.borrow_mut().key = Arc::new(key);
            cluster.borrow().combiner().combine(Round::Opening, &replies);
        }
    });
}

fn no_verdict_depends_on_what_the_combiner_was_shown_ahead<C: Curve>() {
    let cluster = Cluster::<C>::random(3, 4, false);
    let record = cluster.prove();
    let shown = |change: &dyn Fn(Task, Bytes) -> Bytes| {
        let of_task = |task: Task| {
            (0..).zip(&record.replies).map(move |(slice, replies)| EarlyReply {
                slice,
                task: task.id(),
                bytes: change(task, replies[task as usize].clone()),
            })
        };
        Vec::from_iter(cluster.key.replies().flat_map(of_task))
    };
    let right = shown(&|_, reply| reply);
    let wrong = shown(&|task, reply| if task.needs_key() { moved::<C>(reply, 1) } else { flipped(&reply, 9) });
    let malformed = shown(&|_, reply| reply.slice(1..));
    for ahead in [[&*wrong, &right].concat(), right, wrong, malformed] {
        let mut combiner = cluster.combiner();
        let [.., verdict] = Round::ALL.map(|round| {
            combiner.work_ahead(&[]);
            combiner.work_ahead(&ahead);
            combiner.combine(round, &record.replies)
        });
        assert!(matches!(verdict, Verdict::Proven(_)) && verdict == record.verdict);
    }
}
