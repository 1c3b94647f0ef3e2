//! Running programs, and waiting.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use tempfile::NamedTempFile;
use tokio::process::{Child, Command};

/// Long enough for a loaded machine. No test asserts a speed.
pub const PATIENCE: Duration = Duration::from_secs(300);

pub fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

/// `tutti` with these space-separated arguments, in `dir`.
pub fn tutti(dir: &Path, args: &str) -> Command {
    let program = std::env::var_os("SHIPPED_PROGRAM").expect("run these tests with `cargo xtask settler-test`");
    let mut command = Command::new(program);
    command.args(args.split_whitespace()).current_dir(dir);
    command.env("XDG_CACHE_HOME", dir.join("cache")).env("TUTTI_ALLOW_SWAP", "true");
    command
}

/// Runs a command that must succeed, and returns its stdout.
pub async fn succeeds(command: &mut Command) -> String {
    let output = tokio::time::timeout(PATIENCE, command.kill_on_drop(true).output()).await;
    let output = output.unwrap_or_else(|_| panic!("gave up waiting for {command:?}")).unwrap();
    assert!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !holds().await {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub fn http() -> reqwest::Client {
    #[expect(deprecated, reason = "reqwest wants a provider, though this speaks no TLS")]
    let _already_installed = rustls::crypto::ring::default_provider().install_default();
    reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(PATIENCE).build().unwrap()
}

/// A process that gets SIGKILL when it is dropped. If the test fails, the end of its output is printed.
pub struct Running {
    pub child: Child,
    log: NamedTempFile,
}

impl Running {
    pub fn start(command: &mut Command) -> Running {
        let log = NamedTempFile::new().unwrap();
        let append = || File::options().append(true).open(&log).unwrap();
        let child = command.stdin(Stdio::null()).stdout(append()).stderr(append()).kill_on_drop(true).spawn();
        Running { child: child.unwrap_or_else(|error| panic!("{command:?}: {error}")), log }
    }

    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap()).into_owned()
    }

    /// Waits for a line with these words, and returns the rest of it.
    pub async fn says(&self, words: &str) -> String {
        let rest = || Some(self.log().split_once(words)?.1.split_once('\n')?.0.to_owned());
        eventually(&format!("it says `{words}`"), async || rest().is_some()).await;
        rest().unwrap()
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    pub async fn exit_code(&mut self) -> Option<i32> {
        eventually("the process ends", async || self.has_ended()).await;
        self.child.wait().await.unwrap().code()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let log = self.log();
            let lines = Vec::from_iter(log.lines());
            eprintln!("---\n{}", lines[lines.len().saturating_sub(20)..].join("\n"));
        }
    }
}
