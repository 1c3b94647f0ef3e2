//! Builds the container image: `tutti`, and only those files of Debian's that it needs.

use std::path::{Path, PathBuf};

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::debian::{self, Release};
use crate::dist::{self, OUT, VERSION};
use crate::tools::{self, Tool};

/// A Debian package, its release, and the files that are taken from it.
pub type Part = (Release, &'static str, &'static [&'static str]);

/// Each Debian package of this machine's release, and the files taken from it.
const PACKAGES: [(&str, &[&str]); 6] = [
    ("libc6", &["*/ld-linux*", "*/libc.so.6", "*/libm.so.6"]),
    ("libgcc-s1", &["*/libgcc_s.so.1"]),
    ("gcc-12-base", &[]),                      // For libgcc's licence.
    ("dash", &["*/bin/dash", "*/bin/sh"]),     // For the chart's probes and hooks.
    ("coreutils", &["*/bin/cat", "*/bin/rm"]), // To copy an earlier ledger's backup into a pod.
    ("ca-certificates", &[]),
];

/// Writes the image to [`OUT`] as an OCI archive, and returns its path.
pub fn build(sh: &Shell) -> Result<PathBuf> {
    let out = sh.create_dir(OUT)?.join(format!("tutti-{VERSION}-{}-image.tar", std::env::consts::ARCH));
    pack(sh, &dist::program(sh)?, &[], &out)?;
    println!("The image is {}.", out.display());
    Ok(out)
}

/// Writes an image of `program` to `out`, with the `extra` parts too.
pub fn pack(sh: &Shell, program: &Path, extra: &[Part], out: &Path) -> Result<()> {
    tools::install(sh, &[Tool::Buildah])?;
    let scratch = sh.create_temp_dir()?;
    let root = sh.create_dir(scratch.path().join("root"))?;
    cmd!(sh, "install -D {program} {root}/usr/bin/tutti").run()?;
    cmd!(sh, "install -D --mode=644 LICENSE {root}/usr/share/doc/tutti/copyright").run()?;
    debian::update_package_lists(sh)?;
    let usual = PACKAGES.map(|(package, patterns)| (Release::ThisMachine, package, patterns));
    for &(release, package, patterns) in usual.iter().chain(extra) {
        take(sh, release, package, patterns, &scratch.path().join(package), &root)?;
    }
    // From the package, and not this machine's own list, which may trust more.
    let authorities = sh.read_dir(scratch.path().join("ca-certificates/files/usr/share/ca-certificates/mozilla"))?;
    let bundle = authorities.iter().map(|file| sh.read_file(file)).collect::<Result<Vec<_>, _>>()?;
    sh.write_file(root.join("etc/ssl/certs/ca-certificates.crt"), bundle.join("\n"))?;
    sh.write_file(root.join("etc/passwd"), "tutti:x:65532:65532::/nonexistent:/nonexistent\n")?;
    sh.write_file(root.join("etc/group"), "tutti:x:65532:\n")?;
    cmd!(sh, "chmod -R u=rwX,go=rX {root}").run()?;

    let store = scratch.path().display();
    let store = &[format!("--root={store}/store"), format!("--runroot={store}/run"), "--storage-driver=vfs".into()];
    cmd!(sh, "buildah {store...} build --quiet --file deploy/image/Containerfile --tag tutti {root}").run()?;
    cmd!(sh, "buildah {store...} push --quiet tutti oci-archive:{out}:tutti:{VERSION}").run()?;
    cmd!(sh, "buildah {store...} rmi tutti").ignore_stdout().run()?;
    Ok(())
}

/// Copies the files that match `patterns` into `root`, with the package's licence and the record that scanners look for.
fn take(sh: &Shell, release: Release, package: &str, patterns: &[&str], scratch: &Path, root: &Path) -> Result<()> {
    let archive = debian::unpack(sh, release, package, scratch)?;
    let record = cmd!(sh, "dpkg-deb --field {archive}").read()?;
    sh.write_file(root.join("var/lib/dpkg/status.d").join(package), format!("{record}\n"))?;

    let _in_files = sh.push_dir(scratch.join("files"));
    let licence = format!("./usr/share/doc/{package}/copyright");
    for pattern in patterns.iter().copied().chain([licence.as_str()]) {
        let found = cmd!(sh, "find . -path {pattern}").read()?;
        for file in found.lines() {
            cmd!(sh, "cp --archive --parents {file} {root}").quiet().run()?;
        }
    }
    Ok(())
}
