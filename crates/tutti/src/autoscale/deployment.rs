//! Reads and sets a Deployment's count of pods. That takes the verbs `get` and `patch` on its `scale`, and no more.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Client, RequestBuilder, Url};
use serde::{Deserialize, Serialize};

use crate::files;

#[derive(clap::Args)]
pub struct Address {
    /// The name of the workers' Deployment, in the service account's namespace
    #[arg(long, value_name = "NAME")]
    deployment: String,
    /// Kubernetes's API server
    #[arg(long, value_name = "URL")]
    kubernetes: Url,
    /// The folder with a service account's `token`, `ca.crt` and `namespace`
    #[arg(long, value_name = "DIR", default_value = "/var/run/secrets/kubernetes.io/serviceaccount")]
    service_account: PathBuf,
}

impl Address {
    pub fn authority(&self) -> PathBuf {
        self.service_account.join("ca.crt")
    }
}

pub struct Deployment {
    client: Client,
    scale_url: Url,
    /// The kubelet replaces the token before it expires, so each request reads it again.
    token_file: PathBuf,
}

#[derive(Deserialize, Serialize)]
struct Scale {
    spec: ScaleSpec,
}

#[derive(Deserialize, Serialize)]
struct ScaleSpec {
    /// Kubernetes leaves a zero out.
    #[serde(default)]
    replicas: u32,
}

impl Deployment {
    pub fn open(address: &Address, client: Client) -> Result<Self> {
        let namespace = read_line(&address.service_account.join("namespace"))?;
        let path = format!("apis/apps/v1/namespaces/{namespace}/deployments/{}/scale", address.deployment);
        let token_file = address.service_account.join("token");
        Ok(Deployment { client, scale_url: address.kubernetes.join(&path)?, token_file })
    }

    pub async fn replicas(&self) -> Result<u32> {
        Ok(self.send(self.client.get(self.scale_url.clone())).await?.spec.replicas)
    }

    pub async fn set_replicas(&self, replicas: u32) -> Result<()> {
        let patch = self.client.patch(self.scale_url.clone()).header(CONTENT_TYPE, "application/merge-patch+json");
        self.send(patch.body(serde_json::to_vec(&Scale { spec: ScaleSpec { replicas } })?)).await.map(drop)
    }

    async fn send(&self, request: RequestBuilder) -> Result<Scale> {
        let response = request.bearer_auth(read_line(&self.token_file)?).send().await?;
        let status = response.status();
        let body = response.text().await?;
        ensure!(status.is_success(), "Kubernetes answers {status}: {}", body.trim());
        serde_json::from_str(&body).context("Kubernetes's answer is no Scale")
    }
}

fn read_line(file: &Path) -> Result<String> {
    Ok(files::read_text(file)?.trim().into())
}
