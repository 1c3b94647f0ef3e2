//! A limit on the time of `Circuit::layout`, which is the only code of a circuit that a compute thread runs.
//!
//! A thread cannot be stopped. So each layout gets a thread of its own, which is left behind if it passes the limit. Its
//! set is then unavailable until that thread ends, and the worker's other sets go on:
//! journal/bugs/layout-that-panicked-stopped-a-worker.md.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use bytes::Bytes;
use tutti_circuit::{
    BatchError, Circuit, Example, Footprint, Layout, Link, NoWitness, Shape, Sizes, SliceId, Split, Unavailable,
    Witness, catch_panic,
};
use tutti_kernels::Scalar;

use crate::pools::new_pool;

/// The first limit. A layout that reads a file may wait 3 s for the key store.
const TIME_MIN: Duration = Duration::from_secs(10);
/// It is added to that for each row, since a circuit may build all its templates in its first layout.
const TIME_PER_ROW: Duration = Duration::from_micros(20);
/// Time is counted in polls, so that a pause of the whole process counts as one.
const POLL_PERIOD: Duration = Duration::from_millis(250);
/// A thread that is left behind may spin, so it gets only the time that nothing else wants.
const OVERDUE_NICENESS: i32 = 19;

/// What is known of one set's layouts. It lasts while the set is closed and opened again.
#[derive(Default)]
pub(crate) struct LayoutWatch {
    /// Has a clone for each thread that was left behind, and still runs.
    overdue: Arc<()>,
    /// The limit doubles after each layout that passes it, so that one which is only slow gets enough in the end.
    doublings: AtomicU32,
}

impl LayoutWatch {
    pub async fn until_none_is_overdue(&self) {
        while self.is_one_overdue() {
            tokio::time::sleep(POLL_PERIOD).await;
        }
    }

    fn is_one_overdue(&self) -> bool {
        Arc::strong_count(&self.overdue) > 1
    }

    fn run<T: Send + 'static>(
        &self,
        slice: SliceId,
        first_limit: Duration,
        lay_out: impl FnOnce() -> Result<T, Unavailable> + Send + 'static,
    ) -> Result<T, Unavailable> {
        let overdue =
            || Unavailable("the circuit's code does not finish a slice's layout; mend `Circuit::layout`".into());
        if self.is_one_overdue() {
            return Err(overdue());
        }
        let pool = new_pool("layout", 1, 0).map_err(|error| Unavailable(format!("no thread for a layout: {error}")))?;
        let ((sender, answer), thread) = (mpsc::channel(), Arc::new(Thread::default()));
        let own = thread.clone();
        pool.spawn(move || {
            own.id.get_or_init(rustix::thread::gettid);
            drop(sender.send(catch_panic(slice, lay_out)));
        });
        let doublings = self.doublings.load(SeqCst);
        let limit = first_limit.saturating_mul(2_u32.saturating_pow(doublings));
        for _ in 0..limit.as_millis().div_ceil(POLL_PERIOD.as_millis()) {
            if let Ok(result) = answer.recv_timeout(POLL_PERIOD) {
                return result;
            }
        }
        self.doublings.fetch_max(doublings + 1, SeqCst);
        thread.overdue.get_or_init(|| self.overdue.clone());
        if let Some(&id) = thread.id.get() {
            // The pool keeps the thread alive, so the id is still its own.
            let _ = rustix::process::setpriority_process(Some(id), OVERDUE_NICENESS);
        }
        Err(overdue())
    }
}

/// What a layout's thread shares with its caller. The later of the two to finish drops it.
#[derive(Default)]
struct Thread {
    id: OnceLock<rustix::process::Pid>,
    overdue: OnceLock<Arc<()>>,
}

/// A circuit for a worker's prover, whose layouts are held to the limit.
pub(crate) struct Watched<F> {
    pub circuit: Arc<dyn Circuit<F>>,
    pub watch: Arc<LayoutWatch>,
}

impl<F: Scalar> Watched<F> {
    fn first_limit(&self) -> Duration {
        TIME_MIN + TIME_PER_ROW.mul_f64(self.shape().rows() as f64)
    }
}

impl<F: Scalar> Circuit<F> for Watched<F> {
    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable> {
        let circuit = self.circuit.clone();
        self.watch.run(slice, self.first_limit(), move || circuit.layout(slice))
    }

    fn links_at(&self, active: u32, slice: SliceId) -> Result<Option<Vec<Link>>, Unavailable> {
        let circuit = self.circuit.clone();
        self.watch.run(slice, self.first_limit(), move || circuit.links_at(active, slice))
    }

    fn shape(&self) -> Shape {
        self.circuit.shape()
    }

    fn sizes(&self) -> Sizes {
        self.circuit.sizes()
    }

    fn footprint(&self) -> Footprint {
        self.circuit.footprint()
    }

    fn batch_bytes_max(&self) -> usize {
        self.circuit.batch_bytes_max()
    }

    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError> {
        self.circuit.split(batch)
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        self.circuit.witness(slice, input)
    }

    fn example(&self, slice: SliceId) -> Result<Example, Unavailable> {
        self.circuit.example(slice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_overdue_layout_keeps_others_from_starting_and_then_doubles_their_limit() {
        let (watch, (release, held)) = (LayoutWatch::default(), mpsc::channel::<()>());
        assert!(watch.run(0, POLL_PERIOD, move || Ok(held.recv())).is_err());
        assert!(watch.run(0, Duration::MAX, || Ok(())).is_err(), "each try would leave a thread behind");
        drop(release);
        watch.until_none_is_overdue().await;
        assert!(watch.run(0, Duration::MAX, || Ok(())).is_ok());
        assert_eq!(watch.doublings.load(SeqCst), 1);
    }
}
