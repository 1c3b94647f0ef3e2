//! A backup from before there were queues opens under new keys. `make_before_queues.py` says what the fixtures hold.

use serde_json::Value;

use super::{file, unpack_fixture};
use crate::support::*;

async fn assert_opens_whole(writer: &str) {
    let folder = Folder::new();
    for name in ["backup", "outcomes", "batch-1", "batch-3"] {
        unpack_fixture(&format!("{writer}-backup"), name, folder.path());
    }
    succeeds(&mut tutti(folder.path(), "ledger init --archive archive --from backup"));
    let cluster = Cluster::start_in(folder, "--slices 1 --rows-log2 15").await;

    let listed: Value = cluster.client.get("v1/outcomes?after=0").await.unwrap();
    assert_eq!(listed, serde_json::from_slice::<Value>(&file(&cluster, "outcomes")).unwrap());
    for (name, key, answer) in
        [("batch-1", "key-1", Some(1)), ("batch-3", "\"key-3\"", Some(3)), ("batch-3", "key-1", None)]
    {
        let request = cluster.request("coordinator-0", "POST", "/v1/batches").header("idempotency-key", key);
        let response = request.body(file(&cluster, name)).send().await.unwrap();
        assert_eq!(response.status(), if answer.is_some() { 202 } else { 422 }, "{key}");
        let body: Value = serde_json::from_str(&response.text().await.unwrap()).unwrap();
        assert_eq!(body["batch_id"].as_u64(), answer, "{key}");
    }
    let id = cluster.client.submit_rewinding(cluster.generate(9), "key-4").await.unwrap().batch_id;
    assert_eq!(cluster.proof(id).await.batch_id, 4);
}

#[tokio::test]
async fn a_backup_of_release_0_1_opens_whole() {
    assert_opens_whole("a6db99d").await;
}

#[tokio::test]
async fn a_backup_of_the_last_build_without_queues_opens_whole() {
    assert_opens_whole("12fda12").await;
}
