//! A client that sends one batch after another, while a test restarts and kills nodes.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use reqwest::StatusCode;
use tokio::task::JoinHandle;
use tutti_client::{Batch, Client, State};

use crate::support::*;

/// It demands that each batch gets the next id, and a proof, and that none is refused for want of workers or room.
///
/// An overloaded machine can be seconds without a leader, or with one that has yet to meet its workers. Those answers
/// are only printed, since no test rests on speed.
pub struct Load {
    proofs: Arc<Mutex<Vec<Batch>>>,
    task: JoinHandle<()>,
}

impl Load {
    /// The cluster's circuit must carry no state, since the same batch is sent each time.
    pub fn start(cluster: &Cluster) -> Load {
        let submit = |coordinator: &String| cluster.request(coordinator, "POST", "/v1/batches");
        let requests = cluster.names("coordinator").iter().map(submit).collect();
        let proofs = Arc::default();
        let task = tokio::spawn(send(cluster.client.clone(), requests, cluster.generate(1), Arc::clone(&proofs)));
        Load { proofs, task }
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

async fn send(client: Client, requests: Vec<reqwest::RequestBuilder>, batch: Bytes, proofs: Arc<Mutex<Vec<Batch>>>) {
    let mut coordinators = requests.iter().cycle();
    for id in 1_u64.. {
        let answer = loop {
            let request = coordinators.next().unwrap().try_clone().unwrap();
            let request = request.header("idempotency-key", format!("load-{id}")).body(batch.clone());
            let answer = async {
                let response = request.send().await?;
                reqwest::Result::Ok((response.status(), response.text().await?))
            };
            match answer.await {
                Ok((StatusCode::ACCEPTED, text)) => break text,
                Ok((status, text)) => {
                    let is_shortage = text.contains("batch not saved") && !text.contains("still connecting");
                    assert!(status == StatusCode::SERVICE_UNAVAILABLE && !is_shortage, "batch {id}: {text}");
                    println!("batch {id} was put off: {text}");
                }
                Err(_) => {} // That coordinator is down.
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        };
        assert_eq!(serde_json::from_str::<serde_json::Value>(&answer).unwrap()["batch_id"], id);
        let outcome = client.outcome(id).await.unwrap();
        assert!(matches!(outcome.state, State::Published { .. }), "{outcome:?}");
        proofs.lock().unwrap().push(outcome);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
