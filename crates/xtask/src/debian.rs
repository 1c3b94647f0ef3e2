//! Fetches Debian's packages without installing them, also from another release than this machine's.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

pub const OUTSIDE_DEBIAN: &str = "could not install the tools; outside Debian, install them by hand";

const KEYRING: &str = "/usr/share/keyrings/debian-archive-keyring.gpg";

/// Where a package comes from.
#[derive(Clone, Copy)]
pub enum Release {
    ThisMachine,
    /// A release's code name. Its packages come from the mirror that this machine uses.
    Named(&'static str),
}

/// Debian 13, for the etcd 3.5 of a test's Kubernetes. That program also runs on Debian 12.
pub const WITH_ETCD: Release = Release::Named("trixie");
/// Debian 13, for containerd 1.7. That program also runs on Debian 12.
pub const WITH_CONTAINERD: Release = Release::Named("trixie");

/// The program that runs a command as root.
pub fn as_root(sh: &Shell) -> Result<&'static str> {
    Ok(if cmd!(sh, "id -u").read()? == "0" { "env" } else { "sudo" })
}

pub fn update_package_lists(sh: &Shell) -> Result<()> {
    let as_root = as_root(sh)?;
    cmd!(sh, "{as_root} apt-get update --quiet").run().context(OUTSIDE_DEBIAN)
}

/// Unpacks `package` into `scratch`/files, and returns its archive. Call [`update_package_lists`] first.
pub fn unpack(sh: &Shell, release: Release, package: &str, scratch: &Path) -> Result<PathBuf> {
    let options = &match release {
        Release::ThisMachine => Vec::new(),
        Release::Named(name) => lists_of(sh, name, &scratch.join("apt"))?,
    };
    let _inside = sh.push_dir(sh.create_dir(scratch.join("archive"))?);
    cmd!(sh, "apt-get {options...} download -qq {package}").run().context(OUTSIDE_DEBIAN)?;
    let archive = sh.read_dir(".")?.pop().context("apt-get downloaded nothing")?;
    cmd!(sh, "dpkg-deb --extract {archive} {scratch}/files").quiet().run()?;
    Ok(archive)
}

/// Fetches a release's signed lists into `dir`, apart from the machine's own. Returns the options with which apt reads them.
fn lists_of(sh: &Shell, release: &str, dir: &Path) -> Result<Vec<String>> {
    let mirrors = cmd!(sh, "apt-get indextargets --format '$(REPO_URI)' 'Label: Debian'").read()?;
    let mirror = mirrors.lines().next().context(OUTSIDE_DEBIAN)?;
    sh.write_file(dir.join("sources.list"), format!("deb [signed-by={KEYRING}] {mirror} {release} main\n"))?;
    sh.create_dir(dir.join("lists/partial"))?;
    let dir = dir.display();
    let options = vec![
        format!("-oDir::Etc::SourceList={dir}/sources.list"),
        "-oDir::Etc::SourceParts=-".to_owned(),
        format!("-oDir::State::Lists={dir}/lists"),
        format!("-oDir::Cache={dir}"),
    ];
    let arguments = &options;
    cmd!(sh, "apt-get {arguments...} update -qq --error-on=any").run().context(OUTSIDE_DEBIAN)?;
    Ok(options)
}
