//! Tests of a group together with its multipliers.

use ark_ff::Field;
use tutti_circuit::{BatchValues, Builder, Step, Steps, Witness};
use tutti_kernels::Backend;

use super::Fr;
use super::group::{Group, Refused};
use super::hash::compress;
use super::multipliers::{Claim, MULTIPLIERS, SHARED, pair};
use super::signature::tests::odd_signatures;
use super::signature::{Secret, Signed, sign_all};
use crate::lanes;

/// A hash slice that has only the multipliers of so many pairs.
struct Pairs {
    steps: Steps<Fr>,
    claims: [Claim; 2],
}

impl Pairs {
    fn new(count: usize) -> Self {
        let mut builder = Builder::new();
        let claims = [(); 2].map(|()| Claim { key: builder.input(), r8: builder.input(), message: builder.input() });
        let before = builder.input();
        let (after, shared) = pair(&mut builder, before, claims);
        let (state_in, state_out, shared) = (vec![before], vec![after], shared.as_flattened().to_vec());
        let step = Step { program: builder.finish(), state_in, state_out, batch: BatchValues::default(), shared };
        Pairs { steps: Steps::new(step, count as u32), claims }
    }

    fn witness(&self, mut chain: Fr, signed: &[Signed]) -> Witness<Fr> {
        let mut witness = self.steps.blank(&[]);
        for (values, signed) in self.steps.values_mut(&mut witness).zip(signed.chunks(2)) {
            values[self.steps.step().state_in[0] as usize] = chain;
            for (claim, signed) in self.claims.iter().zip(signed) {
                values[claim.key as usize] = signed.key;
                values[claim.r8 as usize] = signed.signature.r8[0];
                values[claim.message as usize] = signed.message;
                chain = compress(chain, signed.challenge());
            }
        }
        lanes::solve(&self.steps, &mut witness).unwrap();
        witness
    }
}

/// Keys repeat, and every fifth is by the secret 1.
fn valid(count: usize) -> Vec<Signed> {
    let drafts = Vec::from_iter((0..count as u64).map(|k| (Secret::from(2 + k % 7).inverse().unwrap(), Fr::from(k))));
    let or_by_one = |(k, signed): (usize, Signed)| if k % 5 == 4 { Signed::by_one(signed.message) } else { signed };
    sign_all(&drafts).into_iter().enumerate().map(or_by_one).collect()
}

/// The group's verdict, and whether both slices' rows and the copies between them hold.
fn prove(group: Group, signed: &[Signed]) -> (Result<(), Refused>, bool) {
    let (chain, pairs) = (Fr::from(12), Pairs::new(signed.len() / 2));
    let ((hashes, hash_ports), (plain, ports)) = (pairs.steps.lay_out(), group.lay_out());
    assert!(plain.is_plain() && plain.rows.len() == group.rows() && plain.variables == group.variables());
    let (of_hashes, (of_plain, verdict)) = (pairs.witness(chain, signed), group.witness(chain, signed));
    hashes.check(1, &of_hashes, &[]).unwrap();

    let claimed = hash_ports.shared.iter().flatten().map(|&port| of_hashes.values[port as usize]);
    let (fed, unfed) = ports.shared.split_at(signed.len());
    let value = |&port: &u32| of_plain.values[port as usize];
    assert!(unfed.iter().flat_map(|place| &place[MULTIPLIERS]).all(|port| value(port) == value(&ports.public[0])));
    (verdict, plain.check(2, &of_plain, &[]).is_ok() && fed.iter().flatten().map(value).eq(claimed))
}

#[test]
fn valid_signatures_satisfy_both_slices() {
    for backend in Backend::available() {
        for (places, count) in [(2, 2), (6, 2), (36, 34)] {
            assert_eq!(backend.run(2, || prove(Group::new(places), &valid(count))), (Ok(()), true), "{backend}");
        }
    }
    let (witness, verdict) = Group::new(2).witness(Fr::ONE, &[]);
    assert_eq!((verdict, Group::new(2).lay_out().0.check(1, &witness, &[])), (Ok(()), Ok(())));
}

#[test]
fn a_group_gives_each_odd_signature_its_own_verdict() {
    for (place, (odd, verdict)) in (0..4).cycle().zip(odd_signatures()) {
        let mut signed = valid(4);
        signed[place] = odd;
        // The rows see neither R8's y nor S, so they hold if any signature with this R8's x is known.
        let (secret, nonce) = (Secret::from(77), Secret::from(5));
        let known = crate::Signature::answer(secret, nonce, odd.signature.r8, odd.challenge());
        let in_subgroup = super::subgroup::point_with_x(odd.signature.r8[0]);
        let mended = |r8| Signed { signature: crate::Signature { r8, s: known.s }, ..odd }.verify().is_ok();
        let is_s_right = crate::signature::reduced(odd.signature.s) == crate::signature::reduced(known.s);
        let holds = verdict.is_ok() || is_s_right && in_subgroup.is_some_and(mended);
        assert_eq!(prove(Group::new(4), &signed), (verdict.map_err(|why| Refused { place, why }), holds), "{odd:?}");
    }
}

#[test]
fn the_rows_are_counted() {
    let pair = Pairs::new(1).steps.step().program.template().rows.len();
    let [once, with_one] = [0, 1].map(|places| Group::new(places).rows());
    assert_eq!((pair + 2 * SHARED, once, with_one - once), (1347, 4504, 2377));
    assert_eq!([12, 14, 18, 19].map(Group::places_max), [0, 4, 108, 218]);
}
