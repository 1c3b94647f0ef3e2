//! `tutti credentials`: changes to the operator's folder of credentials. Nothing here talks to a cluster.

use std::path::PathBuf;

use anyhow::Result;
use tutti_net::credentials::{TokenRole, Tokens};

#[derive(clap::Args)]
pub struct Options {
    /// The folder that `tutti setup` made
    #[arg(long, global = true, value_name = "DIR", default_value = "credentials")]
    credentials: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the tokens
    Show,
    /// Make a token for the API, and print it. Only its hash is kept
    AddToken {
        /// A name by which to remove it later
        name: String,
        /// read: the status, the dashboard and outcomes. submit: also submit and cancel batches. admin: everything
        #[arg(long, value_name = "read|submit|admin")]
        role: TokenRole,
    },
    /// Take a token off the list of those that the API accepts
    RemoveToken {
        /// The name that it was given
        name: String,
    },
}

const COPY_TOKENS: &str =
    "Copy coordinator/tokens to every coordinator. They read it within a second, with no restart.";

impl Options {
    pub fn run(self) -> Result<()> {
        let dir = &self.credentials;
        match self.command {
            Command::Show => Tokens::load(dir)?.roles().for_each(|(name, role)| println!("token  {role:6}  {name}")),
            Command::AddToken { name, role } => {
                let mut tokens = Tokens::load(dir)?;
                let token = tokens.add(&name, role)?;
                tokens.save(dir)?;
                println!("{token}");
                eprintln!("{COPY_TOKENS}");
            }
            Command::RemoveToken { name } => {
                let mut tokens = Tokens::load(dir)?;
                tokens.remove(&name)?;
                tokens.save(dir)?;
                eprintln!("{COPY_TOKENS}");
            }
        }
        Ok(())
    }
}
