//! What every authority of a cluster has in common: the nodes', the API's and the ledger's.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, KeyUsagePurpose};

/// The certificate of an authority, which may sign for nodes but not for other authorities.
pub fn authority(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// The certificate of a node that goes by `names`.
pub fn node(names: Vec<String>, purposes: Vec<ExtendedKeyUsagePurpose>) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, "Tutti");
    params.extended_key_usages = purposes;
    Ok(params)
}

/// Writes a file that only its owner can read, and makes its folder if need be. Whoever reads the file meanwhile, or
/// after a crash, finds the old text or the new.
pub fn write_private(path: &Path, text: &str) -> io::Result<()> {
    let folder = path.parent().expect("the file is in a folder");
    fs::create_dir_all(folder)?;
    let partial = path.with_added_extension("partial");
    let mut file = fs::OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&partial)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(partial, path)?;
    fs::File::open(folder)?.sync_all()
}
