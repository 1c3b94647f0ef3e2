//! Checks that no file of tests is left out of its crate's list, since such a file would silently never run.
//!
//! A crate with `autotests = false` lists each file in `tests/main.rs`, or as a program in its manifest.

use std::path::Path;

use anyhow::{Result, ensure};
use xshell::Shell;

pub fn check(sh: &Shell) -> Result<()> {
    sh.read_dir("crates")?.iter().try_for_each(|folder| check_crate(sh, folder))
}

fn check_crate(sh: &Shell, folder: &Path) -> Result<()> {
    let manifest = sh.read_file(folder.join("Cargo.toml"))?;
    if !manifest.contains("autotests = false") {
        return Ok(());
    }
    let main = folder.join("tests/main.rs");
    let list = sh.read_file(&main)?;
    for path in sh.read_dir(folder.join("tests"))? {
        let is_source = path.extension().is_some_and(|it| it == "rs") || path.join("main.rs").exists();
        let name = path.file_stem().unwrap_or_default().display();
        let is_listed = path == main
            || list.lines().any(|line| line == format!("mod {name};"))
            || manifest.contains(&format!("[[test]]\nname = \"{name}\"\n\n"));
        ensure!(!is_source || is_listed, "{} never runs; add `mod {name};` to {}", path.display(), main.display());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_no_list_names_is_found() {
        let sh = Shell::new().unwrap();
        let folder = sh.create_temp_dir().unwrap();
        sh.change_dir(folder.path());
        sh.write_file("Cargo.toml", "autotests = false\n\n[[test]]\nname = \"apart\"\n\n").unwrap();
        sh.write_file("tests/main.rs", "mod listed;\n// mod forgotten;\n").unwrap();
        for file in ["tests/listed.rs", "tests/apart/main.rs", "tests/fixtures/1.txt"] {
            sh.write_file(file, "").unwrap();
        }
        check_crate(&sh, folder.path()).unwrap();
        sh.write_file("tests/forgotten.rs", "").unwrap();
        assert!(check_crate(&sh, folder.path()).unwrap_err().to_string().contains("add `mod forgotten;`"));
    }
}
