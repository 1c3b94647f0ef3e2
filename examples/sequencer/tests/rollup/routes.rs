//! What the routes take, and what they refuse.

use std::io::Read;
use std::net::TcpStream;

use ark_bls12_381::Fr;
use ark_ff::{AdditiveGroup, Field, PrimeField};
use tutti_payments::{BRIDGE_RECORDS_MAX, Signature};

use super::*;

fn list(operations: &[Operation]) -> String {
    format!("[{}]", Vec::from_iter(operations.iter().map(text)).join(","))
}

pub fn a_bad_operation_is_refused_by_itself_with_its_reason() {
    let sandbox = Sandbox::new(1000, 2);
    sandbox.world().requests.push(Operation { key: Fr::from(2), ..request(Kind::SignUp, 3, BALANCE) });
    sandbox.world().finalized = 3;
    let Serving { process, api } = sandbox.serve("");
    assert_eq!(api.takes(&payment(1, 2, 5, 0)), 1);

    let good = payment(1, 2, 7, 1);
    let Signature { r8: [x, y], s } = good.signature;
    let with = |r8, s| text(&Operation { signature: Signature { r8, s }, ..good });
    let like = |draft| text(&signed(draft));
    let order = Fr::from_bigint(Secret::MODULUS).unwrap();
    let cases = [
        (text(&Operation { amount: 8, ..good }), "invalid", "not the signer's"),
        (text(&signed_for(stand_ins::domain() ^ 1, good)), "invalid", "not the signer's"),
        // A check of a sum, or one that clears the cofactor, would take some of these. No batch could prove them.
        (with([-x, -y], s), "invalid", "not the signer's"),
        (with([x, -y], s), "invalid", "not the signer's"),
        (with([Fr::ZERO, Fr::ONE], s), "invalid", "not the signer's"),
        (with([x, y], s + order), "invalid", "not below the order"),
        (text(&payment(3, 1, 1, 0)), "invalid", "not in the curve's subgroup"),
        (text(&payment(4, 1, 0, 0)), "invalid", "has no key"),
        (text(&payment(1, 4, 1, 1)), "invalid", "nobody has signed up"),
        (text(&payment(1, 2 + (1 << 24), 7, 1)), "invalid", "there is no account"),
        (text(&payment(1, 2, BALANCE - 204, 1)), "invalid", "the sender's balance is 999895"),
        (text(&payment(1, 2, 7 + (1 << 58), 1)), "invalid", "more than 58 bits"),
        (like(Operation { fee: 10 + (1 << 18), ..good }), "invalid", "more than 18 bits"),
        (like(Operation { fee: 9, ..good }), "fee-too-low", "is 10 tens"),
        (like(Operation { kind: Kind::Withdrawal, to: 1, fee: 999, ..good }), "fee-too-low", "is 1000 tens"),
        (text(&payment(1, 2, 6, 0)), "nonce-spent", "is spent"),
        (text(&Operation { signature: good.signature, ..payment(1, 2, 5, 0) }), "invalid", "not the signer's"),
        (text(&payment(1, 2, 7, 2)), "nonce-ahead", "the sender's is 1"),
        (text(&Operation { nonce: 3, ..request(Kind::Deposit, 1, 1) }), "invalid", "only the contract"),
        (text(&Operation { nonce: 3, ..request(Kind::Exit, 2, 0) }), "invalid", "only the contract"),
        (text(&good).replace("\"fee\"", "\"memo\":1,\"fee\""), "malformed", "unknown field `memo`"),
        (text(&good).replace("\"7\"", "7.0"), "malformed", "whole number"),
        ("\"end\"".into(), "malformed", "a JSON object"),
    ];
    let check = |answer: &Value, (body, code, words): &(String, &str, &str)| {
        assert!(answer["code"] == *code && answer["detail"].as_str().unwrap().contains(words), "{body}: {answer}");
    };
    for case in &cases {
        let (status, answer) = api.post(&case.0);
        check(&answer, case);
        assert!((400..500).contains(&status) && answer["status"] == status, "{answer}");
    }
    for body in ["", "{", "[{}", &(text(&good) + &text(&good))] {
        assert_eq!(api.post(body).1["code"], "malformed", "{body}");
    }

    // So many signatures are checked in the vector lanes.
    let withdrawal = signed(Operation { kind: Kind::Withdrawal, fee: 1000, ..draft(2, 2, 12, 0) });
    let bad = Vec::from_iter(cases.iter().cycle().take(4 * cases.len()));
    let bodies =
        bad.iter().map(|case| case.0.clone()).chain([good, good, withdrawal].iter().map(text).collect::<Vec<_>>());
    let (status, answers) = api.post(&format!("\u{feff}[{}]", Vec::from_iter(bodies).join(",")));
    let (refused, taken) = answers.as_array().unwrap().split_at(bad.len());
    refused.iter().zip(bad).for_each(|(answer, case)| check(answer, case));
    assert_eq!((status, taken), (200, &[0; 3].map(|_| json!({ "block": 1 }))[..]));

    let key =
        format!("0x{:064x}", request(Kind::SignUp, 1, 0).key.to_string().parse::<alloy_primitives::U256>().unwrap());
    assert_eq!(api.get("accounts/1"), json!({ "index": 1, "key": key, "balance": "999788", "nonce": 2 }));
    assert_eq!((api.balance(2), api.balance((1 << 24) - 1)), (BALANCE - 10_000, 0));
    assert!(["accounts/16777216", "accounts/x"].iter().all(|route| api.get(route)["code"] == "no-account"));

    drop(process);
    let restarted = sandbox.serve("");
    assert_eq!(restarted.api.takes(&good), 1);
    assert_eq!(sandbox.blocks()[0][3..], [payment(1, 2, 5, 0), good, withdrawal]);
    eventually("the block is saved", || sandbox.world().batches.len() == 1);
}

pub fn requests_wait_for_finality_or_a_day_and_for_nothing_else() {
    let sandbox = Sandbox::new(1000, 1);
    sandbox.world().requests.extend([request(Kind::Deposit, 1, 1), request(Kind::Deposit, 1, 2)]);
    let Serving { process, api } = sandbox.serve("");
    assert_eq!(api.balance(1), BALANCE);
    sandbox.world().finalized = 2;
    sandbox.world().now_s = 24 * 3600 - 1;
    sandbox.wait_for_a_look();
    assert_eq!(api.balance(1), BALANCE + 1);

    sandbox.world().is_node_down = true;
    sandbox.wait_for_a_look();
    sandbox.world().requests.extend(vec![request(Kind::Deposit, 1, 0); BRIDGE_RECORDS_MAX as usize - 3]);
    sandbox.world().now_s += 1;
    sandbox.world().is_node_down = false;
    eventually("the bridge list is full", || api.get("status")["requests"] == BRIDGE_RECORDS_MAX);
    let withdrawal = signed(Operation { kind: Kind::Withdrawal, fee: 1000, ..draft(1, 1, 1, 0) });
    assert_eq!(api.post(&text(&withdrawal)).1["code"], "busy");
    assert_eq!(api.takes(&payment(1, 0, 1, 0)), 1);

    // A flood waits neither for the cadence, nor for a node that can serve it all at once.
    sandbox.world().refuses_every = Some(300);
    sandbox.world().requests.extend(vec![request(Kind::Exit, 1, 0); 600]);
    sandbox.world().finalized = 1112;
    eventually("the flood is served", || api.get("status")["requests"] == 1112);
    let expected = json!({
        "chain_id": stand_ins::CHAIN_ID, "contract": stand_ins::CONTRACT, "least_fees": { "payment": 10, "withdrawal": 1000 },
        "open_block": 3, "settled_block": 0, "requests": 1112,
    });
    assert_eq!((api.get("status"), api.balance(1)), (expected, 0));
    drop(process);
    assert_eq!(sandbox.serve("").api.get("status")["requests"], 1112);
}

pub fn sizes_rates_and_the_backlog_have_limits() {
    let sandbox = Sandbox::new(1, 1);
    let Serving { process, api } = sandbox.serve("");
    let one = payment(1, 1, 1, 0);
    assert_eq!(api.post(&list(&[one; 257])).0, 413);
    // The server may close the connection before the client has read the answer.
    let once = Api { http: stand_ins::http(), ..api.clone() };
    assert!(once.try_post(&(text(&one) + &" ".repeat(128 << 10))).is_none_or(|(status, _)| status == 413));
    assert_eq!(api.get("accounts/1")["nonce"], 0);

    // Four blocks are in flight, and eight may wait behind them.
    (0..3).for_each(|nonce| _ = api.takes(&payment(1, 1, 1, nonce)));
    eventually("four blocks are saved", || sandbox.world().batches.len() == 4);
    (3..11).for_each(|nonce| assert_eq!(api.takes(&payment(1, 1, 1, nonce)), u64::from(nonce) + 2));
    assert_eq!(api.post(&text(&payment(1, 1, 1, 11))).0, 503);
    assert_eq!(api.takes(&payment(1, 1, 1, 3)), 5);
    assert_eq!(api.post(&text(&payment(1, 1, 1, 2))).1["code"], "nonce-spent");

    // Two blocks are not settled, and then one.
    let slow = Sandbox::new(1, 1);
    let serving = slow.serve("--unsettled-max 2");
    assert_eq!(serving.api.takes(&one), 2);
    assert!(serving.api.post(&text(&payment(1, 1, 1, 1))).1["detail"].as_str().unwrap().contains("to be settled"));
    eventually("both are saved", || slow.world().batches.len() == 2);
    let mut settled = State::<RollupRules>::empty(0);
    settled.apply(&slow.blocks()[0]).unwrap();
    slow.world().settled = settled.checkpoint_words();
    slow.wait_for_a_look();
    assert_eq!(serving.api.takes(&payment(1, 1, 1, 1)), 3);

    drop(process);
    let Serving { process: _process, api } = sandbox.serve("--rate 2");
    let full = list(&[one; 256]);
    assert_eq!(api.post(&full).0, 200);
    assert_eq!(api.post(&full).1["code"], "rate");
    // An address may hold two connections, so the server closes the last of these.
    let connect = || TcpStream::connect(api.url.strip_prefix("http://").unwrap()).unwrap();
    let [_first, _second, mut last] = [connect(), connect(), connect()];
    let _ = std::io::Write::write_all(&mut last, b"GET /status HTTP/1.1\r\nhost: a\r\n\r\n");
    assert_eq!(last.read(&mut [0]).unwrap_or(0), 0);
}

pub fn a_new_rollup_needs_keys_that_can_keep_up_with_requests() {
    let sandbox = Sandbox::new(BRIDGE_RECORDS_MAX - 1, 1);
    sandbox.world().has_real_keys = true;
    crate::fails_saying(sandbox.run(""), "fewer than 512 slots");
    sandbox.world().params["capacity"] = BRIDGE_RECORDS_MAX.into();
    drop(sandbox.serve(""));
    sandbox.world().params["capacity"] = 4.into();
    sandbox.serve("").api.takes(&payment(1, 0, 1, 0));
}
