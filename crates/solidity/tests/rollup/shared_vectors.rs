//! tests/vectors/rollup.json, which Rust, Solidity and the wallet must all agree with.

use alloy_sol_types::SolCall;
use ark_ff::{AdditiveGroup, Field};
use revm::primitives::{Address, U256};
use serde_json::{Value, json};
use tutti_circuit::batch::{Word, to_word};
use tutti_payments::parts::Fr;
use tutti_payments::parts::hash::compress;
use tutti_payments::parts::signature::{Secret, Signed};
use tutti_payments::{Funds, Kind, Leaf, Operation, Packable, Packing, RollupRules, State, domain_of};

use crate::abi::*;
use crate::evm::unhex;
use crate::ideal::{Settlement, proof};
use crate::world::*;

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors/rollup.json");
const CHAIN_ID: u64 = 31_337;

fn stored() -> Value {
    serde_json::from_slice(&std::fs::read(FILE).unwrap()).unwrap()
}

#[test]
fn rust_gives_the_vectors() {
    let vectors = from_rust(World::new().contract);
    let given = concat!(env!("CARGO_TARGET_TMPDIR"), "/rollup.json");
    std::fs::write(given, format!("{vectors:#}\n")).unwrap();
    assert!(vectors == stored(), "{given} differs from {FILE}, on which deployed contracts and wallets rely");
}

#[test]
fn solidity_gives_the_hashes_the_empty_root_and_the_domains() {
    let (vectors, mut world) = (stored(), World::new());
    let hasher = world.deploy_ideal_verifier();
    let mut hash =
        |left, right| U256::from_be_slice(&world.chain.read(hasher, &compressCall { left, right }.abi_encode()));
    for vector in list(&vectors["hashes"]) {
        let [left, right, expected] = ["left", "right", "hash"].map(|name| word(&vector[name]));
        assert_eq!([hash(left, right), hash(left + order(), right + order())], [expected; 2]);
    }
    for vector in list(&vectors["leaves"]) {
        let keys_hash = hash(word(&vector["accounts"][0]["key"]), word(&vector["accounts"][1]["key"]));
        assert_eq!(
            [keys_hash, hash(keys_hash, word(&vector["words"]))],
            ["keys_hash", "leaf"].map(|name| word(&vector[name]))
        );
    }
    assert_eq!(world.view(rootCall {}), word(&vectors["empty_root"]));
    let deployed = world.chain.account(world.contract).clone();
    for vector in list(&vectors["domains"]) {
        world.chain.id = vector["chain_id"].as_u64().unwrap();
        world.contract = vector["contract"].as_str().unwrap().parse().unwrap();
        *world.chain.account(world.contract) = deployed.clone();
        assert_eq!(world.view(domainCall {}), word(&vector["domain"]));
    }
}

/// The ideal verifier accepts only if the contract gives each of the ten public inputs.
#[test]
fn solidity_gives_the_records_and_the_public_inputs_and_takes_the_paths() {
    let (vectors, mut world) = (stored(), World::new());
    let batch = &vectors["batch"];
    world.sign_up(ALICE, 5_000_000).unwrap();
    world.sign_up(BOB, 0).unwrap();
    world.sign_up(STRANGER, 9).unwrap();
    world.deposit(BOB, 2, 1 << 57).unwrap();
    let queued = world.requests.iter().map(|request| U256::from(request.record));
    assert!(queued.eq(list(&batch["records"]).take(4).map(word)));
    world.send(STRANGER, requestExitCall { index: 3 }).unwrap();

    let inputs = Vec::from_iter(list(&batch["public_inputs"]).map(word));
    let call = settleCall {
        batchId: 1,
        newRoot: inputs[2],
        newPaymentsHash: inputs[3],
        payments: inputs[6].to(),
        fees: inputs[8].to(),
        bridge: list(&batch["bridge"]).map(word).collect(),
        openings: unhex(batch["openings"].as_str().unwrap()).into(),
        proof: proof(&inputs, 1).into(),
    };
    let blob_hashes = list(&batch["versioned_hashes"]).map(|hash| word(hash).into()).collect();
    world.submit(&Settlement { call, blob_hashes }).unwrap();

    world.freeze();
    for vector in list(&vectors["escapes"]) {
        let (index, path) =
            (vector["index"].as_u64().unwrap() as u32, std::array::from_fn(|k| word(&vector["path"][k])));
        let call = escapeCall { index, keysHash: word(&vector["keys_hash"]), words: word(&vector["words"]), path };
        emits(world.send(STRANGER, call), Escaped { index, amount: word(&vector["balance"]).to() });
    }
}

fn from_rust(contract: Address) -> Value {
    let domain = domain_of(CHAIN_ID, contract.into());
    let pairs = [[Fr::ZERO; 2], [Fr::ZERO, Fr::ONE], [Fr::ONE, Fr::ZERO], [-Fr::ONE; 2], [key(ALICE), key(BOB)]];
    let hash =
        |[left, right]: [Fr; 2]| json!({ "left": hex(left), "right": hex(right), "hash": hex(compress(left, right)) });
    let domains = [(CHAIN_ID, contract), (1, contract), (1, Address::repeat_byte(0x11)), ((1 << 53) - 1, BOB)].map(|(id, at)| {
        json!({ "chain_id": id, "contract": at.to_string(), "domain": domain_of(id, at.into()).to_string() })
    });
    let most = Funds { nonce: u32::MAX, balance: (1 << 58) - 1 };
    let leaves =
        [Leaf::default(), Leaf { keys: [key(ALICE), key(BOB)], funds: [Funds { nonce: 7, balance: 1000 }, most] }];

    let draft = |kind, [from, to]: [u32; 2], amount, fee, nonce| Operation {
        kind,
        from,
        to,
        amount,
        fee,
        nonce,
        ..Operation::default()
    };
    let largest = draft(Kind::Payment, [(1 << 24) - 1; 2], most.balance, (1 << 18) - 1, u32::MAX - 1);
    let [payment, withdrawal] =
        [draft(Kind::Payment, [1, 2], 1_000_000, 25, 0), draft(Kind::Withdrawal, [2, 2], 77, 1, 0)];
    let signed =
        [(secret(ALICE), payment, domain), (secret(BOB), withdrawal, domain), (-Secret::ONE, largest, (1 << 95) - 1)];

    let request = |number, kind, index, amount, key| Operation { key, ..draft(kind, [index; 2], amount, 0, number) };
    let operations = [
        request(0, Kind::SignUp, 1, 5_000_000, key(ALICE)),
        request(1, Kind::SignUp, 2, 0, key(BOB)),
        request(2, Kind::SignUp, 3, 9, key(STRANGER)),
        request(3, Kind::Deposit, 2, 1 << 57, Fr::ZERO),
        sign(ALICE, payment, domain),
        sign(BOB, withdrawal, domain),
        request(4, Kind::Exit, 3, 9, Fr::ZERO),
    ];
    let mut state = State::empty(domain);
    let batch = batch(&mut state, &operations);
    json!({
        "about": "Vectors for the circuit `rollup`. crates/solidity/tests/rollup/shared_vectors.rs checks them. \
                  The batch starts from the empty tree, on the first of the domains. The escapes are at its end.",
        "hashes": pairs.map(hash),
        "leaves": leaves.map(leaf),
        "empty_root": hex(State::empty(0).checkpoint().root),
        "domains": domains,
        "signed": signed.map(|(secret, draft, domain)| signature(secret, draft, domain)),
        "batch": batch,
        "escapes": Vec::from_iter([1, 2].map(|index| escape(&state, index))),
    })
}

fn leaf(leaf: Leaf<Fr>) -> Value {
    let account = |side: usize| {
        let Funds { nonce, balance } = leaf.funds[side];
        json!({ "key": hex(leaf.keys[side]), "nonce": nonce, "balance": balance.to_string() })
    };
    let state = State::<RollupRules>::of_leaves(vec![leaf], 0);
    let [own, sibling] = [0, 2].map(|index| state.escape(index).unwrap());
    let [keys_hash, words, hash] = [own.keys_hash, own.words, sibling.path[0]].map(hex_word);
    json!({ "accounts": [account(0), account(1)], "keys_hash": keys_hash, "words": words, "leaf": hash })
}

fn signature(secret: Secret, draft: Operation, domain: u128) -> Value {
    let signed = Signed::new(secret, draft.message(domain));
    let Operation { kind, from, to, amount, fee, nonce, .. } = draft;
    json!({
        "secret": hex_word(to_word(secret)), "key": hex(signed.key), "domain": domain.to_string(),
        "kind": kind as u8, "from": from, "to": to, "amount": amount.to_string(), "fee": fee, "nonce": nonce,
        "record": hex(draft.record().into()), "message": hex(signed.message), "challenge": hex(signed.challenge()),
        "R8": signed.signature.r8.map(hex), "S": hex(signed.signature.s),
        "json": serde_json::from_str::<Value>(&RollupRules::to_json_line(&Operation { signature: signed.signature, ..draft })).unwrap(),
    })
}

fn batch(state: &mut State<RollupRules>, operations: &[Operation]) -> Value {
    let (start, domain) = (state.checkpoint_words(), state.domain());
    let mut packer = state.packer(Packing::default());
    packer.extend(operations).unwrap();
    let blobs = packer.seal().blobs.unwrap();
    let fees: u64 = operations.iter().map(Operation::fee_gwei).sum();
    let [count, domain, fees] = [operations.len() as u128, domain, fees.into()].map(|number| to_word(Fr::from(number)));
    let others = [blobs.point(), blobs.value(), count, domain, fees, blobs.bridge_value().unwrap()];
    let Settlement { call, blob_hashes } = Settlement::carrying(&blobs, 0, &[U256::ZERO; 10], &[]);
    json!({
        "records": Vec::from_iter(operations.iter().map(|operation| hex(operation.record().into()))),
        "bridge": Vec::from_iter(call.bridge.iter().map(|word| hex_word(word.to_be_bytes()))),
        "versioned_hashes": Vec::from_iter(blob_hashes.iter().map(ToString::to_string)),
        "openings": call.openings.to_string(),
        "z": hex_word(blobs.point()),
        "bridge_value": hex_word(others[5]),
        "public_inputs": Vec::from_iter([&start[..], &state.checkpoint_words(), &others].concat().into_iter().map(hex_word)),
    })
}

/// As `tutti rollup path` prints it.
fn escape(state: &State<RollupRules>, index: u32) -> Value {
    let escape = state.escape(index).unwrap();
    json!({
        "index": index, "key": hex_word(escape.key), "balance": escape.funds.balance.to_string(), "nonce": escape.funds.nonce,
        "root": hex(state.checkpoint().root), "keys_hash": hex_word(escape.keys_hash), "words": hex_word(escape.words),
        "path": Vec::from_iter(escape.path.into_iter().map(hex_word)),
    })
}

fn hex(element: Fr) -> String {
    hex_word(to_word(element))
}

fn hex_word(word: Word) -> String {
    format!("0x{}", hex::encode(word))
}

fn word(text: &Value) -> U256 {
    text.as_str().unwrap().parse().unwrap()
}

fn list(values: &Value) -> impl Iterator<Item = &Value> {
    values.as_array().filter(|values| !values.is_empty()).unwrap().iter()
}
