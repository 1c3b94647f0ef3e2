//! The authority by which one coordinator certifies the workers that show it a join token.
//!
//! A coordinator makes this authority when it starts, and keeps it only in memory. No other node trusts it, and that
//! coordinator trusts it only for joined workers. So its key can sign for no coordinator, needs no rotation, and each
//! certificate's date is checked by the clock that wrote it. journal/joining.md has the other designs.

use std::time::Duration;

use rcgen::{CertifiedIssuer, DnType, KeyPair, PublicKeyData, SignatureAlgorithm};
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;

use super::authority::{authority_params, new_key, worker_params};
use super::error::Error;

/// How long a joined worker's certificate opens new links. A link that is open outlasts its certificate.
pub(crate) const JOINED_LIFETIME: Duration = Duration::from_secs(3600);

pub(crate) struct JoinAuthority(CertifiedIssuer<'static, KeyPair>);

impl JoinAuthority {
    pub fn generate() -> Result<Self, Error> {
        Ok(JoinAuthority(CertifiedIssuer::self_signed(authority_params("Tutti joined"), new_key()?)?))
    }

    /// The authority's own certificate, as PEM.
    pub fn pem(&self) -> String {
        self.0.pem()
    }

    /// A certificate, as PEM, with a worker's label. Its `unit` is the id of the token by which it joined.
    pub fn certify(&self, label: &str, unit: &str, key: &PublicKey, now: OffsetDateTime) -> Result<String, Error> {
        let mut params = worker_params(label);
        params.distinguished_name.push(DnType::OrganizationalUnitName, unit);
        params.not_after = now + JOINED_LIFETIME;
        Ok(params.signed_by(key, &self.0)?.pem())
    }
}

/// The public half of a joining worker's key. Nothing but this and the label is the worker's to choose, as it would be in
/// a signing request. TLS has the worker prove that it holds the private half.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PublicKey(Vec<u8>);

impl PublicKey {
    /// A new key: its public half, and its private half as PEM.
    pub fn generate() -> Result<(Self, String), Error> {
        let key = new_key()?;
        Ok((PublicKey(key.der_bytes().to_vec()), key.serialize_pem()))
    }
}

impl PublicKeyData for PublicKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &rcgen::PKCS_ECDSA_P256_SHA256
    }
}
