//! From the names in a manifest to a curve and a circuit.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tutti_circuit::{Circuit, Recipe};
use tutti_prover::{Bls12_381, Bn254, Curve};

/// The circuits that a binary knows.
pub trait Catalog: Send + Sync {
    /// The recipe's circuit on BN254.
    fn bn254(&self, recipe: &Recipe) -> anyhow::Result<Arc<dyn Circuit<ark_bn254::Fr>>>;

    /// The recipe's circuit on BLS12-381.
    fn bls12_381(&self, recipe: &Recipe) -> anyhow::Result<Arc<dyn Circuit<ark_bls12_381::Fr>>>;

    /// Fails if an earlier release made keys for this recipe that this one would refuse to make. Such keys still open,
    /// but get no contract and no proof. This may wait for the key store. An error that is a
    /// [`tutti_circuit::Unavailable`] says nothing about the keys.
    fn vet(&self, curve: CurveName, recipe: &Recipe) -> anyhow::Result<()> {
        let _ = (curve, recipe);
        Ok(())
    }

    /// The name of each value of the circuit's state, if it has names. Keys with other names go on with a queue's chain
    /// only by force. This may wait for the key store.
    fn state_fields(&self, recipe: &Recipe) -> anyhow::Result<Option<Vec<String>>> {
        let _ = recipe;
        Ok(None)
    }
}

/// A curve, as manifests and flags name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CurveName {
    /// Faster, but Ethereum's developers treat it as insecure: docs/concepts/security.md.
    #[serde(rename = "bn254")]
    Bn254,
    /// Slower, and stronger.
    #[serde(rename = "bls12-381")]
    Bls12_381,
}

impl fmt::Display for CurveName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            CurveName::Bn254 => "bn254",
            CurveName::Bls12_381 => "bls12-381",
        })
    }
}

impl FromStr for CurveName {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let known = [CurveName::Bn254, CurveName::Bls12_381];
        known.into_iter().find(|curve| curve.to_string() == name).ok_or("the curves are bn254 and bls12-381")
    }
}

/// A curve that a [`Catalog`] has circuits for.
pub trait NamedCurve: Curve {
    /// What manifests and flags call it.
    const CURVE_NAME: CurveName;

    /// The catalog's circuit for this recipe, on this curve.
    fn circuit(catalog: &dyn Catalog, recipe: &Recipe) -> anyhow::Result<Arc<dyn Circuit<Self::Scalar>>>;
}

impl NamedCurve for Bn254 {
    const CURVE_NAME: CurveName = CurveName::Bn254;

    fn circuit(catalog: &dyn Catalog, recipe: &Recipe) -> anyhow::Result<Arc<dyn Circuit<Self::Scalar>>> {
        catalog.bn254(recipe)
    }
}

impl NamedCurve for Bls12_381 {
    const CURVE_NAME: CurveName = CurveName::Bls12_381;

    fn circuit(catalog: &dyn Catalog, recipe: &Recipe) -> anyhow::Result<Arc<dyn Circuit<Self::Scalar>>> {
        catalog.bls12_381(recipe)
    }
}
