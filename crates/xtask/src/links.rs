//! Checks that each relative link in Markdown leads to a file and a heading that exist, and so does each path of a page
//! that is written out in the source or in the manual.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use walkdir::WalkDir;

/// With the files at the top, these are the project. Any other folder may be a cluster that somebody has started.
const FOLDERS: [&str; 11] =
    ["bench", "contracts", "crates", "deploy", "docs", "examples", "harness", "journal", "settler", "tests", "wallet"];

const TEXTS: [&str; 14] =
    ["conf", "j2", "js", "md", "py", "rs", "service", "sh", "sol", "toml", "tpl", "txt", "yaml", "yml"];

pub fn check(root: &Path) -> Result<()> {
    let mut broken = BTreeSet::new();
    let mut targets = Targets::default();
    for file in project(root)? {
        let text = std::fs::read(&file)?;
        let text = String::from_utf8_lossy(&text);
        let mut references = Vec::new();
        if file.extension().is_some_and(|extension| extension == "md") {
            references.extend(links(&text).into_iter().map(|link| (file.parent().unwrap_or(root), link)));
        }
        // The journal's prose describes the repository of its time, and these checks' tests make paths up.
        let exempt = ["journal", "crates/xtask/src/links.rs", "crates/xtask/src/pages.rs"];
        if !exempt.iter().any(|place| file.starts_with(root.join(place))) {
            references.extend(paths_of_pages(&text).map(|path| (root, path.to_owned())));
        }
        for (folder, reference) in references {
            let (path, anchor) = reference.split_once('#').unwrap_or((&reference, ""));
            let target = if path.is_empty() { file.clone() } else { folder.join(path) };
            if !targets.has(&target, anchor)? {
                broken.insert(format!("\n  {}: {reference}", file.strip_prefix(root)?.display()));
            }
        }
    }
    ensure!(broken.is_empty(), "these references lead to no file, or to no heading:{}", String::from_iter(broken));
    Ok(())
}

fn project(root: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in std::fs::read_dir(root)? {
        let path = entry?.path();
        if path.is_file() || FOLDERS.iter().any(|folder| path.ends_with(folder)) {
            found.extend(files(&path, &TEXTS)?);
        }
    }
    Ok(found)
}

/// The files at or under `place` that have one of the extensions, without what builds and tools have left there.
pub fn files(place: &Path, extensions: &[&str]) -> Result<Vec<PathBuf>> {
    let is_left_over = |name: &str| name.starts_with('.') || ["node_modules", "target"].contains(&name);
    let mut found = Vec::new();
    let walk = WalkDir::new(place).sort_by_file_name().into_iter();
    for entry in walk.filter_entry(|entry| !is_left_over(&entry.file_name().to_string_lossy())) {
        let path = entry?.into_path();
        if path.is_file() && path.extension().is_some_and(|its| extensions.iter().any(|extension| its == *extension)) {
            found.push(path);
        }
    }
    Ok(found)
}

fn events(page: &str) -> Parser<'_> {
    Parser::new_ext(page, Options::ENABLE_TABLES)
}

/// The destinations of a page's links and pictures, but for URLs.
fn links(page: &str) -> Vec<String> {
    let destinations = events(page).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => Some(dest_url.into_string()),
        _ => None,
    });
    destinations.filter(|destination| !destination.contains(':')).collect()
}

/// The words of a text that are paths of files in the manual or the journal. A URL is one word, and so is none.
fn paths_of_pages(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_ascii_alphanumeric() && !"#-./:_".contains(letter))
        .map(|word| word.trim_start_matches(['.', '/']).trim_end_matches(['.', ':']))
        .filter(|word| word.contains('.') && (word.starts_with("docs/") || word.starts_with("journal/")))
}

/// Each page is parsed once, however many links lead to it.
#[derive(Default)]
struct Targets {
    anchors: HashMap<PathBuf, Vec<String>>,
}

impl Targets {
    fn has(&mut self, target: &Path, anchor: &str) -> Result<bool> {
        let Ok(target) = target.canonicalize() else { return Ok(false) };
        if anchor.is_empty() || target.extension().is_none_or(|extension| extension != "md") {
            return Ok(true);
        }
        if !self.anchors.contains_key(&target) {
            self.anchors.insert(target.clone(), anchors(&std::fs::read_to_string(&target)?));
        }
        Ok(self.anchors[&target].iter().any(|known| known == anchor))
    }
}

/// The names that GitHub gives a page's headings. A heading that comes again gets `-1`, `-2` and so on.
fn anchors(page: &str) -> Vec<String> {
    let (mut found, mut heading) = (Vec::new(), String::new());
    let mut repeats = HashMap::new();
    for event in events(page) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading += &text,
            Event::End(TagEnd::Heading(_)) => {
                let mut name = heading.to_lowercase().replace(' ', "-");
                name.retain(|letter| letter.is_alphanumeric() || "-_".contains(letter));
                let earlier = *repeats.entry(name.clone()).and_modify(|count| *count += 1).or_insert(0);
                found.push(if earlier == 0 { name } else { format!("{name}-{earlier}") });
            }
            _ => {}
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use xshell::Shell;

    use super::*;

    #[test]
    fn headings_are_named_as_github_names_them() {
        let page = "# 1. What `pack` won't write\n```sh\n# a comment\n```\n## Limits\n### Limits";
        assert_eq!(anchors(page), ["1-what-pack-wont-write", "limits", "limits-1"]);
    }

    #[test]
    fn only_the_broken_references_are_named() -> Result<()> {
        let sh = Shell::new()?;
        let root = sh.create_temp_dir()?;
        let write = |name: &str, text: &str| sh.write_file(root.path().join(name), text);
        write("docs/a.md", "# Top\n[up](../README.md) [here](#top) [web](https://a.example/docs/b.md) `x[0](y)`")?;
        write("README.md", "| a |\n|---|\n| [a](docs/a.md#top) |")?;
        write("crates/a.rs", "// See docs/a.md#top.")?;
        check(root.path())?;

        write("journal/a.md", "[a](../docs/a.md#bottom) ![b](b.png) It was in docs/old.md.")?;
        write("deploy/a.yml", "# See docs/b.md.")?;
        let error = check(root.path()).unwrap_err().to_string();
        let named: Vec<_> = error.lines().skip(1).map(str::trim).collect();
        assert_eq!(named, ["deploy/a.yml: docs/b.md", "journal/a.md: ../docs/a.md#bottom", "journal/a.md: b.png"]);
        Ok(())
    }
}
