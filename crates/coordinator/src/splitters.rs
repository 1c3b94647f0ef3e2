//! Cutting batches into their slices' inputs. That runs a circuit's code on a client's bytes, and the code may crash, loop
//! or eat memory. So each batch that is being split has an executor of its own.
//!
//! Opening a circuit can take far longer than splitting a batch, so a few executors are kept for the next batches. A crowd
//! of uploads mostly takes turns with those, since only a few more are started at a time.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tutti_circuit::{BatchError, SliceId};
use tutti_executor::{Failure, Limits, SplitBatch, SplitResult, Splitter};
use tutti_keys::KeySet;
use tutti_net::Starts;
use tutti_records::Digest;

use crate::Options;
use crate::check::{SPLIT_TIME_MAX, with_flag};
use crate::idle::Idle;
use crate::upload::PIECE_BYTES_MAX;

/// One for an upload, and one for the second split of the upload before it.
const IDLE_PER_SET_MAX: usize = 2;
/// Those of all sets, by [`Splitters::number`]. Each has about 6 MiB, and two threads here.
static IDLE: Idle<u64, Executor> = Idle::new(32);
/// A set's last batch that was taken and split again, or else its example. An executor that crashes on it too is itself at fault.
static CONTROLS: Idle<u64, Bytes> = Idle::new(32);
static STARTS: Starts = Starts::new(4, Duration::from_millis(250));
/// A new leader gets every queue's upload at once, and the batches that wait for it must not queue behind those.
static STARTS_FOR_SAVED: Starts = Starts::new(4, Duration::from_millis(250));
static SETS_OPENED: AtomicU64 = AtomicU64::new(0);
/// The default time for each piece of an upload, and for its end. Twice this is less than a client waits for its answer.
const SECONDS_DEFAULT: u64 = 10;
/// Beyond `--check-memory`, an executor may take this many times the body: for that, and for the inputs.
const BODY_COPIES: u64 = 4;

/// The executors that split the batches of one set of keys.
pub(crate) struct Splitters {
    keys: Arc<KeySet>,
    /// The [`recipe_digest`] of `keys` when they were opened.
    recipe: Digest,
    /// The limits for an upload.
    time: Duration,
    memory_mib: u64,
    /// Whether there are other coordinators.
    may_have_standbys: bool,
    /// No others in this process have this number.
    number: u64,
    /// Has a clone for each caller that waits for an executor.
    waiting: Arc<()>,
    /// Tells one of those that an executor is idle.
    is_idle: Notify,
    /// Why the last executor did not start, or why its crash proved nothing, for the status.
    trouble: Mutex<Option<Failure>>,
}

/// Why a batch was not split.
#[derive(Debug, thiserror::Error)]
pub(crate) enum NotSplit {
    /// The circuit refused it. The error can quote the batch.
    #[error("the circuit does not take it")]
    Invalid(BatchError),
    /// The circuit's code crashed on it, or passed a limit.
    #[error("{}", with_flag(.0))]
    Crashed(Failure),
    /// It says nothing about the batch.
    #[error("{0}")]
    Trouble(Failure),
    /// This process has a bad bit, which each new executor would share.
    #[error("the circuit's recipe has changed in memory")]
    Damaged,
    /// The machine gives it no process, and a standby's may.
    #[error("{0}")]
    NoProcess(Failure),
}

/// One upload's split. If it is dropped before its end, so is its executor.
pub(crate) struct Splitting<'a> {
    splitters: &'a Splitters,
    executor: Option<Executor>,
    body_bytes: u64,
}

/// A [`Splitting`] that has been put aside.
pub(crate) struct Paused {
    executor: Option<Executor>,
    body_bytes: u64,
}

impl Splitters {
    pub fn new(options: &Options, keys: &KeySet) -> Splitters {
        Splitters {
            keys: Arc::new(keys.clone()),
            recipe: recipe_digest(keys),
            time: piece_time_max(options),
            memory_mib: options.check_memory.unwrap_or(tutti_executor::default_memory_mib(&keys.manifest.shape)),
            may_have_standbys: options.coordinators.len() > 1,
            number: SETS_OPENED.fetch_add(1, Relaxed),
            waiting: Arc::default(),
            is_idle: Notify::new(),
            trouble: Mutex::default(),
        }
    }

    /// Begins to split an upload. `afresh` asks for a new process, which shares no damaged memory with an earlier one.
    pub async fn begin(&self, afresh: bool) -> Result<Splitting<'_>, NotSplit> {
        let executor = self.take(afresh, &STARTS).await.map_err(|why| match why {
            NotSplit::Trouble(trouble @ Failure::Trouble(_)) if afresh && self.may_have_standbys => {
                NotSplit::NoProcess(trouble)
            }
            why => why,
        })?;
        Ok(Splitting { splitters: self, executor: Some(executor), body_bytes: 0 })
    }

    /// Goes on with a split that these splitters began.
    pub fn resume(&self, Paused { executor, body_bytes }: Paused) -> Splitting<'_> {
        Splitting { splitters: self, executor, body_bytes }
    }

    /// A crash stands only if a new executor then splits the control, within the same limits. Otherwise the machine or
    /// the release may be at fault. Until a batch has been taken, the control is the circuit's `example`.
    pub async fn confirm(&self, crash: Failure, example: impl Future<Output = Option<Bytes>>) -> NotSplit {
        let control = CONTROLS.take(&self.number).inspect(|body| self.keep_control(body.clone()));
        let (control, doubt) = match control {
            Some(body) => (Some(body), "it also fails on a batch that it has split before"),
            None => {
                (example.await, "it has split no batch that would show that this machine and this release are sound")
            }
        };
        if let Some(body) = control {
            match self.split_control(body.clone()).await {
                Ok(()) => {
                    self.keep_control(body);
                    return NotSplit::Crashed(crash);
                }
                Err(NotSplit::Invalid(_) | NotSplit::Crashed(_)) => {}
                Err(other) => return other,
            }
        }
        let trouble = Failure::Trouble(format!("{}, and {doubt}", with_flag(&crash)));
        *self.trouble.lock() = Some(trouble.clone());
        NotSplit::Trouble(trouble)
    }

    async fn split_control(&self, body: Bytes) -> Result<(), NotSplit> {
        let mut splitting = self.begin(true).await?;
        for piece in body.chunks(PIECE_BYTES_MAX) {
            splitting.advance(body.slice_ref(piece)).await?;
        }
        splitting.finish(Bytes::new()).await.map(drop)
    }

    /// Splits a saved batch.
    pub async fn split_saved(&self, body: Bytes, afresh: bool) -> Result<SplitBatch, NotSplit> {
        let executor = self.take(afresh, &STARTS_FOR_SAVED).await?;
        self.call_on_taken_batch(executor, |splitter, limits| splitter.split_saved(body, limits)).await
    }

    /// Splits a batch a second time, for the digest of its public inputs. `None` if what was split does not have `digest`.
    /// Otherwise the batch becomes the control.
    pub async fn split_again(&self, body: Bytes, digest: Digest, afresh: bool) -> Result<Option<Digest>, NotSplit> {
        let (shared, executor) = (body.clone(), self.take(afresh, &STARTS).await?);
        let digests = self.call_on_taken_batch(executor, |splitter, limits| splitter.digests(shared, limits)).await?;
        if digests.body != digest {
            return Ok(None);
        }
        self.keep_control(body);
        Ok(Some(digests.public_inputs))
    }

    /// A batch that was taken once is not held to an upload's limits again.
    async fn call_on_taken_batch<T: Send + 'static>(
        &self,
        executor: Executor,
        call: impl FnOnce(&mut Splitter, Limits) -> SplitResult<T> + Send + 'static,
    ) -> Result<T, NotSplit> {
        let answer = executor.call(SPLIT_TIME_MAX, u64::MAX, call).await;
        let answer = answer.map_err(NotSplit::Trouble)?.map_err(NotSplit::Invalid)?;
        self.keep(executor);
        Ok(answer)
    }

    /// What keeps batches from being split, in words for the status.
    pub fn problem(&self) -> Option<String> {
        self.trouble.lock().as_ref().map(|trouble| format!("the leader could not split the last batch: {trouble}"))
    }

    async fn take(&self, afresh: bool, starts: &Starts) -> Result<Executor, NotSplit> {
        let turn = tokio::select! {
            biased;
            executor = self.next_idle(), if !afresh => return Ok(executor),
            turn = starts.turn() => turn,
        };
        if recipe_digest(&self.keys) != self.recipe {
            return Err(NotSplit::Damaged);
        }
        let started = turn.run(Executor::start(self.keys.clone())).await;
        *self.trouble.lock() = started.as_ref().err().cloned();
        if afresh && started.is_ok() {
            // Whatever ailed one of them may ail the others.
            IDLE.clear(&self.number);
        }
        started.map_err(NotSplit::Trouble)
    }

    async fn next_idle(&self) -> Executor {
        let _counted = self.waiting.clone();
        loop {
            if let Some(executor) = IDLE.take(&self.number) {
                return executor;
            }
            self.is_idle.notified().await;
        }
    }

    fn keep(&self, executor: Executor) {
        *self.trouble.lock() = None;
        if IDLE.count(&self.number) < IDLE_PER_SET_MAX + Arc::strong_count(&self.waiting) - 1 {
            let start_time = executor.start_time;
            IDLE.keep(self.number, executor, start_time);
            self.is_idle.notify_one();
        }
    }

    fn keep_control(&self, body: Bytes) {
        CONTROLS.clear(&self.number);
        CONTROLS.keep(self.number, body, Duration::ZERO);
    }
}

impl Drop for Splitters {
    fn drop(&mut self) {
        IDLE.clear(&self.number);
        CONTROLS.clear(&self.number);
    }
}

impl Splitting<'_> {
    /// Adds a piece to the body, and returns each input that is now whole. After an error it must not be used again.
    pub async fn advance(&mut self, piece: Bytes) -> Result<Vec<(SliceId, Bytes)>, NotSplit> {
        self.body_bytes += piece.len() as u64;
        self.call(|splitter, limits| splitter.advance(piece, limits)).await
    }

    pub fn pause(self) -> Paused {
        Paused { executor: self.executor, body_bytes: self.body_bytes }
    }

    pub async fn finish(mut self, last_piece: Bytes) -> Result<SplitBatch, NotSplit> {
        self.body_bytes += last_piece.len() as u64;
        let batch = self.call(|splitter, limits| splitter.finish(last_piece, limits)).await?;
        self.give_back();
        Ok(batch)
    }

    async fn call<T: Send + 'static>(
        &mut self,
        call: impl FnOnce(&mut Splitter, Limits) -> SplitResult<T> + Send + 'static,
    ) -> Result<T, NotSplit> {
        let memory_mib = self.splitters.memory_mib.saturating_add((BODY_COPIES * self.body_bytes) >> 20);
        let executor = self.executor.as_ref().expect("it is not used after an error");
        match executor.call(self.splitters.time, memory_mib, call).await {
            Ok(Ok(answer)) => Ok(answer),
            Ok(Err(refusal)) => {
                self.give_back();
                Err(NotSplit::Invalid(refusal))
            }
            Err(trouble @ (Failure::Unavailable(_) | Failure::Trouble(_))) => Err(NotSplit::Trouble(trouble)),
            Err(crash) => {
                self.executor = None;
                Err(NotSplit::Crashed(crash))
            }
        }
    }

    fn give_back(&mut self) {
        self.executor.take().into_iter().for_each(|executor| self.splitters.keep(executor));
    }
}

/// An executor, and the thread that waits for it. The thread is its own, since Linux kills an executor when the thread
/// that started it ends. Dropping this ends both, and does not wait for that.
struct Executor {
    calls: mpsc::Sender<Call>,
    start_time: Duration,
}

type Call = Box<dyn FnOnce(&mut Splitter) + Send>;

impl Executor {
    async fn start(keys: Arc<KeySet>) -> Result<Executor, Failure> {
        let (calls, received) = mpsc::channel::<Call>();
        let ((answer, started), began) = (oneshot::channel(), Instant::now());
        let serve = move || match Splitter::start(&keys, &|| !answer.is_closed()) {
            Ok(mut splitter) => {
                let _ = answer.send(Ok(()));
                received.into_iter().for_each(|call| call(&mut splitter));
            }
            Err(failure) => _ = answer.send(Err(failure)),
        };
        std::thread::Builder::new().name("splitter".into()).spawn(serve).map_err(thread_is_lost)?;
        started.await.map_err(thread_is_lost)?.map(|()| Executor { calls, start_time: began.elapsed() })
    }

    /// Dropping the future gives the call up.
    async fn call<T: Send + 'static>(
        &self,
        time: Duration,
        memory_mib: u64,
        call: impl FnOnce(&mut Splitter, Limits) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let (answer, answered) = oneshot::channel();
        let call = move |splitter: &mut Splitter| {
            let result = call(splitter, Limits { threads: 1, time, memory_mib, is_wanted: &|| !answer.is_closed() });
            let _ = answer.send(result);
        };
        self.calls.send(Box::new(call)).map_err(thread_is_lost)?;
        answered.await.map_err(thread_is_lost)?
    }
}

/// How long by the clock a leader with these options may take to refuse an upload that hangs both its splits.
pub(crate) fn refusal_time_max(options: &Options) -> Duration {
    tutti_executor::wall_time_max(piece_time_max(options)).saturating_mul(2)
}

fn piece_time_max(options: &Options) -> Duration {
    Duration::from_secs(options.check_time.unwrap_or(SECONDS_DEFAULT))
}

fn thread_is_lost(error: impl std::fmt::Display) -> Failure {
    Failure::Trouble(format!("its thread did not start, or panicked: {error}"))
}

fn recipe_digest(KeySet { recipe, .. }: &KeySet) -> Digest {
    tutti_records::digest(format!("{} {} {:?}", recipe.kind, recipe.params, recipe.assets.hashes()).as_bytes())
}
