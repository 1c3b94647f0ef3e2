//! HTTP connections: TLS, the token, and keeping strangers from costing anything.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, rustls::ServerConfig};
use tower::ServiceExt;
use tutti_net::{Lobby, Ticket};

use super::Problem;
use crate::node::Node;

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
pub(crate) async fn serve(node: Arc<Node>, listener: TcpListener, token: String, tls: Option<Arc<ServerConfig>>) {
    let (routes, token, tls) = (super::routes(node), blake3::hash(token.as_bytes()), tls.map(TlsAcceptor::from));
    let mut lobby = Lobby::new(listener, 0);
    loop {
        let (stream, _, ticket) = lobby.next().await;
        let (routes, tls) = (routes.clone(), tls.clone());
        tokio::spawn(async move {
            let _ = stream.set_nodelay(true);
            let is_known = |request: &_| shows_token(request, token, &ticket);
            let session = async {
                match tls {
                    None => speak_http(stream, routes, is_known).await,
                    Some(tls) => {
                        if let Ok(Ok(stream)) = timeout(IDLE_TIME_MAX, tls.accept(stream)).await {
                            speak_http(stream, routes, is_known).await;
                        }
                    }
                }
            };
            ticket.unless_evicted(session).await;
        });
    }
}

/// Serves another coordinator, whose certificate stands for the token.
pub(crate) async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, routes: Router) {
    speak_http(stream, routes, |_| true).await;
}

async fn speak_http(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    routes: Router,
    is_known: impl Fn(&Request<Incoming>) -> bool,
) {
    let service = hyper::service::service_fn(|request| {
        let (is_known, routes) = (is_known(&request), routes.clone());
        async move {
            let admitted = if is_known { Ok(()) } else { admit_stranger(request.uri().path()).await };
            let Ok(response) = match admitted {
                Ok(()) => routes.oneshot(request.map(Body::new)).await,
                Err(problem) => Ok(problem.into_response()),
            };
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

/// Whether a request has the right token, which also takes its connection out of the lobby.
fn shows_token(request: &Request<Incoming>, token: blake3::Hash, ticket: &Ticket) -> bool {
    let shown = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    // Hashes compare in constant time.
    let is_right = shown.is_some_and(|(scheme, shown)| {
        scheme.eq_ignore_ascii_case("bearer") && blake3::hash(shown.as_bytes()) == token
    });
    if is_right {
        ticket.leave();
    }
    is_right
}

async fn admit_stranger(path: &str) -> Result<(), Problem> {
    let _turn = STRANGER_TURNS.acquire().await;
    sleep(STRANGER_PAUSE).await;
    let detail = "send the cluster's token as `Authorization: Bearer TOKEN`";
    if path.starts_with("/v1") { Err(Problem::new(StatusCode::UNAUTHORIZED, detail)) } else { Ok(()) }
}
