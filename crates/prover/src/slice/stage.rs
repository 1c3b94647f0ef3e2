//! Long computations that can be put aside between their steps.
//!
//! A stage is written as a plain `async fn` that awaits [`Meter::spent`] after each step. No runtime is involved: the
//! compiler's state machine only saves us from writing one by hand, and [`Stage::advance`] polls it.

use std::future::poll_fn;
use std::mem;
use std::ops::ControlFlow;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::{Context, Poll, Waker};

/// The nominal cost of an NTT, in MSMs of the same size.
pub(super) const NTT_COST: f32 = 0.06;
/// The nominal cost of a pass over a few columns, with a few products on each row.
pub(super) const PASS_COST: f32 = 0.08;

/// Hears what each step cost, in MSMs, and says whether to go on.
pub(super) type Pace<'a> = dyn FnMut(f32) -> ControlFlow<()> + 'a;

/// Carries a step's cost out of a stage.
#[derive(Clone, Default)]
pub(super) struct Meter(Arc<AtomicU32>);

impl Meter {
    /// Ends a step that cost `msms`.
    pub async fn spent(&self, msms: f32) {
        self.0.store(msms.to_bits(), Ordering::Relaxed);
        let mut paused = false;
        poll_fn(|_| if mem::replace(&mut paused, true) { Poll::Ready(()) } else { Poll::Pending }).await;
    }
}

/// A value that is computed once, in steps.
pub(super) enum Stage<T> {
    Waiting,
    Running(Meter, Pin<Box<dyn Future<Output = T> + Send>>),
    Done(T),
}

impl<T> Stage<T> {
    /// Begins the stage with `work`, unless it has begun.
    pub fn begin<Work>(&mut self, work: impl FnOnce(Meter) -> Work) -> &mut Self
    where
        Work: Future<Output = T> + Send + 'static,
    {
        if matches!(self, Stage::Waiting) {
            let meter = Meter::default();
            *self = Stage::Running(meter.clone(), Box::pin(work(meter)));
        }
        self
    }

    /// Takes steps until the value is there or `pace` breaks.
    pub fn advance(&mut self, pace: &mut Pace) -> ControlFlow<(), &mut T> {
        while let Stage::Running(meter, work) = self {
            match work.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(value) => *self = Stage::Done(value),
                Poll::Pending => pace(f32::from_bits(meter.0.load(Ordering::Relaxed)))?,
            }
        }
        let Stage::Done(value) = self else { unreachable!("a stage begins before it advances") };
        ControlFlow::Continue(value)
    }

    /// Drops the work under way, if there is any, with all that it holds.
    pub fn abandon(&mut self) {
        if matches!(self, Stage::Running(..)) {
            *self = Stage::Waiting;
        }
    }
}
