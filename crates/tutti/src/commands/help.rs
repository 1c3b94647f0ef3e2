//! The list of commands in `tutti --help`, grouped by who uses them. clap itself can only make one long list.

use clap::Command;

const GROUPS: [(&str, &[&str]); 6] = [
    ("To try it on this machine", &["demo", "up", "down", "generate", "prove"]),
    ("For a rollup that sends batches", &["payments", "rollup", "circom", "submit", "cancel", "outcomes", "receipt"]),
    ("For whoever checks proofs and keys", &["verify", "export-verifier", "ceremony", "audit"]),
    ("For an operator", &["size", "setup", "credentials", "status", "queue", "keys", "drain", "revoke", "bench"]),
    ("For a fleet's machines", &["coordinator", "worker", "ledger", "autoscale"]),
    ("For your shell", &["completions"]),
];

/// Gives the program a help page with the groups in place of clap's list.
pub fn grouped(program: Command) -> Command {
    let heading = *program.get_styles().get_header();
    let literal = *program.get_styles().get_literal();
    let width = program.get_subcommands().map(|command| command.get_name().len()).max().unwrap_or_default();
    let mut template = String::from("{about-with-newline}\n{usage-heading} {usage}\n");
    for (title, names) in GROUPS {
        template += &format!("\n{heading}{title}:{heading:#}\n");
        // A build without the feature `circom` lacks some of them.
        for command in names.iter().filter_map(|name| program.find_subcommand(name)) {
            let about = command.get_about().map(ToString::to_string).unwrap_or_default();
            template += &format!("  {literal}{:width$}{literal:#}  {about}\n", command.get_name());
        }
    }
    template += &format!("\n{heading}Options:{heading:#}\n{{options}}{{after-help}}");
    program.help_template(template)
}
