//! What a local cluster remembers from one launch to the next.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tutti_files::exists;
use tutti_keys::Secrecy;

use super::Options;
use super::ports::Port;
use crate::description::LAUNCH_FILE;
use crate::keys::Keys;
use crate::{Circuits, Request, files};

#[derive(Default, Serialize, Deserialize)]
pub struct Launch {
    circuit: Request,
    /// Whether this launch names a circuit. If not, the keys say it all, and a circom circuit's files may be gone.
    #[serde(skip)]
    has_circuit_flags: bool,
    pub workers: Option<u32>,
    pub zones: Option<u32>,
    pub spot_percent: Option<u32>,
    /// Whether an earlier version made a ledger here, which must then be imported.
    #[serde(default)]
    pub ledger_made: bool,
    /// Whether the ledger was made or imported. That is done just once: empty disks may be a loss, and ids must not
    /// start again.
    #[serde(default)]
    pub has_log: bool,
    /// For each coordinator, the port of its API and then that of its workers. An earlier version has three more, and
    /// needs them if the upgrade is given up.
    pub ports: Vec<Vec<u16>>,
    #[serde(default)]
    pub member_ports: Vec<u16>,
}

impl Launch {
    /// Fills in `options` from the last launch in `dir`, if there was one, and reserves the ports.
    pub fn prepare(dir: &Path, options: &Options) -> Result<(Launch, Vec<Port>)> {
        let earlier = match dir.join(LAUNCH_FILE) {
            file if exists(&file)? => files::read_json(&file)?,
            _ => Launch::default(),
        };
        let coordinators = options.coordinators.map_or(earlier.ports.len().max(1), usize::from);
        let members = options.members.map_or(earlier.member_ports.len(), usize::from);
        ensure!(
            !earlier.has_log || members == earlier.member_ports.len(),
            "{} has its archive {}; drop --members, or use a new --dir",
            dir.display(),
            if earlier.member_ports.is_empty() {
                "in a folder".into()
            } else {
                format!("on {} members", earlier.member_ports.len())
            }
        );

        // A port stays the same while it is free.
        let mut held = Vec::new();
        let mut reserve = |count, earlier: Option<&Vec<u16>>| {
            let port = |k| earlier.and_then(|ports| Port::exactly(*ports.get(k)?)).map_or_else(Port::any, Ok);
            (0..count).map(|k| Ok(held.push_mut(port(k)?).number)).collect::<Result<Vec<_>>>()
        };
        let ports = (0..coordinators).map(|k| {
            let others = earlier.ports.get(k).into_iter().flatten().skip(2).copied();
            Ok(reserve(2, earlier.ports.get(k))?.into_iter().chain(others).collect())
        });
        let ports = ports.collect::<Result<_>>()?;
        let member_ports = reserve(members, Some(&earlier.member_ports))?;
        let workers = options.workers.or(earlier.workers);
        let fleet = workers.map(|workers| options.fleet(workers)).transpose()?;
        let launch = Launch {
            circuit: Request { fleet, ..options.circuit.clone() }.or(earlier.circuit),
            has_circuit_flags: options.circuit != Request::default(),
            workers,
            zones: options.zones.or(earlier.zones),
            spot_percent: options.spot_percent.or(earlier.spot_percent),
            ports,
            member_ports,
            ..earlier
        };
        Ok((launch, held))
    }

    /// The keys in `store` if they are for the circuit asked for, or new test keys if there are none.
    pub async fn keys(&self, store: &Path, circuits: &Arc<dyn Circuits>) -> Result<Keys> {
        let location = store.to_str().context("the folder's name is not UTF-8")?;
        if !exists(store.join("manifest.json"))? {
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

    /// The members' addresses, if they are the archive.
    pub fn members(&self) -> Vec<String> {
        self.member_ports.iter().map(|port| format!("127.0.0.1:{port}")).collect()
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        files::publish_json(&dir.join(LAUNCH_FILE), self)
    }
}
