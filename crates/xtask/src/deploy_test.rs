//! Builds what the tests in tests/deploy need, and runs them.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

use crate::tools::{self, Tool};
use crate::{debian, dist, image, next_release};

/// The commit to upgrade from. Its chart has workers with fixed names, three ledger members and no archive.
const EARLIER: &str = "0ae5b47";

/// `args` may name programs that are built already. The rest go to chart.py.
pub fn chart(sh: &Shell, args: &[String]) -> Result<()> {
    let mut args = args.to_vec();
    let (program, earlier_program) = (take_path(&mut args, "--tutti")?, take_path(&mut args, "--earlier-tutti")?);
    tools::install(sh, &[Tool::Network, Tool::Helm, Tool::Kubernetes, Tool::Etcd])?;
    let folder = sh.create_dir(dist::target_dir(sh).join("deploy-test"))?;
    let earlier_source = earlier_source(sh, &folder)?;
    let earlier_chart = earlier_source.join("deploy/helm/tutti");
    cmd!(sh, ".venv/bin/python3 -B tests/deploy/manifests.py {earlier_chart}").run()?;

    let program = program.map_or_else(|| dist::program(sh), Ok)?;
    let earlier_program = earlier_program.map_or_else(|| build_earlier(sh, &earlier_source), Ok)?;
    let [image, earlier_image] = ["image.tar", "earlier-image.tar"].map(|name| folder.join(name));
    image::pack(sh, &program, debian::WITH_ETCD, &image)?;
    image::pack(sh, &earlier_program, debian::WITH_OLD_ETCD, &earlier_image)?;
    let files = [program, image, earlier_program, earlier_image, earlier_chart];
    run_as_root(sh, "tests/deploy/chart.py", files.into_iter().chain(args.into_iter().map(PathBuf::from)))
}

pub fn playbook(sh: &Shell) -> Result<()> {
    tools::install(sh, &[Tool::Network, Tool::Ansible])?;
    let scratch = sh.create_temp_dir()?;
    let next_program = next_release::build(sh)?;
    let next = dist::debian_package(sh, &next_program, &next_release::version(), scratch.path())?;
    run_as_root(sh, "tests/deploy/playbook.py", [dist::program(sh)?, dist::build(sh)?, scratch.path().join(next)])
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
