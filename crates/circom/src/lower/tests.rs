//! The rows must allow exactly the statements that the constraints allow.

use rayon::prelude::*;

use super::*;
use crate::tiny::{Statements, Tiny, TinyR1cs, statements};

fn imported(r1cs: &TinyR1cs) -> System<Tiny> {
    import::import(&r1cs.constraints, (0..r1cs.wires).map(|wire| (1..=r1cs.public).contains(&wire)).collect())
}

fn emitted(system: System<Tiny>, r1cs: &TinyR1cs) -> Rows<Tiny> {
    emit::emit(system, &Vec::from_iter(0..r1cs.wires))
}

fn allowed(rows: &Rows<Tiny>, r1cs: &TinyR1cs) -> Statements {
    let variable = |wire: Wire| {
        let found = rows.origins.iter().position(|origin| matches!(*origin, Origin::SharedWire(w) if w == wire));
        found.unwrap_or(rows.origins.len() + wire as usize) as u32
    };
    let public: Vec<_> = (1..=r1cs.public).map(variable).collect();
    statements(&Vec::from_iter(rows.rows.iter().map(|row| (rows.gates[row.gate as usize], row.wires))), &public)
}

/// What a case reached, so that a test can tell that its circuits are not too easy.
struct Reached {
    fifth_power: bool,
    shortening: bool,
    /// Whether some statements hold and some do not.
    telling: bool,
}

/// Lowers a circuit by all the passes, or without the first `eliminate`, which leaves more for `shorten`.
fn check(r1cs: &TinyR1cs, eliminates_first: bool, shortener: &shorten::Shortener<Tiny>) -> Reached {
    let mut system = imported(r1cs);
    if eliminates_first {
        eliminate::eliminate(&mut system);
    }
    let before = system.equations.clone();
    shortener.shorten(&mut system);
    let shortening = system.equations != before;
    eliminate::eliminate(&mut system);
    let counted_rows: usize = system.equations.iter().map(emit::rows).sum();
    let rows = emitted(system, r1cs);
    assert_eq!(rows.rows.len(), counted_rows, "{r1cs:?}");

    let expected = r1cs.statements();
    assert_eq!(allowed(&rows, r1cs), expected, "{r1cs:?}");
    let telling = (1..7usize.pow(r1cs.public)).contains(&expected.len());
    Reached { fifth_power: !rows.gates.iter().all(|gate| gate.is_plain()), shortening, telling }
}

#[test]
fn tangled_circuits_keep_their_statements() {
    let shortener = shorten::Shortener::default();
    let reached: Vec<_> = (0..3000).map(|seed| check(&TinyR1cs::tangled(seed), true, &shortener)).collect();
    assert!(reached.iter().filter(|case| case.telling && case.fifth_power).count() > 500);
}

#[test]
fn hashes_keep_their_statements_when_shortened() {
    for eliminates_first in [true, false] {
        let shortener = shorten::Shortener::default();
        let case = |seed| check(&TinyR1cs::hash(seed), eliminates_first, &shortener);
        let reached: Vec<_> = (0..1000).into_par_iter().map(case).collect();
        let count = reached.iter().filter(|case| case.telling && case.shortening).count();
        assert!(count > 500, "too easy: only {count} were shortened");
    }
}

/// The same equations with other public wires have other lanes, so the shortener must not recall the same answer.
#[test]
fn a_remembered_group_is_used_only_where_it_fits() {
    for seed in 0..300 {
        let shortener = shorten::Shortener::default();
        for public in [1, 2, 3, 3] {
            check(&TinyR1cs { public, ..TinyR1cs::hash(seed) }, false, &shortener);
        }
    }
}
