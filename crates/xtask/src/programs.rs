//! Lists the test programs, builds them, and finds them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Mutex, OnceLock};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xshell::{Cmd, Shell, cmd};

use crate::pool::{Job, Turn};
use crate::processes;

/// The test programs of one build.
#[derive(Default)]
pub struct Programs {
    pub list: Vec<Program>,
    /// What comes before each name, to tell a second build of the same tests apart.
    prefix: &'static str,
    /// Cargo's flags for the targets to build, unless all are needed.
    wanted: OnceLock<BTreeSet<String>>,
    paths: Mutex<BTreeMap<String, PathBuf>>,
}

/// One crate's unit tests, or one of its integration tests.
#[derive(Clone)]
pub struct Program {
    /// Such as `kernels/msm`, by the crate's folder and cargo's name for the target.
    pub name: String,
    pub package: String,
    /// The build's products that it needs: itself, and then the programs that it may start.
    pub needs: Vec<String>,
    folder: PathBuf,
    /// How cargo selects it, if it is an integration test.
    flag: Option<String>,
}

impl Programs {
    /// What `cargo test` would run, but for the examples in documentation.
    pub fn of_workspace(sh: &Shell) -> Result<Self> {
        let metadata: Value = serde_json::from_str(&cmd!(sh, "cargo metadata --no-deps --format-version=1").read()?)?;
        let mut list = Vec::new();
        for package in metadata["packages"].as_array().context("cargo lists the packages")? {
            let targets = package["targets"].as_array().context("a package has targets")?;
            let (folder, bins) = (folder_of(package)?, targets.iter().filter(|it| it["kind"][0] == "bin"));
            for target in targets.iter().filter(|target| target["test"] == true) {
                let mut needs = vec![product("", &folder, target, true)];
                let flag = (target["kind"][0] == "test").then(|| format!("--test={}", text(&target["name"])));
                if flag.is_some() {
                    needs.extend(bins.clone().map(|bin| product("", &folder, bin, false)));
                }
                let (name, package) = (name(&folder, target), text(&package["name"]).into());
                list.push(Program { name, package, needs, folder: folder.clone(), flag });
            }
        }
        Ok(Self { list, ..Self::default() })
    }

    /// The kernels' tests again, for a build with debug assertions.
    pub fn checked_kernels(&self) -> Self {
        let prefix = "checked ";
        let mut list = Vec::from_iter(self.list.iter().filter(|it| it.package == "tutti-kernels").cloned());
        for program in &mut list {
            program.needs.iter_mut().chain([&mut program.name]).for_each(|name| name.insert_str(0, prefix));
        }
        Self { list, prefix, ..Self::default() }
    }

    pub fn products(&self) -> Vec<String> {
        self.list.iter().flat_map(|program| program.needs.clone()).collect()
    }

    /// If `jobs` need only integration tests, this leaves the other programs out of the build.
    pub fn build_only_for(&self, jobs: &[Job]) {
        let is_needed = |program: &&Program| jobs.iter().any(|job| job.step.needs.contains(&program.needs[0]));
        let flags: Option<BTreeSet<_>> = self.list.iter().filter(is_needed).map(|it| it.flag.clone()).collect();
        if let Some(flags) = flags.filter(|flags| !flags.is_empty()) {
            _ = self.wanted.set(flags);
        }
    }

    /// Announces each program as soon as it is linked. One that does not compile stops no other.
    pub fn build(&self, turn: &Turn, args: &[String]) -> Result<()> {
        let targets = self.wanted.get().cloned().unwrap_or_else(|| ["--tests".into()].into());
        let format = "--message-format=json-render-diagnostics";
        let cargo =
            cmd!(turn.sh, "cargo build --quiet --release --locked --keep-going {format} {targets...} {args...}");
        let mut cargo = Command::from(cargo).stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
        for line in BufReader::new(cargo.stdout.take().context("cargo's output is piped")?).lines() {
            let message: Value = serde_json::from_str(&line?)?;
            if let Some(path) = message["executable"].as_str() {
                let is_test = message["profile"]["test"] == true;
                let product = product(self.prefix, &folder_of(&message)?, &message["target"], is_test);
                self.paths.lock().expect("no step panics here").insert(product.clone(), path.into());
                turn.announce(product);
            }
        }
        let status = processes::wait(cargo)?;
        ensure!(status.success(), "cargo: {status}");
        Ok(())
    }

    /// Moves the shell to the crate's folder, where cargo would run the program. The program must have been announced.
    pub fn command<'a>(&self, sh: &'a Shell, program: &Program) -> Cmd<'a> {
        sh.change_dir(&program.folder);
        sh.cmd(&self.paths.lock().expect("no step panics here")[&program.needs[0]])
    }
}

fn folder_of(package: &Value) -> Result<PathBuf> {
    Ok(Path::new(package["manifest_path"].as_str().context("a package has a manifest")?).with_file_name(""))
}

/// A crate's library and its `main.rs` may have one name.
fn name(folder: &Path, target: &Value) -> String {
    let kind = match text(&target["kind"][0]) {
        "test" => "",
        "bin" => " (main)",
        _ => " (lib)",
    };
    format!("{}/{}{kind}", folder.file_name().unwrap_or_default().display(), text(&target["name"]))
}

fn product(prefix: &str, folder: &Path, target: &Value, is_test: bool) -> String {
    format!("{prefix}{}, built{}", name(folder, target), if is_test { " as a test" } else { "" })
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}
