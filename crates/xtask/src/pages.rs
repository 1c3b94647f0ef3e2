//! Checks that the README and docs/ keep their commands in `sh` blocks, since only those are run by the tests.

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

pub fn check(sh: &Shell) -> Result<()> {
    let pages = cmd!(sh, "git ls-files README.md 'docs/*.md' ':!docs/protocol'").read()?;
    for page in pages.lines() {
        let mut is_fenced = false;
        for (number, line) in (1..).zip(sh.read_file(page)?.lines()) {
            if line.starts_with("```") {
                is_fenced = !is_fenced;
            }
            let is_command = line.starts_with("    tutti ") || (line.starts_with("    ") && line.contains("| tutti "));
            ensure!(
                is_fenced || !is_command,
                "{page}:{number}: put this command in a ```sh block, and run the end-to-end tests `pages`. If it cannot \
                 run there, put <!-- not run: REASON --> on the line above the block"
            );
        }
    }
    Ok(())
}
