//! Installs what the tests run: Debian's packages, the frozen verifier's Python packages, and npm packages.
//!
//! Each step is skipped if it is already done.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

/// A command that works if a tool is there, and the Debian package that brings it.
const SYSTEM_TOOLS: [(&[&str], &str); 6] = [
    (&["python3", "-c", "import venv, ensurepip"], "python3-venv"),
    (&["node", "--version"], "nodejs"),
    (&["npm", "--version"], "npm"),
    (&["chromium", "--version"], "chromium"),
    (&["nft", "--version"], "nftables"),
    (&["ip", "-V"], "iproute2"),
];

/// The same for running the kernels' tests on other processors.
const EMULATOR_TOOLS: [(&[&str], &str); 3] = [
    (&["qemu-aarch64", "--version"], "qemu-user"),
    (&["aarch64-linux-gnu-gcc", "--version"], "gcc-aarch64-linux-gnu"),
    (&["test", "-e", "/usr/aarch64-linux-gnu/lib/libc.so"], "libc6-dev-arm64-cross"),
];

const OUTSIDE_DEBIAN: &str = "could not install the tests' tools; outside Debian, install them by hand";

/// Programs whose packages would start a system service. We take the one program out, and install nothing.
const UNPACKED_TOOLS: [(&str, &str); 2] = [("etcd", "etcd-server"), ("promtool", "prometheus")];

/// What docs/protocol/verify.py imports, then an S3 server and what it serves HTTP with.
const PYTHON_PACKAGES: [&str; 5] = ["py_ecc==8.0.0", "pycryptodome", "moto[s3]==5.2.5", "flask", "flask-cors"];

/// Installs what is missing, and puts it on the shell's `PATH`.
pub fn install(sh: &Shell) -> Result<()> {
    let own_dirs = [".venv/bin", "bin"].map(|dir| sh.current_dir().join(dir));
    let path = sh.var_os("PATH").unwrap_or_default();
    sh.set_var("PATH", std::env::join_paths(own_dirs.into_iter().chain(std::env::split_paths(&path)))?);

    debian_packages(sh, &SYSTEM_TOOLS, &UNPACKED_TOOLS).context(OUTSIDE_DEBIAN)?;
    python_packages(sh)?;
    npm_projects(sh, &sh.current_dir())?.iter().try_for_each(|project| npm_packages(sh, project))
}

/// Installs qemu, and what Rust needs to build for aarch64.
pub fn install_emulator(sh: &Shell) -> Result<()> {
    debian_packages(sh, &EMULATOR_TOOLS, &[]).context(OUTSIDE_DEBIAN)?;
    Ok(cmd!(sh, "rustup target add aarch64-unknown-linux-gnu").run()?)
}

fn debian_packages(sh: &Shell, installed: &[(&[&str], &str)], unpacked: &[(&str, &str)]) -> Result<()> {
    let missing: Vec<_> = installed.iter().filter(|(probe, _)| !works(sh, probe)).map(|tool| tool.1).collect();
    let packed: Vec<_> = unpacked.iter().filter(|(program, _)| !works(sh, &[program, "--version"])).collect();
    if missing.is_empty() && packed.is_empty() {
        return Ok(());
    }
    let as_root = if cmd!(sh, "id -u").read()? == "0" { "env" } else { "sudo" };
    cmd!(sh, "{as_root} apt-get update --quiet").run()?;
    if !missing.is_empty() {
        let options = ["--quiet", "--yes", "--no-install-recommends"];
        cmd!(sh, "{as_root} DEBIAN_FRONTEND=noninteractive apt-get install {options...} {missing...}").run()?;
    }
    packed.into_iter().try_for_each(|(program, package)| unpack(sh, program, package))
}

fn unpack(sh: &Shell, program: &str, package: &str) -> Result<()> {
    let (bin, scratch) = (sh.create_dir("bin")?, sh.create_temp_dir()?);
    let _inside = sh.push_dir(scratch.path());
    cmd!(sh, "apt-get download --quiet {package}").run()?;
    let archive = sh.read_dir(".")?;
    cmd!(sh, "dpkg-deb --extract {archive...} files").run()?;
    Ok(sh.copy_file(Path::new("files/usr/bin").join(program), bin)?)
}

fn python_packages(sh: &Shell) -> Result<()> {
    let python = sh.current_dir().join(".venv/bin/python3");
    if !works(sh, &[&python.to_string_lossy(), "-c", "import py_ecc, Crypto, moto.server"]) {
        cmd!(sh, "python3 -m venv .venv").run()?;
        cmd!(sh, "{python} -m pip install --quiet {PYTHON_PACKAGES...}").run()?;
    }
    Ok(())
}

/// The folders under `dir` that have an npm lock file.
fn npm_projects(sh: &Shell, dir: &Path) -> Result<Vec<PathBuf>> {
    let mut projects = Vec::new();
    for path in sh.read_dir(dir)? {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if name == "package-lock.json" {
            projects.push(dir.to_owned());
        } else if path.is_dir() && !name.starts_with('.') && name != "target" && name != "node_modules" {
            projects.extend(npm_projects(sh, &path)?);
        }
    }
    Ok(projects)
}

fn npm_packages(sh: &Shell, project: &Path) -> Result<()> {
    let _inside = sh.push_dir(project);
    let modified = |file| project.join(file).metadata().and_then(|file| file.modified()).ok();
    if modified("node_modules/.package-lock.json") < modified("package-lock.json") {
        cmd!(sh, "npm ci --no-audit --no-fund --ignore-scripts").run()?;
    }
    Ok(())
}

fn works(sh: &Shell, command: &[&str]) -> bool {
    sh.cmd(command[0]).args(&command[1..]).quiet().ignore_stdout().ignore_stderr().run().is_ok()
}
