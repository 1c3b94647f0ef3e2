//! `tutti keys`: changing a running cluster's keys, as docs/operating/changing-keys.md describes.

use anyhow::{Result, bail};
use tutti_api::{KeyRole, KeySet, KeySets};

use crate::connection::{BRIEFLY, Connection, PATIENTLY};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each set of keys, and how far the workers have got with the next
    List {
        /// Print JSON
        // Gives a script fields to read. Off, since people read the text. Turn it on in scripts. There is no gain to
        // measure. No journal entry covers it.
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: Connection,
    },
    /// Have the workers fetch a set of keys ahead. It takes no batches yet
    Add {
        /// Add them even if they change the curve, the chain id or the blobs, begin a new chain, or are unsafe: docs/operating/changing-keys.md
        // Lets a rollup change what its batches are packed for. Off, since a forgotten flag of `tutti setup` would then
        // stop the rollup once the old keys are removed. Turn it on when the sequencer will change too. There is no
        // gain to measure: journal/safe-defaults.md.
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Wait until the workers hold a set of keys, and then save new batches under it
    Switch {
        /// Do not wait, so that batches wait for the keys that are missing; and allow test keys after real ones
        // Switches without waiting for workers to fetch the new keys. Off, since batches then wait for those keys
        // instead. Turn it on when the present keys are unusable, or the wait cannot end. The gain was not measured.
        // See journal/changing-keys.md.
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Take a set of keys out of service, and off the workers' disks. Before a switch, this calls the change off
    Remove(Target),
}

#[derive(clap::Args)]
pub struct Target {
    /// The set's folder inside the key store, or `first` for the keys at its top
    name: String,
    #[command(flatten)]
    connection: Connection,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::List { json, connection } => {
                let sets = connection.client(BRIEFLY)?.key_sets().await?;
                if json { println!("{}", serde_json::to_string_pretty(&sets)?) } else { print(&sets) }
            }
            Command::Add { force, target: Target { name, connection } } => {
                let client = connection.client(PATIENTLY)?;
                if force {
                    client.force_add_keys(&name).await?
                } else {
                    client.add_keys(&name).await?
                }
                print(&client.key_sets().await?);
                eprintln!("\nOnce verifiers accept the new key, run `tutti keys switch {name}`.");
            }
            Command::Switch { force, target: Target { name, connection } } => {
                let client = connection.client(PATIENTLY)?;
                let fetching = client.key_sets().await?.fetching;
                if let Some(fetching) = fetching.filter(|it| it.name == name && !it.ready && !force) {
                    eprintln!("Waiting for the workers: {fetching}.");
                }
                client.switch_keys(&name, force).await?;
                print(&client.key_sets().await?);
                eprintln!("\nThe previous keys take the batches that do not fit these, until `tutti keys remove`.");
            }
            Command::Remove(Target { name, connection }) => {
                let client = connection.client(PATIENTLY)?;
                client.remove_keys(&name).await?;
                let left = client.key_sets().await?;
                print(&left);
                ensure_not_mistyped(&name, &left.sets)?;
            }
        }
        Ok(())
    }
}

/// The cluster takes the removal of a name that it does not know for a repeat, since it forgets a set that was called off.
fn ensure_not_mistyped(name: &str, left: &[KeySet]) -> Result<()> {
    match left.iter().find(|set| matches!(set.role, KeyRole::Next | KeyRole::Previous)) {
        Some(other) if left.iter().all(|set| set.name != name) => {
            bail!("no set of keys is named `{name}`, and `{}` is still in service", other.name)
        }
        _ => Ok(()),
    }
}

fn print(KeySets { sets, fetching }: &KeySets) {
    let width = sets.iter().map(|set| set.name.len()).max().unwrap_or(0);
    for KeySet { name, key, role, first_batch_id, insecure, .. } in sets {
        let role = format!("{role:?}").to_lowercase();
        let from = first_batch_id.map(|id| format!("  from batch {id}")).unwrap_or_default();
        println!("{name:width$}  {role:8}  {key}{from}{}", if *insecure { "  INSECURE test keys" } else { "" });
    }
    if let Some(fetching) = fetching {
        println!("\n{}: {fetching}.", if fetching.ready { "Ready" } else { "Not ready" });
    }
}
