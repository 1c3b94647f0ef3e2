//! Cheats in a plain slice.

use ark_ec::twisted_edwards::Affine;
use ark_ec::{AdditiveGroup, CurveGroup};
use ark_ff::Field;
use tutti_circuit::{Port, Variable};

use super::super::rows::{POSITIONS, Z_DIGITS};
use super::super::{POSITION, position_start};
use super::forger::{Batch, Known, Plan, Point, Term, point, r_and_y, results, root_of_cubic, table_of};
use super::{at_every_size, forged, forged_in, own};
use crate::Kind::{Deposit, Payment, SignUp};
use crate::Role;
use crate::parts::Fr;
use crate::parts::multipliers::{LIMB_DIGITS, LIMBS, MULTIPLIERS};
use crate::parts::signature::Secret;
use crate::parts::subgroup::D;
use crate::rollup::tests::forger::{Draft, Forgery, TIE, secret};
use crate::rollup::tests::rules::{FRIEND, NEWCOMER, THIEF, start};
use crate::signature::small_order_points;

/// The operation's terms in its plan: that of `R8`, and that of the key.
fn terms(batch: &Batch) -> [usize; 2] {
    [1, 2].map(|k| 2 * batch.place().1 + k)
}

/// The ports of the operation's place.
fn ports(batch: &Batch) -> Vec<Port> {
    ports_of(batch, batch.place().1)
}

fn ports_of(batch: &Batch, place: usize) -> Vec<Port> {
    let slice = batch.place().0;
    batch.target.ports(slice).shared[place].iter().map(|&variable| (slice, variable)).collect()
}

/// The plan, with the operation's ports held to what its slot has.
fn tied(batch: &Batch, mut plan: Plan) -> Plan {
    let values = batch.shared().iter().map(|&variable| batch.value(variable));
    plan.lies.extend(ports(batch).into_iter().map(|(_, variable)| variable).zip(values));
    plan
}

/// The plan, after a change to one term.
fn with_term(mut plan: Plan, term: usize, change: impl FnOnce(&Term) -> Term) -> Plan {
    plan.terms[term] = change(&plan.terms[term]);
    plan.balanced()
}

/// A plan whose sum is zero, since the key's step at position `j` adds what is missing.
fn with_a_leap(batch: &Batch, j: usize) -> Plan {
    let mut plan = batch.plan();
    let missing = plan.missing_at(j);
    plan.terms[terms(batch)[1]].moves[j].point += missing;
    plan
}

/// The positions where neither of the operation's digits is zero.
fn busy_positions(batch: &Batch) -> Vec<usize> {
    let plan = batch.plan();
    (1..Z_DIGITS).filter(|&j| terms(batch).iter().all(|&term| plan.terms[term].digits[j] != Fr::ZERO)).collect()
}

fn of_order(order: u32) -> Point {
    let times = |point: Point, factor: u32| (0..factor.ilog2()).fold(point, |point, _| point.double());
    let points = small_order_points::<Fr>().into_iter().map(point);
    points.filter(|&it| times(it, order) == Point::ZERO).find(|&it| times(it, order / 2) != Point::ZERO).unwrap()
}

#[test]
fn a_place_has_its_slots_key_r8_and_multipliers() {
    at_every_size(|target| {
        let batch = forged(target);
        let ([r8, key], ports) = (terms(&batch), ports(&batch));

        let mut plan = with_term(batch.plan(), key, |term| Term::new(Known::of(1), &term.small_digits()));
        plan.eighths[key - 1] = Known::of(1).eighth().point;
        assert_eq!(batch.broken_with(plan, &ports[..1]), [TIE]);

        // An R8 that is chosen after its z.
        let mut plan = batch.plan();
        let digits = plan.terms[r8].small_digits();
        let z = digits.iter().rfold(Secret::ZERO, |high, &digit| high * Secret::from(7) + Secret::from(digit));
        let late = Known::unknown(plan.missing_at(0) * z.inverse().unwrap());
        plan.eighths[r8 - 1] = late.point;
        assert_eq!(batch.broken_with(with_term(plan, r8, |_| Term::new(late, &digits)), &ports[1..2]), [TIE]);

        let plan =
            with_term(batch.plan(), key, |term| Term { table: term.table, ..Term::new(Known::of(1), &[0; POSITIONS]) });
        assert_eq!(batch.broken_with(plan, &ports[2 + LIMBS..]), [TIE]);

        let batch = own(target);
        for (k, (term, j)) in MULTIPLIERS.zip(first_digits(batch.place().1)) {
            let known = if term == r8 { Known::of(42).eighth() } else { Known::of(secret(THIEF)) };
            let plan = with_term(batch.plan(), term, |term| {
                let mut digits = term.small_digits();
                digits[j] = (digits[j] + 4) % 7 - 3;
                Term::new(known, &digits)
            });
            assert_eq!(batch.broken_with(plan, &ports[k..=k]), [TIE]);
        }
    });
}

/// For each port of a place's multipliers, its term and its lowest digit.
fn first_digits(place: usize) -> impl Iterator<Item = (usize, usize)> {
    let of_z = (0..LIMBS).map(move |limb| (2 * place + 1, limb * LIMB_DIGITS));
    of_z.chain([0, Z_DIGITS].map(|j| (2 * place + 2, j)))
}

#[test]
fn an_unfed_place_counts_for_nothing() {
    at_every_size(|target| {
        let places = |slice| target.map().slots(slice).count()..target.ports(slice).shared.len();
        let unfed = target.slices(Role::Signatures).flat_map(|slice| places(slice).map(move |place| (slice, place)));
        let unfed = Vec::from_iter(unfed);
        assert!(!unfed.is_empty());
        for (slice, place) in unfed {
            let batch = forged_in(target, target.map().slots(slice).start);
            for (k, (term, j)) in MULTIPLIERS.zip(first_digits(place)) {
                let mut plan = batch.plan();
                let missing = Known::unknown(plan.missing_at(j));
                let digits = Vec::from_iter((0..plan.terms[term].digits.len()).map(|at| (at == j).into()));
                plan.terms[term] = Term::new(missing, &digits);
                plan.eighths[term - 1] = if term % 2 == 1 { missing.point } else { missing.eighth().point };
                assert_eq!(batch.broken_with(plan, &ports_of(&batch, place)[k..=k]), [TIE]);
            }
        }
    });
}

#[test]
fn the_digits_are_small_and_make_their_number() {
    at_every_size(|target| {
        let batch = forged(target);
        let no_digits = |term: &Term| Term { table: term.table, ..Term::new(Known::of(1), &[0; POSITIONS]) };
        let plan = tied(&batch, with_term(batch.plan(), terms(&batch)[1], no_digits));
        assert_eq!(batch.broken_with(plan, &[]), ["the digits make the number"]);

        // The lowest digit of s is an element for which the table gives just the point that is missing.
        let wild = (2..99).find_map(|nonce| {
            let batch = batch.with_r8(Known::of(nonce));
            let mut plan = batch.plan();
            let missing = plan.missing_at(0);
            let Term { table: [p0, p1, p2], digits, moves } = &mut plan.terms[0];
            moves[0].point += missing;
            let r = r_and_y(moves[0].point)[0];
            digits[0] = root_of_cubic([-r * *p0, *p2, -r * (*p0 * *p2 + *p1)])?;
            Some(batch.broken_with(plan, &[]))
        });
        assert_eq!(wild.unwrap(), ["a digit is from −3 to 3"]);
    });
}

#[test]
fn a_table_is_its_points() {
    at_every_size(|target| {
        let batch = forged(target);
        let plan = with_term(batch.plan(), terms(&batch)[1], |term| Term::new(Known::of(1), &term.small_digits()));
        for rule in ["a table fits its point", "a point's multiples"] {
            assert_eq!(batch.broken_with(Plan { ignored: rule, ..plan.clone() }, &[]), [rule]);
        }

        let mut plan = batch.plan();
        let missing = plan.missing_at(0);
        let Term { digits, moves, .. } = &mut plan.terms[0];
        (digits[0], moves[0].point) = (Fr::ONE, moves[0].point + missing);
        plan.lies.extend(in_last_position("the table of B8").into_iter().zip(table_of(moves[0].point)));
        assert_eq!(batch.broken_with(plan, &[]), ["the table of B8"]);
    });
}

fn in_last_position(label: &str) -> Vec<Variable> {
    results(POSITION.0.template(), label).into_iter().map(|variable| position_start(0) + variable).collect()
}

#[test]
fn each_step_adds_its_digits_multiple() {
    at_every_size(|target| {
        let batch = forged(target);
        let plan = with_a_leap(&batch, busy_positions(&batch)[0]);
        for rule in ["the step", "the divisor is not 0", "a digit's multiple"] {
            assert_eq!(batch.broken_with(Plan { ignored: rule, ..plan.clone() }, &[]), [rule]);
        }

        let mut plan = batch.plan();
        let (missing, of_base) = (plan.missing_at(0), plan.terms[0].moves[0].point);
        plan.terms[0].moves[0].point += missing;
        let seven = r_and_y(plan.sums()[0][0] - of_base);
        plan.lies.extend(in_last_position("times 7").into_iter().rev().zip(seven));
        assert_eq!(batch.broken_with(plan, &[]), ["times 7"]);
    });
}

/// The sum between a place's two steps is one that satisfies both, wherever they lead.
#[test]
fn each_sum_is_on_the_curve() {
    at_every_size(|target| {
        let batch = forged(target);
        let ([r8, key], honest) = (terms(&batch), batch.plan());
        let off_the_curve = busy_positions(&batch).into_iter().find_map(|j| {
            let mut plan = with_a_leap(&batch, j);
            let [a, b] = [r8, key].map(|term| r_and_y(honest.terms[term].moves[j].point)[0]);
            let quartic = |[r, y]: [Fr; 2]| [r, Fr::ONE - r.square() - D.double() * (r * y).square()];
            let [[r1, v1], [r3, v3]] = [r8 - 1, key].map(|term| quartic(r_and_y(plan.sums()[term][j])));
            let [q2, q1, q0] = [(a * r1 + b * r3) * r3, r3 * v1 / r1 - v3, -a * r3 / r1 - b];
            let r = ((q1.square() - (q2 * q0).double().double()).sqrt()? - q1) / q2.double();
            let v = (r * v1 - a * (Fr::ONE - (r1 * r).square())) / r1;
            plan.lie_about_sum(r8, j, [r, ((Fr::ONE - r.square() - v) / (D.double() * r.square())).sqrt()?]);
            Some(plan)
        });
        assert_eq!(batch.broken_with(off_the_curve.unwrap(), &[]), ["a sum is on the curve"]);
    });
}

#[test]
fn no_sum_is_mirrored_and_none_jumps_by_zero_over_zero() {
    at_every_size(|target| {
        let batch = own(target);
        let ([r8, key], j) = (terms(&batch), busy_positions(&batch)[0]);

        // With the other root of the curve's equation, two digits count as their negatives.
        let mut plan = batch.plan();
        [r8, key].iter().for_each(|&it| plan.terms[it].moves[j] = plan.terms[it].moves[j].times(-Secret::ONE));
        let mut plan = plan.balanced();
        let [r, y] = r_and_y(plan.sums()[r8][j]);
        plan.lie_about_sum(r8, j, [-r, y]);
        let template = &target.layouts[batch.place().0 as usize].template;
        let squares = results(template, &format!("place {}: y² is a square", batch.place().1));
        plan.lies.push((squares[j], (D * (r * y).square()).inverse().unwrap()));
        assert_eq!(batch.broken_with(plan, &[]), ["y² is a square"]);

        // The law gives 0/0 from a sum to its mirror image, so a zero digit's step holds for that jump. One such jump
        // on each side of a digit makes that digit count as its negative.
        let jumped = (2..99).find_map(|nonce| {
            let batch = batch.with_r8(Known::of(nonce));
            let mut plan = batch.plan();
            let mut places = (2..plan.terms.len() - 1).flat_map(|term| (0..Z_DIGITS).map(move |j| (term, j)));
            let (term, j) = places.find(|&(term, j)| {
                [term - 1, term, term + 1].map(|it| plan.terms[it].digits[j] == Fr::ZERO) == [true, false, true]
            })?;
            plan.terms[term].moves[j] = plan.terms[term].moves[j].times(-Secret::ONE);
            let mut plan = plan.balanced();
            let sums = plan.sums();
            (term - 1..=term).for_each(|it| plan.lie_about_sum(it, j, r_and_y(of_order(4) - sums[it][j])));
            Some(batch.broken_with(plan, &[]))
        });
        assert_eq!(jumped.unwrap(), ["the divisor is not 0"]);
    });
}

#[test]
fn r8_and_the_key_are_in_the_subgroup() {
    at_every_size(|target| {
        let last = target.slots() - 1;
        for order in [4, 8] {
            // The plan takes only the part that is in the subgroup.
            let r8 = Known::of(42);
            let batch = own(target).with_r8(Known { point: r8.point + of_order(order), ..r8 });
            let mut plan =
                with_term(batch.plan(), terms(&batch)[0], |term| Term::new(r8.eighth(), &term.small_digits()));
            plan.eighths[terms(&batch)[0] - 1] = r8.eighth().point;
            assert_eq!(batch.broken_with(tied(&batch, plan), &[]), ["R8 is in the subgroup"]);

            // Its owner tries nonces until the torsion leaves the sum.
            let in_subgroup = Known::of(secret(NEWCOMER));
            let key = Known { point: in_subgroup.point + of_order(order), ..in_subgroup };
            let Affine { x, y } = key.point.into_affine();
            let sign_up = Draft { key: x, ..Draft::new(SignUp, NEWCOMER, NEWCOMER, 9) };
            let forgery = Forgery::new(target, start()).apply(last - 1, sign_up);
            let batch = Batch::of(target, last as u64, forgery.apply(last, Draft::new(Payment, NEWCOMER, FRIEND, 9)));
            let (term, port) = (terms(&batch)[1], ports(&batch)[0].1);
            let broken = (2..99).find_map(|nonce| {
                let batch = batch.with_r8(Known::of(nonce));
                let mut plan = with_term(batch.plan(), term, |term| Term::new(key, &term.small_digits()));
                plan.eighths[term - 1] = in_subgroup.eighth().point;
                plan.lies.extend([(port, x), (port + 1, y)]);
                (plan.sums().last().unwrap()[0] == Point::ZERO).then(|| batch.broken_with(plan, &[]))
            });
            assert_eq!(broken.unwrap(), ["the key is in the subgroup"]);
        }
    });
}

#[test]
fn neither_r8_nor_the_key_is_the_identity() {
    at_every_size(|target| {
        let last = target.slots() - 1;
        // The identity is eight times a point of order 8, which has a table. The signer tries amounts until that
        // point leaves the sum.
        let eighth = Known::unknown(of_order(8));
        let broken = (1..99).find_map(|amount| {
            let batch =
                Batch::new(target, last as u64, Draft::new(Payment, THIEF, FRIEND, amount)).with_r8(Known::of(0));
            let term = terms(&batch)[0];
            let mut plan = with_term(batch.plan(), term, |term| Term::new(eighth, &term.small_digits()));
            plan.eighths[term - 1] = eighth.point;
            (plan.sums().last().unwrap()[0].double() == Point::ZERO).then(|| batch.broken_with(plan, &[]))
        });
        assert_eq!(broken.unwrap(), ["R8 is not the identity"]);

        // The thief spends a deposit to an account with no key. Only the division by that key's `x` is in its way.
        let funded = Forgery::new(target, start()).apply(last - 1, Draft::new(Deposit, NEWCOMER, NEWCOMER, 9));
        let theft = Draft { signer: secret(THIEF), ..Draft::new(Payment, NEWCOMER, THIEF, 9) };
        let batch = Batch::of(target, last as u64, funded.apply(last, theft));
        let plan = with_term(batch.plan(), terms(&batch)[1], |term| Term::new(Known::of(1), &term.small_digits()));
        assert_eq!(batch.broken_with(Plan { ignored: "a point's multiples", ..plan }, &[]), ["a point's multiples"]);
    });
}
