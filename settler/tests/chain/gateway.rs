//! Stands between a settler and its node, and is its remote signer too. It records what is sent, and can misbehave.

use std::sync::{Arc, Mutex, MutexGuard};

use alloy_consensus::{SignableTransaction, Transaction, TxEnvelope};
use alloy_eips::{Decodable2718, Encodable2718};
use alloy_primitives::{Bytes, U64};
use alloy_rpc_types_eth::TransactionRequest;
use alloy_signer::SignerSync;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::anvil::operator;
use crate::busy_pool::BusyPool;
use crate::support::http;

/// It is both the path of the gateway's URL, as a provider's key would be, and the signer's token.
pub const SECRET: &str = "open-sesame";

#[derive(Clone)]
pub struct Gateway {
    pub url: String,
    node_url: String,
    http: reqwest::Client,
    record: Arc<Mutex<Record>>,
    /// No signature is given while a test holds this.
    pub signer_stall: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
pub struct Record {
    /// What the node has taken.
    pub sent: Vec<TxEnvelope>,
    /// The method of each request that has been carried out.
    pub methods: Vec<String>,
    /// The request of this number, and each later one, is carried out but never answered.
    pub silent_from: Option<usize>,
    /// Answers with this status, and a page that repeats the URL. A 503 has `Retry-After`.
    pub error_page: Option<StatusCode>,
    /// Keeps the last transaction that it was sent, and passes none on, as if others always bid more.
    pub is_crowded: bool,
    /// Keeps each transaction, by a real node's rules, until it is released.
    pub pool: Option<BusyPool>,
    /// The most blocks whose events one request may ask for.
    pub page_blocks_max: Option<u64>,
    /// Answers with a JSON-RPC error that repeats the key.
    pub complains: bool,
    /// The next question about a nonce gets this answer, as if from a later block than it names.
    pub later_nonce: Option<&'static str>,
    /// Offers no request that shows the pool, as most providers do not.
    pub hides_pool: bool,
    /// Refuses a transaction whose tip is lower.
    pub tip_min: u128,
    /// Refuses a transaction whose gas could cost more than an ether.
    pub caps_fees: bool,
    /// Gives this as its latest block.
    pub lags_at: Option<Value>,
    /// The answer to each call that names a block by its number.
    pub old_state: Option<Result<Value, String>>,
    /// Signs with another nonce than it is given.
    pub tampers: bool,
}

impl Gateway {
    pub async fn start(node_url: &str) -> Gateway {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/{SECRET}", listener.local_addr().unwrap());
        let gateway = Gateway {
            url,
            node_url: node_url.into(),
            http: http(),
            record: Arc::default(),
            signer_stall: Arc::default(),
        };
        let routes = Router::new().route(&format!("/{SECRET}"), post(answer)).with_state(gateway.clone());
        tokio::spawn(axum::serve(listener, routes).into_future());
        gateway
    }

    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().unwrap()
    }

    fn as_real_node(&self, method: &str, params: &Value) -> Option<Result<Value, String>> {
        let mut record = self.record();
        let block = |name: &str| serde_json::from_value::<U64>(params[0][name].clone()).unwrap().to::<u64>();
        let is_too_long = |blocks_max| block("toBlock") - block("fromBlock") >= blocks_max;
        let cost_max = |sent: TxEnvelope| sent.max_fee_per_gas() * u128::from(sent.gas_limit());
        match method {
            "eth_sendRawTransaction" if record.caps_fees && cost_max(decode(&params[0])) > 10u128.pow(18) => {
                Some(Err("tx fee exceeds the configured cap".into()))
            }
            "eth_getBlockByNumber" if record.lags_at.is_some() => record.lags_at.clone().map(Ok),
            "eth_call" if params[1].is_string() && record.old_state.is_some() => record.old_state.clone(),
            _ if record.complains => Some(Err(format!("the key {SECRET} is over its quota"))),
            "eth_getTransactionBySenderAndNonce" | "txpool_contentFrom" if record.hides_pool => {
                Some(Err("no such method".into()))
            }
            "eth_sendRawTransaction" if decode(&params[0]).priority_fee_or_price() < record.tip_min => {
                Some(Err("that will not do".into()))
            }
            "eth_getLogs" if record.page_blocks_max.is_some_and(is_too_long) => Some(Err("too many blocks".into())),
            _ => record.pool.as_mut()?.answer(method, params),
        }
    }

    fn as_crowded_pool(&self, method: &str, argument: &Value) -> Option<Value> {
        let record = self.record();
        match method {
            _ if !record.is_crowded => None,
            "eth_sendRawTransaction" => Some(json!(decode(argument).tx_hash())),
            "eth_getTransactionByHash" => {
                record.sent.last().filter(|held| json!(held.tx_hash()) == *argument).map(show)
            }
            _ => None,
        }
    }

    fn sign(&self, mut request: TransactionRequest) -> Bytes {
        if self.record().tampers {
            request.nonce = Some(1000);
        }
        let transaction = request.build_consensus_tx().unwrap();
        let signature = operator().sign_hash_sync(&transaction.signature_hash()).unwrap();
        transaction.into_envelope(signature).encoded_2718().into()
    }
}

async fn answer(State(gateway): State<Gateway>, headers: HeaderMap, Json(request): Json<Value>) -> Response {
    if let Some(status) = gateway.record().error_page {
        let retry_after = (status == StatusCode::SERVICE_UNAVAILABLE).then_some([("retry-after", "1")]);
        return (status, retry_after, format!("Cannot POST {}", gateway.url)).into_response();
    }
    let (method, argument) = (request["method"].as_str().unwrap(), request["params"][0].clone());
    let mut answer = if let Some(answer) = gateway.as_real_node(method, &request["params"]) {
        match answer {
            Ok(result) => json!({ "jsonrpc": "2.0", "id": request["id"], "result": result }),
            Err(words) => {
                json!({ "jsonrpc": "2.0", "id": request["id"], "error": { "code": -32000, "message": words } })
            }
        }
    } else if let Some(result) = gateway.as_crowded_pool(method, &argument) {
        json!({ "jsonrpc": "2.0", "id": request["id"], "result": result })
    } else if method != "eth_signTransaction" {
        gateway.http.post(&gateway.node_url).json(&request).send().await.unwrap().json().await.unwrap()
    } else if headers.get("authorization").is_some_and(|token| *token == format!("Bearer {SECRET}")) {
        let raw = gateway.sign(serde_json::from_value(argument.clone()).unwrap());
        json!({ "jsonrpc": "2.0", "id": request["id"], "result": raw })
    } else {
        return StatusCode::UNAUTHORIZED.into_response();
    };
    let is_silent = {
        let mut record = gateway.record();
        if method == "eth_sendRawTransaction" && answer["error"].is_null() {
            record.sent.push(decode(&argument));
        }
        if let Some(nonce) = record.later_nonce.take_if(|_| method == "eth_getTransactionCount") {
            answer["result"] = nonce.into();
        }
        record.methods.push(method.into());
        record.silent_from.is_some_and(|first| record.methods.len() >= first)
    };
    if is_silent {
        std::future::pending::<()>().await;
    }
    if method == "eth_signTransaction" {
        drop(gateway.signer_stall.lock().await);
    }
    Json(answer).into_response()
}

/// A waiting transaction, as a node shows it.
pub fn show(transaction: &TxEnvelope) -> Value {
    let mut shown = json!(transaction);
    shown["from"] = json!(operator().address());
    shown
}

/// A raw transaction, without its blobs.
pub fn decode(raw: &Value) -> TxEnvelope {
    match TxEnvelope::decode_2718_exact(&raw.as_str().unwrap().parse::<Bytes>().unwrap()).unwrap() {
        TxEnvelope::Eip4844(signed) => signed.map(|whole| whole.tx().clone()).into(),
        other => other,
    }
}
