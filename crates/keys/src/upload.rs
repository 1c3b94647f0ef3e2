//! Writing one file to a store, in parts if it is large.

use bytes::Bytes;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, Result};

/// S3 takes at most 5 GB in a request, and 10,000 parts for a file. The largest key is a few dozen of these.
pub(crate) const REQUEST_BYTES_MAX: usize = 1 << 30;

/// A write in parts cannot be conditional, so only [`PutMode::Overwrite`] uses parts. A reader never sees half a file.
pub(crate) async fn put(
    objects: &dyn ObjectStore,
    path: &Path,
    bytes: Bytes,
    mode: PutMode,
    request_bytes_max: usize,
) -> Result<()> {
    if bytes.len() <= request_bytes_max || mode != PutMode::Overwrite {
        return objects.put_opts(path, bytes.into(), mode.into()).await.map(drop);
    }
    let mut upload = objects.put_multipart(path).await?;
    let send = async {
        for part in bytes.chunks(request_bytes_max) {
            upload.put_part(bytes.slice_ref(part).into()).await?;
        }
        upload.complete().await.map(drop)
    };
    let sent = send.await;
    if sent.is_err() {
        // S3 charges for the parts until then.
        let _the_store_may_be_down = upload.abort().await;
    }
    sent
}

#[cfg(all(test, feature = "s3"))]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;
    use std::time::Duration;

    use super::*;

    /// Writes a file to an S3 that takes four bytes in a request, and refuses "bad". Returns what that server has taken.
    async fn upload(file: &'static str) -> (Result<()>, Vec<String>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let options = [("aws_endpoint", &*endpoint), ("aws_access_key_id", "id"), ("aws_secret_access_key", "secret")];
        let (objects, path) = crate::location::tests::open("s3://bucket/file", &options).unwrap();
        let (take, taken) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let (mut reader, mut body) = (BufReader::new(&stream), String::new());
                let head =
                    Vec::from_iter(reader.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
                let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
                reader.take(length.unwrap_or(0)).read_to_string(&mut body).unwrap();
                let what = match head[0].split(' ').next().unwrap() {
                    "PUT" => Some(body).filter(|body| body.len() <= 4 && body != "bad"),
                    method => Some(method.to_owned()),
                };
                let status = if what.is_some() { "200 OK" } else { "400 Bad Request" };
                take.send(what).unwrap();
                let answer = "<Result><UploadId>1</UploadId><ETag>1</ETag></Result>";
                let _ = write!(stream, "HTTP/1.1 {status}\r\nETag: 1\r\nConnection: close\r\n\r\n{answer}");
            }
        });
        let write = put(&*objects, &path, file.into(), PutMode::Overwrite, 4);
        let written = tokio::time::timeout(Duration::from_secs(240), write).await.expect("the write hangs");
        (written, taken.try_iter().flatten().collect())
    }

    #[tokio::test]
    async fn a_file_that_is_too_large_for_one_request_goes_in_parts_and_a_failure_leaves_none() {
        for (file, is_written, requests) in [
            ("0123", true, &["0123"][..]),
            ("0123456789", true, &["POST", "0123", "4567", "89", "POST"]),
            ("0123bad", false, &["POST", "0123", "DELETE"]),
        ] {
            let (written, taken) = upload(file).await;
            assert_eq!(written.is_ok(), is_written, "{written:?}");
            assert_eq!(taken, requests);
        }
    }
}
