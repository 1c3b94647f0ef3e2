//! The tests that are expected to fail: runs those that need the real program, and checks that the page of known issues
//! names them all, so that no open bug is known only to the tests.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use xshell::{Cmd, Shell, cmd};

/// Where one language's expected failures are, and how they look.
struct Language {
    folders: &'static [&'static str],
    extension: &'static str,
    mark: &'static str,
    /// What comes before a function's name.
    keyword: &'static str,
}

const RUST: Language = Language {
    folders: &["crates", "examples"],
    extension: "rs",
    mark: "#[should_panic(expected = \"known issue: ",
    keyword: "fn ",
};
const PYTHON: Language =
    Language { folders: &["tests/known_issues/cases"], extension: "py", mark: "\n@case\n", keyword: "def " };

/// The command that runs the cases of tests/known_issues on `program`.
pub fn cases<'a>(sh: &'a Shell, program: &Path) -> Cmd<'a> {
    cmd!(sh, ".venv/bin/python3 -B tests/known_issues/run.py --tutti {program}")
}

pub fn check(sh: &Shell) -> Result<()> {
    let page = sh.read_file("docs/known-issues.md")?;
    [RUST, PYTHON].iter().try_for_each(|language| language.check(sh, &page))
}

impl Language {
    fn check(&self, sh: &Shell, page: &str) -> Result<()> {
        for folder in self.folders {
            for file in self.files(sh, folder.as_ref())? {
                for test in self.expected_failures(&sh.read_file(&file)?) {
                    ensure!(
                        page.contains(&format!("`{test}`")),
                        "{}: `{test}` is expected to fail, so name it in docs/known-issues.md",
                        file.display()
                    );
                }
            }
        }
        Ok(())
    }

    fn files(&self, sh: &Shell, dir: &Path) -> Result<Vec<PathBuf>> {
        let mut files = Vec::new();
        for path in sh.read_dir(dir)? {
            if path.is_dir() && !path.ends_with("node_modules") {
                files.extend(self.files(sh, &path)?);
            } else if path.extension().is_some_and(|extension| extension == self.extension) {
                files.push(path);
            }
        }
        Ok(files)
    }

    /// The name of the first function after each mark.
    fn expected_failures<'a>(&self, source: &'a str) -> Vec<&'a str> {
        let name = |rest: &'a str| Some(rest.split_once(self.keyword)?.1.split_once('(')?.0);
        source.split(self.mark).skip(1).filter_map(name).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_marked_tests_are_expected_to_fail() {
        let mark = RUST.mark;
        let source = format!("#[should_panic]\nfn sound() {{}}\n{mark}lost\")]\n#[tokio::test]\nasync fn open() {{}}");
        assert_eq!(RUST.expected_failures(&source), ["open"]);
        let source = "def helper():\n    pass\n\n@case\n@needs_root\ndef open(control):\n    def inner():";
        assert_eq!(PYTHON.expected_failures(source), ["open"]);
    }
}
