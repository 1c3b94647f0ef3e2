//! The three routes that users call. README.md has their JSON.

use std::num::NonZeroU32;

use alloy_primitives::{Address, B256};
use ark_ff::{BigInteger, PrimeField};
use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER};
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Router};
use serde::Serialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tutti_payments::{BRIDGE_RECORDS_MAX, Invalid, Operation, RollupRules, parse_operations};

use super::Shared;
use super::contract::Contract;
use super::limits::{self, Allowance, BODY_BYTES_MAX, LIST_OPERATIONS_MAX, READ_TIME_MAX};
use super::mempool::{Post, Refusal, unless_stopped};

#[derive(Clone)]
pub struct Routes {
    mempool: Shared,
    posts: mpsc::Sender<Post>,
    chain_id: u64,
    contract: Address,
    rate: NonZeroU32,
}

impl Routes {
    pub fn new(mempool: Shared, posts: mpsc::Sender<Post>, contract: &Contract, rate: NonZeroU32) -> Self {
        Routes { mempool, posts, chain_id: contract.chain_id, contract: contract.address, rate }
    }

    pub async fn serve(self, listener: TcpListener) {
        let rate = self.rate;
        let routes = Router::new()
            .route("/operations", post(operations))
            .route("/accounts/{index}", get(account))
            .route("/status", get(status))
            .fallback(async || {
                problem(404, "no-route", "the routes are POST /operations, GET /accounts/N and GET /status")
            })
            .layer(from_fn(charge));
        limits::serve(listener, routes.with_state(self), rate).await;
    }
}

async fn charge(Extension(allowance): Extension<Allowance>, request: Request, next: Next) -> Result<Response, Problem> {
    if allowance.spend(1) { Ok(next.run(request).await) } else { Err(too_fast()) }
}

async fn operations(
    State(routes): State<Routes>,
    Extension(allowance): Extension<Allowance>,
    body: Body,
) -> Result<Response, Problem> {
    let too_large = || {
        problem(413, "too-large", format!("send at most {LIST_OPERATIONS_MAX} operations, in {BODY_BYTES_MAX} bytes"))
    };
    let read = tokio::time::timeout(READ_TIME_MAX, axum::body::to_bytes(body, BODY_BYTES_MAX)).await;
    let bytes =
        read.map_err(|_| problem(408, "too-slow", "the body did not come in time"))?.map_err(|_| too_large())?;
    let text = tutti_files::text::decode(&bytes);
    let is_list = text.trim_ascii_start().starts_with('[');
    let items: serde_json::Result<Vec<&RawValue>> =
        if is_list { serde_json::from_str(&text) } else { serde_json::from_str(&text).map(|item| vec![item]) };
    let items = items.map_err(malformed)?;
    if items.len() > LIST_OPERATIONS_MAX as usize {
        return Err(too_large());
    }
    if !allowance.spend((items.len() as u32).saturating_sub(1)) {
        return Err(too_fast());
    }
    let parsed = Vec::from_iter(items.into_iter().map(parse));
    let (answer, verdicts) = oneshot::channel();
    // If the mempool has stopped, the answer is dropped.
    let _ = routes.posts.send((parsed.iter().flatten().copied().collect(), answer)).await;
    let unknown =
        |_| problem(500, "stopping", "the sequencer is stopping, and may have taken this; send the same again");
    let mut verdicts = verdicts.await.map_err(unknown)?.into_iter();
    let mut answers = parsed.into_iter().map(|parsed| {
        let verdict =
            parsed.and_then(|_| verdicts.next().expect("each operation has a verdict").map_err(Problem::from));
        verdict.map(|block| json!({ "block": block }))
    });
    match is_list {
        true => Ok(ok(answers.map(|answer| answer.unwrap_or_else(|problem| json!(problem))).collect())),
        false => answers.next().expect("there is one item").map(ok),
    }
}

fn parse(item: &RawValue) -> Result<Operation, Problem> {
    let is_object = item.get().starts_with('{');
    let operations = is_object.then(|| parse_operations::<RollupRules>(item.get().as_bytes()).map_err(malformed));
    operations.transpose()?.and_then(|mut one| one.pop()).ok_or_else(|| malformed("an operation is a JSON object"))
}

async fn account(State(routes): State<Routes>, Path(index): Path<String>) -> Result<Response, Problem> {
    let no_account = || problem(404, "no-account", "an account is a whole number below 2^24");
    let index: u32 = index.parse().map_err(|_| no_account())?;
    let (key, funds) = unless_stopped(&routes.mempool).await.accounts.account(index).ok_or_else(no_account)?;
    let key = B256::from_slice(&key.into_bigint().to_bytes_be());
    Ok(ok(json!({ "index": index, "key": key, "balance": funds.balance.to_string(), "nonce": funds.nonce })))
}

async fn status(State(routes): State<Routes>) -> Response {
    let mempool = unless_stopped(&routes.mempool).await;
    ok(json!({
        "chain_id": routes.chain_id,
        "contract": routes.contract,
        "least_fees": { "payment": mempool.policy.least_payment_fee, "withdrawal": mempool.policy.least_withdrawal_fee },
        "open_block": mempool.open_block().0,
        "settled_block": mempool.settled,
        "requests": mempool.accounts.tally().requests,
    }))
}

fn ok(body: Value) -> Response {
    ([(CONTENT_TYPE, "application/json")], body.to_string()).into_response()
}

/// As in RFC 9457.
#[derive(Serialize)]
struct Problem {
    status: u16,
    code: &'static str,
    detail: String,
}

fn problem(status: u16, code: &'static str, detail: impl ToString) -> Problem {
    Problem { status, code, detail: detail.to_string() }
}

fn malformed(detail: impl ToString) -> Problem {
    problem(400, "malformed", detail)
}

fn too_fast() -> Problem {
    problem(429, "rate", "this address has sent too much; wait, and send the same again")
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Invalid(why @ Invalid::Nonce { nonce, expected }) if nonce < expected => problem(
                409,
                "nonce-spent",
                format!("{why}. That nonce is spent, perhaps by this operation some blocks ago"),
            ),
            Refusal::Invalid(why @ Invalid::Nonce { .. }) => problem(409, "nonce-ahead", why),
            Refusal::Invalid(why) => problem(422, "invalid", why),
            Refusal::Unsigned => problem(422, "invalid", "only the contract takes exits, deposits and sign-ups"),
            Refusal::Barred => problem(
                422,
                "invalid",
                "a reorg has given one of its accounts to somebody else. Check the recipient's index. To pay that one all \
                 the same, sign another amount or fee",
            ),
            Refusal::FeeTooLow { least } => {
                problem(422, "fee-too-low", format!("the least fee is {least} tens of gwei"))
            }
            Refusal::BridgeFull => problem(
                503,
                "busy",
                format!("the open block has all its {BRIDGE_RECORDS_MAX} withdrawals and requests"),
            ),
            Refusal::Rewinding => problem(503, "busy", "after a reorg, the earlier operations are being taken again"),
            Refusal::Unsettled => problem(503, "busy", "too many blocks are waiting to be settled"),
            Refusal::Backlog => problem(503, "busy", "too many blocks are waiting for their proofs"),
        }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).expect("each status is HTTP's");
        let retry = matches!(self.status, 429 | 503).then_some([(RETRY_AFTER, "1")]);
        (status, retry, [(CONTENT_TYPE, "application/problem+json")], json!(self).to_string()).into_response()
    }
}
