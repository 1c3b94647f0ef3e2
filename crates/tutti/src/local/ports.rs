//! Free ports that stay ours, even while the node that listens on one is down.
//!
//! Asking the kernel for port 0 and passing the number on is a race: the port lies in the ephemeral range, where any of
//! a thousand dialling workers may take it first. So ports come from below that range. To keep other launchers off,
//! each is held by a UDP socket of the same number, which needs no lock file and ends with this process. Where that range
//! was widened, the kernel is kept off too, by a TCP socket that is bound to the port and never listens.
//!
//! No port is drawn that has a UDP socket on any address. So one on 127.0.0.2 keeps a stopped cluster's port for its next launch.

use std::net::{Ipv4Addr, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

/// Above most services' ports, and below Linux's ephemeral range unless that was widened.
const CANDIDATES: Range<u16> = 10_000..32_768;
const DRAWS_MAX: usize = 10_000;

/// A TCP port on the loopback address, reserved until this is dropped.
pub struct Port {
    /// The port.
    pub number: u16,
    _against_launchers: UdpSocket,
    _against_the_kernel: TcpSocket,
}

impl Port {
    /// Reserves a port that nothing uses.
    pub fn any() -> Result<Port> {
        let ephemeral_first = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range")
            .ok()
            .and_then(|range| range.split_whitespace().next()?.parse::<u16>().ok());
        let end = ephemeral_first.filter(|&first| first > CANDIDATES.start + 1000).unwrap_or(CANDIDATES.end);
        let draw = |_| Port::unused(rand::random_range(CANDIDATES.start..end.min(CANDIDATES.end)));
        (0..DRAWS_MAX).find_map(draw).context("found no free port on 127.0.0.1; is the loopback interface up?")
    }

    fn unused(number: u16) -> Option<Port> {
        drop(UdpSocket::bind((Ipv4Addr::UNSPECIFIED, number)).ok()?);
        Port::exactly(number)
    }

    /// Reserves this port, if it is free.
    pub fn exactly(number: u16) -> Option<Port> {
        let address = (Ipv4Addr::LOCALHOST, number);
        let udp = UdpSocket::bind(address).ok()?;
        // With this option, a node can still listen on the port. The bind fails while another process does.
        let tcp = TcpSocket::new_v4().ok()?;
        tcp.set_reuseaddr(true).ok()?;
        tcp.bind(address.into()).ok()?;
        Some(Port { number, _against_launchers: udp, _against_the_kernel: tcp })
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_reserved_port_is_free_for_its_node_and_for_no_other_launcher() {
        let port = Port::any().unwrap();
        assert!(Port::exactly(port.number).is_none());
        TcpListener::bind((Ipv4Addr::LOCALHOST, port.number)).unwrap();
    }

    /// The kernel gives an outgoing connection only a port that a socket with no options could be bound to.
    #[test]
    fn a_reserved_port_is_given_to_no_other_socket_while_its_node_is_down() {
        let port = Port::any().unwrap();
        assert!(TcpSocket::new_v4().unwrap().bind((Ipv4Addr::LOCALHOST, port.number).into()).is_err());
    }

    #[test]
    fn a_port_that_is_held_on_another_address_can_be_resumed_and_is_not_drawn() {
        let port = Port::any().unwrap();
        let (number, _held) = (port.number, UdpSocket::bind(("127.0.0.2", port.number)).unwrap());
        drop(port);
        drop(Port::exactly(number).unwrap());
        assert!(Port::unused(number).is_none());
    }
}
