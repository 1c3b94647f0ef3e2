//! Builds a release for this machine's processor: an archive, a Debian package, and their checksums.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

pub const VERSION: &str = env!("CARGO_PKG_VERSION");
pub const OUT: &str = "target/dist";

/// What the archive holds besides the program.
const ARCHIVED: [&str; 8] =
    ["ARCHITECTURE.md", "CHANGELOG.md", "LICENSE", "README.md", "SECURITY.md", "contracts", "deploy", "docs"];

/// The package's files that come from the repository, and where each goes.
const PACKAGED: [(&str, &str); 9] = [
    ("deploy/debian/postinst", "DEBIAN/postinst"),
    ("deploy/debian/prerm", "DEBIAN/prerm"),
    ("deploy/systemd/tutti-backup.service", "lib/systemd/system/tutti-backup.service"),
    ("deploy/systemd/tutti-coordinator.service", "lib/systemd/system/tutti-coordinator.service"),
    ("deploy/systemd/tutti-ledger.service", "lib/systemd/system/tutti-ledger.service"),
    ("deploy/systemd/tutti-worker.service", "lib/systemd/system/tutti-worker.service"),
    ("deploy/tutti.toml", "usr/share/doc/tutti/examples/tutti.toml"),
    ("CHANGELOG.md", "usr/share/doc/tutti/CHANGELOG.md"),
    ("LICENSE", "usr/share/doc/tutti/copyright"),
];

const COMPLETIONS: [(&str, &str); 3] = [
    ("bash", "usr/share/bash-completion/completions/tutti"),
    ("fish", "usr/share/fish/vendor_completions.d/tutti.fish"),
    ("zsh", "usr/share/zsh/vendor-completions/_tutti"),
];

/// Writes the release to [`OUT`], and returns the Debian package's path.
pub fn build(sh: &Shell) -> Result<PathBuf> {
    let program = program(sh)?;
    let out = sh.create_dir(OUT)?;
    let archive = archive(sh, &program, &out)?;
    let package = debian_package(sh, &program, VERSION, &out)?;

    let _inside = sh.push_dir(&out);
    let sums = cmd!(sh, "sha256sum {archive} {package}").read()?;
    sh.write_file("SHA256SUMS", format!("{sums}\n"))?;
    println!("{OUT} has {archive}, {package} and SHA256SUMS.");
    Ok(out.join(package))
}

/// Builds `tutti`, and returns its path.
pub fn program(sh: &Shell) -> Result<PathBuf> {
    cmd!(sh, "cargo build --release --locked --package tutti --bin tutti").run()?;
    Ok(target_dir(sh).join("release/tutti"))
}

pub fn target_dir(sh: &Shell) -> PathBuf {
    sh.current_dir().join(sh.var_os("CARGO_TARGET_DIR").unwrap_or_else(|| "target".into()))
}

fn archive(sh: &Shell, program: &Path, out: &Path) -> Result<String> {
    let name = format!("tutti-{VERSION}-{}-linux", std::env::consts::ARCH);
    let scratch = sh.create_temp_dir()?;
    let scratch = scratch.path();
    let files = sh.create_dir(scratch.join(&name))?;
    sh.copy_file(program, &files)?;
    // Only what git tracks: an operator's inventory or credentials may be lying in deploy/.
    let tracked = cmd!(sh, "git ls-files {ARCHIVED...}").read()?;
    let tracked = tracked.lines();
    cmd!(sh, "cp --parents {tracked...} {files}").quiet().run()?;
    cmd!(sh, "chmod -R u=rwX,go=rX {files}").run()?;
    cmd!(sh, "tar --create --gzip --sort=name --owner=0 --group=0 -f {out}/{name}.tar.gz -C {scratch} {name}").run()?;
    Ok(format!("{name}.tar.gz"))
}

/// Writes a package into `out`, and returns its name.
pub fn debian_package(sh: &Shell, program: &Path, version: &str, out: &Path) -> Result<String> {
    let scratch = sh.create_temp_dir()?;
    let root = scratch.path();
    cmd!(sh, "install -D {program} {root}/usr/bin/tutti").run()?;
    for (from, to) in PACKAGED {
        cmd!(sh, "install -D --mode=644 {from} {root}/{to}").quiet().run()?;
    }
    for (shell, to) in COMPLETIONS {
        sh.write_file(root.join(to), cmd!(sh, "{program} completions {shell}").output()?.stdout)?;
    }

    let architecture = cmd!(sh, "dpkg --print-architecture").read()?;
    let libc = cmd!(sh, "getconf GNU_LIBC_VERSION").read()?;
    let libc = libc.strip_prefix("glibc ").context("a Debian package must be built against glibc")?;
    let control = sh.read_file("deploy/debian/control")?;
    let control = control.replace("@VERSION@", version).replace("@ARCHITECTURE@", &architecture);
    sh.write_file(root.join("DEBIAN/control"), control.replace("@LIBC@", libc))?;

    cmd!(sh, "chmod +x {root}/DEBIAN/postinst {root}/DEBIAN/prerm").run()?;
    cmd!(sh, "chmod -R u=rwX,go=rX {root}").run()?;
    let name = format!("tutti_{version}_{architecture}.deb");
    cmd!(sh, "dpkg-deb --build --root-owner-group -Zgzip {root} {out}/{name}").run()?;
    Ok(name)
}
