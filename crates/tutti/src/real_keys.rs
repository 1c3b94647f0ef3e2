//! The choices that no default may make for keys that could guard funds: journal/safe-defaults.md.

use std::sync::Arc;

use anyhow::{Result, ensure};
use tutti_payments::CHAIN_ID_DEFAULT;

use crate::{Circuits, CurveName, Request, keys};

/// What whoever makes real keys on a curve should know.
pub fn caution(curve: CurveName) -> &'static str {
    match curve {
        CurveName::Bn254 => {
            "Ethereum's developers have treated BN254 as insecure since December 2026: see docs/concepts/security.md."
        }
        CurveName::Bls12_381 => {
            "BLS12-381 is the stronger curve, but Ethereum's developers doubt every pairing curve: see docs/concepts/security.md."
        }
    }
}

/// Fails if the flags leave a weak curve, or the test chain's id, to be chosen for them.
pub async fn check(request: &Request, circuits: &Arc<dyn Circuits>) -> Result<()> {
    ensure!(
        request.curve.is_some() || request.curve() != CurveName::Bn254,
        "the circuit is compiled for BN254. {} To make real keys on that curve all the same, give --curve bn254",
        caution(CurveName::Bn254)
    );
    // Another program may have another default circuit, so only the recipe says whether this one is `payments`.
    let may_be_payments = request.circuit.as_deref().is_none_or(|name| name == tutti_payments::KIND);
    if may_be_payments && request.chain_id.is_none() {
        ensure!(
            keys::recipe(request, circuits).await?.kind != tutti_payments::KIND,
            "real keys for payments need --chain-id, since a signed payment is valid wherever its chain id is. For a \
             new rollup, choose a number that no other rollup or rehearsal has; test keys have {CHAIN_ID_DEFAULT}. For \
             a change of keys, give the `chain_id` in the present keys' manifest.json"
        );
    }
    Ok(())
}
