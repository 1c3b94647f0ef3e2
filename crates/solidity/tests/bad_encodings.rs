//! Statements that only a range check can reject, on the frozen verifier, on the Rust one and on the EVM.
//!
//! `tests/bad_encodings.py` makes them from known secrets, and runs the frozen verifier on them.

#[allow(dead_code, reason = "this test sends calls that no receipt can hold")]
mod evm;

use std::path::Path;
use std::process::Command;

use alloy_sol_types::SolCall;
use evm::{Chain, compile, unhex, verifyCall};
use revm::primitives::hardfork::SpecId;
use revm::primitives::{Address, U256};
use serde::Deserialize;
use tutti_verifier::{Rejected, verify_bytes};

/// The contract's own checks, each with what stands in its place once it is removed.
const CHECKS: [(&str, &str); 4] = [
    ("if (!reduced) revert MalformedProof();", "reduced;"),
    ("if (x >= R) revert MalformedInputs();", ""),
    ("if (publicInputs.length != publicInputCount) revert MalformedInputs();", ""),
    ("if (proof.length != PROOF_BYTES) revert MalformedProof();", ""),
];

#[derive(Deserialize)]
struct Cases {
    valid: Vec<Case>,
    invalid: Vec<Case>,
}

#[derive(Deserialize)]
struct Case {
    name: String,
    key: String,
    batch_id: String,
    public_inputs: Vec<String>,
    proof: String,
}

impl Case {
    fn id(&self) -> U256 {
        self.batch_id.parse().unwrap()
    }

    fn in_rust(&self) -> Result<(), Rejected> {
        let id = self.id().try_into().map_err(|_| Rejected::OutOfRange)?;
        let inputs: Vec<_> = self.public_inputs.iter().map(|word| unhex(word).try_into().unwrap()).collect();
        verify_bytes(&unhex(&self.key), id, &inputs, &unhex(&self.proof))
    }

    fn is_accepted_by(&self, chain: &mut Chain, verifier: Address) -> bool {
        let inputs = self.public_inputs.iter().map(|word| word.parse().unwrap()).collect();
        let mut call = verifyCall { batchId: 0, publicInputs: inputs, proof: unhex(&self.proof).into() }.abi_encode();
        call[4..36].copy_from_slice(&self.id().to_be_bytes::<32>());
        chain.send(verifier, &call).is_ok()
    }
}

fn cases(curve: &str) -> Cases {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut python = Command::new(repository.join(".venv/bin/python3"));
    let output = python.arg(repository.join("tests/bad_encodings.py")).arg(curve).output();
    let output = output.expect("Python is installed: `cargo xtask test` does that");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

fn check(curve: &str) {
    let Cases { valid, invalid } = cases(curve);
    let source = tutti_solidity::verifier(&unhex(&valid[0].key)).unwrap();
    let mut chain = Chain::new(SpecId::OSAKA);
    let verifier = chain.deploy(&compile(&source, "TuttiVerifier"));
    for case in &valid {
        assert_eq!(case.in_rust(), Ok(()), "{}", case.name);
        assert!(case.is_accepted_by(&mut chain, verifier), "{}", case.name);
    }
    for case in &invalid {
        assert!(!matches!(case.in_rust(), Ok(()) | Err(Rejected::Pairing)), "Rust: {}", case.name);
        if case.name.starts_with("key:") {
            assert!(tutti_solidity::verifier(&unhex(&case.key)).is_err(), "exported: {}", case.name);
        } else {
            assert!(!case.is_accepted_by(&mut chain, verifier), "the EVM: {}", case.name);
        }
    }

    // A contract without its checks must accept what they guard against. Each case breaks one rule, so the removal of
    // any one check fails the loop above.
    let lenient = CHECKS.iter().fold(source, |source, (check, instead)| {
        assert!(source.contains(check), "the contract no longer has `{check}`");
        source.replace(check, instead)
    });
    let lenient = chain.deploy(&compile(&lenient, "TuttiVerifier"));
    for case in &invalid {
        let is_guarded = ["scalar:", "count:", "length:"].iter().any(|kind| case.name.starts_with(kind));
        if is_guarded && !case.name.ends_with("canonical") {
            assert!(case.is_accepted_by(&mut chain, lenient), "its openings are not valid: {}", case.name);
        }
    }
}

#[test]
fn every_range_check_on_bn254_is_all_that_rejects_some_statement() {
    check("bn254");
}

#[test]
fn every_range_check_on_bls12_381_is_all_that_rejects_some_statement() {
    check("bls12-381");
}
