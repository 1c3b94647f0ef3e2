//! A member's address, as the flags give it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Where a member of the ledger listens: `HOST:PORT`, which takes the next two ports too, or `HOST:PORT/PEER/GUARD`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    /// A name or an IP address, with no brackets.
    pub host: String,
    /// etcd's port for coordinators.
    pub client_port: u16,
    /// etcd's port for the other members.
    pub peer_port: u16,
    /// The guard's port for the other guards.
    pub guard_port: u16,
}

impl Address {
    /// Where coordinators reach etcd.
    pub fn client_url(&self) -> String {
        format!("https://{}:{}", self.url_host(), self.client_port)
    }

    /// Where the other members reach etcd.
    pub fn peer_url(&self) -> String {
        format!("https://{}:{}", self.url_host(), self.peer_port)
    }

    /// The name in etcd of the member at `place`. etcd tells it to anyone who asks, who so learns where the member is now.
    pub fn member_name(&self, place: usize) -> String {
        format!("{place}@{self}")
    }

    /// The place and the address in an [`Address::member_name`].
    pub(crate) fn in_member_name(name: &str) -> Option<(usize, Self)> {
        let (place, address) = name.split_once('@')?;
        place.parse().ok().zip(Self::parse(address))
    }

    fn url_host(&self) -> String {
        if self.host.contains(':') { format!("[{}]", self.host) } else { self.host.clone() }
    }

    fn parse(text: &str) -> Option<Self> {
        let (host, ports) = text.rsplit_once(':')?;
        let host = host.trim_start_matches('[').trim_end_matches(']');
        let ports: Vec<u16> = ports.split('/').map(|port| port.parse().ok()).collect::<Option<_>>()?;
        let [client_port, peer_port, guard_port] = match ports[..] {
            [first] => [first, first.checked_add(1)?, first.checked_add(2)?],
            _ => ports.try_into().ok()?,
        };
        let is_host = !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || ".-_:".contains(c));
        is_host.then(|| Self { host: host.into(), client_port, peer_port, guard_port })
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::parse(text).ok_or_else(|| format!("`{text}` is not HOST:PORT or HOST:PORT/PEER_PORT/GUARD_PORT"))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}/{}/{}", self.url_host(), self.client_port, self.peer_port, self.guard_port)
    }
}
