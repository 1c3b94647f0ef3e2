//! A worker's side of joining with a token: it gets a certificate from each coordinator, and dials with that.
//!
//! A certificate is renewed only when a new link needs one. So renewing breaks no link, and sends nothing at a fixed rate.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tracing::{info, warn};
use tutti_protocol::Hello;

use crate::Error;
use crate::claims::Claim;
use crate::credentials::{self, JOINED_LIFETIME, JoinToken, PublicKey, workers};
use crate::join::{
    ALPN_JOIN, ALPN_JOIN_WITH_CLAIMS, ALPN_JOINED, GREETING_BYTES_MAX, JoinAnswer, JoinRequest, Refusal, has_claims,
};
use crate::link::{Connector, HANDSHAKE_TIME_MAX, Link, dial, in_time};

/// A coordinator that has restarted knows no names. So a worker that has found its name in use gives the name's holder
/// this long to dial first. The holder dials several times in each second.
const HEAD_START: Duration = Duration::from_secs(2);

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
    /// By the address of the coordinator that made it.
    claims: Mutex<HashMap<String, Claim>>,
    has_found_name_in_use: AtomicBool,
}

struct Held {
    pem: String,
    /// The worker never reads the certificate's dates, since its own clock may be wrong.
    renew_at: Instant,
}

impl Joiner {
    /// Makes this process's key. It reads the token and the authorities now, so that a mistake shows at the start.
    pub fn new(credentials: &Path, token_file: &Path, name: &str) -> Result<Self, credentials::Error> {
        workers::check_worker_name(name)?;
        let (public_key, private_key) = PublicKey::generate()?;
        let dir = credentials.to_owned();
        let anonymous = move || {
            let mut config = workers::anonymous_config(&dir)?;
            config.alpn_protocols.push(ALPN_JOIN_WITH_CLAIMS.into());
            Ok(config)
        };
        Ok(Joiner {
            credentials: credentials.into(),
            token_file: token_file.into(),
            token: Mutex::new(JoinToken::read(token_file)?),
            public_key,
            private_key,
            anonymous: Connector::offering(Some(ALPN_JOIN), anonymous)?,
            claims: Mutex::default(),
            certificates: Mutex::default(),
            has_found_name_in_use: AtomicBool::new(false),
        })
    }

    /// As [`dial`], but first gets a certificate from that coordinator if it holds none that works there.
    pub async fn dial(&self, address: &str, hello: &Hello, frame_bytes_max: usize) -> Result<Link, Error> {
        let held = self.certificates.lock().remove(address).filter(|held| Instant::now() < held.renew_at);
        // This fails if the coordinator has restarted, or its clock has jumped.
        if let Some(held) = held
            && let Ok(link) = self.dial_with(held, address, hello, frame_bytes_max).await
        {
            return Ok(link);
        }
        let held = self.join(address, &hello.name).await?;
        if self.has_found_name_in_use.load(Relaxed) {
            tokio::time::sleep(HEAD_START).await;
        }
        let link = self.dial_with(held, address, hello, frame_bytes_max).await?;
        self.has_found_name_in_use.store(false, Relaxed);
        Ok(link)
    }

    /// Keeps the certificate only if it works.
    async fn dial_with(&self, held: Held, address: &str, hello: &Hello, frame_bytes_max: usize) -> Result<Link, Error> {
        let identity = workers::identity_with(&self.credentials, &held.pem, &self.private_key)?;
        let connector = Connector::offering(Some(ALPN_JOINED), move || Ok(identity.client_config()?))?;
        let link = dial(&connector, address, hello, frame_bytes_max).await?;
        self.certificates.lock().insert(address.into(), held);
        Ok(link)
    }

    async fn join(&self, address: &str, name: &str) -> Result<Held, Error> {
        let stream = self.anonymous.connect(address).await?;
        let (has_claims, mut link) = (has_claims(&stream), Link::new(stream, GREETING_BYTES_MAX)?);
        let request =
            JoinRequest { token: self.newest_token(), name: name.into(), public_key: self.public_key.clone() };
        link.sender.queue(&request)?;
        if has_claims {
            link.sender.queue(&self.claims.lock().get(address))?;
        }
        link.sender.flush().await?;
        let answer: JoinAnswer = in_time(HANDSHAKE_TIME_MAX, link.receiver.receive()).await?;
        self.has_found_name_in_use.fetch_or(matches!(answer, Err(Refusal::NameInUse(_))), Relaxed);
        let pem = answer.map_err(|refusal| Error::Refused(refusal.to_string()))?;
        if has_claims {
            let claim = in_time(HANDSHAKE_TIME_MAX, link.receiver.receive()).await?;
            self.claims.lock().insert(address.into(), claim);
        }
        info!(coordinator = address, by = request.token.id(), "got a certificate");
        Ok(Held { pem, renew_at: Instant::now() + JOINED_LIFETIME / 2 })
    }

    /// Reads the token's file again, so that a token is replaced with no restart. A pipe can be read only once.
    fn newest_token(&self) -> JoinToken {
        if self.token_file.is_file() {
            match JoinToken::read(&self.token_file) {
                Ok(token) => *self.token.lock() = token,
                Err(error) => warn!("keeping the join token as it was: {error}"),
            }
        }
        self.token.lock().clone()
    }
}
