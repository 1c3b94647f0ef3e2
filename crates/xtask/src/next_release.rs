//! Builds a made-up next release, so that this one can be tested beside it with no second checkout.
//!
//! It is a copy of the source, changed as CONTRIBUTING.md says that a real release may be: it has another version, a new
//! protocol version with a message that this release cannot read, and can read one more format of the ledger.

use std::path::{Path, PathBuf};

use anyhow::Result;
use xshell::Shell;

use crate::dist;
use crate::variant::{KERNELS, Source, Variant};

/// The command line is the largest crate, and proves nothing in the upgrade's test.
const VARIANT: Variant = Variant { name: "next-release", command_line_level: 0, lock_flag: "--offline" };

pub fn version() -> String {
    format!("{}+next", dist::VERSION)
}

/// Builds the program, and returns its path.
pub fn build(sh: &Shell) -> Result<PathBuf> {
    VARIANT.build(sh, &changed_source(&sh.current_dir())?)
}

pub fn changed_source(root: &Path) -> Result<Source> {
    let mut source = Source::of_checkout(root)?;
    let quoted = |version: &str| format!("\nversion = \"{version}\"");
    source.replace("Cargo.toml", &quoted(dist::VERSION), &quoted(&version()))?;
    source.replace(&format!("{KERNELS}/Cargo.toml"), "\nversion.workspace = true", &quoted(dist::VERSION))?;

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
