//! Checks that the README, the changelog and docs/ keep to their budgets of words, and that the README and docs/ keep
//! their commands in `sh` blocks, since only those are run by the tests.

use std::path::Path;

use anyhow::{Result, bail, ensure};

use crate::links::files;

/// The most words, as `wc -w` counts them, in the Markdown of each file or folder.
const BUDGETS: [(&str, usize); 3] = [("README.md", 700), ("CHANGELOG.md", 2_000), ("docs", 52_000)];

pub fn check(root: &Path) -> Result<()> {
    for (place, budget) in BUDGETS {
        let mut words = 0;
        for page in files(&root.join(place), &["md"])? {
            let text = std::fs::read_to_string(&page)?;
            words += without_known_issues(&text).split_whitespace().count();
            if let Some(number) = unfenced_command(&text).filter(|_| !page.starts_with(root.join("docs/protocol"))) {
                bail!(
                    "{}:{number}: put this command in a ```sh block, and run the end-to-end tests `pages`. If it \
                     cannot run there, put <!-- not run: REASON --> on the line above the block",
                    page.display()
                );
            }
        }
        ensure!(
            words <= budget,
            "{place} has {words} words, and may have {budget}. Delete what is untrue or said twice, or what `--help` \
             says. Do not squeeze sentences"
        );
    }
    Ok(())
}

/// The README lists every open bug, and no budget may keep one off that list.
fn without_known_issues(page: &str) -> String {
    page.split("\n## ").filter(|section| !section.starts_with("Known issues\n")).collect::<Vec<_>>().join("\n## ")
}

/// The number of the first line that has a command in an indented block.
fn unfenced_command(page: &str) -> Option<usize> {
    let mut is_fenced = false;
    let index = page.lines().position(|line| {
        is_fenced ^= line.starts_with("```");
        !is_fenced && (line.starts_with("    tutti ") || (line.starts_with("    ") && line.contains("| tutti ")))
    });
    index.map(|index| index + 1)
}

#[cfg(test)]
mod tests {
    use xshell::Shell;

    use super::*;

    #[test]
    fn a_folder_shares_one_budget_and_a_command_needs_a_fence() -> Result<()> {
        let sh = Shell::new()?;
        let root = sh.create_temp_dir()?;
        let write = |name: &str, text: &str| sh.write_file(root.path().join(name), text);
        write("README.md", "```sh\n    tutti up\n```")?;
        write("CHANGELOG.md", "")?;
        write("docs/a.md", &"word\n".repeat(52_000))?;
        check(root.path())?;

        write("README.md", &format!("# Name\n## Known issues\n{}\n## More", "word ".repeat(800)))?;
        check(root.path())?;

        write("docs/more/b.md", "word")?;
        assert!(check(root.path()).unwrap_err().to_string().starts_with("docs has 52001 words"));

        write("README.md", "Run:\n\n    tutti up")?;
        assert!(check(root.path()).unwrap_err().to_string().contains("README.md:3: put this command"));
        Ok(())
    }
}
