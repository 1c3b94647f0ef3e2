//! Free ports that stay ours, even while the node that listens on one is down.
//!
//! Asking the kernel for port 0 and passing the number on is a race: the port lies in the ephemeral range, where any of
//! a thousand dialling workers may take it first. So ports come from below that range. To keep other launchers off,
//! each is held by a UDP socket of the same number, which needs no lock file and ends with this process.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};

/// Above most services' ports, and below Linux's ephemeral range unless that was widened.
const CANDIDATES: Range<u16> = 10_000..32_768;
const DRAWS_MAX: usize = 10_000;

/// A TCP port on the loopback address, reserved until this is dropped.
pub struct Port {
    pub number: u16,
    _held: UdpSocket,
}

impl Port {
    pub fn any() -> Result<Port> {
        let ephemeral_first = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range")
            .ok()
            .and_then(|range| range.split_whitespace().next()?.parse::<u16>().ok());
        let end = ephemeral_first.filter(|&first| first > CANDIDATES.start + 1000).unwrap_or(CANDIDATES.end);
        let draw = |_| Port::exactly(rand::random_range(CANDIDATES.start..end.min(CANDIDATES.end)));
        (0..DRAWS_MAX).find_map(draw).context("found no free port on 127.0.0.1; is the loopback interface up?")
    }

    pub fn exactly(number: u16) -> Option<Port> {
        let held = UdpSocket::bind((Ipv4Addr::LOCALHOST, number)).ok()?;
        TcpListener::bind((Ipv4Addr::LOCALHOST, number)).ok()?;
        Some(Port { number, _held: held })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserved_port_is_free_for_its_node_and_for_no_other_launcher() {
        let port = Port::any().unwrap();
        assert!(Port::exactly(port.number).is_none());
        TcpListener::bind((Ipv4Addr::LOCALHOST, port.number)).unwrap();
    }
}
