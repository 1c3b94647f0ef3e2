//! Who may call, and who may answer.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::{ClientConfig, ServerConfig};
use tutti_net::credentials;

/// What a caller offers in its handshake, first and alone.
pub const ALPN: &[u8] = b"tutti-ledger/1";

/// Long, since a crowded host is slow.
pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);

/// The ledger's certificate and authorities, for both ends.
#[derive(Clone)]
pub struct Tls {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    /// The folder that each new connection reads its credentials from.
    followed: Option<PathBuf>,
}

impl Tls {
    /// Reads `ledger/ca.pem`, `cert.pem` and `key.pem` in a folder of credentials.
    pub fn load(credentials: &Path) -> Result<Self, credentials::Error> {
        let identity = credentials::ledger(credentials)?;
        let (mut client, mut server) = (identity.client_config_for_equals()?, identity.server_config()?);
        client.alpn_protocols = vec![ALPN.into()];
        client.resumption = Resumption::disabled();
        server.alpn_protocols = vec![ALPN.into()];
        server.send_tls13_tickets = 0;
        Ok(Self { client: client.into(), server: server.into(), followed: None })
    }

    /// The same, for a caller that nobody restarts during a rotation: each new connection reads the files again.
    pub fn follow(credentials: &Path) -> Result<Self, credentials::Error> {
        Ok(Self { followed: Some(credentials.into()), ..Self::load(credentials)? })
    }

    /// The settings for a new connection to another node.
    pub(super) async fn client_config(&self) -> io::Result<Arc<ClientConfig>> {
        let Some(credentials) = self.followed.clone() else { return Ok(self.client.clone()) };
        Ok(spawn_blocking(move || Self::load(&credentials)).await?.map_err(io::Error::other)?.client)
    }

    /// The settings for a connection that offers [`ALPN`], on a port that serves others too.
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.server.clone()
    }
}
