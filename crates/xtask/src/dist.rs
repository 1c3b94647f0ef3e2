//! Builds the program for this machine's processor, its archive, and the Debian packages.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

pub const VERSION: &str = env!("CARGO_PKG_VERSION");
pub const OUT: &str = "target/dist";

/// What the archive holds besides the program.
const ARCHIVED: [&str; 8] =
    ["ARCHITECTURE.md", "CHANGELOG.md", "LICENSE", "README.md", "SECURITY.md", "contracts", "deploy", "docs"];

/// The package's files that come from the repository, and where each goes.
const PACKAGED: [(&str, &str); 10] = [
    ("deploy/debian/control", "DEBIAN/control"),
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

const PACKAGED_WITH_SETTLER: [(&str, &str); 6] = [
    ("deploy/debian/settler/control", "DEBIAN/control"),
    ("deploy/debian/settler/postinst", "DEBIAN/postinst"),
    ("deploy/debian/settler/prerm", "DEBIAN/prerm"),
    ("deploy/systemd/tutti-settler.service", "lib/systemd/system/tutti-settler.service"),
    ("deploy/settler.env", "usr/share/doc/tutti-settler/examples/settler.env"),
    ("LICENSE", "usr/share/doc/tutti-settler/copyright"),
];

const COMPLETIONS: [(&str, &str); 3] = [
    ("bash", "usr/share/bash-completion/completions/tutti"),
    ("fish", "usr/share/fish/vendor_completions.d/tutti.fish"),
    ("zsh", "usr/share/zsh/vendor-completions/_tutti"),
];

/// Builds `tutti`, and returns its path.
pub fn program(sh: &Shell) -> Result<PathBuf> {
    cmd!(sh, "cargo build --release --locked --package tutti --bin tutti").run()?;
    Ok(target_dir(sh).join("release/tutti"))
}

pub fn target_dir(sh: &Shell) -> PathBuf {
    sh.current_dir().join(sh.var_os("CARGO_TARGET_DIR").unwrap_or_else(|| "target".into()))
}

/// Writes the archive into `out`, and returns its name.
pub fn archive(sh: &Shell, program: &Path, out: &Path) -> Result<String> {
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

/// Writes the package of `tutti` into `out`, and returns its name.
pub fn debian_package(sh: &Shell, program: &Path, version: &str, out: &Path) -> Result<String> {
    let root = sh.create_temp_dir()?;
    for (shell, to) in COMPLETIONS {
        sh.write_file(root.path().join(to), cmd!(sh, "{program} completions {shell}").output()?.stdout)?;
    }
    pack(sh, root.path(), ("tutti", program), &PACKAGED, version, out)
}

/// The same for the settler.
pub fn settler_package(sh: &Shell, program: &Path, out: &Path) -> Result<String> {
    pack(sh, sh.create_temp_dir()?.path(), ("tutti-settler", program), &PACKAGED_WITH_SETTLER, VERSION, out)
}

/// Adds a program and its files to the folder `root`, and packs that.
fn pack(
    sh: &Shell,
    root: &Path,
    (name, program): (&str, &Path),
    files: &[(&str, &str)],
    version: &str,
    out: &Path,
) -> Result<String> {
    cmd!(sh, "install -D {program} {root}/usr/bin/{name}").run()?;
    for (from, to) in files {
        cmd!(sh, "install -D --mode=644 {from} {root}/{to}").quiet().run()?;
    }

    let architecture = cmd!(sh, "dpkg --print-architecture").read()?;
    let libc = cmd!(sh, "getconf GNU_LIBC_VERSION").read()?;
    let libc = libc.strip_prefix("glibc ").context("a Debian package must be built against glibc")?;
    let control = sh.read_file(root.join("DEBIAN/control"))?;
    let control = control.replace("@VERSION@", version).replace("@ARCHITECTURE@", &architecture);
    sh.write_file(root.join("DEBIAN/control"), control.replace("@LIBC@", libc))?;

    cmd!(sh, "chmod +x {root}/DEBIAN/postinst {root}/DEBIAN/prerm").run()?;
    cmd!(sh, "chmod -R u=rwX,go=rX {root}").run()?;
    let file = format!("{name}_{version}_{architecture}.deb");
    cmd!(sh, "dpkg-deb --build --root-owner-group -Zgzip {root} {out}/{file}").run()?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_two_packages_have_their_programs_and_units_and_share_no_file() {
        let sh = Shell::new().unwrap();
        sh.change_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
        let (out, program) = (sh.create_temp_dir().unwrap(), Path::new("/bin/true"));
        let out = out.path();
        let packages = [debian_package(&sh, program, VERSION, out), settler_package(&sh, program, out)];
        let [tutti, settler] = packages.map(|file| {
            let file = file.unwrap();
            let name = cmd!(sh, "dpkg-deb --field {out}/{file} Package").read().unwrap();
            assert!(file.starts_with(&format!("{name}_{VERSION}_")), "{file}");
            let list = cmd!(sh, "dpkg-deb --contents {out}/{file}").read().unwrap();
            Vec::from_iter(
                list.lines()
                    .filter(|line| line.starts_with('-'))
                    .map(|line| line.split_once(" .").unwrap().1.to_owned()),
            )
        });
        let has = |files: &[String], wanted: [&str; 2]| wanted.iter().all(|&file| files.contains(&file.into()));
        assert!(has(&tutti, ["/usr/bin/tutti", "/lib/systemd/system/tutti-worker.service"]), "{tutti:?}");
        assert!(has(&settler, ["/usr/bin/tutti-settler", "/lib/systemd/system/tutti-settler.service"]), "{settler:?}");
        assert!(settler.iter().all(|file| !tutti.contains(file)));
    }
}
