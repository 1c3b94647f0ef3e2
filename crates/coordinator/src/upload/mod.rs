//! A batch on its way in from a client. An upload is *open* until its body ends, which is its *seal*.
//!
//! One task receives the body, and any number read it from the start while it grows. So a coordinator can pass an open
//! upload on to the leader, and to the next leader if that one is lost.
//!
//! An upload may lie in memory for minutes, and nothing else holds it. So a copy with a bad bit never reaches its seal.

mod claim;
mod line;
mod prefix;
mod room;
mod terms;

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use hyper::body::Frame;
use tokio::sync::{SemaphorePermit, watch};
use tutti_api::{ContentDigest, ContentHasher};
use tutti_records::{Digest, QueueName, checksum};

pub(crate) use self::claim::Claim;
use self::line::{Line, Place};
pub(crate) use self::prefix::Prefix;
use self::room::Room;
pub(crate) use self::room::{QueueUploads, Uploads};
pub(crate) use self::terms::{IdempotencyKey, Terms};
use crate::problem::Problem;

/// The most that a reader takes at once, so that it holds the receiving task up only briefly.
pub(crate) const PIECE_BYTES_MAX: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct Upload {
    pub queue: QueueName,
    pub terms: Terms,
    /// What its partial uploads are found by.
    pub owner: Digest,
    pub began: Instant,
    /// The body's length, if the client has said it.
    pub length: Option<u64>,
    pub received: watch::Receiver<Received>,
    /// The upload's share of the memory for uploads. A save goes on after its client hangs up, so this must live as
    /// long as the body does.
    room: Arc<Room>,
    /// The [`checksum`] of the queue.
    checksum: Digest,
}

/// What has come of a body so far.
#[derive(Default)]
pub(crate) struct Received {
    /// They move into the seal, with no copy.
    pub bytes: Vec<u8>,
    /// The digest that `bytes` had as they came. `None` until the first have.
    pub digest: Option<Digest>,
    /// `None` while the upload is open. An error says why it will never be sealed.
    pub end: Option<Result<Seal, Problem>>,
    /// Taken at the seal, unless the upload names its id. It lasts as long as the body does, and so until a save whose client has hung up is over.
    place: Option<Place>,
}

/// The end of a whole body.
#[derive(Clone)]
pub(crate) struct Seal {
    pub body: Bytes,
    /// Of the bytes as they came off the socket.
    pub digest: Digest,
    pub at: Instant,
}

/// The first bytes of a body, which another coordinator need not be sent.
pub(crate) struct Skipped {
    pub digest: ContentDigest,
    hasher: blake3::Hasher,
}

impl Skipped {
    pub fn len(&self) -> u64 {
        self.hasher.count()
    }
}

impl Received {
    fn seal(&self) -> Option<&Seal> {
        self.end.as_ref()?.as_ref().ok()
    }

    fn so_far(&self) -> &[u8] {
        self.seal().map_or(&self.bytes, |seal| &seal.body)
    }
}

impl Upload {
    pub fn new(
        queue: QueueName,
        terms: Terms,
        owner: Digest,
        began: Instant,
        length: Option<u64>,
        received: watch::Receiver<Received>,
        room: Arc<Room>,
    ) -> Self {
        let checksum = checksum(&queue);
        Upload { queue, terms, owner, began, length, received, room, checksum }
    }

    /// Waits for the bytes from `offset` on, and gives a piece of them. The last piece has the seal, and may be empty.
    ///
    /// The bytes are not checked here. Wherever they end up, they must be compared with the seal's digest.
    pub async fn piece_at(&self, offset: usize) -> Result<(Bytes, Option<Seal>), Problem> {
        let has_news = |received: &Received| received.end.is_some() || received.bytes.len() > offset;
        let mut received = self.received.clone();
        let received = received.wait_for(has_news).await.map_err(|_| Problem::upload_broke_off())?;
        let range = offset..received.so_far().len().min(offset + PIECE_BYTES_MAX);
        match &received.end {
            None => Ok((Bytes::copy_from_slice(&received.bytes[range]), None)),
            Some(Ok(seal)) if range.end < seal.body.len() => Ok((seal.body.slice(range), None)),
            Some(Ok(seal)) if self.has_intact_head() => Ok((seal.body.slice(range), Some(seal.clone()))),
            Some(Ok(_)) => Err(damaged()),
            Some(Err(problem)) => Err(problem.clone()),
        }
    }

    /// Calls `read` with all that has come so far. The upload stands still meanwhile.
    pub fn read<T>(&self, read: impl FnOnce(&[u8]) -> T) -> T {
        read(self.received.borrow().so_far())
    }

    /// Hashes this many of the bytes that have come. It blocks.
    pub fn skip(&self, bytes: usize) -> Skipped {
        let (mut hasher, mut content_hasher) = (blake3::Hasher::new(), ContentHasher::default());
        for start in (0..bytes).step_by(PIECE_BYTES_MAX) {
            self.read(|body| {
                let piece = &body[start..bytes.min(start + PIECE_BYTES_MAX)];
                content_hasher.update(piece);
                // This hash comes second and is compared with the seal's, so it covers the first.
                hasher.update(piece);
            });
        }
        Skipped { digest: content_hasher.digest(), hasher }
    }

    /// The body after `skipped`, as it comes, for another coordinator. If the upload breaks off or is damaged, this ends in
    /// an error instead of the last piece, so that nobody takes it for sealed.
    fn pieces(&self, skipped: Option<Skipped>) -> impl Stream<Item = Result<Bytes, Problem>> + use<> {
        let hasher = skipped.map(|skipped| skipped.hasher).unwrap_or_default();
        stream::try_unfold((self.clone(), Box::new(hasher)), async |(upload, mut hasher)| {
            let (piece, seal) = upload.piece_at(hasher.count() as usize).await?;
            hasher.update(&piece);
            if seal.is_some_and(|seal| hasher.finalize() != seal.digest) {
                return Err(damaged());
            }
            Ok((!piece.is_empty()).then_some((piece, (upload, hasher))))
        })
    }

    /// As [`Upload::pieces`], but what is left at the seal waits for the earlier uploads. So does the end of the stream,
    /// which is the seal of a body with no stated length, and has its trailer.
    pub fn frames_in_turn(
        &self,
        skipped: Option<Skipped>,
    ) -> impl Stream<Item = Result<Frame<Bytes>, Problem>> + use<> {
        let upload = self.clone();
        self.pieces(skipped).map_ok(Some).chain(stream::iter([Ok(None)])).try_filter_map(move |piece| {
            let frame = piece.map(Frame::data).or_else(|| upload.terms.claim.trailers().map(Frame::trailers));
            let earlier = upload.wait_for_earlier();
            async move {
                earlier.await;
                Ok(frame)
            }
        })
    }

    /// If this upload is sealed, waits until those that were sealed before it at this coordinator are saved or refused.
    pub fn wait_for_earlier(&self) -> impl Future<Output = ()> + use<> {
        let earlier = self.received.borrow().place.as_ref().map(Place::wait_for_earlier);
        OptionFuture::from(earlier).map(drop)
    }

    /// Waits for a turn to be split. An upload whose client has gone does not wait.
    pub async fn turn_to_split(&self) -> Result<SemaphorePermit<'_>, Problem> {
        let turns = &self.room.turns;
        let turn = tokio::select! {
            biased;
            turn = turns.while_open.acquire() => turn,
            turn = async { self.sealed().await?; Ok::<_, Problem>(turns.when_sealed.acquire().await) } => turn?,
            () = self.abandoned() => return Err(Problem::upload_broke_off()),
        };
        Ok(turn.expect("the semaphores are never closed"))
    }

    /// Resolves once nobody waits for the answer.
    pub async fn abandoned(&self) {
        let _ = self.received.clone().wait_for(|_| false).await;
    }

    /// Checks that all that has come so far is still as it came.
    pub fn check_intact(&self) -> Result<(), Problem> {
        let received = self.received.borrow();
        let has_intact_body = received.digest.is_none_or(|digest| tutti_records::digest(received.so_far()) == digest);
        if has_intact_body && self.has_intact_head() { Ok(()) } else { Err(damaged()) }
    }

    /// Checks that a final refusal does not rest on damage. If the digest came first, the body is whole at its client, and
    /// this waits for the rest of it.
    pub async fn check_before_refusal(&self) -> Result<(), Problem> {
        let end = if matches!(self.terms.claim, Claim::InHeader(_)) { Some(self.sealed().await) } else { self.end() };
        end.transpose()?;
        self.check_intact()
    }

    /// Checks the queue and the terms alone.
    pub fn check_head(&self) -> Result<(), Problem> {
        if self.has_intact_head() { Ok(()) } else { Err(damaged()) }
    }

    fn has_intact_head(&self) -> bool {
        checksum(&self.queue) == self.checksum && self.terms.check_intact().is_ok()
    }

    /// Waits for the end of the body.
    pub async fn sealed(&self) -> Result<Seal, Problem> {
        let mut received = self.received.clone();
        let end = received.wait_for(|received| received.end.is_some()).await.ok().and_then(|it| it.end.clone());
        end.unwrap_or_else(|| Err(Problem::upload_broke_off()))
    }

    /// How the body has ended, if it has.
    pub fn end(&self) -> Option<Result<Seal, Problem>> {
        self.received.borrow().end.clone()
    }
}

fn damaged() -> Problem {
    tracing::error!("an upload was damaged in memory; if this recurs, test this machine's memory");
    Problem::unavailable("batch not saved: it was damaged in a coordinator's memory; send it again").public()
}
