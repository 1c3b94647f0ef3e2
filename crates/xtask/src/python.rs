//! Checks the Python files that ruff.toml does not exclude: all with ruff, and all but the tests with mypy.

use std::path::Path;

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::tools::{self, Tool};

/// What lies in a folder of one of these names is a test, and needs no type annotations.
const TEST_FOLDERS: [&str; 2] = ["tests", "harness"];

pub fn check(sh: &Shell) -> Result<()> {
    tools::install(sh, &[Tool::PythonLints])?;
    cmd!(sh, ".venv/bin/python3 -m ruff check --no-cache").run()?;
    let root = sh.current_dir();
    for file in cmd!(sh, ".venv/bin/python3 -m ruff check --no-cache --show-files").ignore_stderr().read()?.lines() {
        let file = Path::new(file).strip_prefix(&root)?;
        if is_source(file) {
            // One at a time, since scripts in different folders may have the same name.
            cmd!(sh, ".venv/bin/python3 -m mypy {file}").run()?;
        }
    }
    Ok(())
}

fn is_source(file: &Path) -> bool {
    let is_test = file.iter().any(|name| TEST_FOLDERS.iter().any(|folder| name == *folder));
    file.extension().is_some_and(|extension| extension == "py") && !is_test
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tests_are_no_source() {
        assert!(is_source("deploy/latests.py".as_ref()));
        for file in ["crates/net/tests/a.py", "harness/a.py", "pyproject.toml"] {
            assert!(!is_source(file.as_ref()), "{file}");
        }
    }
}
