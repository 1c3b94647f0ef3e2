//! An Ethereum node with a rollup's contract, and a cluster that saves batches and proves none. Both are this one server.
//! The benchmark uses it too.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use alloy_primitives::{Address, U256, keccak256};
use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use serde_json::{Value, json};
use tutti_payments::{CheckpointWords, Kind, Operation, domain_of};

pub const CHAIN_ID: u64 = 9;
pub const CONTRACT: Address = Address::repeat_byte(0xab);

#[derive(Default)]
pub struct World {
    /// The parameters of the cluster's circuit.
    pub params: Value,
    pub has_real_keys: bool,
    /// By id, each with the time at which its body first ended.
    pub batches: BTreeMap<u64, (Bytes, Instant)>,
    /// Whether any id was sent with two bodies.
    pub has_conflict: bool,
    pub settled: CheckpointWords,
    /// The contract's queue, all of it from the time 0.
    pub requests: Vec<Operation>,
    pub head: usize,
    /// How many of those the finalized block has.
    pub finalized: usize,
    /// The latest block's time. The finalized block's is 0.
    pub now_s: u64,
    /// The finalized block's number. The latest block is the next.
    pub height: u64,
    /// The latest block is an orphan, which has these requests.
    pub orphaned: Option<Vec<Operation>>,
    /// The accounts that are not their usual owners'.
    pub strangers: Vec<u32>,
    /// The next read of the root gives another block's.
    pub is_root_torn: bool,
    pub is_frozen: bool,
    pub is_node_down: bool,
    /// The node takes requests, and never answers them.
    pub is_node_silent: bool,
    /// The node refuses each `n`th read of a request, as one does that limits its clients' rate.
    pub refuses_every: Option<u64>,
    pub request_reads: u64,
    /// How often the sequencer has looked at the chain.
    pub looks: u64,
}

pub type Shared = Arc<Mutex<World>>;

pub fn domain() -> u128 {
    domain_of(CHAIN_ID, CONTRACT.into())
}

/// Returns the arguments with which a sequencer uses it. The files that they name are written to `dir`.
pub async fn serve(world: Shared, dir: &std::path::Path) -> String {
    let routes = Router::new()
        .route("/", post(node))
        .route("/v1/queues/default/status", get(status))
        .route("/v1/queues/default/batches/{id}", get(std::future::pending::<()>).put(save))
        .layer(DefaultBodyLimit::disable());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes.with_state(world)).into_future());
    std::fs::write(dir.join("token"), "token").unwrap();
    std::fs::write(dir.join("key"), "0x00").unwrap();
    format!("--rpc {url} --contract {CONTRACT} --url {url} --token-file token --key key")
}

/// A client of the sequencer's routes.
pub fn http() -> reqwest::Client {
    // This chooses the TLS provider, without which reqwest makes no client.
    tutti_client::Client::new(vec!["http://127.0.0.1".parse().unwrap()], "", None).unwrap();
    reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap()
}

async fn status(State(world): State<Shared>) -> String {
    let world = world.lock().unwrap();
    let shape = json!({ "rows_log2": 15, "slices": 2, "active": 2, "public_inputs": 10 });
    let status = json!({
        "name": "", "leader": "", "epoch": 1, "queue": "default", "admitting": true, "ready": true,
        "workers": { "alive": 0, "needed": 0, "expected": 0, "quarantined": 0 }, "keys_missing": 0, "backlog": 0,
        "last_accepted": world.batches.len(), "last_published": 0, "last_pruned": 0, "deadline_ms": 0, "deadlines_missed": 0,
        "problems": [], "insecure_keys": !world.has_real_keys, "queues": [], "coordinators": [], "ledger": [],
        "circuit": { "kind": "rollup", "curve": "bls12-381", "params": world.params, "shape": shape },
    });
    status.to_string()
}

async fn save(State(world): State<Shared>, Path(id): Path<u64>, body: Bytes) -> (StatusCode, String) {
    let mut world = world.lock().unwrap();
    let is_another = world.batches.entry(id).or_insert((body.clone(), Instant::now())).0 != body;
    world.has_conflict |= is_another;
    (StatusCode::ACCEPTED, json!({ "batch_id": id }).to_string())
}

async fn node(State(world): State<Shared>, body: Bytes) -> Result<String, StatusCode> {
    if world.lock().unwrap().is_node_silent {
        return std::future::pending().await;
    }
    let (mut world, request) = (world.lock().unwrap(), serde_json::from_slice::<Value>(&body).unwrap());
    let params = &request["params"];
    world.looks += u64::from(params[0] == "finalized");
    if world.is_node_down {
        return Err(StatusCode::BAD_GATEWAY);
    }
    let result = match request["method"].as_str().unwrap() {
        "eth_chainId" => json!(format!("{CHAIN_ID:#x}")),
        "eth_getBlockByNumber" => header(&world, params[0].as_str().unwrap()),
        _ if params[0]["to"] != json!(CONTRACT) => json!("0x"),
        _ => {
            let data = hex::decode(&params[0]["data"].as_str().unwrap()[2..]).unwrap();
            if data.starts_with(&keccak256("queue(uint64)")[..4]) {
                world.request_reads += 1;
                if world.refuses_every.is_some_and(|every| world.request_reads % every == 0) {
                    return Err(StatusCode::TOO_MANY_REQUESTS);
                }
            }
            let words = call(&mut world, &data, params[1]["blockHash"].as_str().unwrap().ends_with("01"));
            json!(format!("0x{}", String::from_iter(words.iter().map(|word| format!("{word:064x}")))))
        }
    };
    Ok(json!({ "jsonrpc": "2.0", "id": request["id"], "result": result }).to_string())
}

/// A hash changes with all that its block holds, and its last byte says whether that is the finalized block.
fn header(world: &World, name: &str) -> Value {
    let number = match name {
        "finalized" => world.height,
        "latest" => world.height + 1,
        _ => u64::from_str_radix(&name[2..], 16).unwrap(),
    };
    let is_final = number <= world.height;
    let records = Vec::from_iter(requests(world, is_final).iter().map(|it| (it.record(), it.key)));
    let rest = (!is_final).then_some((world.settled, world.head, world.is_frozen, world.now_s, world.is_root_torn));
    let mut hash = keccak256(format!("{:?}", (number, records, &world.strangers, rest)));
    hash[31] = is_final.into();
    let time = if is_final { 0 } else { world.now_s };
    json!({ "number": U256::from(number), "hash": hash, "timestamp": U256::from(time) })
}

fn requests(world: &World, is_finalized: bool) -> &[Operation] {
    if is_finalized { &world.requests[..world.finalized] } else { world.orphaned.as_ref().unwrap_or(&world.requests) }
}

fn call(world: &mut World, data: &[u8], is_finalized: bool) -> Vec<U256> {
    let is = |signature: &str| keccak256(signature)[..4] == data[..4];
    let argument = || U256::from_be_slice(&data[4..]).to::<usize>();
    let word = match () {
        _ if is("domain()") => U256::from(domain()),
        _ if is("frozen()") => U256::from(world.is_frozen),
        _ if is("root()") && std::mem::take(&mut world.is_root_torn) => U256::ONE,
        _ if is("root()") => U256::from_be_bytes(world.settled[0]),
        _ if is("paymentsHash()") => U256::from_be_bytes(world.settled[1]),
        _ if is("head()") => U256::from(world.head),
        _ if is("tail()") => U256::from(requests(world, is_finalized).len()),
        _ if is("keys(uint32)") => {
            let sign_up = world.requests.iter().find(|it| (it.kind, it.from as usize) == (Kind::SignUp, argument()));
            sign_up.unwrap().key.to_string().parse().unwrap()
        }
        _ if is("accounts(uint32)") => {
            return vec![
                U256::from(1 + u8::from(world.strangers.contains(&(argument() as u32)))),
                U256::ZERO,
                U256::ZERO,
            ];
        }
        _ => {
            let record = requests(world, is_finalized).get(argument()).map_or(0, Operation::record);
            return vec![U256::from(record), U256::ZERO, U256::ZERO];
        }
    };
    vec![word]
}
