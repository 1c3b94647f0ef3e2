//! HTTP connections: TLS, the token, and keeping strangers from costing anything.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{Request, StatusCode};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, rustls::ServerConfig};
use tower::ServiceExt;
use tutti_net::Lobby;
use tutti_net::credentials::{TokenRole, Tokens};

use super::{access, cross_origin};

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
pub(crate) async fn serve(
    routes: Router,
    listener: TcpListener,
    tokens: watch::Receiver<Tokens>,
    tls: Option<Arc<ServerConfig>>,
) {
    let tls = tls.map(TlsAcceptor::from);
    let mut lobby = Lobby::new(listener, 0);
    loop {
        let (stream, _, ticket) = lobby.next().await;
        let (routes, tls, tokens) = (routes.clone(), tls.clone(), tokens.clone());
        tokio::spawn(async move {
            let _ = stream.set_nodelay(true);
            let last_grant = Mutex::new(None);
            let last_grant = || last_grant.lock().expect("no holder of the lock panics");
            let role_of = |request: &_| {
                let grant = access::grant(request, &tokens.borrow());
                *last_grant() = grant;
                grant.inspect(|_| ticket.leave()).map(|grant| grant.role)
            };
            let session = async {
                match tls {
                    None => speak_http(stream, routes, role_of).await,
                    Some(tls) => {
                        if let Ok(Ok(stream)) = timeout(IDLE_TIME_MAX, tls.accept(stream)).await {
                            speak_http(stream, routes, role_of).await;
                        }
                    }
                }
            };
            // A stream or a long wait must not outlive the token that opened it.
            let mut changes = tokens.clone();
            let removed = changes.wait_for(|tokens| last_grant().is_some_and(|grant| !tokens.contains(grant)));
            tokio::select! {
                _ = ticket.unless_evicted(session) => {}
                _ = removed => {}
            }
        });
    }
}

/// Serves another coordinator, which has checked its client's token already.
pub(crate) async fn serve_standby(stream: impl AsyncRead + AsyncWrite + Unpin, routes: Router) {
    speak_http(stream, routes, |_| Some(TokenRole::Admin)).await;
}

async fn speak_http(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    routes: Router,
    role_of: impl Fn(&Request<Incoming>) -> Option<TokenRole>,
) {
    let service = hyper::service::service_fn(|request| {
        let role = role_of(&request);
        let routes = routes.clone();
        async move {
            if role.is_none() {
                delay_stranger().await;
            }
            if let Some(response) = cross_origin::preflight(&request) {
                return Ok(response);
            }
            let is_shared = cross_origin::is_shared(&request);
            let Ok(mut response) = match access::authorize(role, request.method(), request.uri().path()) {
                Ok(()) => routes.oneshot(request.map(Body::new)).await,
                Err(problem) => Ok(problem.into_response()),
            };
            if is_shared {
                cross_origin::share(&mut response);
            }
            if response.extensions().get::<HangUp>().is_some() { Err("hung up") } else { Ok(response) }
        }
    });
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME_MAX);
    http.max_header_size(HEAD_BYTES_MAX).max_buf_size(BUFFER_BYTES_MAX);
    if http.serve_connection(TokioIo::new(&mut stream), service).await.is_ok() {
        let _ = timeout(LINGER_TIME_MAX, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
    }
}

async fn delay_stranger() {
    let _turn = STRANGER_TURNS.acquire().await;
    sleep(STRANGER_PAUSE).await;
}
