//! The README and docs/, as a newcomer follows them: each page's `sh` blocks are pasted into one shell, in order.
//!
//! A block is left out if the line above it is `<!-- not run: REASON -->`. Each page gets an empty folder, with a link
//! to `crates` as in the repository's root.

use std::path::Path;
use std::process::{Command, Stdio};

use crate::support::*;

/// What a page's prose tells the reader to have before its first block.
fn preparation(page: &str) -> &'static str {
    match page {
        "docs/operating/ceremony-contributor.md" => {
            "tutti ceremony new CEREMONY --curve bn254 --slices 2 --rows-log2 8"
        }
        "docs/building/circom.md" => {
            r#"circom() { circom2 "$@"; }
            mkdir node_modules && cp -r "$NODE_MODULES/circomlib" node_modules
            cp crates/circom/tests/multiply/multiply.circom circuit.circom
            echo '{"a": 6, "b": 7}' > input.json"#
        }
        "docs/operating/credentials.md" => "tutti up --dir . --circuit random --slices 2 --rows-log2 8 --detach",
        "docs/building/on-chain.md" => "tutti setup --dir quillmark --circuit random --slices 2 --rows-log2 8",
        _ => "",
    }
}

/// Stops at the first command that fails, shows which that was, and leaves no cluster running.
const OPENING: &str = r#"
    set -e -x -o pipefail
    stop_clusters() {
        for dir in . *; do
            if [ -e "$dir/cluster.json" ]; then tutti down --dir "$dir"; fi
        done
    }
    trap stop_clusters EXIT
"#;

/// `tutti size` would time this machine for minutes, and could find it too slow. shape.rs tests that timing.
const SETTINGS: &str = "[size]\ncurve = 'bn254'\nrow-time = 7\n";

#[test]
fn every_block_works_when_it_is_pasted() {
    let mut pages = vec!["README.md".to_owned()];
    add_pages("docs", &mut pages);
    // One at a time, so that this test takes no more of the machine than any other.
    let failures: Vec<_> = pages.iter().filter_map(|page| follow(page).err()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

/// The protocol's pages are left out: they are frozen, and have tests of their own.
fn add_pages(folder: &str, pages: &mut Vec<String>) {
    for entry in std::fs::read_dir(repository().join(folder)).unwrap() {
        let entry = entry.unwrap();
        let path = format!("{folder}/{}", entry.file_name().into_string().unwrap());
        if path.ends_with(".md") {
            pages.push(path);
        } else if entry.path().is_dir() && path != "docs/protocol" {
            add_pages(&path, pages);
        }
    }
}

fn follow(page: &str) -> Result<(), String> {
    let blocks = blocks(&std::fs::read_to_string(repository().join(page)).unwrap());
    if blocks.is_empty() {
        assert!(page != "docs/start/first-cluster.md" && preparation(page).is_empty(), "no block of {page} is run");
        return Ok(());
    }
    let dir = Folder::new();
    let script = [OPENING, preparation(page), "\n", &blocks].concat();
    let output = shell(dir.path(), &script).output().unwrap();
    if output.status.success() {
        return Ok(());
    }
    Err(format!("{page} fails:\n{}", String::from_utf8_lossy(&output.stderr)))
}

/// The commands of a page. A block that the reader is told to save becomes a command that saves it.
pub fn blocks(page: &str) -> String {
    let (mut script, mut prose) = (String::new(), "");
    let mut lines = page.lines();
    while let Some(line) = lines.next() {
        let Some(language) = line.strip_prefix("```") else {
            if !line.is_empty() {
                prose = line;
            }
            continue;
        };
        let code: Vec<_> = lines.by_ref().take_while(|&line| line != "```").collect();
        let code = code.join("\n");
        let above = std::mem::take(&mut prose);
        if above.starts_with("<!-- not run: ") {
            continue;
        }
        if language == "sh" {
            script += &format!("{code}\n");
        } else if let Some(name) = file_to_save(above) {
            script += &format!("cat > {name} <<'END'\n{code}\nEND\n");
        }
    }
    script
}

/// The NAME in a line that ends with "Save this one as `NAME`:".
fn file_to_save(line: &str) -> Option<&str> {
    line.split_once("Save this one as `")?.1.strip_suffix("`:")
}

fn shell(dir: &Path, script: &str) -> Command {
    std::os::unix::fs::symlink(repository().join("crates"), dir.join("crates")).unwrap();
    std::fs::write(dir.join("settings.toml"), SETTINGS).unwrap();
    let tutti = Path::new(env!("CARGO_BIN_EXE_tutti"));
    let node_modules = repository().join("tests/js/node_modules");
    let mut path = vec![tutti.parent().unwrap().to_owned(), node_modules.join(".bin")];
    path.extend(std::env::split_paths(&std::env::var_os("PATH").unwrap()));
    let mut command = Command::new("bash");
    command.args(["-c", script]).current_dir(dir).stdin(Stdio::null());
    command.env("PATH", std::env::join_paths(path).unwrap()).env("NODE_MODULES", node_modules);
    command.env("TUTTI_ALLOW_SWAP", "true");
    command.env("XDG_CACHE_HOME", dir.join("cache")).env("TUTTI_CONFIG", dir.join("settings.toml"));
    command
}
