//! The secret with which a coordinator signs the marks that its workers keep.
//!
//! A mark must outlast a rotation. So the secret comes from the coordinator's first key, and each later `key.pem` has it
//! in a line at its end, which readers of keys skip. It thus reaches every machine that the key does, in the same step.

use std::path::Path;

use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;

use super::error::Error;
use super::files::{self, read_text, write_private};

const FILE: &str = "coordinator/key.pem";
const LABEL: &str = "Secret for marks: ";

/// The secret in the credentials in `dir`.
pub fn read(dir: &Path) -> Result<[u8; 32], Error> {
    files::read(&dir.join(FILE), |text| match text.split_once(LABEL) {
        Some((_, secret)) => hex::FromHex::from_hex(secret.trim()).map_err(|_| "its secret for marks is damaged"),
        None => match PrivateKeyDer::from_pem_slice(text.as_bytes()) {
            Ok(key) => Ok(blake3::derive_key("tutti/v1/high-water-mark", key.secret_der())),
            Err(_) => Err("it holds no key"),
        },
    })
}

/// Makes a new secret, so that no mark that was signed before counts.
pub fn replace(dir: &Path) -> Result<(), Error> {
    let path = dir.join(FILE);
    write_private(&path, &attach(&read_text(&path)?, rand::random()))
}

/// The text of a `key.pem` that has this secret.
pub(super) fn attach(key: &str, secret: [u8; 32]) -> String {
    let key = key.split_once(LABEL).map_or(key, |(key, _)| key);
    format!("{}\n{LABEL}{}\n", key.trim_end(), hex::encode(secret))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::credentials::{coordinator, create, rotation};

    #[test]
    fn the_secret_outlasts_rotations_until_it_is_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let dir = folder.path();
        create(dir).unwrap();
        for _ in 0..2 {
            let secret = read(dir).unwrap();
            rotation::begin(dir, 1).and_then(|()| rotation::switch(dir)).and_then(|()| rotation::finish(dir)).unwrap();
            assert_eq!(read(dir).unwrap(), secret);
            replace(dir).unwrap();
            assert_ne!(read(dir).unwrap(), secret);
            coordinator(dir).unwrap().server_config().unwrap();
        }
    }
}
