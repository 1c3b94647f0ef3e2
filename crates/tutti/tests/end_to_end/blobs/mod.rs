//! Batches with blobs, from a real cluster to a real node. A dishonest operator tries to publish other data.
//!
//! Such an operator can have its batch proven again at whatever point the other data gives. So the tests do that too:
//! then the point is right, the openings are right and the proof is valid, and only the binding stands in the way.

pub mod anvil;
mod forged;
mod large;

use std::fs;
use std::process::Stdio;

use ark_ff::{BigInteger, PrimeField};
use revm::primitives::U256;
use serde_json::{Value, json};
use tutti_circuit::batch::without_checksum;
use tutti_payments::{BLOB_BYTES, BLOBS_MAX, Blobs, RECORD_BITS, RECORDS_PER_BLOB, decode_blobs, encode_blobs};

use self::anvil::{Anvil, Refused, Transaction};
use crate::on_chain::Receipt;
use crate::support::*;

/// Room for six payments.
const SMALL: &str = "--curve bls12-381 --blobs --slices 4 --rows-log2 16";

#[tokio::test]
async fn a_batch_settles_with_its_own_blobs_and_no_others() {
    let cluster = Cluster::start(SMALL).await;
    let read = |name: &str| fs::read(cluster.dir().join(name)).unwrap();
    let prove = |args: &str| -> Receipt {
        serde_json::from_str(&succeeds(&mut cluster.tutti(&format!("submit --wait {args}")))).unwrap()
    };
    let generate = |payments: u32| {
        succeeds(&mut cluster.tutti(&format!("generate --seed 1 --fill {payments} --out batch")));
        let receipt = prove("batch");
        let openings = serde_json::from_slice(&read("batch.blobs.json")).unwrap();
        (Transaction::new(&receipt, &read("batch.blobs"), &openings), receipt)
    };
    // The latest batch, with these blobs in place of its own.
    let dishonest = |receipt: &Receipt, bytes: Vec<u8>| {
        let blobs = Blobs::commit(bytes, payments_hashes(receipt)).unwrap();
        fs::write(cluster.dir().join("again"), at_point(&read("batch"), &blobs)).unwrap();
        Transaction::new(&prove("--rewind again"), blobs.bytes(), &blobs.openings())
    };

    let (full, receipt) = generate(6);
    succeeds(&mut cluster.tutti("export-verifier --force --out Verifier.sol --settlement Settlement.sol"));
    let [verifier, settlement] = ["Verifier.sol", "Settlement.sol"].map(|name| String::from_utf8(read(name)).unwrap());
    let chain = Anvil::start(&verifier, &settlement, receipt.inputs()[0]).await;
    let without_the_last = encode_blobs(&decode_blobs(&full.blobs).unwrap()[..5]);
    assert_eq!(chain.settle(&dishonest(&receipt, without_the_last)).await, Err(Refused::InvalidProof));
    assert_eq!(chain.settle(&Transaction { sender: 1, ..full.clone() }).await, Err(Refused::NotOperator));
    println!("6 payments: {} gas", chain.settle(&full).await.unwrap());
    assert_eq!(chain.settle(&full).await, Err(Refused::AlreadySettled));
    let mut stale = Transaction { start: Some((receipt.inputs()[0], receipt.inputs()[1])), ..full.clone() };
    stale.call.batchId = 9;
    assert_eq!(chain.settle(&stale).await, Err(Refused::NotTheNextState));

    let (empty, receipt) = generate(0);
    assert!(empty.blobs.is_empty());
    for other in [full.blobs.clone(), vec![0; BLOB_BYTES]] {
        let mut with_a_blob = dishonest(&receipt, other);
        assert_eq!(chain.settle(&with_a_blob).await, Err(Refused::WrongBlobCount));
        with_a_blob.call.payments = 6;
        assert_eq!(chain.settle(&with_a_blob).await, Err(Refused::InvalidProof));
    }
    println!("no payments: {} gas", chain.settle(&empty).await.unwrap());

    let (honest, receipt) = generate(3);
    let [a, b, c] = decode_blobs(&honest.blobs).unwrap()[..] else { panic!("the blob has three payments") };
    let other_data = [
        ("a changed amount", encode_blobs(&[a, b ^ 1 << 48, c])),
        ("a changed receiver", encode_blobs(&[a, b, c ^ 1 << 24])),
        ("a dropped payment", encode_blobs(&[a, c])),
        ("an added payment", encode_blobs(&[a, b, c, c])),
        ("reordered payments", encode_blobs(&[b, a, c])),
        ("the same payments, paired in another way", encode_blobs(&[0, a, b, c])),
        ("the same payments, to a reader that ignores a word's top bits", encode_blobs(&[a, b | 1 << RECORD_BITS, c])),
        ("another batch's blob", full.blobs.clone()),
    ];
    for (case, bytes) in other_data {
        let mut transaction = dishonest(&receipt, bytes);
        assert_eq!(chain.settle(&transaction).await, Err(Refused::InvalidProof), "{case}, proven again");
        transaction.call = anvil::settleCall { openings: transaction.call.openings, ..honest.call.clone() };
        assert_eq!(chain.settle(&transaction).await, Err(Refused::InvalidProof), "{case}, with the honest proof");
        transaction.call = honest.call.clone();
        assert_eq!(chain.settle(&transaction).await, Err(Refused::InvalidOpening), "{case}, with the honest call");
    }

    // No blob at all.
    let mut missing = Transaction { blobs: Vec::new(), ..honest.clone() };
    assert_eq!(chain.settle(&missing).await, Err(Refused::WrongBlobCount));
    missing = dishonest(&receipt, Vec::new());
    missing.call.payments = 0;
    assert_eq!(chain.settle(&missing).await, Err(Refused::InvalidProof));

    // A blob of zeros at the end leaves the polynomial as it is.
    let mut extra = dishonest(&receipt, [honest.blobs.clone(), vec![0; BLOB_BYTES]].concat());
    assert_eq!(chain.settle(&extra).await, Err(Refused::WrongBlobCount));
    extra.call.payments = 8193;
    assert_eq!(chain.settle(&extra).await, Err(Refused::InvalidProof));
    extra.call = honest.call.clone();
    assert_eq!(chain.settle(&extra).await, Err(Refused::WrongBlobCount));

    // Before Osaka a transaction could carry the seven blobs that these need, and `rebuild` would refuse them.
    let mut too_many = honest.clone();
    too_many.call.payments = BLOBS_MAX * RECORDS_PER_BLOB + 1;
    assert_eq!(chain.settle(&too_many).await, Err(Refused::TooManyPayments));
    too_many.call.payments -= 1;
    assert_eq!(chain.settle(&too_many).await, Err(Refused::WrongBlobCount));

    // A word can be written in a second way, with the modulus added.
    let mut unreduced = honest.clone();
    unreduced.blobs = with_the_modulus_added(&honest.blobs);
    assert_eq!(chain.settle(&unreduced).await, Err(Refused::ByTheNode));
    unreduced = honest.clone();
    unreduced.call.openings = with_the_modulus_added(&honest.call.openings).into();
    assert_eq!(chain.settle(&unreduced).await, Err(Refused::InvalidOpening));

    // Proving again is not what spoilt the others.
    chain.settle(&dishonest(&receipt, honest.blobs.clone())).await.unwrap();
}

#[tokio::test]
async fn a_piped_batch_keeps_its_blobs_and_they_rebuild_its_root() {
    let cluster = Cluster::start(SMALL).await;
    for name in ["accounts.json", "payments.json"] {
        let fixture = repository().join("crates/payments/tests/fixtures/bls12-381").join(name);
        fs::copy(fixture, cluster.dir().join(name)).unwrap();
    }
    let mut pack = cluster.tutti("payments pack --state state --genesis accounts.json - --out -");
    pack.stdin(fs::File::open(cluster.dir().join("payments.json")).unwrap());
    let mut pack = pack.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let receipt = succeeds(cluster.tutti("submit - --wait").stdin(pack.stdout.take().unwrap()));
    fs::write(cluster.dir().join("receipt"), &receipt).unwrap();
    let receipt: Receipt = serde_json::from_str(&receipt).unwrap();
    let packed: Value = serde_json::from_slice(&pack.wait_with_output().unwrap().stderr).unwrap();
    assert_eq!(packed["public_inputs"], Value::from(receipt.public_inputs.clone()));
    let blobs = format!("state.blobs/{}.blobs", receipt.public_inputs[4]);
    assert_eq!(packed["blobs"], blobs);

    let rebuild = format!("payments rebuild --state rebuilt --genesis accounts.json {blobs}");
    let rebuilt: Value = serde_json::from_str(&succeeds(&mut cluster.tutti(&rebuild))).unwrap();
    assert_eq!(rebuilt, json!({ "root": receipt.public_inputs[2], "payments_hash": receipt.public_inputs[3] }));

    // Openings that were lost can be made again, but not for other blobs.
    let openings = cluster.dir().join(format!("{blobs}.json"));
    let before = fs::read(&openings).unwrap();
    fs::remove_file(&openings).unwrap();
    succeeds(&mut cluster.tutti(&format!("payments open {blobs} receipt")));
    assert_eq!(fs::read(&openings).unwrap(), before);
    fs::write(cluster.dir().join("none.blobs"), []).unwrap();
    fails_saying(&mut cluster.tutti("payments open none.blobs receipt"), "is not the blobs of the batch");

    // An unchecked batch has the keys' format too, so it gets as far as its fault.
    succeeds(&mut cluster.tutti("payments pack --unchecked --state state payments.json --out replayed"));
    fails_saying(&mut cluster.tutti("submit replayed --wait"), "its nonce is");
}

fn payments_hashes(receipt: &Receipt) -> [[u8; 32]; 2] {
    [1, 3].map(|index| receipt.inputs()[index].to_be_bytes())
}

/// The same batch, but ending with the point of these blobs.
fn at_point(batch: &[u8], blobs: &Blobs) -> Vec<u8> {
    let batch = without_checksum(batch);
    [&batch[..batch.len() - 32], &blobs.point()].concat()
}

/// The same bytes, with the field's modulus added to their first word.
fn with_the_modulus_added(bytes: &[u8]) -> Vec<u8> {
    let modulus = U256::from_be_slice(&ark_bls12_381::Fr::MODULUS.to_bytes_be());
    let word = U256::from_be_slice(&bytes[..32]) + modulus;
    [&word.to_be_bytes::<32>(), &bytes[32..]].concat()
}
