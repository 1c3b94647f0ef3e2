//! Builds what the tests in tests/deploy need, and runs them.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

use crate::debian::Release;
use crate::tools::{self, Tool};
use crate::{debian, dist, image};

/// The commit to upgrade from: the last one whose ledger is on etcd.
const EARLIER: &str = "7d0ced82";
/// What its image has besides today's. Its guard starts etcd through setpriv.
const EARLIER_PARTS: [image::Part; 3] = [
    (debian::WITH_ETCD, "etcd-server", &["*/bin/etcd"]),
    (Release::ThisMachine, "util-linux", &["*/bin/setpriv"]),
    (Release::ThisMachine, "libcap-ng0", &["*/libcap-ng.so.*"]),
];

/// `args` may name programs that are built already. The rest go to chart.py.
pub fn chart(sh: &Shell, args: &[String]) -> Result<()> {
    let mut args = args.to_vec();
    let (program, earlier_program) = (take_path(&mut args, "--tutti")?, take_path(&mut args, "--earlier-tutti")?);
    tools::install(sh, &[Tool::Network, Tool::Helm, Tool::Kubernetes])?;
    let folder = sh.create_dir(dist::target_dir(sh).join("deploy-test"))?;
    let earlier_source = earlier_source(sh, &folder)?;
    let earlier_chart = earlier_source.join("deploy/helm/tutti");
    cmd!(sh, ".venv/bin/python3 -B tests/deploy/manifests.py {earlier_chart}").run()?;

    let program = program.map_or_else(|| dist::program(sh), Ok)?;
    let earlier_program = earlier_program.map_or_else(|| build_earlier(sh, &earlier_source), Ok)?;
    let [image, earlier_image] = ["image.tar", "earlier-image.tar"].map(|name| folder.join(name));
    image::pack(sh, &program, &[], &image)?;
    image::pack(sh, &earlier_program, &EARLIER_PARTS, &earlier_image)?;
    let files = [program, image, earlier_program, earlier_image, earlier_source];
    run_as_root(sh, "tests/deploy/chart.py", files.into_iter().chain(args.into_iter().map(PathBuf::from)))
}

/// The playbooks also move their hosts to a later package, which holds the same program.
pub fn playbook(sh: &Shell) -> Result<()> {
    tools::install(sh, &[Tool::Network, Tool::Ansible])?;
    let (program, scratch) = (dist::program(sh)?, sh.create_temp_dir()?);
    let package = dist::debian_package(sh, &program, dist::VERSION, scratch.path())?;
    let next = dist::debian_package(sh, &program, &format!("{}+next", dist::VERSION), scratch.path())?;
    let earlier_source = earlier_source(sh, &sh.create_dir(dist::target_dir(sh).join("deploy-test"))?)?;
    let earlier_program = build_earlier(sh, &earlier_source)?;
    let files = [program, scratch.path().join(package), scratch.path().join(next), earlier_program, earlier_source];
    run_as_root(sh, "tests/deploy/playbook.py", files)
}

/// Removes `flag` and its value from `args`.
fn take_path(args: &mut Vec<String>, flag: &str) -> Result<Option<PathBuf>> {
    let Some(place) = args.iter().position(|arg| arg == flag) else { return Ok(None) };
    args.remove(place);
    ensure!(place < args.len(), "{flag} needs a program's path");
    Ok(Some(std::path::absolute(args.remove(place))?))
}

fn earlier_source(sh: &Shell, folder: &Path) -> Result<PathBuf> {
    let (archive, source) = (folder.join("earlier.tar"), sh.create_dir(folder.join(EARLIER))?);
    let export = cmd!(sh, "git archive --output {archive} {EARLIER}");
    export.run().context("the test upgrades from an earlier commit, so it needs a clone with the whole history")?;
    cmd!(sh, "tar --extract --file {archive} --directory {source}").run()?;
    sh.remove_path(archive)?;
    Ok(source)
}

fn build_earlier(sh: &Shell, source: &Path) -> Result<PathBuf> {
    let _inside = sh.push_dir(source);
    let _own_target = sh.push_env("CARGO_TARGET_DIR", "target");
    dist::program(sh)
}

/// A test needs root to make its hosts.
fn run_as_root(sh: &Shell, script: &str, args: impl IntoIterator<Item: AsRef<OsStr>>) -> Result<()> {
    let (as_root, path) = (debian::as_root(sh)?, sh.var("PATH")?);
    Ok(cmd!(sh, "{as_root} PATH={path} .venv/bin/python3 -B {script} {args...}").run()?)
}
