//! The members as a [`Store`].

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{FutureExt, join_all, select_all};
use tokio::time::{Instant, sleep, timeout};
use tutti_store::remote::{FRAME_BYTES_MAX, Remote, Tls};
use tutti_store::{Committed, Endpoint, Fault, Page, Store};

use crate::boot::hedge;
use crate::catalogue::{INLINE_PREFIXES, Writer};
use crate::message::{Envelope, Reply, Request};
use crate::status::{Role, Standing, Status};

/// Larger objects of the log are blobs too.
const INLINE_BYTES_MAX: usize = 16 << 10;
/// It leaves room in a frame for the envelope.
const OBJECT_BYTES_MAX: usize = FRAME_BYTES_MAX - 1024;
const DELETES_PER_REQUEST: usize = 1024;
/// If the last leader has not answered by now, the others are asked whether they lead.
const HEDGE_AFTER: Duration = Duration::from_millis(50);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(15);
/// A call that has waited this long ends if nobody leads. That takes up to `LEADER_SEARCH_TIME_MAX` to find out.
const PATIENCE: Duration = Duration::from_millis(1500);
const LEADER_SEARCH_TIME_MAX: Duration = Duration::from_millis(500);

/// The members, as a store. It finds their leader, and repeats a call across an election.
pub struct Client {
    members: Vec<(String, Arc<dyn Endpoint>)>,
    leader: AtomicU8,
    next_call: AtomicU64,
}

impl Client {
    /// A client of the members at these addresses, in the order of their numbers. Nothing is sent yet.
    pub fn new(members: Vec<String>, tls: Tls) -> Self {
        let link = |address: String| (address.clone(), Arc::new(Remote::new(address, tls.clone())) as _);
        Self::over(members.into_iter().map(link).collect(), rand::random())
    }

    /// A client that reaches each member through the endpoint beside its address. Clients need seeds that are far apart.
    pub fn over(members: Vec<(String, Arc<dyn Endpoint>)>, seed: u64) -> Self {
        Self { members, leader: AtomicU8::new(0), next_call: AtomicU64::new(seed) }
    }

    /// Asks every member how it is. It takes at most 2 s, and needs no leader.
    pub async fn status(&self) -> Status {
        let ask = async |to: u8| (self.members[usize::from(to)].0.clone(), self.standing(to).await);
        Status::new(join_all((0..self.count()).map(&ask)).await)
    }

    fn count(&self) -> u8 {
        self.members.len().try_into().unwrap_or(u8::MAX)
    }

    async fn send(&self, to: u8, request: Request) -> Result<Reply, Fault> {
        Envelope { members: self.count(), from: None, to, request }.send(&*self.members[usize::from(to)].1).await
    }

    async fn standing(&self, to: u8) -> Result<Standing, String> {
        standing_in(self.send(to, Request::Standing).await)
    }

    async fn leads(&self, to: u8) -> Option<()> {
        (self.standing(to).await.ok()?.role == Role::Leader).then_some(())
    }

    /// Never waits out a frozen leader. The others get only a small question, until one says that it leads.
    async fn ask(&self, request: Request) -> Result<Reply, Fault> {
        if self.members.is_empty() {
            return Err(Fault::Down("the list of members is empty".into()));
        }
        let (request, last_leader) = (&request, self.leader.load(Ordering::Relaxed));
        let keep_asking = |to| async move {
            let mut may_lead = to == last_leader;
            if !may_lead {
                sleep(HEDGE_AFTER).await;
            }
            loop {
                if std::mem::take(&mut may_lead) || self.leads(to).await.is_some() {
                    match self.send(to, request.clone()).await {
                        Ok(Reply::NotNow) | Err(_) => {}
                        Ok(reply) => return (to, reply),
                    }
                }
                sleep(ASK_AGAIN_AFTER).await;
            }
        };
        tokio::select! {
            biased;
            ((from, reply), ..) = select_all((0..self.count()).map(|to| keep_asking(to).boxed())) => {
                self.leader.store(from, Ordering::Relaxed);
                Ok(reply)
            }
            fault = self.give_up(request.time_max() * 2) => Err(fault),
        }
    }

    /// Ends when waiting is of no more use.
    async fn give_up(&self, time_max: Duration) -> Fault {
        let began = Instant::now();
        while began.elapsed() < time_max {
            sleep(PATIENCE).await;
            let keep_asking = async |to| {
                while self.leads(to).await.is_none() {
                    sleep(HEDGE_AFTER).await;
                }
                Some(())
            };
            let search = hedge((0..self.count()).map(&keep_asking).collect(), Duration::ZERO);
            if timeout(LEADER_SEARCH_TIME_MAX, search).await.is_err() {
                return Fault::Down("no member leads; `tutti ledger status` says how each is".into());
            }
        }
        Fault::Down(format!("the members' leader gave no answer in {} s", time_max.as_secs()))
    }

    async fn write(&self, name: &str, bytes: Bytes, replaces: bool) -> Result<bool, Fault> {
        let is_inline = bytes.len() <= INLINE_BYTES_MAX && INLINE_PREFIXES.iter().any(|it| name.starts_with(it));
        let writer = self.writer(name.len() + bytes.len(), replaces)?;
        self.change(Request::Write { name: name.into(), bytes, is_inline, writer }).await
    }

    /// Begins a call that writes so many bytes.
    fn writer(&self, bytes: usize, replaces: bool) -> Result<Writer, Fault> {
        if bytes > OBJECT_BYTES_MAX {
            return Err(Fault::Down(format!("the members take no object of over {OBJECT_BYTES_MAX} bytes")));
        }
        Ok(Writer { call: self.next_call.fetch_add(1, Ordering::Relaxed), replaces })
    }

    async fn change(&self, request: Request) -> Result<bool, Fault> {
        match self.ask(request).await? {
            Reply::Done(has_written) => Ok(has_written),
            reply => Err(fault_in(reply)),
        }
    }
}

#[async_trait]
impl Store for Client {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        self.write(name, bytes, false).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.write(name, bytes, true).await.map(drop)
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        match self.ask(Request::Get(name.into())).await? {
            Reply::Bytes(bytes) => Ok(Some(bytes)),
            Reply::Absent => Ok(None),
            reply => Err(fault_in(reply)),
        }
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.list_page(Page::all(prefix), Duration::MAX).await
    }

    async fn list_within(&self, prefix: &str, silence_max: Duration) -> Result<Vec<String>, Fault> {
        self.list_page(Page::all(prefix), silence_max).await
    }

    async fn list_page(&self, page: Page<'_>, silence_max: Duration) -> Result<Vec<String>, Fault> {
        let (mut all, mut after) = (Vec::new(), (page.after > page.prefix).then(|| page.after.to_owned()));
        loop {
            let reply = timeout(silence_max, self.ask(Request::List { prefix: page.prefix.into(), after })).await;
            let (names, has_more) = match reply.map_err(|_| Fault::silent_for(silence_max))?? {
                Reply::Names { names, has_more } => (names, has_more),
                reply => return Err(fault_in(reply)),
            };
            after = names.last().cloned();
            all.extend(names.into_iter().filter(|name| page.spans(name)).take(page.names_max - all.len()));
            if !has_more || all.len() == page.names_max || after.as_ref().is_some_and(|it| page.ends_before(it)) {
                return Ok(all);
            }
        }
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.change(Request::Delete(name.into())).await.map(drop)
    }

    async fn stage(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        let writer = self.writer(name.len() + bytes.len(), false)?;
        self.change(Request::Stage { name: name.into(), bytes, writer }).await
    }

    async fn commit(&self, _: &str, staged: Vec<String>, parts: Vec<(String, Bytes)>) -> Result<Committed, Fault> {
        let writer = self.writer(parts.iter().map(|(name, bytes)| name.len() + bytes.len()).sum(), false)?;
        match self.ask(Request::Commit { staged, parts, writer }).await? {
            Reply::Committed(committed) => Ok(committed),
            reply => Err(fault_in(reply)),
        }
    }

    async fn delete_all(&self, names: Vec<String>) -> Result<(), Fault> {
        for names in names.chunks(DELETES_PER_REQUEST) {
            self.change(Request::DeleteAll(names.into())).await?;
        }
        Ok(())
    }
}

/// Whether the port and the disk of the member at this address work. No other member is asked, and a member in its start
/// check passes.
pub async fn probe(address: String, tls: Tls) -> Result<(), String> {
    let envelope = Envelope { members: 0, from: None, to: 0, request: Request::Standing };
    standing_in(envelope.send(&Remote::new(address, tls)).await)?.disk_trouble.map_or(Ok(()), Err)
}

fn standing_in(reply: Result<Reply, Fault>) -> Result<Standing, String> {
    match reply.map_err(|fault| fault.to_string())? {
        Reply::Standing(standing) => Ok(standing),
        reply => Err(fault_in(reply).to_string()),
    }
}

fn fault_in(reply: Reply) -> Fault {
    match reply {
        Reply::Full => Fault::Full,
        Reply::Lost => Fault::Damaged,
        _ => Fault::Down("a member's answer does not fit the request".into()),
    }
}
