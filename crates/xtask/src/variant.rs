//! Builds from a changed copy of the source, for the mutants.
//!
//! Each variant has a folder of its own, since cargo locks the one that it builds in. That folder begins as a copy of
//! another build's, so no dependency is compiled again.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use xshell::{Cmd, Shell, cmd};

/// What a build reads.
const COPIED: [&str; 4] = ["Cargo.toml", "Cargo.lock", "crates", "examples"];
const KERNELS: &str = "crates/kernels";

/// Each file's bytes, by its path from the root.
pub struct Source(BTreeMap<PathBuf, Vec<u8>>);

/// Writes `source` into the folder `target`, and moves the shell there. Returns the command that builds it, to which the
/// caller adds cargo's packages and targets. `seed` is the folder of a build with the same features, if there has been one.
pub fn build<'a>(sh: &'a Shell, source: &Source, target: &Path, seed: &Path) -> Result<Cmd<'a>> {
    let (copy, seed) = (target.join("source"), seed.join("release"));
    source.write(&copy)?;
    if seed.exists() && !target.join("release").exists() {
        cmd!(sh, "cp --archive --reflink=auto {seed} {target}").run()?;
        source.date_unchanged_kernels(&copy, &sh.current_dir())?;
    }

    sh.change_dir(copy);
    // Our own crates are optimised less, for a shorter build. The others are not built again, since they keep their
    // profile.
    let quick = source.packages()?.into_iter().filter(|name| name != "tutti-kernels");
    let quick = quick.map(|name| format!("--config=profile.release.package.{name}.opt-level=1"));
    Ok(cmd!(sh, "cargo build --quiet --release --locked --target-dir {target} {quick...}"))
}

impl Source {
    pub fn of_checkout(root: &Path) -> Result<Source> {
        let mut source = Source(BTreeMap::new());
        COPIED.iter().try_for_each(|path| source.read(root, path.as_ref()))?;
        Ok(source)
    }

    fn read(&mut self, root: &Path, path: &Path) -> Result<()> {
        if path.ends_with("node_modules") {
            return Ok(());
        }
        if root.join(path).is_dir() {
            for entry in fs::read_dir(root.join(path))? {
                self.read(root, &path.join(entry?.file_name()))?;
            }
        } else {
            self.0.insert(path.into(), fs::read(root.join(path)).with_context(|| path.display().to_string())?);
        }
        Ok(())
    }

    /// Files that have not changed are left alone, so that cargo does not build them again.
    fn write(&self, root: &Path) -> Result<()> {
        fs::create_dir_all(root)?;
        let mut earlier = Source(BTreeMap::new());
        earlier.read(root, "".as_ref())?;
        if earlier.0.keys().any(|path| !self.0.contains_key(path)) {
            fs::remove_dir_all(root)?;
            earlier.0.clear();
        }
        for (path, bytes) in self.0.iter().filter(|&(path, bytes)| earlier.0.get(path) != Some(bytes)) {
            let path = root.join(path);
            fs::create_dir_all(path.parent().context("a file is in a folder")?)?;
            fs::write(path, bytes)?;
        }
        Ok(())
    }

    /// The names of the workspace's packages.
    fn packages(&self) -> Result<Vec<String>> {
        let is_manifest = |path: &&PathBuf| path.ends_with("Cargo.toml") && path.iter().count() == 3;
        let manifests = self.0.keys().filter(is_manifest);
        manifests.map(|path| self.between(&path.to_string_lossy(), "name = \"", "\"")).collect()
    }

    pub fn text(&self, path: &str) -> Result<String> {
        Ok(String::from_utf8(self.0.get(Path::new(path)).with_context(|| moved(path, "the file"))?.clone())?)
    }

    pub fn replace(&mut self, path: &str, old: &str, new: &str) -> Result<()> {
        let text = self.text(path)?;
        let (before, after) = text.split_once(old).with_context(|| moved(path, old))?;
        self.0.insert(path.into(), [before, new, after].concat().into());
        Ok(())
    }

    /// What lies between `start` and the next `end`.
    fn between(&self, path: &str, start: &str, end: &str) -> Result<String> {
        let text = self.text(path)?;
        let found = text.split_once(start).and_then(|(_, rest)| rest.split_once(end));
        Ok(found.with_context(|| moved(path, start))?.0.into())
    }

    /// With the same version, profile and dates, cargo takes the kernels from the shipped program's build too.
    fn date_unchanged_kernels(&self, copy: &Path, checkout: &Path) -> Result<()> {
        for (path, bytes) in self.0.iter().filter(|(path, _)| path.starts_with(KERNELS)) {
            let original = checkout.join(path);
            if fs::read(&original).is_ok_and(|original| original == *bytes) {
                fs::File::open(copy.join(path))?.set_modified(fs::metadata(original)?.modified()?)?;
            }
        }
        Ok(())
    }
}

fn moved(path: &str, what: &str) -> String {
    format!("cannot find `{what}` in {path}; make the mutants in crates/xtask/src follow that change")
}
