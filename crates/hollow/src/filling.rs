//! Trials in which a batch is sent while it fills, and its leader is lost at about the seal.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, sleep_until};
use tutti_api::Batch;
use tutti_client::{Client, Rewind};

use crate::Options;
use crate::cluster::Cluster;

const PARTS: u32 = 240;
const READY_POLL_PERIOD: Duration = Duration::from_millis(100);

/// A signal for the leader, and how many milliseconds after the seal it comes.
type Fault = (Signal, i32);

/// One client, behind a link that counts and limits what it sends.
pub struct Filling<'a> {
    options: &'a Options,
    cluster: &'a mut Cluster,
    client: Client,
    sent: Arc<AtomicUsize>,
}

impl<'a> Filling<'a> {
    pub async fn new(options: &'a Options, cluster: &'a mut Cluster) -> Result<Self> {
        let (sent, mut urls) = (Arc::<AtomicUsize>::default(), Vec::new());
        for api in &cluster.apis {
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            urls.push(format!("http://{}", listener.local_addr()?));
            let (address, sent, mbit) = (api.replace("http://", ""), sent.clone(), options.client_mbit);
            tokio::spawn(async move {
                while let Ok((client, _)) = listener.accept().await {
                    tokio::spawn(relay(client, address.clone(), sent.clone(), mbit));
                }
            });
        }
        Ok(Filling { client: cluster.client_of(&urls)?, options, cluster, sent })
    }

    /// Prints a row for each fault, and returns every outcome.
    pub async fn run(mut self, generate: impl Fn(u64) -> Bytes) -> Result<Vec<Batch>> {
        let moments =
            [Signal::KILL, Signal::STOP].map(|signal| self.options.fault_ms.iter().map(move |&at| (signal, at)));
        let faults = Vec::from_iter([None].into_iter().chain(moments.into_iter().flatten().map(Some)));
        let (mut rows, mut outcomes) = (vec![Vec::new(); faults.len()], Vec::new());
        for _ in 0..self.options.trials {
            for (rows, &fault) in rows.iter_mut().zip(&faults) {
                let (row, outcome) = self.trial(generate(rand::random()), fault).await?;
                rows.push(row);
                outcomes.push(outcome);
            }
        }
        println!("From the seal, as the median and the worst:");
        println!("{:18}{:>14}{:>14}{:>16}{:>16}", "fault", "proof s", "id s", "sent again MB", "stored MB");
        for (mut rows, fault) in rows.into_iter().zip(faults) {
            let name =
                |(signal, at): Fault| format!("{} at {at} ms", if signal == Signal::KILL { "kill" } else { "freeze" });
            let cells = [14, 14, 16, 16].into_iter().enumerate().map(|(column, width)| {
                rows.sort_by(|a, b| a[column].total_cmp(&b[column]));
                format!(
                    "{:>width$}",
                    format!("{:.2} {:.2}", rows[rows.len() / 2][column], rows[rows.len() - 1][column])
                )
            });
            println!("{:18}{}", fault.map_or("calm".into(), name), cells.collect::<String>());
        }
        Ok(outcomes)
    }

    async fn trial(&mut self, body: Bytes, fault: Option<Fault>) -> Result<([f64; 4], Batch)> {
        let (client, cluster) = (&self.client, &mut *self.cluster);
        client.prefer_leader().await;
        let status = client.status().await?;
        let (id, leader) = (status.last_accepted + 1, cluster.place_of(&status.leader)?);
        let (sent, stored) = (self.sent.load(Relaxed), cluster.bytes_stored_beside(leader)?);

        let (began, fill_time) = (Instant::now(), Duration::from_secs_f64(self.options.fill_time.context("it fills")?));
        let (mut writer, upload) = client.open_batch_as(id, Rewind::No);
        let fill = async {
            for (part, bytes) in (1..).zip(body.chunks(body.len().div_ceil(PARTS as usize))) {
                sleep_until(began + fill_time * part / PARTS).await;
                writer.write(body.slice_ref(bytes));
            }
            writer.seal();
            anyhow::Ok(Instant::now())
        };
        let strike = async {
            let Some((signal, at_ms)) = fault else { return Ok(()) };
            sleep_until(began + Duration::from_secs_f64(fill_time.as_secs_f64() + f64::from(at_ms) / 1e3)).await;
            cluster.signal(leader, signal)
        };
        let prove = async {
            upload.await?;
            Ok((Instant::now(), client.outcome(id).await?, Instant::now()))
        };
        let (sealed_at, (), (saved_at, outcome, proven_at)) = tokio::try_join!(fill, strike, prove)?;

        let sent_again = (self.sent.load(Relaxed) - sent).saturating_sub(body.len());
        let stored = cluster.bytes_stored_beside(leader)? - stored;
        if fault.is_some() {
            cluster.restart(leader).await?;
        }
        while !client.unready().await.is_empty() {
            sleep(READY_POLL_PERIOD).await;
        }
        let [proof, id] = [proven_at, saved_at].map(|at| (at - sealed_at).as_secs_f64());
        Ok(([proof, id, sent_again as f64 / 1e6, stored as f64 / 1e6], outcome))
    }
}

async fn relay(mut client: TcpStream, address: String, sent: Arc<AtomicUsize>, mbit: u32) -> std::io::Result<()> {
    let mut server = TcpStream::connect(address).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((mut from_client, mut to_client), (mut from_server, mut to_server)) = (client.split(), server.split());
    let up = async {
        // A timer is a millisecond late, so the link may catch up by a few.
        let (mut buffer, mut free_at, slack) = (vec![0; 1 << 18], Instant::now(), Duration::from_millis(3));
        while let count @ 1.. = from_client.read(&mut buffer).await? {
            sent.fetch_add(count, Relaxed);
            free_at = free_at.max(Instant::now() - slack) + Duration::from_micros(8 * count as u64) / mbit;
            sleep_until(free_at).await;
            to_server.write_all(&buffer[..count]).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = up => ended,
        ended = tokio::io::copy(&mut from_server, &mut to_client) => ended.map(drop),
    }
}
