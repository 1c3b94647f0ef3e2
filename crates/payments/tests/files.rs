//! The packer's files, with payments that JavaScript libraries signed. tests/js/payments/fixtures.js writes them.

use std::fs;
use std::path::{Path, PathBuf};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tutti_circuit::batch::to_word;
use tutti_circuit::{Circuit, check};
use tutti_payments::*;

const CHECKED: Packing = Packing { unchecked: false, per_slice: Some(2), capacity: None, blobs: false, cut: None };
const UNCHECKED: Packing = Packing { unchecked: true, ..CHECKED };

fn fixture(curve: &str, name: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(curve).join(name)).unwrap()
}

struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        Folder(TempDir::new().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn pack(&self, genesis: Option<&str>, payments: &str, packing: Packing) -> Result<Packed, String> {
        let [state, accounts, json, out] = ["state", "accounts", "payments", "batch"].map(|name| self.path(name));
        fs::write(&accounts, genesis.unwrap_or_default()).unwrap();
        fs::write(&json, payments).unwrap();
        let files = PackFiles {
            state: &state,
            genesis: genesis.and(Some(&accounts)),
            payments: Source::File(&json),
            out: Sink::File(&out),
        };
        pack_files(files, packing, |_| Ok(())).map_err(|error| error.to_string())
    }
}

fn agrees_with_javascript<F: PaymentField>() {
    let (folder, [genesis, payments]) =
        (Folder::new(), ["accounts.json", "payments.json"].map(|n| fixture(F::NAME, n)));
    let packed = folder.pack(Some(&genesis), &payments, CHECKED).unwrap();
    let expected: Vec<String> = serde_json::from_str(&fixture(F::NAME, "public-inputs.json")).unwrap();
    assert_eq!(
        packed.public_inputs.iter().map(|word| format!("0x{}", hex::encode(word))).collect::<Vec<_>>(),
        expected
    );

    let circuit = Payments::<F>::new(Params::new(16, 2, None)).unwrap();
    let split = circuit.split(&fs::read(folder.path("batch")).unwrap().into()).unwrap();
    assert_eq!(split.public_inputs.iter().copied().map(to_word).collect::<Vec<_>>(), packed.public_inputs);
    assert_eq!(check(&circuit, &split), Ok(()));

    // The state has advanced, and knows its curve.
    assert!(folder.pack(None, &payments, CHECKED).unwrap_err().starts_with("payment 0 is invalid: its nonce is 0"));
    assert_eq!(folder.pack(None, "[]", CHECKED).unwrap().public_inputs, packed.public_inputs[2..].repeat(2));
}

#[test]
fn the_packer_and_the_gates_agree_with_javascript() {
    agrees_with_javascript::<ark_bn254::Fr>();
    agrees_with_javascript::<ark_bls12_381::Fr>();
}

#[test]
fn a_state_is_never_overwritten_by_mistake() {
    let (folder, [genesis, payments]) =
        (Folder::new(), ["accounts.json", "payments.json"].map(|n| fixture("bn254", n)));
    assert!(folder.pack(None, "[]", CHECKED).unwrap_err().contains("give --genesis"));
    folder.pack(Some(&genesis), &payments, UNCHECKED).unwrap();
    assert!(!folder.path("state").exists());

    folder.pack(Some(&genesis), "[]", CHECKED).unwrap();
    let state = fs::read(folder.path("state")).unwrap();
    assert!(folder.pack(Some(&genesis), "[]", CHECKED).unwrap_err().contains("leave out --genesis"));
    folder.pack(None, &payments, UNCHECKED).unwrap();
    folder.pack(None, &payments.replace(r#""90""#, r#""89""#), CHECKED).unwrap_err();
    // If the batch cannot be written, the state must not move on without it.
    fs::remove_file(folder.path("batch")).unwrap();
    fs::create_dir(folder.path("batch")).unwrap();
    assert!(folder.pack(None, &payments, CHECKED).unwrap_err().starts_with("cannot write"));
    assert_eq!(fs::read(folder.path("state")).unwrap(), state);

    fs::write(folder.path("state"), &state[..state.len() - 1]).unwrap();
    assert!(folder.pack(None, "[]", CHECKED).unwrap_err().contains("is damaged"));
}

#[test]
fn a_state_returns_to_any_checkpoint_on_any_branch_and_notices_a_damaged_record() {
    let folder = Folder::new();
    let path = folder.path("state");
    let circuit = Payments::<ark_bn254::Fr>::new(Params::new(16, 4, None)).unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut state = State::for_tests(20, CHAIN_ID_DEFAULT);
    let mut visited = vec![state.clone()];
    for seed in 0..40 {
        let before = state.snapshot();
        generate(&mut state, &circuit, Traffic { seed, payments: Some(rng.random_range(0..8)), flaw: None });
        state.save(&path, &before).unwrap();
        visited.push(state.clone());
        if rng.random_bool(0.4) {
            state = visited[rng.random_range(0..visited.len())].clone();
            let Checkpoint { root, payments_hash } = state.checkpoint();
            rewind_file(&path, Target::Checkpoint([root, payments_hash].map(to_word))).unwrap();
            assert_eq!(State::load(&path).unwrap(), state);
        }
    }

    let record = folder.path("state.undo").join(hex::encode(to_word(state.checkpoint().payments_hash)));
    let sound = fs::read(&record).unwrap();
    let mut damaged = sound.clone();
    damaged[140] ^= 1;
    fs::write(&record, damaged).unwrap();
    assert!(matches!(rewind_file(&path, Target::Back(1)), Err(FileError::DamagedUndo(_))));
    assert_eq!(State::load(&path).unwrap(), state);
    fs::write(&record, sound).unwrap();
    rewind_file(&path, Target::Oldest).unwrap();
    assert_eq!(State::load(&path).unwrap(), visited[0]);
}

#[test]
fn numbers_take_three_forms_and_bad_ones_are_explained() {
    let pack = |account: &str| Folder::new().pack(Some(&format!("[{{{account}}}]")), "[]", UNCHECKED);
    let expected = pack(r#""public_key": ["1", "2"], "balance": "255", "nonce": "0""#).unwrap();
    assert_eq!(pack(r#""publicKey": [1, "0x2"], "balance": "0xff""#), Ok(expected));

    let outside = format!(r#""public_key": [1, "0x{}"], "balance": 1"#, "f".repeat(64));
    for (account, complaint) in [
        (r#""public_key": [1, 2], "balance": "18446744073709551616""#, "more than 64 bits at line 1"),
        (r#""public_key": [1, 2], "balance": 18446744073709551616"#, "more than 64 bits at line 1"),
        (r#""public_key": [1, 2], "balance": 1e3"#, "no fraction or exponent"),
        (r#""public_key": [1, 2], "balance": "0x+5""#, "must be a whole number"),
        (r#""public_key": [1, 2], "balance": "1_0""#, "must be a whole number"),
        (r#""public_key": [1, 2], "balance": 1, "balance": 2"#, "duplicate field `balance`"),
        (r#""public_key": [1, 2], "publicKey": [1, 2], "balance": 1"#, "duplicate field `public_key`"),
        (r#""public_key": [1, [2]], "balance": 1"#, "must be a whole number"),
        (r#""public_key": [1, 2], "balance": "-1""#, "not negative"),
        (r#""public_key": [1, 2], "balance": 1, "nounce": 1"#, "unknown field `nounce`"),
        (&outside, "outside the scalar field of bn254"),
    ] {
        let error = pack(account).unwrap_err();
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn files_from_python_and_from_windows_are_read_exactly_and_repeat_no_key() {
    let [genesis, payments] = ["accounts.json", "payments.json"].map(|name| fixture("bn254", name));
    let pack = |genesis: &str, payments: &str| Folder::new().pack(Some(genesis), payments, CHECKED);
    // Python writes an integer of any size with no quotes.
    let is_number = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit());
    let unquoted = |json: &str| {
        let quoted =
            |(k, part): (usize, &str)| if k % 2 == 0 || is_number(part) { part.into() } else { format!("{part:?}") };
        format!("\u{feff}{}", String::from_iter(json.split('"').enumerate().map(quoted)))
    };
    assert_eq!(pack(&unquoted(&genesis), &unquoted(&payments)).unwrap(), pack(&genesis, &payments).unwrap());

    let with = |field: &str, more: &str| pack(&genesis, &payments.replacen(field, &format!("{more}, {field}"), 1));
    assert!(with(r#""from""#, r#""amount": 1"#).unwrap_err().contains("duplicate field `amount`"));
    for field in [r#""from""#, r#""R8""#] {
        assert!(with(field, r#""fee": "5""#).unwrap_err().contains("unknown field `fee`"));
    }
    assert!(pack(&genesis, r#"[[0, 1, 10, 0, {"R8": [1, 2], "S": 3}]]"#).unwrap_err().contains("expected an object"));
}

/// If each value cost as much as the lines before it, this would take a day.
#[test]
fn a_file_of_millions_of_lines_is_read() {
    let payments = fixture("bn254", "payments.json");
    let read = |json: &str| parse_payments::<ark_bn254::Fr>(json.as_bytes());
    assert_eq!(read(&("[]\n".repeat(5_000_000) + &payments)).unwrap(), read(&payments).unwrap());
    assert_eq!(read("[]\n[]\n{}").unwrap_err().line(), 3);
}

#[test]
fn a_genesis_with_a_key_off_its_curve_starts_no_rollup() {
    let changed = |curve, change: &dyn Fn(&mut serde_json::Value)| {
        let mut genesis = serde_json::from_str(&fixture(curve, "accounts.json")).unwrap();
        change(&mut genesis);
        let folder = Folder::new();
        let refusal = folder.pack(Some(&genesis.to_string()), "[]", CHECKED).unwrap_err();
        assert!(!folder.path("state").exists());
        (folder, refusal)
    };
    for [real, named] in [["bn254", "bls12-381"], ["bls12-381", "bn254"]] {
        let (_, refusal) = changed(real, &|genesis| genesis["curve"] = named.into());
        assert!(refusal.contains(&format!("They are all keys for {real}")), "{refusal}");
    }
    let swap = |genesis: &mut serde_json::Value| genesis["accounts"][2]["public_key"].as_array_mut().unwrap().reverse();
    let (folder, refusal) = changed("bls12-381", &swap);
    assert!(refusal.starts_with("the key of account 2 "), "{refusal}");
    assert!(State::<ark_bls12_381::Fr>::load_genesis(&folder.path("accounts")).is_err());
    // A rollup that has started with such a key can still be followed.
    rebuild_files(&folder.path("state"), Some(&folder.path("accounts")), &[], None).unwrap();
    folder.pack(None, "[]", CHECKED).unwrap();
}

#[test]
fn mutated_json_never_panics() {
    let (folder, mut rng) = (Folder::new(), ChaCha8Rng::seed_from_u64(1));
    let good = ["accounts.json", "payments.json"].map(|name| fixture("bn254", name));
    for round in 0..600 {
        let mut texts = good.clone();
        let text = &mut texts[round % 2];
        let at = rng.random_range(0..text.len());
        let with =
            ["", "9", "99999999", "-", "0x", "\"", "[", "]", "{", "}", ",", "1e9", "null"][rng.random_range(0..13)];
        text.replace_range(at..text.len().min(at + rng.random_range(0..3)), with);
        let _ = folder.pack(Some(&texts[0]), &texts[1], if round % 4 < 2 { CHECKED } else { UNCHECKED });
        let _ = fs::remove_file(folder.path("state"));
    }
}
