//! A worker's side of joining with a token: it gets a certificate from each coordinator, and dials with that.
//!
//! A certificate is renewed only when a new link needs one. So renewing breaks no link, and sends nothing at a fixed rate.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rcgen::PublicKeyData;
use tokio::time::Instant;
use tracing::{info, warn};
use tutti_protocol::Hello;

use crate::Error;
use crate::admissions::name_of;
use crate::credentials::{self, JOINED_LIFETIME, JoinToken, PublicKey, workers};
use crate::join::{ALPN_JOIN, ALPN_JOINED, GREETING_BYTES_MAX, JoinAnswer, JoinRequest};
use crate::link::{Connector, HANDSHAKE_TIME_MAX, Link, dial, in_time};

/// Links a worker to coordinators by a join token.
pub struct Joiner {
    credentials: PathBuf,
    token_file: PathBuf,
    /// The last token that the file held.
    token: Mutex<JoinToken>,
    public_key: PublicKey,
    /// As PEM. It is never written or sent.
    private_key: String,
    /// Verifies the coordinator, and shows no certificate.
    anonymous: Connector,
    /// By the address of the coordinator that signed it.
    certificates: Mutex<HashMap<String, Held>>,
}

struct Held {
    pem: String,
    /// The worker never reads the certificate's dates, since its own clock may be wrong.
    renew_at: Instant,
}

impl Joiner {
    /// Makes this process's key. It reads the token and the authorities now, so that a mistake shows at the start.
    pub fn new(credentials: &Path, token_file: &Path, label: &str) -> Result<Self, credentials::Error> {
        workers::check_worker_name(label)?;
        let (public_key, private_key) = PublicKey::generate()?;
        let dir = credentials.to_owned();
        let anonymous = move || workers::anonymous_config(&dir);
        info!(name = name_of(label, public_key.der_bytes()), "joining with a token");
        Ok(Joiner {
            credentials: credentials.into(),
            token_file: token_file.into(),
            token: Mutex::new(JoinToken::read(token_file)?),
            public_key,
            private_key,
            anonymous: Connector::offering(Some(ALPN_JOIN), anonymous)?,
            certificates: Mutex::default(),
        })
    }

    /// As [`dial`], but first gets a certificate from that coordinator if it holds none that works there. The hello has
    /// the worker's label, to which the coordinator adds the fingerprint of its key.
    pub async fn dial(&self, address: &str, hello: &Hello, frame_bytes_max: usize) -> Result<Link, Error> {
        let held = self.certificates.lock().remove(address).filter(|held| Instant::now() < held.renew_at);
        // This fails if the coordinator has restarted, or its clock has jumped.
        if let Some(held) = held
            && let Ok(link) = self.dial_with(held, address, hello, frame_bytes_max).await
        {
            return Ok(link);
        }
        let held = self.join(address, &hello.name).await?;
        self.dial_with(held, address, hello, frame_bytes_max).await
    }

    /// Keeps the certificate only if it works.
    async fn dial_with(&self, held: Held, address: &str, hello: &Hello, frame_bytes_max: usize) -> Result<Link, Error> {
        let identity = workers::identity_with(&self.credentials, &held.pem, &self.private_key)?;
        let connector = Connector::offering(Some(ALPN_JOINED), move || Ok(identity.client_config()?))?;
        let link = dial(&connector, address, hello, frame_bytes_max).await?;
        self.certificates.lock().insert(address.into(), held);
        Ok(link)
    }

    async fn join(&self, address: &str, label: &str) -> Result<Held, Error> {
        let mut link = Link::new(self.anonymous.connect(address).await?, GREETING_BYTES_MAX)?;
        let request =
            JoinRequest { token: self.newest_token(), label: label.into(), public_key: self.public_key.clone() };
        link.sender.send(&request).await?;
        let answer: JoinAnswer = in_time(HANDSHAKE_TIME_MAX, link.receiver.receive()).await?;
        let pem = answer.map_err(|refusal| Error::Refused(refusal.to_string()))?;
        info!(coordinator = address, by = request.token.id(), "got a certificate");
        Ok(Held { pem, renew_at: Instant::now() + JOINED_LIFETIME / 2 })
    }

    /// Reads the token's file again, so that a token is replaced with no restart. A pipe can be read only once.
    fn newest_token(&self) -> JoinToken {
        if tutti_files::is_file(&self.token_file).is_ok_and(|is_file| is_file) {
            match JoinToken::read(&self.token_file) {
                Ok(token) => *self.token.lock() = token,
                Err(error) => warn!("keeping the join token as it was: {error}"),
            }
        }
        self.token.lock().clone()
    }
}
