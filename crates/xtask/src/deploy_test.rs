//! Builds what the tests in tests/deploy need, and runs them.

use std::ffi::OsStr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

use crate::tools::{self, Tool};
use crate::{debian, dist, image};

/// `args` may name a program that is built already. The rest go to chart.py.
pub fn chart(sh: &Shell, args: &[String]) -> Result<()> {
    let mut args = args.to_vec();
    let program = take_path(&mut args, "--tutti")?;
    tools::install(sh, &[Tool::Network, Tool::Helm, Tool::Kubernetes])?;
    cmd!(sh, ".venv/bin/python3 -B tests/deploy/manifests.py").run()?;

    let program = program.map_or_else(|| dist::program(sh), Ok)?;
    let image = sh.create_dir(dist::target_dir(sh).join("deploy-test"))?.join("image.tar");
    image::pack(sh, &program, &image)?;
    run_as_root(sh, "tests/deploy/chart.py", [program, image].into_iter().chain(args.into_iter().map(PathBuf::from)))
}

/// The playbooks also move their hosts to a later package, which holds the same program.
pub fn playbook(sh: &Shell) -> Result<()> {
    tools::install(sh, &[Tool::Network, Tool::Ansible])?;
    let (program, scratch) = (dist::program(sh)?, sh.create_temp_dir()?);
    let next = dist::debian_package(sh, &program, &format!("{}+next", dist::VERSION), scratch.path())?;
    run_as_root(sh, "tests/deploy/playbook.py", [program, dist::build(sh)?, scratch.path().join(next)])
}

/// Removes `flag` and its value from `args`.
fn take_path(args: &mut Vec<String>, flag: &str) -> Result<Option<PathBuf>> {
    let Some(place) = args.iter().position(|arg| arg == flag) else { return Ok(None) };
    args.remove(place);
    ensure!(place < args.len(), "{flag} needs a program's path");
    Ok(Some(std::path::absolute(args.remove(place))?))
}

/// A test needs root to make its hosts.
fn run_as_root(sh: &Shell, script: &str, args: impl IntoIterator<Item: AsRef<OsStr>>) -> Result<()> {
    let (as_root, path) = (debian::as_root(sh)?, sh.var("PATH")?);
    Ok(cmd!(sh, "{as_root} PATH={path} .venv/bin/python3 -B {script} {args...}").run()?)
}
