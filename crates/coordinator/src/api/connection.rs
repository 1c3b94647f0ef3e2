//! HTTP connections: TLS, the token, and keeping strangers from costing anything.
//!
//! A connection waits in the lobby until it shows a token. From then on it counts against the last token that it has
//! shown, and is closed when that token is removed.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::body::Body;
use axum::http::{Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;
use tracing::warn;
use tutti_net::credentials::{self, Grant, Tokens};
use tutti_net::{ClientSocket, Lobby, Ticket};

use super::access::{self, Caller};
use super::call::Answer;
use super::shares::{self, Place, Shares};
use crate::node::Node;

/// A coordinator that takes longer than this to start opens its port, to tell clients why. Until then the kernel refuses
/// their connections, and they try another coordinator at once.
const SILENT_START_MAX: Duration = Duration::from_secs(5);
/// How long a connection may sit without a whole request's head.
const IDLE_TIME_MAX: Duration = Duration::from_secs(120);
const BUFFER_BYTES_MAX: usize = 256 << 10;
/// A request's line and headers. This is what each stranger in the lobby can make the coordinator hold.
const HEAD_BYTES_MAX: usize = 16 << 10;
/// How long the rest of a refused upload is read and thrown away, so that its sender gets to read the refusal.
const LINGER_TIME_MAX: Duration = Duration::from_secs(10);
/// The wait before each answer to a stranger. Only so many wait at once, which bounds how many they get in a second.
const STRANGER_PAUSE: Duration = Duration::from_millis(50);
static STRANGER_TURNS: Semaphore = Semaphore::const_new(512);

/// Instead of a response: close the connection, as if this coordinator had died.
///
/// Every refusal promises that nothing was saved. When that cannot be known, no answer is the only true one.
#[derive(Clone, Copy)]
pub(super) struct HangUp;

impl IntoResponse for HangUp {
    fn into_response(self) -> Response {
        (StatusCode::BAD_GATEWAY, axum::Extension(HangUp)).into_response()
    }
}

/// Serves clients.
pub(crate) async fn serve(node: Arc<Node>, routes: Router) -> anyhow::Result<Infallible> {
    let options = &node.options;
    let tokens = node.tokens.subscribe();
    tokio::spawn(access::watch_tokens(node.clone()));
    let tls = options.api_tls.then(|| credentials::api_tls(&options.credentials, options.api_names()));
    let tls = tls.transpose()?.map(TlsAcceptor::from);
    if options.exposes_plain_http() {
        warn!("the API is plain HTTP, so the token can be read on the network; give --api-tls");
    }
    let _ = timeout(SILENT_START_MAX, node.started.subscribe().wait_for(|&has_started| has_started)).await;
    let listener = tutti_net::listen(options.api).with_context(|| format!("cannot listen on {}", options.api))?;
    let mut lobby = Lobby::new(listener, 0);
    let shares = Arc::new(Shares::new(shares::connections_max()));
    loop {
        let (stream, _, ticket) = lobby.next().await;
        let (routes, tls, tokens, shares) = (routes.clone(), tls.clone(), tokens.clone(), shares.clone());
        tokio::spawn(async move {
            let stream = ClientSocket::new(stream);
            let place = Mutex::new(None::<(Grant, Place)>);
            let caller_of = |request: &_| {
                let Some(grant) = access::grant(request, &tokens.borrow()) else { return Ok(None) };
                let mut place = place.lock();
                let (_, place) = match &mut *place {
                    Some(held) if held.0 == grant => held,
                    other => other.insert((grant.clone(), shares.admit(&grant.token_id())?)),
                };
                ticket.leave();
                Ok(Some(Caller::holding(&grant, place)))
            };
            let session = async {
                match tls {
                    None => speak_http(stream, routes, caller_of).await,
                    Some(tls) => {
                        if let Ok(Ok(stream)) = timeout(IDLE_TIME_MAX, tls.accept(stream)).await {
                            speak_http(stream, routes, caller_of).await;
                        }
                    }
                }
            };
            // A stream, a long wait or an upload must not outlive the token that opened it.
            let mut changes = tokens.clone();
            let is_removed = |tokens: &Tokens| place.lock().as_ref().is_some_and(|(grant, _)| !tokens.contains(grant));
            tokio::select! {
                biased;
                _ = changes.wait_for(is_removed) => {}
                _ = ticket.unless_evicted(session) => {}
            }
        });
    }
}

/// Serves other coordinators, which have checked their clients' tokens already.
#[derive(Clone)]
pub(crate) struct Standbys {
    routes: Router,
    shares: Arc<Shares>,
}

impl Standbys {
    pub fn new(routes: Router) -> Self {
        Standbys { routes, shares: Shares::new(shares::connections_max()).into() }
    }

    /// Serves one connection. If its client's token has too many, it stays in the lobby to be refused.
    pub async fn serve(&self, stream: impl AsyncRead + AsyncWrite + Unpin, ticket: Ticket) {
        let place = Mutex::new(None);
        let caller_of = |request: &Request<_>| {
            let (caller, admitted) = Caller::forwarded(request.headers(), &self.shares)?;
            *place.lock() = Some(admitted);
            ticket.leave();
            Ok(Some(caller))
        };
        ticket.unless_evicted(speak_http(stream, self.routes.clone(), caller_of)).await;
    }
}

/// `caller_of` gives `None` for a stranger, and an error for a caller that may not have this connection.
async fn speak_http(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    routes: Router,
    caller_of: impl Fn(&Request<Incoming>) -> Answer<Option<Caller>>,
) {
    let service = hyper::service::service_fn(|mut request| {
        let caller = caller_of(&request);
        let routes = routes.clone();
        async move {
            match caller {
                Ok(Some(caller)) => _ = request.extensions_mut().insert(caller),
                Ok(None) => delay_stranger().await,
                Err(refusal) => {
                    delay_stranger().await;
                    return Ok(([(header::CONNECTION, "close")], refusal).into_response());
                }
            }
            let Ok(response) = routes.oneshot(request.map(Body::new)).await;
            if response.extensions().get::<HangUp>().is_some() { Err("hung up") } else { Ok(response) }
        }
    });
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME_MAX);
    http.writev(true); // Otherwise answers are copied, and would no longer count against their token.
    http.max_header_size(HEAD_BYTES_MAX).max_buf_size(BUFFER_BYTES_MAX);
    if http.serve_connection(TokioIo::new(&mut stream), service).await.is_ok() {
        let _ = timeout(LINGER_TIME_MAX, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
    }
}

async fn delay_stranger() {
    let _turn = STRANGER_TURNS.acquire().await;
    sleep(STRANGER_PAUSE).await;
}
