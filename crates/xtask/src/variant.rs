//! Builds the program from another source than the checkout's: the next release, the earlier one, or the mutants'.
//!
//! Each variant has a folder of its own, so that all can be built at once. That folder begins as a copy of the shipped
//! program's, so no dependency is compiled again.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::dist;

/// What a build reads.
const COPIED: [&str; 4] = ["Cargo.toml", "Cargo.lock", "crates", "examples"];
pub const KERNELS: &str = "crates/kernels";

pub struct Variant {
    /// Its folder, inside cargo's.
    pub name: &'static str,
    /// How far the crate `tutti` is optimised.
    pub command_line_level: u8,
    /// `--locked`, or `--offline` if the crates' own versions differ from the lock file's.
    pub lock_flag: &'static str,
}

/// Each file's bytes, by its path from the root.
pub struct Source(BTreeMap<PathBuf, Vec<u8>>);

/// Cargo's folder for the program as users build it.
pub fn shipped_dir(sh: &Shell) -> PathBuf {
    dist::target_dir(sh).join("shipped")
}

impl Variant {
    /// Builds the program, and returns its path.
    pub fn build(&self, sh: &Shell, source: &Source) -> Result<PathBuf> {
        let target = dist::target_dir(sh).join(self.name);
        let copy = target.join("source");
        let seed = [shipped_dir(sh), dist::target_dir(sh)].map(|dir| dir.join("release"));
        let seed = seed.iter().find(|dir| dir.exists() && !target.join("release").exists());
        source.write(&copy)?;
        if let Some(seed) = seed {
            cmd!(sh, "cp --archive --reflink=auto {seed} {target}").run()?;
            source.date_unchanged_kernels(&copy, &sh.current_dir())?;
        }

        let _inside = sh.push_dir(copy);
        // Our own crates are optimised less, for a shorter build. The others are not built again, since they keep their
        // profile and, with the whole workspace selected, their features.
        let quick = source.packages()?.into_iter().map(|name| {
            let level = match name.as_str() {
                "tutti" => self.command_line_level,
                "tutti-kernels" => 3, // As in the shipped program.
                _ => 1,
            };
            format!("--config=profile.release.package.{name}.opt-level={level}")
        });
        let lock = self.lock_flag;
        cmd!(sh, "cargo build --quiet --release {lock} --workspace --bin tutti --target-dir {target} {quick...}")
            .quiet()
            .run()?;
        Ok(target.join("release/tutti"))
    }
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
    pub fn between(&self, path: &str, start: &str, end: &str) -> Result<String> {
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
    format!(
        "cannot find `{what}` in {path}; make next_release.rs or mutants.rs, in crates/xtask/src, follow that change"
    )
}
