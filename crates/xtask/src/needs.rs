//! Which tools each crate's tests need.

use crate::tools::Tool::{self, *};

/// What the whole suite needs. The end-to-end tests, in the crate `tutti`, use nearly all of it.
pub const EVERYTHING: [Tool; 10] =
    [Python, JavaScript, Browser, Utilities, Network, Seaweed, Nginx, Promtool, Valgrind, FakeTime];

/// The tools that `cargo test ARGS` needs.
pub fn of_tests(args: &[String]) -> Vec<Tool> {
    let packages = packages_named(args);
    if packages.is_empty() || args.iter().any(|arg| arg == "--workspace") {
        return EVERYTHING.to_vec();
    }
    let is_needed = |tool: &Tool| packages.iter().any(|package| of_package(package).contains(tool));
    EVERYTHING.into_iter().filter(is_needed).collect()
}

pub fn of_package(package: &str) -> &'static [Tool] {
    match package {
        "sequencer" => &[JavaScript, Utilities],
        "tutti" => &EVERYTHING,
        "tutti-ceremony" => &[Python],
        "tutti-circom" => &[JavaScript],
        "tutti-import" | "tutti-ledger" | "tutti-members" | "tutti-store" => &[Utilities, Seaweed],
        "tutti-solidity" => &[Python, JavaScript],
        pattern if pattern.contains(['*', '?', '[', '@']) => &EVERYTHING,
        _ => &[],
    }
}

/// Cargo takes `-p X`, `-pX`, `--package X` and `--package=X`.
fn packages_named(args: &[String]) -> Vec<&str> {
    let mut words = args.iter().map(String::as_str).take_while(|&word| word != "--");
    let mut packages = Vec::new();
    while let Some(word) = words.next() {
        match word.strip_prefix("--package").or_else(|| word.strip_prefix("-p")) {
            Some("") => packages.extend(words.next()),
            Some(joined) => packages.push(joined.trim_start_matches('=')),
            None => {}
        }
    }
    packages
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_named_packages_count() {
        let cases: [(&str, &[Tool]); 7] = [
            ("-p tutti-kernels", &[]),
            ("--package=tutti-store -ptutti-ceremony", &[Python, Utilities, Seaweed]),
            ("--package tutti-circom -- -p tutti", &[JavaScript]),
            ("-p tutti", &EVERYTHING),
            ("-p tutti-*", &EVERYTHING),
            ("--workspace -p tutti-kernels", &EVERYTHING),
            ("--lib", &EVERYTHING),
        ];
        for (line, tools) in cases {
            assert_eq!(of_tests(&line.split(' ').map(String::from).collect::<Vec<_>>()), tools, "{line}");
        }
    }
}
