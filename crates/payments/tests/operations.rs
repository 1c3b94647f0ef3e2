//! The operator's side of `rollup`: its five operations, their JSON, the bridge list, and the way back.

use std::fs;
use std::path::PathBuf;

use ark_bls12_381::Fr;
use ark_ff::{AdditiveGroup, Field, PrimeField};
use sha3::{Digest, Keccak256};
use tempfile::TempDir;
use tutti_circuit::batch::{Word, to_word};
use tutti_payments::parts::hash::compress;
use tutti_payments::parts::signature::{Signed, keys};
use tutti_payments::*;

type Rollup = State<RollupRules>;

pub const DOMAIN: u128 = (1 << 94) + 5;
const PACKING: Packing = Packing { unchecked: false, per_slice: Some(2), capacity: None, blobs: true, cut: None };

/// Account `n` has the secret `n + 10`.
pub fn key(account: u32) -> Fr {
    keys(&[(account + 10).into()])[0]
}

pub fn request(kind: Kind, account: u32, amount: u64) -> Operation {
    let key = if kind == Kind::SignUp { key(account) } else { Fr::ZERO };
    Operation { kind, from: account, to: account, amount, key, ..Operation::default() }
}

/// The same operations, with their requests numbered from `first` on.
fn numbered(first: u32, operations: &[Operation]) -> Vec<Operation> {
    let mut numbers = first..;
    let number =
        |&it: &Operation| if it.kind.is_signed() { it } else { Operation { nonce: numbers.next().unwrap(), ..it } };
    operations.iter().map(number).collect()
}

pub fn signed(draft: Operation) -> Operation {
    Operation { signature: Signed::new((draft.from + 10).into(), draft.message(DOMAIN)).signature, ..draft }
}

fn payment(from: u32, to: u32, amount: u64, fee: u32, nonce: u32) -> Operation {
    signed(Operation { kind: Kind::Payment, from, to, amount, fee, nonce, ..Operation::default() })
}

/// One of each kind, from the empty tree.
fn story() -> Vec<Operation> {
    numbered(
        0,
        &[
            request(Kind::SignUp, 1, 1000),
            request(Kind::SignUp, 2, 0),
            payment(1, 2, 300, 2, 0),
            request(Kind::SignUp, 3, 5),
            request(Kind::Deposit, 3, 40),
            signed(Operation { fee: 1, nonce: 0, ..request(Kind::Withdrawal, 2, 100) }),
            payment(3, 0, 7, 0, 0),
            request(Kind::Exit, 1, WHOLE_BALANCE),
        ],
    )
}

struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        Folder(TempDir::new().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn pack_json(&self, state: &str, domain: Option<u128>, json: &str, out: &str) -> Result<Packed, String> {
        let (pipe, out) = (Source::Pipe(Box::new(std::io::Cursor::new(json.to_owned()))), self.path(out));
        let packed = pack_rollup(&self.path(state), domain, pipe, Sink::File(&out), PACKING, |_| Ok(()));
        packed.map_err(|error| error.to_string())
    }

    fn pack(&self, operations: &[Operation], out: &str) -> Packed {
        let json = String::from_iter(operations.iter().map(RollupRules::to_json_line)) + "[]";
        self.pack_json("state", Some(DOMAIN), &json, out).unwrap()
    }

    fn load(&self, name: &str) -> Rollup {
        Rollup::load(&self.path(name)).unwrap()
    }
}

fn element(word: Word) -> Fr {
    Fr::from_be_bytes_mod_order(&word)
}

fn end_of(packed: &Packed) -> CheckpointWords {
    [packed.public_inputs[2], packed.public_inputs[3]]
}

/// This works each public input out afresh, by the documents' formulas.
#[test]
fn a_batch_of_each_kind_has_the_public_inputs_that_a_contract_expects() {
    let folder = Folder::new();
    let packed = folder.pack(&story(), "batch");

    let root = |accounts: [(Fr, u64, u32); 4]| {
        let word =
            |account: usize| Fr::from(accounts[account].2) + Fr::from(1u64 << 32) * Fr::from(accounts[account].1);
        let leaf = |k: usize| {
            compress(compress(accounts[k].0, accounts[k + 1].0), word(k) + Fr::from(2).pow([128]) * word(k + 1))
        };
        let empty_leaf = compress(compress(Fr::ZERO, Fr::ZERO), Fr::ZERO);
        let start = (compress(leaf(0), leaf(2)), compress(empty_leaf, empty_leaf));
        (2..24).fold(start, |(node, empty), _| (compress(node, empty), compress(empty, empty))).0
    };
    let new_root = root([(Fr::ZERO, 7, 0), (key(1), 0, 1), (key(2), 190, 1), (key(3), 38, 1)]);
    let record = |(kind, from, to, amount, fee): (u128, u128, u128, u128, u128)| {
        from + (to << 24) + (amount << 48) + (fee << 106) + (kind << 124)
    };
    let records = [
        (5, 1, 1, 1000, 0),
        (5, 2, 2, 0, 0),
        (1, 1, 2, 300, 2),
        (5, 3, 3, 5, 0),
        (4, 3, 3, 40, 0),
        (2, 2, 2, 100, 1),
        (1, 3, 0, 7, 0),
        (3, 1, 1, 680, 0),
    ]
    .map(record);
    let payments_hash = records.iter().fold(Fr::ZERO, |hash, &record| compress(hash, record.into()));
    let list = [(0, key(1)), (1, key(2)), (3, key(3)), (4, Fr::ZERO), (5, Fr::ZERO), (7, Fr::ZERO)];
    let list = list.map(|(k, key)| [records[k].into(), key]).concat();

    let openings: serde_json::Value =
        serde_json::from_slice(&fs::read(folder.path("batch.blobs.json")).unwrap()).unwrap();
    let versioned_hash = hex::decode(&openings["blobs"][0]["versioned_hash"].as_str().unwrap()[2..]).unwrap();
    let bytes = |elements: &[Fr]| Vec::from_iter(elements.iter().copied().flat_map(to_word));
    let start = [Fr::ZERO, payments_hash, new_root, 160.into(), 224.into(), Fr::ONE];
    let encoded = [bytes(&start), versioned_hash, bytes(&[12.into()]), bytes(&list)].concat();
    let point = Fr::from_be_bytes_mod_order(&Keccak256::digest(encoded));
    let at_point = |words: &mut dyn Iterator<Item = Fr>| words.fold(Fr::ZERO, |value, word| value * point + word);

    let expected = [
        root(Default::default()),
        Fr::ZERO,
        new_root,
        payments_hash,
        point,
        at_point(&mut words(&records).into_iter().rev()),
        8.into(),
        DOMAIN.into(),
        30.into(),
        at_point(&mut list.iter().copied()),
    ];
    assert_eq!(packed.public_inputs, expected.map(to_word));
    assert_eq!(decode_records::<RollupRules>(&fs::read(folder.path("batch.blobs")).unwrap()).unwrap(), records);
    let kept = folder.path(&format!("state.blobs/0x{}.bridge", hex::encode(to_word(point))));
    assert!([folder.path("batch.bridge"), kept].iter().all(|path| fs::read(path).unwrap() == bytes(&list)));
    assert_eq!(folder.load("state").tally(), Tally { accounts: 4, total: 235, requests: 5 });
    assert_eq!(read_operations::<RollupRules>(&packed.kept.unwrap()).unwrap(), story());

    for (account, balance) in [(0, 7), (3, 38), ((1 << 24) - 1, 0)] {
        let (Escape { funds, keys_hash, words, path, .. }, _) =
            escape_from_file(&folder.path("state"), account).unwrap();
        let up = |node, (height, &sibling): (u32, &Word)| match account >> height & 1 {
            0 => compress(node, element(sibling)),
            _ => compress(element(sibling), node),
        };
        let proven = (1..).zip(&path).fold(compress(element(keys_hash), element(words)), up);
        assert_eq!((proven, path.len(), funds.balance), (new_root, 23, balance));
    }
    assert!(matches!(escape_from_file(&folder.path("state"), 1 << 24), Err(FileError::NoAccount(_))));
}

#[test]
fn the_domain_is_95_bits_of_the_hash_of_the_chain_and_the_contract() {
    let hash = Keccak256::digest(hex::decode(format!("{:064x}{:0>64}", 1, "11".repeat(20))).unwrap());
    assert_eq!(domain_of(1, [0x11; 20]), u128::from_be_bytes(hash[16..].try_into().unwrap()) << 33 >> 33);
}

#[test]
fn the_packer_refuses_what_would_hurt_a_stranger_or_could_not_be_settled() {
    let mut state = Rollup::empty(DOMAIN);
    state.pack(&[request(Kind::SignUp, 1, 100)], PACKING).unwrap();
    let refusal = |operations: &[Operation]| state.clone().pack(&numbered(1, operations), PACKING).err();
    let invalid = |index, why| Some(PackError::Invalid { index, why });

    assert_eq!(refusal(&[payment(1, 2, 1, 0, 0)]), invalid(0, Invalid::NoOwner { index: 2 }));
    assert_eq!(refusal(&[request(Kind::SignUp, 2, 0), payment(1, 2, 1, 0, 0)]), None);

    let to_the_brim = request(Kind::Deposit, 1, TOTAL_MAX - 100);
    for kind in [Kind::Deposit, Kind::SignUp] {
        let too_much = Invalid::TotalTooLarge { amount: 11, total: u128::from(TOTAL_MAX) - 10 };
        assert_eq!(refusal(&[to_the_brim, payment(1, 1, 5, 1, 0), request(kind, 2, 10)]), None);
        assert_eq!(refusal(&[to_the_brim, payment(1, 1, 5, 1, 0), request(kind, 2, 11)]), invalid(2, too_much));
    }

    let deposits = numbered(1, &[request(Kind::Deposit, 1, 1); BRIDGE_RECORDS_MAX as usize + 1]);
    let (deposits, last) = deposits.split_at(BRIDGE_RECORDS_MAX as usize - 1);
    let mut packer = state.packer(Packing { per_slice: Some(100), ..PACKING });
    packer.extend(deposits).unwrap();
    assert_eq!(packer.extend(last), Err(PackError::BridgeFull));
    packer.extend(&[last[0], payment(1, 0, 612, 0, 0)]).unwrap();
    assert_eq!(
        packer.push(Operation { nonce: last[1].nonce, ..request(Kind::Exit, 1, 0) }),
        Err(PackError::BridgeFull)
    );
    assert_eq!(packer.seal().blobs.unwrap().bridge().unwrap().list.len(), 512);
}

#[test]
fn made_up_batches_are_valid_and_mostly_payments_with_some_of_each_other_kind() {
    let mut state = Rollup::for_tests(50, 0).with_domain(DOMAIN);
    for count in [12, 0, 1, 3000] {
        let operations = state.make_up_payments(1, count, None);
        let share = |kind| operations.iter().filter(|operation| operation.kind == kind).count() as u32;
        assert!(share(Kind::Payment) >= count * 2 / 3);
        assert!(
            count < 12
                || [Kind::Withdrawal, Kind::Exit, Kind::Deposit, Kind::SignUp].into_iter().all(|kind| share(kind) > 0)
        );
        state.pack(&operations, Packing { per_slice: Some(100), ..PACKING }).unwrap();
    }
    let Tally { accounts, total, .. } = state.tally();
    assert_eq!((0..accounts).map(|account| u128::from(state.funds(account).unwrap().balance)).sum::<u128>(), total);
    for flaw in [Flaw::Signature, Flaw::Nonce, Flaw::Overdraft, Flaw::NoAccount] {
        for at in 0..12 {
            let refusal = state.pack(&state.make_up_payments(1, 12, Some((at, flaw))), PACKING).unwrap_err();
            assert!(matches!(refusal, PackError::Invalid { index, .. } if index == at as usize), "{flaw:?}: {refusal}");
        }
    }
}

/// A record has no key, so these two batches end at one payments hash.
#[test]
fn a_rewind_undoes_keys_and_counts_and_tells_apart_batches_that_differ_only_in_a_key() {
    let folder = Folder::new();
    let rewind = |target| rewind_file(&folder.path("state"), target).map(|_| folder.load("state")).unwrap();
    let mut ends = Vec::new();
    for key in [key(4), key(5)] {
        folder.pack(&story()[..3], "batch");
        folder
            .pack(&[&story()[3..], &[Operation { key, nonce: 5, ..request(Kind::SignUp, 900, 1) }]].concat(), "batch");
        ends.push(folder.load("state"));
        assert_eq!(rewind(Target::Oldest), Rollup::empty(DOMAIN));
    }
    assert_eq!(ends[0].checkpoint().payments_hash, ends[1].checkpoint().payments_hash);
    for end in ends {
        assert_eq!(rewind(Target::Checkpoint(end.checkpoint_words())), end);
    }
}

#[test]
fn blobs_and_bridge_lists_rebuild_a_state_from_which_another_operator_goes_on() {
    let folder = Folder::new();
    folder.pack(&story()[..4], "1");
    folder.pack(&[], "2");
    let end = end_of(&folder.pack(&story()[4..], "3"));
    let files = ["1.blobs", "2.blobs", "3.blobs"].map(|name| folder.path(name));
    let rebuild =
        |files: &[PathBuf]| rebuild_rollup(&folder.path("rebuilt"), files, end).map_err(|error| error.to_string());

    let list = fs::read(folder.path("1.bridge")).unwrap();
    let mut other_key = list.clone();
    other_key[63] ^= 1;
    for (bytes, complaint) in
        [(&other_key[..], "not at --ends-at"), (&list[..128], "bridge list"), (&list[1..], "is not a bridge list")]
    {
        fs::write(folder.path("1.bridge"), bytes).unwrap();
        assert!(rebuild(&files).unwrap_err().contains(complaint), "{:?}", rebuild(&files));
    }
    fs::write(folder.path("1.bridge"), list).unwrap();
    assert!(rebuild(&files[..2]).unwrap_err().contains("not at --ends-at"));
    assert!(!folder.path("rebuilt").exists());
    // That batch has no sign-up.
    fs::remove_file(folder.path("3.bridge")).unwrap();
    assert_eq!(rebuild(&files), Ok(end));

    let next = RollupRules::to_json_line(&payment(2, 3, 1, 0, 1));
    assert!(folder.pack_json("rebuilt", None, &next, "4").unwrap_err().contains("give --chain-id and --contract"));
    assert!(folder.pack_json("state", Some(9), &next, "4").unwrap_err().contains("another contract"));
    folder.pack_json("rebuilt", Some(DOMAIN), &next, "4").unwrap();
    folder.pack_json("state", None, &next, "5").unwrap();
    assert_eq!(folder.load("rebuilt"), folder.load("state"));
    assert!(rebuild_files(&folder.path("state"), None, &[], None).unwrap_err().to_string().contains("of `rollup`"));
}

/// A stranger has the blobs and the contract's events, and no bridge list.
#[test]
fn a_list_of_keys_stands_in_for_the_bridge_lists() {
    let folder = Folder::new();
    let end = end_of(&folder.pack(&story(), "1"));
    fs::remove_file(folder.path("1.bridge")).unwrap();
    let rebuild = |keys: &[(u32, u32)]| {
        let line = |&(index, of): &(u32, u32)| {
            format!(r#"{{"index": {index}, "key": "0x{}"}}"#, hex::encode(to_word(key(of))))
        };
        fs::write(folder.path("keys.json"), Vec::from_iter(keys.iter().map(line)).join("\r\n")).unwrap();
        rebuild_rollup(&folder.path("rebuilt"), &[folder.path("1.blobs")], end).map_err(|error| error.to_string())
    };
    assert!(rebuild(&[(1, 1), (2, 2)]).unwrap_err().contains("keys.json"));
    assert!(rebuild(&[(1, 2), (2, 1), (3, 3)]).unwrap_err().contains("not at --ends-at"));
    assert_eq!(rebuild(&[(3, 9), (4, 4), (2, 2), (1, 1), (3, 3)]), Ok(end));
}

#[test]
fn a_request_is_packed_once_and_in_its_turn() {
    let folder = Folder::new();
    folder.pack(&story(), "batch");
    let pack = |number| {
        let deposit = RollupRules::to_json_line(&Operation { nonce: number, ..request(Kind::Deposit, 3, 40) });
        folder.pack_json("state", None, &deposit, "batch")
    };
    assert!(pack(6).unwrap_err().contains("request number 6, and the next in the contract's queue is number 5"));
    pack(5).unwrap();
    assert!(pack(5).unwrap_err().contains("with `tutti rollup rewind`"));
    rewind_file(&folder.path("state"), Target::Back(1)).unwrap();
    pack(5).unwrap();
}

#[test]
fn a_state_that_began_with_the_wrong_contract_takes_another_once_it_is_rewound() {
    let folder = Folder::new();
    let pack = |domain| folder.pack_json("state", Some(domain), &RollupRules::to_json_line(&story()[0]), "batch");
    pack(9).unwrap();
    assert!(pack(DOMAIN).unwrap_err().contains("`tutti rollup rewind`"));
    rewind_file(&folder.path("state"), Target::Oldest).unwrap();
    pack(DOMAIN).unwrap();
    folder.pack(&story()[1..], "batch");
}

#[test]
fn a_rewind_with_no_target_undoes_no_batch_that_a_rebuild_has_applied() {
    let folder = Folder::new();
    let ends = [(0..2, "1"), (2..4, "2")].map(|(part, out)| end_of(&folder.pack(&story()[part], out)));
    let (rebuilt, blobs) = (folder.path("rebuilt"), ["1.blobs", "2.blobs"].map(|name| folder.path(name)));
    rebuild_rollup(&rebuilt, &blobs, ends[1]).unwrap();
    let pack =
        |domain, operation| folder.pack_json("rebuilt", Some(domain), &RollupRules::to_json_line(operation), "3");
    let story = story();
    pack(9, &story[4]).unwrap();
    assert!(pack(DOMAIN, &story[5]).unwrap_err().contains("`tutti rollup rewind`"));
    assert_eq!(rewind_file(&rebuilt, Target::Oldest).unwrap(), ends[1]);
    pack(DOMAIN, &story[4]).unwrap();

    assert_eq!(rewind_file(&rebuilt, Target::Proven(ends[0])).unwrap(), ends[1]);
    let proven = end_of(&pack(DOMAIN, &story[4]).unwrap());
    assert_eq!(rewind_file(&rebuilt, Target::Proven(proven)).unwrap(), proven);

    // A state that was packed from keeps its domain through a rebuild.
    rebuild_rollup(&folder.path("state"), &[], ends[1]).unwrap();
    assert!(folder.pack_json("state", Some(9), "[]", "3").unwrap_err().contains("another contract"));

    // After a reorg, the batches before the undone one are still settled.
    rewind_file(&rebuilt, Target::Back(2)).unwrap();
    pack(DOMAIN, &story[2]).unwrap();
    assert_eq!(rewind_file(&rebuilt, Target::Oldest).unwrap(), ends[0]);
}

#[test]
fn a_request_whose_number_skips_2_to_the_32_is_refused() {
    let line = RollupRules::to_json_line(&story()[0]);
    assert!(line.contains(r#""number":0"#));
    let line = line.replace(r#""number":0"#, r#""number":4294967296"#);
    assert!(Folder::new().pack_json("state", Some(DOMAIN), &line, "batch").unwrap_err().contains("4294967296"));
}

#[test]
fn an_operation_has_just_the_fields_of_its_kind() {
    let parse = |json: &str| parse_operations::<RollupRules>(json.as_bytes()).map_err(|error| error.to_string());
    assert_eq!(
        parse(r#"{"kind": "deposit", "number": 3, "from": "0x3", "to": 3, "amount": 40}"#),
        Ok(vec![story()[4]])
    );
    let signature = r#""signature": {"R8": [1, 2], "S": 3}"#;
    for (fields, complaint) in [
        (r#""from": 1, "amount": 1"#, "missing field `kind`"),
        (r#""kind": "Deposit", "from": 1, "amount": 1"#, r#""Deposit" is not payment, withdrawal"#),
        (r#""kind": "deposit", "from": 1"#, "missing field `amount`"),
        (r#""kind": "deposit", "from": 1, "amount": null"#, "missing field `amount`"),
        (r#""kind": "deposit", "from": 1, "amount": 1, "memo": 1"#, "unknown field `memo`"),
        (r#""kind": "deposit", "from": 1, "amount": 1, "amount": 2"#, "duplicate field `amount`"),
        (r#""kind": "deposit", "from": 1, "amount": 1, "fee": 0"#, "`deposit` has no field `fee`"),
        (r#""kind": "deposit", "from": 1, "amount": 1, "key": 5"#, "`deposit` has no field `key`"),
        (r#""kind": "deposit", "number": 0, "from": 1, "to": 2, "amount": 1"#, "`to` must be left out"),
        (r#""kind": "exit", "from": 1"#, "missing field `number`"),
        (r#""kind": "exit", "from": 1, "amount": 0"#, "`exit` has no field `amount`"),
        (r#""kind": "sign-up", "from": 1, "amount": 0"#, "missing field `key`"),
        (&format!(r#""kind": "sign-up", "from": 1, "amount": 0, "key": 5, {signature}"#), "has no field `signature`"),
        (
            &format!(r#""kind": "payment", "from": 1, "amount": 1, "fee": 0, "nonce": 0, {signature}"#),
            "missing field `to`",
        ),
        (&format!(r#""kind": "withdrawal", "from": 1, "amount": 1, "nonce": 0, {signature}"#), "missing field `fee`"),
    ] {
        let error = parse(&format!("{{{fields}}}")).unwrap_err();
        assert!(error.contains(complaint), "{error}");
    }
}
