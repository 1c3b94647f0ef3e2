//! Calls to an [`Endpoint`](crate::Endpoint) in another process, over TLS.
//!
//! Both ends show `ledger/cert.pem` and trust only `ledger/ca.pem`, so no worker's or coordinator's certificate gets in.
//! A connection carries one call at a time, and a caller keeps a pool of them.

mod client;
mod frame;
mod server;
mod tls;

pub use client::Remote;
pub use frame::FRAME_BYTES_MAX;
pub use server::{listen, serve};
pub use tls::{ALPN, Tls};
