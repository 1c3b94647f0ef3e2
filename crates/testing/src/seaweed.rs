//! A real S3 server.

use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use tempfile::TempDir;

use crate::free_port;

/// Its first conditional write alone takes about 20 s.
const START_TIME_MAX: Duration = Duration::from_secs(240);

/// SeaweedFS on the loopback address, with a bucket `bucket`. Dropping it kills the server.
pub struct Seaweed {
    server: Child,
    endpoint: String,
    _dir: TempDir,
}

impl Seaweed {
    const CREDENTIALS: [(&str, &str); 2] = [("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "secret")];

    /// Blocks until the bucket takes conditional writes. It needs the programs `weed` and `curl`.
    pub fn start() -> Seaweed {
        let (dir, port) = (tempfile::tempdir().unwrap(), free_port());
        let mut server = Command::new("weed");
        server.args(["server", "-dir=.", "-ip=127.0.0.1", "-s3", "-s3.port.iceberg=0", "-master.telemetry=false"]);
        server.args(["-master.volumeSizeLimitMB=16", "-volume.max=64", "-volume.minFreeSpace=10MiB"]);
        server.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", &format!("-s3.port={port}")]);
        let ports = ["master.port", "volume.port", "filer.port"].into_iter();
        let ports = ports.chain(["master.port.grpc", "volume.port.grpc", "filer.port.grpc", "s3.port.grpc"]);
        server.args(ports.map(|flag| format!("-{flag}={}", free_port())));
        server.envs(Self::CREDENTIALS).current_dir(dir.path()).stdout(Stdio::null()).stderr(Stdio::null());
        let server = server.spawn().expect("`weed` starts; run `cargo xtask test`");
        let mut seaweed = Seaweed { server, endpoint: format!("http://127.0.0.1:{port}"), _dir: dir };

        let (began, object) = (Instant::now(), "x".repeat(9999));
        loop {
            seaweed.put("bucket", &[]);
            let name = format!("bucket/ready-{}", rand::random::<u64>());
            if seaweed.put(&name, &["--header", "If-None-Match: *", "--data-binary", &object]) {
                return seaweed;
            }
            assert!(seaweed.server.try_wait().unwrap().is_none(), "SeaweedFS has ended");
            assert!(began.elapsed() < START_TIME_MAX, "SeaweedFS takes no object");
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    fn put(&self, path: &str, flags: &[&str]) -> bool {
        let mut curl = Command::new("curl");
        curl.args(["--fail", "--noproxy", "*", "--max-time", "60", "--request", "PUT", "--user", "id:secret"]);
        curl.args(["--aws-sigv4", "aws:amz:us-east-1:s3", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]);
        curl.args(flags).arg(format!("{}/{path}", self.endpoint)).output().expect("`curl` starts").status.success()
    }

    /// The environment that leads a client to this server.
    pub fn variables(&self) -> Vec<(&str, &str)> {
        [&Self::CREDENTIALS[..], &[("AWS_ENDPOINT", &self.endpoint)]].concat()
    }

    /// The server's process.
    pub fn pid(&self) -> u32 {
        self.server.id()
    }
}

impl Drop for Seaweed {
    fn drop(&mut self) {
        let _ = self.server.kill();
        let _ = self.server.wait();
    }
}
