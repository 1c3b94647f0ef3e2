//! `tutti rollup`, as an operator and a stranger use it.

use std::fs;

use serde_json::Value;
use tutti_payments::parts::signature::{Signed, keys};
use tutti_payments::{Kind, Operation, Packable, RollupRules, WHOLE_BALANCE, domain_of};

use crate::support::*;

#[tokio::test]
async fn operations_are_packed_proven_undone_and_rebuilt() {
    let cluster = Cluster::start("--circuit rollup --curve bls12-381 --payments 4 --rows-log2 15 --workers 2").await;
    let path = |name: &str| cluster.dir().join(name);
    let json = |args: &str| serde_json::from_str::<Value>(&succeeds(&mut cluster.tutti(args))).unwrap();
    let own =
        |kind, amount| Operation { kind, from: 1, to: 1, amount, key: keys(&[5.into()])[0], ..Operation::default() };
    let signed = |draft: Operation| Operation {
        signature: Signed::new(5.into(), draft.message(domain_of(9, [0xab; 20]))).signature,
        ..draft
    };
    let batches = [
        vec![own(Kind::SignUp, 100), signed(Operation { to: 0, fee: 2, ..own(Kind::Payment, 30) })],
        vec![
            Operation { nonce: 1, ..own(Kind::Deposit, 7) },
            signed(Operation { nonce: 1, ..own(Kind::Withdrawal, 5) }),
            Operation { nonce: 2, ..own(Kind::Exit, WHOLE_BALANCE) },
        ],
        vec![Operation { nonce: 3, ..own(Kind::Deposit, 1) }],
    ];
    let pack = |number: usize| {
        fs::write(path("operations"), String::from_iter(batches[number].iter().map(RollupRules::to_json_line)))
            .unwrap();
        json(&format!(
            "rollup pack --state state --chain-id 9 --contract 0x{} operations --out settled/{}",
            "aB".repeat(20),
            9 + number
        ))
    };
    fs::create_dir(path("settled")).unwrap();

    // With no proof, the state goes back to the empty tree.
    let first = pack(0);
    assert_eq!(json("rollup rewind --state state")["root"], first["public_inputs"][0]);
    let mut receipt = Value::Null;
    for number in [0, 1] {
        let packed = pack(number);
        receipt = json(&format!("submit settled/{} --wait", 9 + number));
        assert_eq!(receipt["public_inputs"], packed["public_inputs"]);
    }
    let (root, hash) = (&receipt["public_inputs"][2], &receipt["public_inputs"][3]);
    pack(2);
    assert_eq!(json("rollup rewind --state state")["root"], *root);
    assert_eq!(json("rollup prune --state state --keep 1")["deleted"], 1);
    assert_eq!(json("rollup check --state state")["requests"], 3);
    fails_saying(&mut cluster.tutti("payments pack --state state operations --out batch"), "the keys are for");

    let openings = fs::read(path("settled/10.blobs.json")).unwrap();
    fs::remove_file(path("settled/10.blobs.json")).unwrap();
    fs::write(path("receipt"), receipt.to_string()).unwrap();
    succeeds(&mut cluster.tutti("rollup open settled/10.blobs receipt"));
    assert!(fs::read(path("settled/10.blobs.json")).unwrap() == openings);

    let rebuild = format!(
        "rollup rebuild --state rebuilt --ends-at {},{} settled",
        root.as_str().unwrap(),
        hash.as_str().unwrap()
    );
    fails_saying(&mut cluster.tutti(&rebuild), "not at --ends-at");
    fs::remove_file(path("settled/11.blobs")).unwrap();
    json(&rebuild);
    let treasury = json("rollup path --state rebuilt 0");
    assert_eq!((&treasury["root"], treasury["balance"].as_str()), (root, Some("30")));
}
