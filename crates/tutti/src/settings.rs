//! Gives every flag two more sources: the environment, then a TOML file. The command line overrides both.
//!
//! `--data-dir` is `TUTTI_DATA_DIR`, or `data-dir` in the file. At the file's top a setting applies to every command
//! that has such a flag; in a table such as `[worker]`, to that command alone.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::{Arg, Command};
use toml::{Table, Value};

/// Adds the environment and the file that `args` or the environment name to each of `command`'s flags.
pub fn apply(command: Command, args: &[OsString]) -> Result<Command> {
    let command = with_environment(command);
    match file_named(args) {
        Some(path) => read(&path)
            .and_then(|file| with_file(command, &file))
            .with_context(|| format!("cannot use the settings in {}", path.display())),
        None => Ok(command),
    }
}

fn with_environment(command: Command) -> Command {
    let from_environment = |arg: Arg| match arg.get_long() {
        Some(flag) => {
            let variable = format!("TUTTI_{}", flag.to_uppercase().replace('-', "_"));
            arg.env(variable).hide_env(true)
        }
        None => arg,
    };
    command.mut_args(from_environment).mut_subcommands(with_environment)
}

/// The file decides which flags are required, so it must be found before the command line is parsed.
fn file_named(args: &[OsString]) -> Option<PathBuf> {
    let apart = args.windows(2).find(|pair| pair[0] == "--config").map(|pair| pair[1].clone());
    let joined = || args.iter().find_map(|arg| arg.to_str()?.strip_prefix("--config=")).map(OsString::from);
    apart.or_else(joined).or_else(|| std::env::var_os("TUTTI_CONFIG")).map(PathBuf::from)
}

fn read(path: &Path) -> Result<Table> {
    Ok(std::fs::read_to_string(path)?.parse()?)
}

/// Outer settings go first, so that a command's own table overrides them.
fn with_file(mut command: Command, table: &Table) -> Result<Command> {
    for (flag, value) in table.iter().filter(|(_, value)| !value.is_table()) {
        ensure!(has_flag(&command, flag), "`{}` has no flag --{flag}; see its --help", command.get_name());
        command = with_default(command, flag, &words(value).with_context(|| format!("in `{flag}`"))?);
    }
    for (name, inner) in table.iter().filter_map(|(name, value)| Some((name, value.as_table()?))) {
        let subcommand = command.find_subcommand_mut(name).with_context(|| format!("[{name}] is not a command"))?;
        *subcommand = with_file(subcommand.clone(), inner)?;
    }
    Ok(command)
}

fn has_flag(command: &Command, flag: &str) -> bool {
    command.get_arguments().any(|arg| arg.get_long() == Some(flag))
        || command.get_subcommands().any(|subcommand| has_flag(subcommand, flag))
}

fn with_default(command: Command, flag: &str, values: &[String]) -> Command {
    let set = |arg: Arg| {
        if arg.get_long() == Some(flag) {
            arg.required(false).default_values(values.to_vec()).hide_default_value(true)
        } else {
            arg
        }
    };
    command.mut_args(set).mut_subcommands(|subcommand| with_default(subcommand, flag, values))
}

fn words(value: &Value) -> Result<Vec<String>> {
    Ok(match value {
        Value::String(text) => vec![text.clone()],
        Value::Integer(_) | Value::Float(_) | Value::Boolean(_) => vec![value.to_string()],
        Value::Array(values) => values.iter().map(words).collect::<Result<Vec<_>>>()?.concat(),
        Value::Table(_) | Value::Datetime(_) => bail!("use a string, a number, true or false, or a list of those"),
    })
}

#[cfg(test)]
mod tests {
    use clap::{ArgAction, ArgMatches};

    use super::*;

    fn parse(file: &str, line: &str) -> Result<ArgMatches> {
        let worker = Command::new("worker")
            .arg(Arg::new("name").long("name").required(true))
            .arg(Arg::new("peers").long("peers").action(ArgAction::Append))
            .arg(Arg::new("quiet").long("quiet").action(ArgAction::SetTrue));
        let command = with_file(Command::new("tutti").subcommand(worker), &file.parse()?)?;
        Ok(command.try_get_matches_from(line.split(' '))?.remove_subcommand().unwrap().1)
    }

    #[test]
    fn the_nearest_setting_wins() {
        let name = |file, line| parse(file, line).unwrap().get_one::<String>("name").unwrap().clone();
        assert_eq!(name("name = 'top'", "tutti worker"), "top");
        assert_eq!(name("name = 'top'\n[worker]\nname = 'own'", "tutti worker"), "own");
        assert_eq!(name("[worker]\nname = 'own'", "tutti worker --name line"), "line");
    }

    #[test]
    fn lists_and_switches_are_read() {
        let matches = parse("name = 7\npeers = ['a', 'b']\nquiet = true", "tutti worker").unwrap();
        assert_eq!(matches.get_many::<String>("peers").unwrap().collect::<Vec<_>>(), ["a", "b"]);
        assert!(matches.get_flag("quiet"));
    }

    #[test]
    fn a_misspelling_is_named() {
        assert!(parse("nmae = 'x'", "tutti worker").unwrap_err().to_string().contains("--nmae"));
        assert!(parse("[wroker]", "tutti worker").unwrap_err().to_string().contains("[wroker]"));
    }
}
