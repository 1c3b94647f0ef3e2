//! Picks the steps that the command line names, with all that they need.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use xshell::Shell;

use crate::dist;
use crate::pool::Job;

/// The default is every step.
#[derive(Default)]
pub struct Choice {
    pub only_lists: bool,
    only_unfinished: bool,
    wanted: Vec<String>,
    skipped: Vec<String>,
}

impl Choice {
    pub fn parse(args: &[String]) -> Result<Self> {
        let (mut choice, mut args) = (Self::default(), args.iter());
        while let Some(arg) = args.next() {
            match arg.as_str() {
                "--list" => choice.only_lists = true,
                "--unfinished" => choice.only_unfinished = true,
                "--skip" => choice.skipped.push(args.next().context("--skip needs a part of a step's name")?.clone()),
                _ => choice.wanted.push(arg.clone()),
            }
        }
        Ok(choice)
    }

    pub fn select<'a>(&self, sh: &Shell, jobs: Vec<Job<'a>>) -> Result<Vec<Job<'a>>> {
        for part in self.wanted.iter().chain(&self.skipped) {
            let is_known = jobs.iter().any(|job| job.step.name.contains(part));
            ensure!(is_known, "no step's name contains `{part}`; `cargo xtask ci --list` has the names");
        }
        let passed = if self.only_unfinished { passed_before(sh) } else { Vec::new() };
        let (mut chosen, mut others): (Vec<_>, Vec<_>) = jobs.into_iter().partition(|job| {
            let is_among = |parts: &[String]| parts.iter().any(|part| job.step.name.contains(part));
            (self.wanted.is_empty() || is_among(&self.wanted))
                && !is_among(&self.skipped)
                && !passed.contains(&job.step.name)
        });
        let is_needed = |job: &Job, by: &[Job]| by.iter().flat_map(|it| &it.step.needs).any(|it| job.step.gives(it));
        while let Some(place) = others.iter().position(|job| is_needed(job, &chosen)) {
            chosen.push(others.remove(place));
        }
        Ok(chosen)
    }

    /// Notes the steps that have passed, for `--unfinished`. A run of every step forgets the earlier runs.
    pub fn remember(&self, sh: &Shell, mut passed: Vec<String>) -> Result<()> {
        if self.only_unfinished || !self.wanted.is_empty() {
            passed.extend(passed_before(sh));
        }
        passed.sort_unstable();
        passed.dedup();
        Ok(sh.write_file(record(sh), passed.join("\n"))?)
    }
}

fn passed_before(sh: &Shell) -> Vec<String> {
    sh.read_file(record(sh)).unwrap_or_default().lines().map(String::from).collect()
}

fn record(sh: &Shell) -> PathBuf {
    dist::target_dir(sh).join("passed-steps.txt")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schedule::Kind;

    #[test]
    fn a_chosen_step_brings_what_it_needs_even_if_that_has_passed() {
        let sh = Shell::new().unwrap();
        let folder = sh.create_temp_dir().unwrap();
        sh.set_var("CARGO_TARGET_DIR", folder.path());
        let chosen = |line: &str| {
            let job = |name, needs: &[&str]| Job::new(name, Kind::Build, (1, 1), |_| Ok(())).after(needs);
            let jobs = vec![job("tools", &[]), job("build", &["tools"]), job("a/one", &["build"]), job("a/two", &[])];
            let args = Vec::from_iter(line.split_whitespace().map(String::from));
            let jobs = Choice::parse(&args)?.select(&sh, jobs)?;
            anyhow::Ok(Vec::from_iter(jobs.into_iter().map(|job| job.step.name)).join(" "))
        };
        assert_eq!(chosen("").unwrap(), "tools build a/one a/two");
        assert_eq!(chosen("one").unwrap(), "a/one build tools");
        assert_eq!(chosen("a/ --skip one").unwrap(), "a/two");
        assert!(chosen("three").is_err());
        Choice::default().remember(&sh, ["tools", "build", "a/two"].map(String::from).into()).unwrap();
        assert_eq!(chosen("--unfinished").unwrap(), "a/one build tools");
    }
}
