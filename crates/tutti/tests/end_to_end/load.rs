//! A client that sends one batch after another, while a test restarts and kills nodes.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use reqwest::StatusCode;
use tokio::task::JoinHandle;
use tutti_client::{Batch, Client, State};

use crate::stalls::Stalls;
use crate::support::*;

/// A cluster rides out any stall that is shorter than this. A standby takes a silent leader's seat after little more.
const STALL_MIN: Duration = Duration::from_secs(1);

/// Whether a 503 with this text, to a request that was sent then, may be blamed on an overloaded machine.
type Excuse = Box<dyn Fn(&str, Instant) -> bool + Send>;

/// It demands that each batch gets the next id, and a proof, and that none is refused for want of workers or room.
///
/// An overloaded machine can be seconds without a leader, or with one that has yet to meet its workers. Those answers
/// are only printed, since no test rests on speed.
pub struct Load {
    access: Arc<Access>,
    proofs: Arc<Mutex<Vec<Batch>>>,
    times_put_off: Arc<AtomicU32>,
    task: JoinHandle<()>,
}

/// How to reach a cluster whose credentials may change. The file of authorities is read for each request.
pub struct Access {
    urls: Vec<String>,
    authorities: PathBuf,
    token: Mutex<String>,
}

impl Load {
    /// The cluster's circuit must carry no state, since the same batch is sent each time.
    pub fn start(cluster: &Cluster) -> Load {
        let is_excused = |text: &str, _| !text.contains("batch not saved") || text.contains("still connecting");
        Load::with_excuse(cluster, Box::new(is_excused))
    }

    /// For planned work, which must refuse nothing. The one excuse is that the machine was seen to stall the nodes.
    pub fn start_unrefused(cluster: &Cluster) -> Load {
        let stalls = Stalls::watch(cluster.dir());
        Load::with_excuse(cluster, Box::new(move |_, sent| stalls.around(sent) >= STALL_MIN))
    }

    fn with_excuse(cluster: &Cluster, is_excused: Excuse) -> Load {
        let access = Arc::new(Access::of(cluster));
        let (proofs, times_put_off) = (Arc::default(), Arc::default());
        let send =
            send(access.clone(), cluster.generate(1), is_excused, Arc::clone(&proofs), Arc::clone(&times_put_off));
        Load { access, proofs, times_put_off, task: tokio::spawn(send) }
    }

    /// How many answers have been excused so far.
    pub fn times_put_off(&self) -> u32 {
        self.times_put_off.load(Relaxed)
    }

    /// Shows this token from now on.
    pub fn use_token(&self, token: &str) {
        *self.access.token.lock().unwrap() = token.into();
    }

    /// Waits for the proof of a batch that is sent after this call.
    pub async fn goes_on(&self) {
        let wanted = self.proofs.lock().unwrap().len() + 2;
        eventually("another batch is proven", async || {
            assert!(!self.task.is_finished(), "the client has failed");
            self.proofs.lock().unwrap().len() >= wanted
        })
        .await;
    }

    /// Stops, and verifies every proof. It returns them.
    pub async fn finish(self, cluster: &Cluster) -> Vec<Batch> {
        self.goes_on().await;
        self.task.abort();
        let proofs = std::mem::take(&mut *self.proofs.lock().unwrap());
        for proof in &proofs {
            std::fs::write(cluster.dir().join("receipt"), serde_json::to_vec(proof).unwrap()).unwrap();
            succeeds(&mut cluster.tutti("verify --key keys/verifying-key.hex receipt"));
        }
        println!("{} batches were proven", proofs.len());
        proofs
    }
}

impl Access {
    pub fn of(cluster: &Cluster) -> Access {
        Access {
            urls: serde_json::from_value(cluster.description["urls"].clone()).unwrap(),
            authorities: cluster.dir().join("credentials/api-ca.pem"),
            token: Mutex::new(cluster.token().into()),
        }
    }

    pub fn client(&self) -> Client {
        let urls = self.urls.iter().map(|url| url.parse().unwrap()).collect();
        let authorities = std::fs::read(&self.authorities).unwrap();
        Client::new(urls, &self.token.lock().unwrap(), Some(&authorities)).unwrap().with_patience(PATIENCE)
    }

    /// One request, with no retries.
    pub fn request(&self, method: &str, url: &str) -> reqwest::RequestBuilder {
        let authorities = reqwest::Certificate::from_pem_bundle(&std::fs::read(&self.authorities).unwrap()).unwrap();
        let http = reqwest::Client::builder().no_proxy().tls_certs_only(authorities).timeout(PATIENCE).build().unwrap();
        http.request(method.parse().unwrap(), url).bearer_auth(self.token.lock().unwrap())
    }
}

async fn send(
    access: Arc<Access>,
    batch: Bytes,
    is_excused: Excuse,
    proofs: Arc<Mutex<Vec<Batch>>>,
    times_put_off: Arc<AtomicU32>,
) {
    let mut coordinators = access.urls.iter().cycle();
    for id in 1_u64.. {
        let answer = loop {
            let request = access.request("POST", &format!("{}/v1/batches", coordinators.next().unwrap()));
            let request = request.header("idempotency-key", format!("load-{id}")).body(batch.clone());
            let answer = async {
                let response = request.send().await?;
                reqwest::Result::Ok((response.status(), response.text().await?))
            };
            let sent = Instant::now();
            match answer.await {
                Ok((StatusCode::ACCEPTED, text)) => break text,
                // That coordinator is not up yet. It opens its port to say so, if its start is slow.
                Ok((StatusCode::SERVICE_UNAVAILABLE, text)) if text.contains("this coordinator is starting") => {}
                Ok((status, text)) => {
                    let is_put_off = status == StatusCode::SERVICE_UNAVAILABLE && is_excused(&text, sent);
                    assert!(is_put_off, "batch {id}, after {:?}: {text}", sent.elapsed());
                    println!("batch {id} was put off: {text}");
                    times_put_off.fetch_add(1, Relaxed);
                }
                Err(_) => {} // That coordinator is down.
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        };
        assert_eq!(serde_json::from_str::<serde_json::Value>(&answer).unwrap()["batch_id"], id);
        let outcome = access.client().outcome(id).await.unwrap();
        assert!(matches!(outcome.state, State::Published { .. }), "{outcome:?}");
        proofs.lock().unwrap().push(outcome);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
