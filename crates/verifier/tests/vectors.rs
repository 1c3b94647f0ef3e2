//! The verifier against the spec's vectors, and against every small change to them.

use proptest::prelude::*;
use serde_json::Value;
use tutti_testing::damaged;
use tutti_verifier::encoding::Word;
use tutti_verifier::{Bls12_381, Bn254, Curve, Proof, Rejected, VerifyingKey, verify_bytes};

const CURVES: [&str; 2] = [Bn254::NAME, Bls12_381::NAME];

#[derive(Clone, PartialEq)]
struct Vector {
    name: String,
    key: Vec<u8>,
    batch_id: u64,
    public_inputs: Vec<Word>,
    proof: Vec<u8>,
}

impl Vector {
    fn verify(&self) -> Result<(), Rejected> {
        verify_bytes(&self.key, self.batch_id, &self.public_inputs, &self.proof)
    }
}

fn vectors(curve: &str, kind: &str) -> Vec<Vector> {
    let path = format!("{}/../../docs/protocol/vectors/{curve}.json", env!("CARGO_MANIFEST_DIR"));
    let file: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let bytes = |text: &Value| hex::decode(&text.as_str().unwrap()[2..]).unwrap();
    let vector = |json: &Value| Vector {
        name: format!("{curve}: {}", json["name"]),
        key: bytes(&json["key"]),
        batch_id: json["batch_id"].as_u64().unwrap(),
        public_inputs: json["public_inputs"].as_array().unwrap().iter().map(|x| bytes(x).try_into().unwrap()).collect(),
        proof: bytes(&json["proof"]),
    };
    file[kind].as_array().unwrap().iter().map(vector).collect()
}

#[test]
fn accepts_every_valid_vector() {
    for vector in CURVES.iter().flat_map(|curve| vectors(curve, "valid")) {
        assert_eq!(vector.verify(), Ok(()), "{}", vector.name);
    }
}

#[test]
fn rejects_every_invalid_vector_for_its_own_reason() {
    for vector in CURVES.iter().flat_map(|curve| vectors(curve, "invalid")) {
        let hint = match vector.verify().expect_err(&vector.name) {
            Rejected::OutOfRange => "not reduced",
            Rejected::OffCurve => "off the curve",
            Rejected::OutsideSubgroup => "outside the subgroup",
            Rejected::InputCount { .. } => "missing",
            Rejected::Length { .. } => "too long",
            reason => {
                assert_eq!(reason, Rejected::Pairing);
                assert!(!vector.name.contains("reduced") && !vector.name.contains("a point"), "{}", vector.name);
                continue;
            }
        };
        assert!(vector.name.contains(hint), "{} was rejected as {hint}", vector.name);
    }
}

#[test]
fn keys_and_proofs_encode_as_they_were_read() {
    fn check<C: Curve>() {
        for vector in vectors(C::NAME, "valid") {
            assert_eq!(VerifyingKey::<C>::from_bytes(&vector.key).unwrap().to_bytes(), vector.key);
            assert_eq!(Proof::<C>::from_bytes(&vector.proof).unwrap().to_bytes(), vector.proof);
        }
    }
    check::<Bn254>();
    check::<Bls12_381>();
}

#[test]
fn rejects_a_proof_with_any_one_field_replaced_by_another_valid_one() {
    for (curve, point_bytes) in [(Bn254::NAME, Bn254::POINT_BYTES), (Bls12_381::NAME, Bls12_381::POINT_BYTES)] {
        let valid = vectors(curve, "valid");
        let mut start = 0;
        for length in [[point_bytes; 11].as_slice(), &[32; 8], &[point_bytes; 3]].concat() {
            let mut altered = valid[0].clone();
            altered.proof[start..][..length].copy_from_slice(&valid[3].proof[start..][..length]);
            assert_eq!(altered.verify(), Err(Rejected::Pairing), "{curve}, byte {start}");
            start += length;
        }
    }
}

#[test]
fn rejects_sizes_out_of_range_and_infinity_in_g2() {
    for curve in CURVES {
        let valid = vectors(curve, "valid").remove(0);
        for (word, count) in [(0, 1), (0, 29), (1, 21), (2, 9)] {
            let mut altered = valid.clone();
            altered.key[32 * word + 31] = count;
            assert_eq!(altered.verify(), Err(Rejected::OutOfRange));
        }
        let mut altered = valid.clone();
        let g2_bytes = (valid.key.len() - 96) / 8;
        altered.key[valid.key.len() - g2_bytes..].fill(0);
        assert_eq!(altered.verify(), Err(Rejected::OffCurve));
    }
}

#[test]
fn rejects_mutated_bytes_without_panicking() {
    for curve in CURVES {
        let valid = vectors(curve, "valid").remove(0);
        proptest!(ProptestConfig::with_cases(600), |(key in damaged(&valid.key), proof in damaged(&valid.proof))| {
            prop_assert!(verify_bytes(&key, valid.batch_id, &valid.public_inputs, &valid.proof).is_err());
            prop_assert!(verify_bytes(&valid.key, valid.batch_id, &valid.public_inputs, &proof).is_err());
        });
    }
}
