//! A body that is damaged before a coordinator has hashed it is neither saved nor blamed on its client.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tutti_api::ContentDigest;
use tutti_client::{Client, Rewind};

use crate::support::*;
use crate::upload::Upload;

#[tokio::test]
async fn a_body_that_does_not_match_its_digest_is_to_be_sent_again() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 {ALWAYS_ADMIT}")).await;
    let batch = cluster.generate(1);
    let digest = ContentDigest::of(&batch).to_string();
    let send = async |coordinator: &str, id: u64, body: &[u8], digest: &str, is_trailer: bool| {
        let field = format!("content-digest: {digest}");
        let framing = match is_trailer {
            true => "transfer-encoding: chunked\r\ntrailer: Content-Digest".into(),
            false => format!("content-length: {}\r\n{field}", body.len()),
        };
        let headers = format!("authorization: Bearer {}\r\n{framing}", cluster.token());
        let mut upload = Upload::with_head(&cluster, coordinator, &format!("PUT /v1/batches/{id}"), &headers).await;
        if is_trailer {
            upload.send(body).await;
            upload.write(format!("0\r\n{field}\r\n\r\n").as_bytes()).await;
        } else {
            upload.write(body).await;
        }
        upload.answer().await
    };
    let [malformed, altered] = [0, batch.len() - 1].map(|at| {
        let mut damaged = batch.to_vec();
        damaged[at] ^= 1;
        damaged
    });
    let mut id = 0;
    for coordinator in cluster.names("coordinator") {
        send(&coordinator, id + 1, &malformed, &digest, false).await.assert_is(503, "Content-Digest");
        for is_trailer in [false, true] {
            id += 1;
            send(&coordinator, id, &altered, &digest, is_trailer).await.assert_is(503, "Content-Digest");
            send(&coordinator, id, &batch, "sha-256=abc", is_trailer).await.assert_is(400, "in base64");
            assert_eq!(send(&coordinator, id, &batch, &digest, is_trailer).await.id(), id);
            // A damaged repeat is not another batch.
            send(&coordinator, id, &altered, &digest, is_trailer).await.assert_is(503, "Content-Digest");
            cluster.proof(id).await;
        }
    }
}

/// A client whose link flips a bit in the first copy of these bytes, and whether it has done so.
async fn client_with_one_bad_bit(cluster: &Cluster, bytes: Vec<u8>) -> (Client, Arc<AtomicBool>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    let (api, has_flipped) = (cluster.flag("coordinator-0", "--api"), Arc::new(AtomicBool::new(false)));
    let flipped = has_flipped.clone();
    tokio::spawn(async move {
        loop {
            let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
            let (mut from_api, mut to_api) = TcpStream::connect(&api).await.unwrap().into_split();
            let (bytes, flipped) = (bytes.clone(), flipped.clone());
            tokio::spawn(async move { tokio::io::copy(&mut from_api, &mut to_client).await });
            tokio::spawn(async move {
                let mut buffer = vec![0; 1 << 20];
                while let Ok(count @ 1..) = from_client.read(&mut buffer).await {
                    if let Some(at) = memchr::memmem::find(&buffer[..count], &bytes) {
                        buffer[at + bytes.len() - 1] ^= u8::from(!flipped.swap(true, SeqCst));
                    }
                    to_api.write_all(&buffer[..count]).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    (Client::new(vec![url], cluster.token(), None).unwrap().with_patience(PATIENCE), has_flipped)
}

#[tokio::test]
async fn the_client_gets_its_own_bytes_saved_in_spite_of_a_bad_bit() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 {ALWAYS_ADMIT}")).await;
    for (id, is_open) in [(1, false), (2, true)] {
        let batch = cluster.generate(id);
        let (client, has_flipped) = client_with_one_bad_bit(&cluster, batch.to_vec()).await;
        if is_open {
            let (mut writer, upload) = client.open_batch_as(id, Rewind::No);
            writer.write(batch.clone());
            writer.seal();
            upload.await.unwrap();
        } else {
            client.submit_as(id, batch.clone(), Rewind::No).await.unwrap();
        }
        assert!(has_flipped.load(SeqCst));
        cluster.client.submit_as(id, batch, Rewind::No).await.expect("the id belongs to the bytes that were sent");
        cluster.proof(id).await;
    }
}

/// The head of each body is refused while its rest has yet to be sent. More of them come than the queue has room for.
#[tokio::test]
async fn an_upload_that_is_refused_before_its_end_gets_an_answer_and_gives_its_room_back() {
    let flags = "--circuit payments --slices 2 --rows-log2 15 --workers 1 --coordinators 3";
    let cluster = Cluster::start(&format!("{flags} {ALWAYS_ADMIT}")).await;
    let batch = cluster.generate(1);
    let mut wrong = batch.to_vec();
    wrong[0] ^= 1;
    let (most, rest) = wrong.split_at(wrong.len() - 1);
    // An upload with no digest is refused at once. By then, the one that began before it has most likely been judged too.
    let until_refused = async |coordinator: &str| {
        Upload::begin(&cluster, coordinator, most).await.answer().await.assert_is(400, "malformed");
    };
    for coordinator in cluster.names("coordinator") {
        for (body, status) in [(&wrong[..], 400), (&batch[..], 503)].repeat(3) {
            let (token, digest) = (cluster.token(), ContentDigest::of(body));
            let headers =
                format!("authorization: Bearer {token}\r\ntransfer-encoding: chunked\r\ncontent-digest: {digest}");
            let mut upload = Upload::with_head(&cluster, &coordinator, "PUT /v1/batches/1", &headers).await;
            upload.send(most).await;
            until_refused(&coordinator).await;
            upload.send(rest).await;
            assert_eq!(upload.seal().await.status, status);
        }
    }
    cluster.client.submit_as(1, batch, Rewind::No).await.unwrap();
}
