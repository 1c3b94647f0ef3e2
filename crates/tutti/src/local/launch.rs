//! What a local cluster remembers from one launch to the next.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tutti_keys::Secrecy;
use tutti_ledger::Address;

use super::Options;
use super::ports::Port;
use crate::description::LAUNCH_FILE;
use crate::keys::Keys;
use crate::{Circuits, Request, files};

/// A coordinator's two, and the three of the ledger member beside it.
const PORTS_PER_COORDINATOR: usize = 5;

#[derive(Serialize, Deserialize)]
pub struct Launch {
    circuit: Request,
    /// Whether this launch names a circuit. If not, the keys say it all, and a circom circuit's files may be gone.
    #[serde(skip)]
    has_circuit_flags: bool,
    pub workers: Option<u32>,
    pub zones: Option<u32>,
    pub spot_percent: Option<u32>,
    /// Whether the ledger was made. It is made just once: empty disks may be a loss, and ids must not start again.
    pub ledger_made: bool,
    /// One set for each coordinator.
    pub ports: Vec<[u16; PORTS_PER_COORDINATOR]>,
}

impl Launch {
    /// Fills in `options` from the last launch in `dir`, if there was one, and reserves the ports.
    pub async fn prepare(dir: &Path, options: &Options) -> Result<(Launch, Vec<Port>)> {
        let earlier = match dir.join(LAUNCH_FILE) {
            file if file.exists() => files::read_json(&file)?,
            _ => Launch {
                circuit: Request::default(),
                has_circuit_flags: false,
                workers: None,
                zones: None,
                spot_percent: None,
                ledger_made: false,
                ports: vec![[0; PORTS_PER_COORDINATOR]; options.coordinators.unwrap_or(1)],
            },
        };
        let coordinators = earlier.ports.len();
        ensure!(
            options.coordinators.is_none_or(|wanted| wanted == coordinators),
            "{} holds the ledger of --coordinators {coordinators}; keep that, or use a new --dir",
            dir.display()
        );
        if coordinators > 1 {
            tutti_guard::find_etcd(options.etcd.as_deref().unwrap_or("etcd".as_ref()))?;
        }

        let mut held = Vec::new();
        for &number in earlier.ports.as_flattened() {
            held.push(match (number, coordinators) {
                (0, _) => Port::any()?,
                (_, 1) => Port::exactly(number).map_or_else(Port::any, Ok)?,
                // etcd's members keep each other's addresses on disk, so theirs cannot move.
                _ => Port::once_released(number)
                    .await
                    .with_context(|| format!("this cluster needs port {number}; free it"))?,
            });
        }
        let workers = options.workers.or(earlier.workers);
        let fleet = workers.map(|workers| options.fleet(workers)).transpose()?;
        let launch = Launch {
            circuit: Request { fleet, ..options.circuit.clone() }.or(earlier.circuit),
            has_circuit_flags: options.circuit != Request::default(),
            workers,
            zones: options.zones.or(earlier.zones),
            spot_percent: options.spot_percent.or(earlier.spot_percent),
            ledger_made: earlier.ledger_made,
            ports: held.chunks(PORTS_PER_COORDINATOR).map(|set| std::array::from_fn(|k| set[k].number)).collect(),
        };
        Ok((launch, held))
    }

    /// The keys in `store` if they are for the circuit asked for, or new test keys if there are none.
    pub async fn keys(&self, store: &Path, circuits: &Arc<dyn Circuits>) -> Result<Keys> {
        let location = store.to_str().context("the folder's name is not UTF-8")?;
        if !store.join("manifest.json").exists() {
            // These test keys stay in the trial's own folder.
            let request = Request { keeps_wasm: true, ..self.circuit.clone() };
            return Keys::make(location, &request, Secrecy::TestSeed, circuits).await;
        }
        let keys = Keys::open(location, circuits).await?;
        ensure!(
            !self.has_circuit_flags || keys.are_for(&self.circuit)?,
            "{location} holds keys for {keys}, which is not what the flags ask for; drop them, or use a new --dir"
        );
        #[cfg(feature = "circom")]
        if let Some(files) =
            self.circuit.circom_path().filter(|_| self.has_circuit_flags).map(tutti_circom::Files::find)
        {
            ensure!(
                !files.has_other_wasm_than(keys.recipe())?,
                "{location} holds another wasm than {}, and `circom pack` would run that one; use a new --dir, or drop \
                 the circuit's flags and give `circom pack` --wasm",
                files.wasm.display()
            );
        }
        Ok(keys)
    }

    /// The members of the replicated ledger, or none if it is embedded.
    pub fn members(&self) -> Vec<Address> {
        let member = |&[.., client_port, peer_port, guard_port]: &[u16; PORTS_PER_COORDINATOR]| Address {
            host: "127.0.0.1".into(),
            client_port,
            peer_port,
            guard_port,
        };
        self.ports.iter().filter(|_| self.ports.len() > 1).map(member).collect()
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        files::publish_json(&dir.join(LAUNCH_FILE), self)
    }
}
