//! `cluster.json`: how to reach a local cluster, and how to kill or restart each of its nodes.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tutti_client::Client;

use crate::files;

pub const FILE: &str = "cluster.json";
/// It stays when the cluster stops, and so shows that `tutti up` has run in a folder.
pub const LAUNCH_FILE: &str = "launch.json";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description {
    /// The k-th is the k-th coordinator's.
    pub urls: Vec<String>,
    pub token: String,
    /// The authority to trust, if the URLs are https.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ca: Option<PathBuf>,
    /// Set if the keys are insecure.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
    /// The `tutti up` that started the nodes, and that `tutti down` stops.
    pub launcher_pid: Option<u32>,
    pub processes: Vec<Node>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub role: Role,
    pub name: String,
    pub pid: u32,
    /// Set if the cluster has several zones.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// All that the node writes, but for its log. It holds nothing that the node needs in order to start.
    pub data_dir: PathBuf,
    pub log: PathBuf,
    pub argv: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Coordinator,
    Worker,
    Ledger,
}

impl Description {
    pub fn read(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE);
        ensure!(
            tutti_files::exists(&path)?,
            "no cluster is ready in {}: give --dir, the folder of a running `tutti up`, or give --url and a token. \
             `tutti up --detach` returns once its cluster is ready",
            dir.display()
        );
        files::read_json(&path)
    }

    /// Deletes the description that a killed launcher has left in `dir`, but no other file of that name.
    pub fn remove_stale(dir: &Path) -> Result<()> {
        let path = dir.join(FILE);
        if tutti_files::exists(&path)? {
            files::read_json::<Description>(&path).context("move that file away, or use another --dir")?;
            std::fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
        }
        Ok(())
    }

    pub fn client(&self) -> Result<Client> {
        let urls = self.urls.iter().map(|url| url.parse()).collect::<Result<_, _>>().context("a URL is malformed")?;
        let ca_pem = self.ca.as_deref().map(files::read).transpose()?;
        Ok(Client::new(urls, &self.token, ca_pem.as_deref())?)
    }
}
