//! Runs a simulation on a paused runtime, and turns the first panic of any of its tasks into its result.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::rc::Rc;
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::LocalSet;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::referee::kind;

/// No run is this long, unless something waits for ever.
const RUN_MAX: Duration = Duration::from_secs(3000);
const HANG_AFTER: Duration = Duration::from_secs(30);
const LOOK_PERIOD: Duration = Duration::from_millis(250);

thread_local! {
    /// `Some` while a simulation runs on this thread.
    static PANICS: RefCell<Option<Vec<String>>> = const { RefCell::new(None) };
}

pub fn simulate<T>(run: impl AsyncFnOnce() -> T) -> Result<T, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            let message = format!("{} ({})", panic.payload_as_str().unwrap_or_default(), panic.location().unwrap());
            PANICS
                .with_borrow_mut(|panics| panics.as_mut().map_or_else(|| usual(panic), |panics| panics.push(message)));
        }));
    });
    PANICS.set(Some(Vec::new()));
    let watch = async {
        for _ in 0..RUN_MAX.as_millis() / LOOK_PERIOD.as_millis() {
            sleep(LOOK_PERIOD).await;
            if PANICS.with_borrow(|panics| panics.iter().flatten().next().is_some()) {
                break;
            }
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let result = panic::catch_unwind(AssertUnwindSafe(|| {
        LocalSet::new().block_on(&runtime, async {
            tokio::select! {
                biased;
                () = watch => None,
                result = run() => Some(result),
            }
        })
    }));
    drop(runtime);
    match (PANICS.take().into_iter().flatten().next(), result) {
        (None, Ok(Some(result))) => Ok(result),
        (panic, _) => Err(panic.unwrap_or("NO RECOVERY: the run never ends".into())),
    }
}

/// Runs a script, and panics with the referee's finding.
pub fn play(script: impl AsyncFnOnce()) {
    simulate(script).unwrap_or_else(|verdict| panic!("{verdict}"));
}

/// How many edits of each kind clients have heard of.
pub type Tally = BTreeMap<&'static str, u64>;

pub fn tally(cluster: &Rc<Cluster>) -> Tally {
    let mut tally = Tally::from([("simulated seconds", cluster.network.now_ms() / 1000)]);
    cluster.referee.edits().iter().for_each(|edit| *tally.entry(kind(edit)).or_default() += 1);
    tally
}

/// A loop that neither waits nor calls stops the virtual clock, so only the real one can show it.
fn naming_a_hang<T>(seed: u64, run: impl FnOnce() -> T) -> T {
    let (_running, ended) = mpsc::channel::<()>();
    std::thread::spawn(move || {
        if ended.recv_timeout(HANG_AFTER) == Err(RecvTimeoutError::Timeout) {
            println!("seed {seed} is still running");
        }
    });
    run()
}

/// Runs each seed, and returns what the runs did, and the failures. It stops once there are `failures_max`.
pub fn run_seeds(
    seeds: Range<u64>,
    threads: usize,
    failures_max: usize,
    run: impl Fn(u64) -> Result<Tally, String> + Sync,
) -> (Tally, BTreeMap<u64, String>) {
    let (next, results) = (AtomicU64::new(seeds.start), Mutex::<(Tally, BTreeMap<u64, String>)>::default());
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Relaxed)).filter(|seed| seeds.contains(seed)) {
            let result = naming_a_hang(seed, || run(seed));
            let (sum, failures) = &mut *results.lock();
            *sum.entry("runs").or_default() += 1;
            match result {
                Ok(tally) => tally.into_iter().for_each(|(kind, count)| *sum.entry(kind).or_default() += count),
                Err(failure) => {
                    println!("seed {seed}: {failure}");
                    failures.insert(seed, failure);
                }
            }
            if failures.len() >= failures_max {
                return;
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    results.into_inner()
}
