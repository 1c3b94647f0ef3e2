//! Builds a made-up next release, so that this one can be tested beside it with no second checkout.
//!
//! It is a copy of the source, changed as CONTRIBUTING.md says that a real release may be: it has another version, a new
//! protocol version with a message that this release cannot read, and can read one more format of the ledger.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::dist;

const COPIED: [&str; 4] = ["Cargo.toml", "Cargo.lock", "crates", "examples"];
const KERNELS: &str = "crates/kernels";

/// Each file's bytes, by its path from the root.
struct Source(BTreeMap<PathBuf, Vec<u8>>);

pub fn version() -> String {
    format!("{}+next", dist::VERSION)
}

/// Builds the program in cargo's folder `target`, and returns its path.
pub fn build(sh: &Shell, target: &Path) -> Result<PathBuf> {
    let source = changed_source(&sh.current_dir())?;
    let copy = target.join("next-release");
    source.write(&copy)?;
    // With the same version, profile and dates, cargo takes the kernels from this release's build.
    for path in source.0.keys().filter(|path| path.starts_with(KERNELS)) {
        let date = fs::metadata(sh.current_dir().join(path))?.modified()?;
        fs::File::open(copy.join(path))?.set_modified(date)?;
    }

    let _inside = sh.push_dir(copy);
    // Our own crates are optimised less, for a shorter build. The others are not built again, since they keep their
    // profile and, with the whole workspace selected, their features.
    let quick = source.packages()?.into_iter().map(|name| {
        let level = match name.as_str() {
            "tutti" => 0,         // The command line is the largest, and proves nothing in the test.
            "tutti-kernels" => 3, // As in this release.
            _ => 1,
        };
        format!("--config=profile.release.package.{name}.opt-level={level}")
    });
    cmd!(sh, "cargo build --quiet --release --offline --workspace --bin tutti-next --target-dir {target} {quick...}")
        .run()?;
    Ok(target.join("release/tutti-next"))
}

fn changed_source(root: &Path) -> Result<Source> {
    let mut source = Source(BTreeMap::new());
    COPIED.iter().try_for_each(|path| source.read(root, path.as_ref()))?;

    let quoted = |version: &str| format!("\nversion = \"{version}\"");
    source.replace("Cargo.toml", &quoted(dist::VERSION), &quoted(&version()))?;
    source.replace(&format!("{KERNELS}/Cargo.toml"), "\nversion.workspace = true", &quoted(dist::VERSION))?;
    let main = source.text("crates/tutti/src/main.rs")?;
    source.0.insert("crates/tutti/src/bin/tutti-next.rs".into(), main.into());

    let versions = "crates/protocol/src/version.rs";
    let protocol = source.change_number(versions, "PROTOCOL_VERSION", |version| version + 1)?;
    source.change_number(versions, "PROTOCOL_VERSION_MIN", |_| protocol - 1)?;
    source.add_variant("crates/protocol/src/message.rs", "Up", "/// Made up.\nNews")?;
    let hear = "match message {";
    let log = r#"Up::News => tracing::info!("a worker speaks the next protocol version"),"#;
    source.replace("crates/coordinator/src/links.rs", hear, &format!("{hear} {log}"))?;
    let converse = "let Err(error) = self.converse(link,";
    let send = format!(
        "let mut link = link; \
         if link.version >= {protocol} {{ let _ = link.sender.send(&tutti_protocol::Up::News).await; }}"
    );
    source.replace("crates/worker/src/uplink.rs", converse, &format!("{send} {converse}"))?;

    source.change_number("crates/ledger/src/format.rs", "FORMAT_READ_MAX", |format| format + 1)?;
    Ok(source)
}

impl Source {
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

    fn text(&self, path: &str) -> Result<String> {
        Ok(String::from_utf8(self.0.get(Path::new(path)).with_context(|| moved(path, "the file"))?.clone())?)
    }

    fn replace(&mut self, path: &str, old: &str, new: &str) -> Result<()> {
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

    /// Changes a constant, and returns its new value.
    fn change_number(&mut self, path: &str, name: &str, change: impl Fn(u32) -> u32) -> Result<u32> {
        let start = format!("const {name}: u32 = ");
        let old = self.between(path, &start, ";")?;
        let new = change(old.parse()?);
        self.replace(path, &format!("{start}{old}"), &format!("{start}{new}"))?;
        Ok(new)
    }

    fn add_variant(&mut self, path: &str, name: &str, variant: &str) -> Result<()> {
        let start = format!("pub enum {name} {{");
        let old = format!("{start}{}", self.between(path, &start, "\n}")?);
        self.replace(path, &old, &format!("{old}\n{variant},"))
    }
}

fn moved(path: &str, what: &str) -> String {
    format!("cannot find `{what}` in {path}; make {} follow that change", file!())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_changes_fit_the_source() {
        changed_source(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")).unwrap();
    }
}
