//! The blobs that a leader is sending to each member, ahead of their entries.
//!
//! A member that gets an entry first must fetch its blobs, which sends them twice. So a push goes on after most members have the
//! blob, and that member's entry waits for it.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use crate::blob::{Blob, Named};
use crate::boot::Boot;
use crate::message::{Reply, Request};
use crate::peer;

/// A member that is further behind gets no push, and fetches the blob when its turn comes.
const PUSHES_PER_MEMBER_MAX: usize = 16;

pub struct Pushes {
    boot: Arc<Boot>,
    places: Vec<Arc<Semaphore>>,
    unfinished: Mutex<BTreeSet<(u8, Blob)>>,
    ended: Notify,
}

impl Pushes {
    pub fn new(boot: Arc<Boot>) -> Arc<Self> {
        let places = (0..boot.members).map(|_| Arc::new(Semaphore::new(PUSHES_PER_MEMBER_MAX))).collect();
        Arc::new(Self { boot, places, unfinished: Mutex::default(), ended: Notify::new() })
    }

    /// A push that has begun goes on even if the caller goes.
    pub async fn push(self: &Arc<Self>, to: u8, blob: Blob, bytes: Bytes, is_body: bool) -> Option<Reply> {
        let (this, place) = (self.clone(), self.places[usize::from(to)].clone().acquire_owned().await);
        self.unfinished.lock().insert((to, blob));
        let pushed = tokio::spawn(async move {
            let reply = peer::call(&this.boot, to, Request::Push { blob, bytes, is_body }).await;
            this.unfinished.lock().remove(&(to, blob));
            this.ended.notify_waiters();
            drop(place);
            reply
        });
        pushed.await.ok()?
    }

    /// Waits until none of these blobs is on its way to that member.
    pub async fn until_ended(&self, to: u8, blobs: &[Named]) {
        loop {
            let ended = self.ended.notified();
            if blobs.iter().all(|&(_, blob)| !self.unfinished.lock().contains(&(to, blob))) {
                return;
            }
            ended.await;
        }
    }
}
