//! A real client, which shares no code with Tutti: tests/js/payments/client.js.

use std::process::Command;

use crate::support::*;

async fn client_settles_payments(curve: &str) {
    let cluster =
        Cluster::start(&format!("--circuit payments --curve {curve} --slices 2 --rows-log2 16 --workers 2")).await;
    let mut node = Command::new("node");
    node.arg(repository().join("tests/js/payments/client.js")).arg(env!("CARGO_BIN_EXE_tutti"));
    succeeds(node.arg(cluster.dir()).arg(curve).arg(python()));
}

#[tokio::test]
async fn a_javascript_client_settles_payments_on_bn254() {
    client_settles_payments("bn254").await;
}

#[tokio::test]
async fn a_javascript_client_settles_payments_on_bls12_381() {
    client_settles_payments("bls12-381").await;
}
