//! Checks that the page of known issues names every test that is expected to fail, so that no open bug is known only to the tests.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use xshell::Shell;

const MARK: &str = "#[should_panic(expected = \"known issue: ";

pub fn check(sh: &Shell) -> Result<()> {
    let page = sh.read_file("docs/known-issues.md")?;
    for file in [rust_files(sh, "crates".as_ref())?, rust_files(sh, "examples".as_ref())?].concat() {
        for test in expected_failures(&sh.read_file(&file)?) {
            ensure!(
                page.contains(&format!("`{test}`")),
                "{}: `{test}` is expected to fail, so name it in docs/known-issues.md",
                file.display()
            );
        }
    }
    Ok(())
}

fn rust_files(sh: &Shell, dir: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in sh.read_dir(dir)? {
        if path.is_dir() && !path.ends_with("node_modules") {
            files.extend(rust_files(sh, &path)?);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            files.push(path);
        }
    }
    Ok(files)
}

/// The name of the first function after each mark.
fn expected_failures(source: &str) -> Vec<&str> {
    source.split(MARK).skip(1).filter_map(|rest| Some(rest.split_once("fn ")?.1.split_once('(')?.0)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_marked_tests_are_expected_to_fail() {
        let source = format!("#[should_panic]\nfn sound() {{}}\n{MARK}lost\")]\n#[tokio::test]\nasync fn open() {{}}");
        assert_eq!(expected_failures(&source), ["open"]);
    }
}
