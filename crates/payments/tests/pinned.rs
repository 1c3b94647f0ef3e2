//! Contracts hold the verifying keys of `payments` and of `rollup`, so none may change. A circuit's digest covers all that they commit to.

use tutti_circuit::batch::to_word;
use tutti_circuit::{Circuit, digest};
use tutti_payments::{Packing, Params, PaymentField, Payments, State};

/// Those of the circuits that setup would choose.
fn digests<F: PaymentField>(circuits: &[(Params, Option<u32>)]) -> Vec<String> {
    let of = |&(params, accounts_max): &(Params, _)| {
        let circuit = Payments::<F>::new(params.with_best_cut::<F>(accounts_max).unwrap()).unwrap();
        let is_cut = if circuit.cut().is_some() { "cut" } else { "uncut" };
        format!("{is_cut} {}", hex::encode(&digest(&circuit).unwrap()[..16]))
    };
    circuits.iter().map(of).collect()
}

fn circuits(blobs: bool) -> [(Params, Option<u32>); 6] {
    let params = |rows_log2, slices, capacity| Params { blobs, ..Params::new(rows_log2, slices, capacity) };
    [
        (params(16, 8, Some(4)), None),
        (params(17, 16, None), None),
        (params(18, 128, Some(1024)), None),
        (Params { sizes: 3, chain_id: 1, ..params(17, 128, Some(300)) }, Some(1000)),
        (Params { hash_slices: Some(0), sizes: 2, ..params(16, 128, Some(40)) }, None),
        (Params { sizes: 12, ..params(19, 2048, Some(49_152)) }, None),
    ]
}

#[test]
fn the_keys_on_bn254_are_as_they_were() {
    assert_eq!(
        digests::<ark_bn254::Fr>(&circuits(false)),
        [
            "uncut 1a8b1e30ed2fcf4a2fce8d802c7491b7",
            "uncut 2df1f024e3dfee9d22d02e9436c803ad",
            "cut 9f7387e2c6a13224bdbfb8ed8d437f2f",
            "cut 205e1bd066c20ce72e3a802d23242cf2",
            "cut 02574066111431ccbd214d94148a8071",
            "cut 2e83ce71f192da4763e5a9a8ffd96e89"
        ]
    );
}

#[test]
fn the_keys_on_bls12_381_are_as_they_were() {
    assert_eq!(
        digests::<ark_bls12_381::Fr>(&circuits(false)),
        [
            "uncut 48551b1539afa0c4bc050665e24d07e2",
            "uncut a24be751a33cc65f42df6aca2990a19d",
            "cut e37c9431bada43f1af5bfaf1b6fbfbbd",
            "cut c1324b308d3cb2608015403ab3b64b71",
            "cut 24143760a6fb5626630c9d5ab6ca1881",
            "cut 4c0ea96edf430ce5c1ad17216f02d723"
        ]
    );
}

#[test]
fn the_keys_with_blobs_are_as_they_were() {
    assert_eq!(
        digests::<ark_bls12_381::Fr>(&circuits(true)),
        [
            "uncut 6f9940a1934a3b0c2f47d04a2f37ea16",
            "uncut 255ab43209f2b1b1b9c2cf2d88c0c7bf",
            "cut 84941bfab21fbc17f95b483a90ab0d67",
            "cut 6122d5d88f606c325105e341fe46c9ff",
            "cut 2e1213d8b7789f145fe7c39bcb03ca83",
            "cut 95beb615bd49d33cd77536ad0f17db58"
        ]
    );
}

/// A saved batch keeps its seed through an upgrade. With another witness, that seed would mask two.
#[test]
fn the_witnesses_are_as_they_were() {
    type Fr = ark_bls12_381::Fr;
    let params = |blobs, hash_slices, sizes| Params { blobs, hash_slices, sizes, ..Params::new(16, 32, Some(14)) };
    let circuits = [(false, 0, 1), (true, 2, 1), (false, 0, 3), (true, 1, 3)].map(|(blobs, hash_slices, sizes)| {
        let params = params(blobs, Some(hash_slices), sizes).with_best_cut::<Fr>(Some(64)).unwrap();
        let (circuit, mut hasher) = (Payments::<Fr>::new(params).unwrap(), blake3::Hasher::new());
        let mut state = State::<Fr>::for_tests(50, circuit.chain_id());
        for (padding, count) in [(0, 0), (0, 1), (2, 3), (0, 14)] {
            let payments = state.make_up_payments(1, count, None);
            let mut packer =
                state.packer(Packing { per_slice: Some(3), blobs, cut: circuit.cut(), ..Packing::default() });
            packer.pad_to(padding);
            packer.extend(&payments).unwrap();
            for (slice, input) in (0..).zip(circuit.split(&packer.finish()).unwrap().inputs) {
                let values = circuit.witness(slice, &input).unwrap().values;
                hasher.update(Vec::from_iter(values.into_iter().map(to_word)).as_flattened());
            }
        }
        hasher.finalize().to_hex()[..16].to_owned()
    });
    assert_eq!(circuits, ["041d54e75d3d7e25", "bba74437538c8e88", "ac60e1d2ce8cf957", "a6a773f9ff26346b"]);
}

/// These are from the manifests of keys that an earlier build made, but for `chain_id`, which `rollup` does not read.
#[test]
fn the_keys_of_rollup_are_as_they_were() {
    let manifests = [
        (
            r#"{"blobs":true,"capacity":4,"cut":{"branch_log2":1,"entries_log2":1,"height":23},"hash_slices":1,"per_slice":4,"rows_log2":16,"slices":16,"chain_id":0}"#,
            "3fcc5162bd84b4e8f72516b2ebf9bd0c",
        ),
        (
            r#"{"blobs":true,"capacity":300,"cut":{"branch_log2":8,"entries_log2":8,"height":16},"hash_slices":1,"per_slice":20,"rows_log2":17,"sizes":3,"slices":128,"chain_id":0}"#,
            "ab8bb70aee8604d9320d8e1cfd6bf404",
        ),
    ];
    for (params, pinned) in manifests {
        let circuit = tutti_payments::Rollup::new(serde_json::from_str(params).unwrap()).unwrap();
        assert_eq!(hex::encode(&digest(&circuit).unwrap()[..16]), pinned, "{params}");
    }
}
