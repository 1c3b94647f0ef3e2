//! Structured logs on stderr, for people or for machines.

use std::io::{self, IsTerminal, Write, stderr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::log_queue::LogQueue;

/// What the name of each of our crates starts with.
const OWN_CRATES: &str = "tutti";
/// How long a node that is ending waits for its last lines to be written.
const FLUSH_TIME_MAX: Duration = Duration::from_secs(5);

/// Only a node has one.
static QUEUE: OnceLock<Arc<LogQueue>> = OnceLock::new();

#[derive(Clone, Debug, clap::Args)]
#[group(id = "logs")]
#[command(next_help_heading = "Logs")]
pub struct Options {
    /// Lines of text, or one JSON object a line
    #[arg(long, global = true, value_enum, value_name = "FORMAT", default_value = "text")]
    log_format: Format,
    /// error, warn, info, debug or trace; crates can be named, as in info,tutti_client=debug. Other
    /// crates than Tutti's go past info only if they are named, and may then log secrets
    #[arg(long, global = true, value_name = "FILTER", default_value = "info")]
    log_level: String,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Options {
    /// Sends this process's logs to stderr.
    pub fn install(&self) -> Result<()> {
        let mut filter: Targets = self.log_level.parse().context("--log-level should be like info or debug")?;
        // This library logs each retry without naming the server. Our own warnings say which store is in trouble.
        if filter.default_level() == Some(LevelFilter::INFO) && !self.log_level.contains("object_store") {
            filter = filter.with_target("object_store", LevelFilter::WARN);
        }
        // This one logs dozens of lines a second while a member is down. The members say what matters themselves.
        if !self.log_level.contains("openraft") {
            filter = filter.with_target("openraft", LevelFilter::OFF);
        }
        // Libraries may dump what they send and receive, which holds batches. So they say more only if they are named.
        if let Some(level) = filter.default_level().filter(|&level| level > LevelFilter::INFO) {
            let named = Vec::from_iter(filter.iter().map(|(target, level)| (target.to_owned(), level)));
            filter = Targets::new().with_default(LevelFilter::INFO).with_target(OWN_CRATES, level).with_targets(named);
        }
        let lines = tracing_subscriber::fmt::layer().with_writer(|| Log);
        let lines = match self.log_format {
            Format::Text => lines.with_target(false).with_ansi(stderr().is_terminal()).boxed(),
            Format::Json => lines.json().flatten_event(true).with_span_list(false).boxed(),
        };
        Ok(tracing_subscriber::registry().with(lines).with(filter).try_init()?)
    }

    /// The flags that make another process log as this one does.
    pub fn flags(&self) -> [String; 2] {
        let format = format!("{:?}", self.log_format).to_lowercase();
        [format!("--log-format={format}"), format!("--log-level={}", self.log_level)]
    }
}

/// From now on the log holds nothing up. Lines are dropped instead, if stderr stays blocked.
pub fn never_block() -> io::Result<()> {
    let queue =
        LogQueue::start(stderr(), |lines| tracing::error!(lines, "the log was blocked, and lines were dropped"))?;
    QUEUE.get_or_init(|| queue);
    tutti_net::host::flush_log_with(flush);
    Ok(())
}

/// Writes whole lines to stderr.
pub fn write(lines: &[u8]) {
    match QUEUE.get() {
        Some(queue) => queue.push(lines),
        None => _ = stderr().write_all(lines),
    }
}

fn flush() {
    if let Some(queue) = QUEUE.get() {
        queue.flush(FLUSH_TIME_MAX);
    }
}

/// Waits for the last lines to be written, when it is dropped.
pub struct FlushOnDrop;

impl Drop for FlushOnDrop {
    fn drop(&mut self) {
        flush();
    }
}

struct Log;

impl Write for Log {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        write(lines);
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
