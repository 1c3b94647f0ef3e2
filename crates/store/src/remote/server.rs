//! The end that answers.

use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tutti_net::{Lobby, Socket};

use super::frame;
use super::tls::{HANDSHAKE_TIME_MAX, Tls};
use crate::Endpoint;

/// Answers the calls on a connection that was accepted with [`Tls::server_config`], until it ends. If the caller hangs up
/// during a call, that call is dropped, so a hung disk holds no more requests than there are connections.
pub async fn serve(mut stream: impl AsyncRead + AsyncWrite + Unpin, endpoint: Arc<dyn Endpoint>) {
    while let Ok(Ok(request)) = frame::receive(&mut stream).await {
        let answer = tokio::select! {
            biased;
            answer = endpoint.call(request) => answer,
            _hung_up = stream.read_u8() => return,
        };
        if frame::send(&mut stream, answer).await.is_err() {
            return;
        }
    }
}

/// Serves everyone who shows the ledger's certificate at `listener`. It never ends. Dropping it ends its connections.
pub async fn listen(listener: TcpListener, tls: Tls, endpoint: Arc<dyn Endpoint>) {
    let (mut lobby, mut connections) = (Lobby::new(listener, 0), JoinSet::new());
    loop {
        let (stream, _, ticket) = lobby.next().await;
        let (acceptor, endpoint) = (TlsAcceptor::from(tls.server_config()), endpoint.clone());
        connections.spawn(async move {
            let handshake = timeout(HANDSHAKE_TIME_MAX, async { acceptor.accept(Socket::new(stream)?).await });
            if let Some(Ok(Ok(stream))) = ticket.unless_evicted(handshake).await {
                ticket.leave();
                serve(stream, endpoint).await;
            }
        });
        while connections.try_join_next().is_some() {}
    }
}
