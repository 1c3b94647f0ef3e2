//! What an earlier packer's `--left-over` kept is ordinary input. `make_left_over.py` had that packer, with room for one
//! payment or step, pack two batches. The first left one over. The second packed that one, left another over, and was killed
//! at its seal. So `FILE` has the second input, and only `FILE.sealing` has the third.

use std::fs::{self, File};

use serde_json::Value;

use super::unpack_part;
use crate::support::*;

fn public_inputs(summary: &str) -> Vec<Value> {
    serde_json::from_value(serde_json::from_str::<Value>(summary).unwrap()["public_inputs"].take()).unwrap()
}

#[test]
fn payments_that_were_left_over_are_packed_whether_or_not_the_last_batch_was_saved() {
    for was_saved in [false, true] {
        let dir = Folder::new();
        unpack_part("left-over", "--", dir.path());
        for name in ["accounts.json", "payments.json"] {
            fs::copy(repository().join("crates/payments/tests/fixtures/bn254").join(name), dir.path().join(name))
                .unwrap();
        }
        let run = |args: &str| tutti(dir.path(), &format!("payments {args}"));
        let end_of = |args: &str| public_inputs(&succeeds(&mut run(&format!("pack {args} --out batch")))).split_off(2);
        let files = || ["payments", "payments.sealing"].map(|name| fs::read(dir.path().join(name)).unwrap());
        let before = files();

        // A script that has not been changed stops before it reads a payment.
        fails_saying(&mut run("pack --state state - --out batch --left-over payments"), "--left-over");
        for name in ["payments", "payments.sealing"] {
            fails_saying(&mut run(&format!("pack --state state payments.json --out {name}")), "would destroy");
        }
        if was_saved {
            fs::copy(dir.path().join("state"), dir.path().join("copy")).unwrap();
            let proven = public_inputs(&succeeds(&mut run("pack --state copy payments --out batch")));
            let receipt = serde_json::json!({ "batch_id": 2, "public_inputs": proven, "proof": "0x" });
            fs::write(dir.path().join("receipt"), receipt.to_string()).unwrap();
            succeeds(&mut run("rewind --state state --receipt receipt"));
        } else {
            end_of("--state state payments");
        }
        fails_saying(&mut run("pack --state state payments --out batch"), "nonce");
        assert_eq!(
            end_of("--state state payments.sealing"),
            end_of("--state all --genesis accounts.json payments.json")
        );
        assert_eq!(files(), before);
    }
}

#[test]
fn steps_that_were_left_over_are_packed() {
    let dir = Folder::new();
    unpack_part("left-over", "--", dir.path());
    crate::circom::compiler::compile("fees", "bn128", "--O1", dir.path());
    succeeds(&mut tutti(dir.path(), "setup --circuit fees.r1cs --steps 1 --insecure-test-keys"));
    for (name, start, end) in [("steps", 51, 53), ("steps.sealing", 53, 57)] {
        let steps = fs::read_to_string(dir.path().join(name)).unwrap();
        let piped = dir.path().join("piped");
        fs::write(&piped, format!(r#"{{"step_in": [{start}], "batch_constants": [3, 10]}} {steps}"#)).unwrap();
        let packed = succeeds(tutti(dir.path(), "circom pack - --out batch").stdin(File::open(piped).unwrap()));
        assert_eq!(public_inputs(&packed)[1], format!("{end:#066x}"));
    }
}
