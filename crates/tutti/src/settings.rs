//! Gives every flag two more sources: the environment, then a TOML file. The command line overrides both.
//!
//! `--data-dir` is `TUTTI_DATA_DIR`, or `data-dir` in the file. At the file's top a setting applies to every command
//! that has such a flag; in a table such as `[worker]`, to that command alone.
//!
//! Some flags are alternatives, as `--dir` and `--url` are two ways to name a cluster. A flag overrides its
//! alternatives from a weaker source, just as it overrides itself.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::builder::Resettable;
use clap::error::{ContextKind, ErrorKind};
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};
use toml::{Table, Value};

/// The flag that makes a command read no file of settings, whatever the environment names.
pub const NO_FILE: &str = "--config=/dev/null";
const FILE_VARIABLE: &str = "TUTTI_CONFIG";

/// Where a flag is given, from the weakest to the strongest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    /// In this many tables of the file, one inside the other.
    File(usize),
    Environment,
    CommandLine,
}

/// Adds the environment and the file that `args` or the environment name to each of `command`'s flags.
pub fn apply(command: Command, args: &[OsString]) -> Result<Command> {
    let Some(path) = file_named(args) else { return with_settings(command, args, &Table::new()) };
    read(&path)
        .and_then(|file| with_settings(command, args, &file))
        .with_context(|| format!("cannot use the settings in {}", path.display()))
}

/// The environment's variables that `command` takes its settings from.
pub fn variables(command: &Command) -> Vec<String> {
    command.get_arguments().filter_map(Arg::get_long).map(variable).chain([FILE_VARIABLE.into()]).collect()
}

fn variable(flag: &str) -> String {
    format!("TUTTI_{}", flag.to_uppercase().replace('-', "_"))
}

fn with_settings(command: Command, args: &[OsString], file: &Table) -> Result<Command> {
    let call = Call::of(&command, args, file);
    let ignored = call.as_ref().map(Call::ignored).unwrap_or_default();
    let coordinators = call.as_ref().map(|call| call.flags(|arg| call.is_the_coordinators(arg))).unwrap_or_default();
    let from_file = call.map(|call| call.flags_from_file(&ignored)).unwrap_or_default();
    let command = with_file(with_environment(command, &(&ignored | &coordinators)), file, &ignored)?;
    if from_file.is_empty() { Ok(command) } else { with_relations_checked(command, args, from_file) }
}

/// The file's values reach clap as defaults, which for it neither require, conflict with nor satisfy another flag.
/// So this parses a command line on which they are spelt out.
fn with_relations_checked(command: Command, args: &[OsString], from_file: Vec<OsString>) -> Result<Command> {
    let (flags, rest) = args.split_at(args.iter().position(|arg| arg == "--").unwrap_or(args.len()));
    let Err(error) = command.clone().try_get_matches_from([flags, &from_file, rest].concat()) else {
        return Ok(without_requirements(command));
    };
    // If the command line is wrong by itself, clap says so.
    if command.clone().try_get_matches_from(args).is_ok() {
        let named = |kind| error.get(kind).map(ToString::to_string).unwrap_or_default();
        let flag = named(ContextKind::InvalidArg);
        match error.kind() {
            ErrorKind::MissingRequiredArgument => {
                // Of several flags that would do, such as `<--every S|--scenario F>`, the first is named.
                bail!(
                    "one of them needs another flag; give {} too",
                    flag.trim_start_matches('<').split([' ', '|']).next().unwrap_or_default()
                )
            }
            ErrorKind::ArgumentConflict => {
                bail!("{flag} cannot be used with {}; take one out", named(ContextKind::PriorArg))
            }
            _ => {}
        }
    }
    Ok(command)
}

fn without_requirements(command: Command) -> Command {
    command.mut_args(|arg| arg.requires(Resettable::Reset)).mut_subcommands(without_requirements)
}

/// The flags that a command would follow in place of `flag`, if it were given both. Those that are declared to
/// conflict need not be listed.
fn alternatives(command: &str, flag: &str) -> &'static [&'static str] {
    match (command, flag) {
        // Without --url it starts the cluster that these flags describe: its circuit, its nodes, its faults.
        (
            "bench",
            "dir" | "circuit" | "curve" | "slices" | "rows-log2" | "rows" | "payments" | "payments-per-slice"
            | "chain-id" | "blobs" | "steps" | "workers" | "threads" | "worker-memory" | "coordinators" | "members"
            | "sizes" | "accounts-max" | "api-tls" | "coordinator-flag" | "worker-flag" | "fault" | "zones"
            | "spot-percent",
        ) => &["url", "ledger-id"],
        ("export-verifier", "dir") => &["url", "ledger-id", "keys", "key"],
        ("export-verifier", "keys" | "queue") => &["key"],
        // A trial in a scratch archive must not write to the mirrors that the settings name.
        ("restore" | "fork", "archive" | "members") => &["coordinators", "data-dir"],
        ("status" | "mend" | "repair" | "mirrors" | "backup" | "restore" | "fork", "data-dir") => &["coordinators"],
        (_, "dir") => &["url", "ledger-id", "keys", "credentials"],
        (_, "token-file") => &["token"],
        _ => &[],
    }
}

/// The subcommand that is being run, and where its flags are given.
struct Call<'a> {
    command: &'a Command,
    /// The global flags of the commands above it, which clap hands down only when it parses.
    inherited: Vec<&'a Arg>,
    line: ArgMatches,
    /// The file's top, and then each table on the way to the subcommand's own.
    tables: Vec<Option<&'a Table>>,
}

impl<'a> Call<'a> {
    fn of(program: &'a Command, args: &[OsString], file: &'a Table) -> Option<Self> {
        // The settings may supply what this parse misses. Any other error comes again from the one that counts.
        let mut line = program.clone().ignore_errors(true).try_get_matches_from(args).ok()?;
        let (mut command, mut inherited, mut tables) = (program, Vec::new(), vec![Some(file)]);
        while let Some((name, inner)) = line.remove_subcommand() {
            let Some(subcommand) = command.find_subcommand(&name) else { break };
            inherited.extend(command.get_arguments().filter(|arg| arg.is_global_set()));
            (command, line) = (subcommand, inner);
            tables.push(tables[tables.len() - 1].and_then(|table| table.get(&name)?.as_table()));
        }
        Some(Call { command, inherited, line, tables })
    }

    fn arguments(&self) -> impl Iterator<Item = &Arg> {
        self.command.get_arguments().chain(self.inherited.iter().copied())
    }

    /// The flags that must not be taken from the settings.
    fn ignored(&self) -> BTreeSet<String> {
        self.flags(|arg| {
            self.is_overridden(arg)
                || self.is_the_members(arg)
                || self.lists_nodes(arg)
                || (self.is_the_coordinators(arg) && self.source(arg) == Some(Source::File(0)))
        })
    }

    fn flags(&self, is_wanted: impl Fn(&Arg) -> bool) -> BTreeSet<String> {
        self.arguments().filter(|arg| is_wanted(arg)).filter_map(Arg::get_long).map(String::from).collect()
    }

    /// The flags that the file gives, as a command line would have them. Of a list, only the first value is there.
    fn flags_from_file(&self, ignored: &BTreeSet<String>) -> Vec<OsString> {
        let spelt_out = |arg: &Arg| {
            let flag = arg.get_long().filter(|flag| !ignored.contains(*flag))?;
            let Source::File(depth) = self.source(arg)? else { return None };
            let value = items(arg, &[self.value_in_file(depth, flag)?]).remove(0);
            match arg.get_action().takes_values() {
                true => Some(format!("--{flag}={value}")),
                false => (value == "true").then(|| format!("--{flag}")),
            }
        };
        self.command.get_arguments().filter_map(spelt_out).map(OsString::from).collect()
    }

    fn source(&self, arg: &Arg) -> Option<Source> {
        let flag = arg.get_long()?;
        let has_flag =
            |table: &Option<&Table>| table.and_then(|table| table.get(flag)).is_some_and(|it| !it.is_table());
        if self.line.value_source(arg.get_id().as_str()) == Some(ValueSource::CommandLine) {
            Some(Source::CommandLine)
        } else if std::env::var_os(variable(flag)).is_some() && !self.is_the_coordinators(arg) {
            Some(Source::Environment)
        } else {
            self.tables.iter().rposition(has_flag).map(Source::File)
        }
    }

    /// Whether a stronger source gives an alternative.
    fn is_overridden(&self, weak: &Arg) -> bool {
        self.arguments().any(|strong| self.overrides(strong, weak))
    }

    fn overrides(&self, strong: &Arg, weak: &Arg) -> bool {
        let (name, flag) = (self.command.get_name(), strong.get_long().unwrap_or_default());
        let conflicts = |one: &Arg, other: &Arg| self.command.get_arg_conflicts_with(one).contains(&other);
        let is_listed = weak.get_long().is_some_and(|weak| alternatives(name, flag).contains(&weak));
        // A fleet's `keys` is the top of its store. Only its cluster can say where a queue's keys are in that.
        let is_wrong_queues = || {
            matches!((name, flag), ("generate" | "pack" | "audit" | "export-verifier", "queue"))
                && weak.get_long() == Some("keys")
                && !self.has_url()
        };
        // A plain `init` only looks in --data-dir for an earlier version's ledger, and counts the coordinators all the same.
        let names_mirrors = || {
            let is_given = |id| self.line.value_source(id) == Some(ValueSource::CommandLine);
            (name, flag, weak.get_long()) == ("init", "data-dir", Some("coordinators"))
                && is_given("data_dir")
                && is_given("new_archive")
        };
        self.source(strong) > self.source(weak)
            && !self.is_the_members(strong)
            && !self.lists_nodes(strong)
            && !self.is_switched_off(strong)
            && (is_listed || is_wrong_queues() || names_mirrors() || conflicts(strong, weak) || conflicts(weak, strong))
    }

    /// Whether a flag that takes no value is set to `false`, which chooses no alternative.
    fn is_switched_off(&self, arg: &Arg) -> bool {
        !arg.get_action().takes_values() && self.setting(arg).is_some_and(|value| value != "true")
    }

    /// Whether the settings list a fleet's nodes under a flag by which this command counts a local cluster's.
    fn lists_nodes(&self, arg: &Arg) -> bool {
        matches!((self.command.get_name(), arg.get_long()), ("up" | "bench", Some("coordinators" | "members")))
            && self.setting(arg).is_some_and(|value| value.contains(':'))
    }

    /// A flag's value, if that comes from the environment or the file.
    fn setting(&self, arg: &Arg) -> Option<String> {
        let flag = arg.get_long()?;
        match self.source(arg)? {
            Source::Environment => std::env::var(variable(flag)).ok(),
            Source::File(depth) => self.value_in_file(depth, flag),
            Source::CommandLine => None,
        }
    }

    /// Of a list, the first value.
    fn value_in_file(&self, depth: usize, flag: &str) -> Option<String> {
        words(self.tables[depth]?.get(flag)?).ok()?.into_iter().next()
    }

    /// In `[ledger]`, `data-dir` is a member's folder, and no mirror. So the commands under `ledger` pass it over.
    fn is_the_members(&self, arg: &Arg) -> bool {
        arg.get_long() == Some("data-dir") && self.tables.len() > 2 && self.source(arg) == Some(Source::File(1))
    }

    fn has_url(&self) -> bool {
        let url = self.command.get_arguments().find(|arg| arg.get_long() == Some("url"));
        url.is_some_and(|url| self.source(url).is_some() && !self.is_overridden(url))
    }

    /// To a coordinator these flags are defaults for every queue. To `tutti queue` they replace one queue's own settings.
    /// So it takes them neither from the environment nor from the file's top.
    fn is_the_coordinators(&self, arg: &Arg) -> bool {
        matches!(self.command.get_name(), "add" | "set")
            && matches!(arg.get_long(), Some("cadence" | "deadline" | "backlog-max" | "keep-outcomes"))
    }
}

fn with_environment(command: Command, ignored: &BTreeSet<String>) -> Command {
    let from_environment = |arg: Arg| match arg.get_long().filter(|flag| !ignored.contains(*flag)).map(variable) {
        Some(variable) => arg.env(variable).hide_env(true),
        None => arg,
    };
    command.mut_args(from_environment).mut_subcommands(|subcommand| with_environment(subcommand, ignored))
}

/// The file decides which flags are required, so it must be found before the command line is parsed.
fn file_named(args: &[OsString]) -> Option<PathBuf> {
    let apart = args.windows(2).find(|pair| pair[0] == "--config").map(|pair| pair[1].clone());
    let joined = || args.iter().find_map(|arg| arg.to_str()?.strip_prefix("--config=")).map(OsString::from);
    apart.or_else(joined).or_else(|| std::env::var_os(FILE_VARIABLE)).map(PathBuf::from)
}

fn read(path: &Path) -> Result<Table> {
    Ok(tutti_files::text::read(path)?.parse()?)
}

/// Outer settings go first, so that a command's own table overrides them.
fn with_file(mut command: Command, table: &Table, ignored: &BTreeSet<String>) -> Result<Command> {
    for (flag, value) in table.iter().filter(|(_, value)| !value.is_table()) {
        ensure!(has_flag(&command, flag), "`{}` has no flag --{flag}; see its --help", command.get_name());
        let values = words(value).with_context(|| format!("in `{flag}`"))?;
        if !ignored.contains(flag) {
            command = with_default(command, flag, &values);
        }
    }
    for (name, inner) in table.iter().filter_map(|(name, value)| Some((name, value.as_table()?))) {
        let subcommand = command.find_subcommand_mut(name).with_context(|| format!("[{name}] is not a command"))?;
        *subcommand = with_file(subcommand.clone(), inner, ignored)?;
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
            let values = items(&arg, values);
            arg.required(false).default_values(values).hide_default_value(true)
        } else {
            arg
        }
    };
    command.mut_args(set).mut_subcommands(|subcommand| with_default(subcommand, flag, values))
}

/// A list may be one string, such as `"a, b"`. Clap would split that too, but keep the spaces.
fn items(arg: &Arg, values: &[String]) -> Vec<String> {
    let Some(delimiter) = arg.get_value_delimiter() else { return values.to_vec() };
    values.iter().flat_map(|value| value.split(delimiter)).map(|item| item.trim().into()).collect()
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
            .arg(Arg::new("peers").long("peers").action(ArgAction::Append).value_delimiter(','))
            .arg(Arg::new("quiet").long("quiet").action(ArgAction::SetTrue));
        let command = with_file(Command::new("tutti").subcommand(worker), &file.parse()?, &BTreeSet::new())?;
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
    fn a_global_flag_overrides_its_alternatives_too() {
        for (line, expected) in [
            ("tutti credentials show", Some("fleet")),
            ("tutti credentials show --dir trial", None),
            ("tutti credentials --dir trial show", None),
            ("tutti credentials --credentials own show --dir trial", Some("own")),
        ] {
            let flags = ["dir", "credentials"].map(|flag| Arg::new(flag).long(flag).global(true));
            let credentials = Command::new("credentials").args(flags).subcommand(Command::new("show"));
            let args = Vec::from_iter(line.split(' ').map(OsString::from));
            let file = "credentials = 'fleet'".parse().unwrap();
            let command = with_settings(Command::new("tutti").subcommand(credentials), &args, &file).unwrap();
            let (_, matches) = command.try_get_matches_from(args).unwrap().remove_subcommand().unwrap();
            assert_eq!(matches.get_one::<String>("credentials").map(String::as_str), expected, "{line}");
        }
    }

    #[test]
    fn lists_and_switches_are_read() {
        let matches = parse("name = 7\npeers = ['a', 'b']\nquiet = true", "tutti worker").unwrap();
        assert_eq!(matches.get_many::<String>("peers").unwrap().collect::<Vec<_>>(), ["a", "b"]);
        assert!(matches.get_flag("quiet"));
    }

    #[test]
    fn a_list_in_one_string_may_have_spaces_after_its_commas() {
        let matches = parse("name = 'x, y'\npeers = 'a, b'", "tutti worker").unwrap();
        assert_eq!(matches.get_many::<String>("peers").unwrap().collect::<Vec<_>>(), ["a", "b"]);
        assert_eq!(matches.get_one::<String>("name").unwrap(), "x, y");
    }

    #[test]
    fn a_misspelling_is_named() {
        assert!(parse("nmae = 'x'", "tutti worker").unwrap_err().to_string().contains("--nmae"));
        assert!(parse("[wroker]", "tutti worker").unwrap_err().to_string().contains("[wroker]"));
    }
}
