//! Ports for tests' servers, reserved as `tutti up` reserves its own: by a UDP socket of the same number.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};

/// A port on the loopback address that no other test or launcher draws while this process runs.
pub fn free_port() -> u16 {
    loop {
        let address = (Ipv4Addr::LOCALHOST, rand::random_range(10_000..32_768));
        if !is_taken(address.1)
            && let Ok(reservation) = UdpSocket::bind(address)
            && TcpListener::bind(address).is_ok()
        {
            std::mem::forget(reservation);
            return address.1;
        }
    }
}

/// Whether a port is reserved, so that `tutti up` would not draw it.
pub fn is_taken(port: u16) -> bool {
    UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port)).is_err()
}
