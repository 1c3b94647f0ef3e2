//! A real cluster that proves payments.

use std::path::Path;

use alloy_primitives::U256;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::*;

pub struct Cluster {
    /// Its nodes end with it.
    _launcher: Running,
    folder: TempDir,
    pub url: String,
}

impl Cluster {
    pub async fn start(flags: &str) -> Cluster {
        let folder = tempfile::tempdir().unwrap();
        let mut up = Running::start(&mut tutti(folder.path(), &format!("up --dir . --workers 2 --threads 1 {flags}")));
        let file = folder.path().join("cluster.json");
        eventually("the cluster is up", async || file.try_exists().unwrap() || up.has_ended()).await;
        let description: Value = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
        Cluster { _launcher: up, folder, url: description["urls"][0].as_str().unwrap().into() }
    }

    pub fn dir(&self) -> &Path {
        self.folder.path()
    }

    pub async fn run(&self, args: &str) -> String {
        succeeds(&mut tutti(self.dir(), args)).await
    }

    /// Has the file `batch` proven, and returns its public inputs.
    pub async fn prove(&self, flags: &str) -> Vec<U256> {
        let mut receipt: Value =
            serde_json::from_str(&self.run(&format!("submit batch --wait {flags}")).await).unwrap();
        serde_json::from_value(receipt["public_inputs"].take()).unwrap()
    }
}
