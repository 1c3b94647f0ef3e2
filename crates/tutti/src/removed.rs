//! Flags that earlier versions had. Each is refused with advice, on the command line, in the environment and in a file.

use std::ffi::OsStr;

use clap::builder::TypedValueParser;
use clap::error::ErrorKind;
use clap::{Arg, Command};

const NO_ETCD: &str = "Tutti no longer runs etcd. Take the flag out";
const ALL_OUTCOMES: &str = "the ledger keeps every outcome, and they take only disk. Take the flag out";

/// The command, the flag and the advice.
const REMOVED: [(&[&str], &str, &str); 8] = [
    (&["up"], "etcd", NO_ETCD),
    (&["bench"], "etcd", NO_ETCD),
    (&["ledger"], "etcd", NO_ETCD),
    (
        &["ledger"],
        "quota-mib",
        "a member uses its whole disk, and refuses bodies before that is full. Take the flag out",
    ),
    (&["ledger"], "memory-mib", NO_ETCD),
    (
        &["ledger", "restore"],
        "new-archive",
        "a restore fills an empty archive by itself. If only the archive is lost, run `tutti ledger init --new-archive`. \
         If no copy or backup is left, run `tutti ledger init --last-id ID`",
    ),
    (&["queue", "add"], "keep-outcomes", ALL_OUTCOMES),
    (&["queue", "set"], "keep-outcomes", ALL_OUTCOMES),
];

/// Gives the program's commands those flags, hidden.
pub fn refused(program: Command) -> Command {
    REMOVED.into_iter().fold(program, |program, (path, flag, advice)| {
        let arg = Arg::new(flag).long(flag).hide(true).num_args(0..=1).default_missing_value("");
        with_flag(program, path, arg.value_parser(Refusal { flag, advice }))
    })
}

fn with_flag(command: Command, path: &[&str], flag: Arg) -> Command {
    let Some((name, rest)) = path.split_first() else { return command.arg(flag) };
    command
        .mut_subcommands(|inner| if inner.get_name() == *name { with_flag(inner, rest, flag.clone()) } else { inner })
}

#[derive(Clone)]
struct Refusal {
    flag: &'static str,
    advice: &'static str,
}

impl TypedValueParser for Refusal {
    type Value = String;

    fn parse_ref(&self, _: &Command, _: Option<&Arg>, _: &OsStr) -> Result<String, clap::Error> {
        Err(clap::Error::raw(ErrorKind::ValueValidation, format!("--{} is gone: {}\n", self.flag, self.advice)))
    }
}
