//! One memory budget for any number of provers. It knows no curve and no circuit: only sizes, and what they are worth.
//!
//! Memory is either *reserved*, for what cannot be done without, or holds a *cache*. There is one rule: **when something
//! needs room, the caches that are worth the least for each byte go, as long as they are worth less than it is.** A
//! cache never pushes out one of equal worth. Slices are visited in a cycle, so that would lose each just before its use.
//!
//! ```text
//!         reserve, or claim                   keep
//! Budget ───────────────────▶ Reservation ──────────▶ Cached ┄┄▶ evicted
//!                                         ◀──────────
//!                                             take
//! ```

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use crate::shared_caches::SharedCaches;

/// For threads' stacks, and small allocations that come and go.
pub(crate) const OVERHEAD_BYTES: usize = 1 << 20;
/// Caches leave this much of a budget unspent, in case the sizes that it is told are a little short.
pub(crate) const SLACK_BYTES: usize = 2 << 20;

/// The memory that some [`Prover`](crate::Prover)s share, with their keys. A clone is the same budget.
///
/// It counts on large blocks going back to the system when they are freed: see
/// [`tutti_kernels::unmap_large_blocks_when_freed`].
#[derive(Clone)]
pub struct Budget {
    bytes: usize,
    threads: usize,
    state: Arc<Mutex<State>>,
    shared_caches: Arc<SharedCaches>,
}

/// Room in a [`Budget`], which is given back when this is dropped.
pub struct Reservation {
    budget: Budget,
    id: u64,
}

/// A value that the budget may drop. It is dropped with this handle too.
pub(crate) struct Cached<T> {
    value: Weak<T>,
    room: Reservation,
}

/// An amount of memory.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Size {
    pub bytes: usize,
    /// Whether it comes from the kernels' pool of columns, which keeps what is freed.
    pub is_pooled: bool,
    /// Whether it outlasts a batch.
    pub is_lasting: bool,
}

/// What a cache saves, in NTTs for each column of its size. An NTT's time grows with a column's size, so this compares
/// circuits of any size.
#[derive(Clone)]
pub(crate) struct Worth {
    pub for_each_reader: f32,
    /// How many runs read the cache, if it serves more than one. With none it still saves the next batch from filling it.
    pub readers: Option<Arc<AtomicUsize>>,
}

#[derive(Default)]
struct State {
    last_id: u64,
    /// Oldest first.
    items: BTreeMap<u64, Item>,
    /// The sums over `items`: of all, of those outside the pool of columns, and of those that outlast a batch.
    bytes: usize,
    unpooled_bytes: usize,
    lasting_bytes: usize,
    /// How many runs there are whose tasks work in so many bytes of columns.
    runs_by_task_bytes: BTreeMap<usize, usize>,
    /// What the threads keep from task to task. It never shrinks.
    threads_bytes: usize,
    /// The bytes that a usual batch takes, for each prover that expects one.
    forecasts: BTreeMap<u64, usize>,
    provers: BTreeMap<u64, Needs>,
}

/// What one prover needs of a budget that it shares.
#[derive(Clone, Copy)]
pub struct Needs {
    /// What stays in memory while it has no run.
    pub(crate) idle_bytes: usize,
    /// What each thread keeps for it. A thread keeps only the most that any prover has needed.
    pub(crate) thread_bytes: usize,
    /// The least budget for one run, if it were alone.
    pub(crate) bytes_min: usize,
}

impl Needs {
    /// With what the caller keeps for the circuit between runs, as in [`note_kept_bytes`](crate::Prover::note_kept_bytes).
    pub fn keeping(self, bytes: usize) -> Needs {
        Needs { idle_bytes: self.idle_bytes + bytes, ..self }
    }

    /// The least budget in which any one of these provers could have a run, while the others are idle.
    pub fn bytes_min_together(all: &[Needs], threads: usize) -> usize {
        all.iter().map(|own| own.bytes_min + own.bytes_of_others(all.iter(), threads)).max().unwrap_or(0)
    }

    /// What the other provers take even while they are idle. `all` includes this one.
    fn bytes_of_others<'a>(&self, all: impl Iterator<Item = &'a Needs> + Clone, threads: usize) -> usize {
        let idle_bytes: usize = all.clone().map(|needs| needs.idle_bytes).sum();
        let thread_bytes = all.map(|needs| needs.thread_bytes).fold(0, usize::max);
        idle_bytes - self.idle_bytes + threads * (thread_bytes - self.thread_bytes)
    }
}

#[derive(Default)]
struct Item {
    size: Size,
    /// For a run: the bytes of columns that one of its tasks works in.
    task_bytes: Option<usize>,
    cache: Option<(Worth, Arc<dyn Any + Send + Sync>)>,
}

impl Budget {
    /// A budget of `bytes`, for provers that run on `threads` threads in all.
    pub fn new(bytes: usize, threads: usize) -> Budget {
        Budget { bytes, threads: threads.max(1), state: Arc::default(), shared_caches: Arc::default() }
    }

    /// Makes room for something that outlasts a batch, such as a key. Caches go as needed.
    pub fn reserve(&self, bytes: usize) -> Reservation {
        self.require(Size { bytes, is_pooled: false, is_lasting: true })
    }

    /// Whether more is reserved than the budget has, though every cache has gone. Keys that no run uses should then be
    /// dropped, until this is false.
    pub fn is_exceeded(&self) -> bool {
        self.shortfall(&self.state(), 0) > 0
    }

    /// Counts a prover among those that share the budget, for as long as the reservation lives. It holds no memory.
    pub(crate) fn join(&self, needs: Needs) -> Reservation {
        let mut state = self.state();
        let id = state.insert(Item::default());
        state.provers.insert(id, needs);
        Reservation { budget: self.clone(), id }
    }

    /// Has the others leave at least this much for a prover while it is idle. `prover` is from [`Budget::join`].
    pub(crate) fn raise_idle_bytes(&self, prover: &Reservation, bytes: usize) {
        self.state().provers.entry(prover.id).and_modify(|needs| needs.idle_bytes = needs.idle_bytes.max(bytes));
    }

    /// What the other provers take even while they are idle. `prover` is from [`Budget::join`].
    pub(crate) fn bytes_of_others(&self, prover: &Reservation) -> usize {
        let state = self.state();
        state.provers[&prover.id].bytes_of_others(state.provers.values(), self.threads)
    }

    /// The whole budget.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn threads(&self) -> usize {
        self.threads
    }

    pub(crate) fn shared_caches(&self) -> &SharedCaches {
        &self.shared_caches
    }

    /// Makes room, even if that breaks the budget.
    pub(crate) fn require(&self, size: Size) -> Reservation {
        self.require_item(Item { size, ..Item::default() })
    }

    /// Makes room for a run that holds `size`, and whose tasks work in `task_bytes` more of columns. Only as many
    /// tasks are counted as can run at once. Each thread that runs one then keeps `thread_bytes`.
    pub(crate) fn require_for_run(&self, size: Size, task_bytes: usize, thread_bytes: usize) -> Reservation {
        let mut state = self.state();
        state.threads_bytes = state.threads_bytes.max(self.threads * thread_bytes);
        drop(state);
        self.require_item(Item { size, task_bytes: Some(task_bytes), cache: None })
    }

    /// Makes room if that takes only caches that are worth less. A worth of zero gets only room that is free.
    pub(crate) fn claim(&self, size: Size, worth: f32) -> Option<Reservation> {
        let mut state = self.state();
        let bytes = size.bytes + state.results_bytes(self.threads) + SLACK_BYTES;
        let victims = state.victims(self.shortfall(&state, bytes), worth).ok()?;
        victims.into_iter().for_each(|victim| state.remove(victim));
        let id = state.insert(Item { size, ..Item::default() });
        self.trim(&state);
        Some(Reservation { budget: self.clone(), id })
    }

    /// Says that a batch of `bytes` is to be expected, for as long as the reservation lives. It holds no memory.
    pub(crate) fn forecast(&self, bytes: usize) -> Reservation {
        let mut state = self.state();
        let id = state.insert(Item::default());
        state.forecasts.insert(id, bytes);
        Reservation { budget: self.clone(), id }
    }

    /// The room for a batch, beside all that outlasts it.
    pub(crate) fn bytes_for_batch(&self) -> usize {
        let state = self.state();
        self.bytes.saturating_sub(state.lasting_bytes + state.threads_bytes + OVERHEAD_BYTES + SLACK_BYTES)
    }

    /// The room that the expected batches leave alone, even if they all come at once.
    pub(crate) fn bytes_to_spare(&self) -> usize {
        let batches = self.state().forecast_bytes();
        self.bytes_for_batch().saturating_sub(batches)
    }

    /// Evicts precomputed points that are worth less than `worth`, if there are then so many bytes [to
    /// spare](Budget::bytes_to_spare). Those are the caches that outlast a batch and are not columns.
    pub(crate) fn make_spare(&self, bytes: usize, worth: f32) {
        let room = self.bytes_for_batch();
        let mut state = self.state();
        let missing = (bytes + state.forecast_bytes()).saturating_sub(room);
        let victims = state.victims_among(|size| size.is_lasting && !size.is_pooled, missing, worth);
        victims.into_iter().flatten().for_each(|victim| state.remove(victim));
    }

    /// The columns that outlast a batch.
    pub(crate) fn lasting_pool_bytes(&self) -> usize {
        let state = self.state();
        let sizes = state.items.values().map(|item| item.size);
        sizes.filter(|size| size.is_pooled && size.is_lasting).map(|size| size.bytes).sum()
    }

    /// The most that the pool of columns may hold now, in use or spare.
    pub(crate) fn bytes_for_pool(&self) -> usize {
        self.pool_bytes_max(&self.state())
    }

    fn require_item(&self, item: Item) -> Reservation {
        let mut state = self.state();
        let is_key_or_run = item.size.is_lasting || item.task_bytes.is_some();
        let id = state.insert(item);
        let (Ok(victims) | Err(victims)) = state.victims(self.shortfall(&state, SLACK_BYTES), f32::INFINITY);
        victims.into_iter().for_each(|victim| state.remove(victim));
        if is_key_or_run {
            self.restore_room_for_results(&mut state);
        }
        self.trim(&state);
        Reservation { budget: self.clone(), id }
    }

    /// Evicts shared caches that now stand in the room for tasks' results. Any task may be reading those when that room
    /// is needed, whereas a run's own caches can still go then.
    fn restore_room_for_results(&self, state: &mut State) {
        let bytes = state.results_bytes(self.threads);
        if self.shortfall(state, bytes) == 0 {
            return;
        }
        let (mut shared, mut own_bytes) = (Vec::new(), 0);
        for (&id, item) in &state.items {
            match &item.cache {
                Some((worth, _)) if worth.readers.is_some() => shared.push((worth.now(), id)),
                Some(_) => own_bytes += item.size.bytes,
                None => {}
            }
        }
        shared.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (_, id) in shared {
            if self.shortfall(state, bytes) > own_bytes {
                state.remove(id);
            }
        }
    }

    /// How many bytes must go for `bytes` to be free.
    fn shortfall(&self, state: &State, bytes: usize) -> usize {
        let used = state.bytes + state.tasks_bytes(self.threads) + state.threads_bytes + OVERHEAD_BYTES;
        (used + bytes).saturating_sub(self.bytes)
    }

    fn pool_bytes_max(&self, state: &State) -> usize {
        let counted = state.bytes - state.unpooled_bytes + state.tasks_bytes(self.threads);
        let others = state.unpooled_bytes + state.threads_bytes + OVERHEAD_BYTES + SLACK_BYTES;
        self.bytes.saturating_sub(others).max(counted)
    }

    fn trim(&self, state: &State) {
        tutti_kernels::trim_columns(self.pool_bytes_max(state));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn insert(&mut self, item: Item) -> u64 {
        let Size { bytes, is_pooled, is_lasting } = item.size;
        self.bytes += bytes;
        self.unpooled_bytes += if is_pooled { 0 } else { bytes };
        self.lasting_bytes += if is_lasting { bytes } else { 0 };
        if let Some(task_bytes) = item.task_bytes {
            *self.runs_by_task_bytes.entry(task_bytes).or_default() += 1;
        }
        self.last_id += 1;
        self.items.insert(self.last_id, item);
        self.last_id
    }

    /// Gives an item's room back, unless it was evicted before.
    fn remove(&mut self, id: u64) {
        let Some(item) = self.items.remove(&id) else { return };
        let Size { bytes, is_pooled, is_lasting } = item.size;
        self.bytes -= bytes;
        self.unpooled_bytes -= if is_pooled { 0 } else { bytes };
        self.lasting_bytes -= if is_lasting { bytes } else { 0 };
        if let Some(task_bytes) = item.task_bytes {
            *self.runs_by_task_bytes.entry(task_bytes).or_default() -= 1;
        }
        self.forecasts.remove(&id);
        self.provers.remove(&id);
        drop(item);
        // A witness counts too: the next batch may be another circuit's, whose larger blocks cannot reuse its pages.
        if !is_pooled {
            tutti_kernels::note_freed_for_good(bytes);
        }
    }

    fn forecast_bytes(&self) -> usize {
        self.forecasts.values().sum()
    }

    /// What the largest tasks that can run at once work in.
    fn tasks_bytes(&self, threads: usize) -> usize {
        let largest_first = self.runs_by_task_bytes.iter().rev();
        largest_first.flat_map(|(&bytes, &runs)| std::iter::repeat_n(bytes, runs)).take(threads).sum()
    }

    /// The room that caches must leave for the results of the tasks that can run at once, each of which is under half of
    /// what its task works in. A lone task evicts what it needs to. But a cache that another task is reading cannot go.
    fn results_bytes(&self, threads: usize) -> usize {
        let all = self.tasks_bytes(threads);
        if all > self.tasks_bytes(1) { all / 2 } else { 0 }
    }

    /// The caches to evict so as to free `bytes`, of those that are worth less than `worth`. If they are too few, the
    /// error lists them all.
    fn victims(&self, bytes: usize, worth: f32) -> Result<Vec<u64>, Vec<u64>> {
        self.victims_among(|_| true, bytes, worth)
    }

    fn victims_among(&self, may_go: fn(Size) -> bool, bytes: usize, worth: f32) -> Result<Vec<u64>, Vec<u64>> {
        if bytes == 0 {
            return Ok(Vec::new());
        }
        let mut candidates = Vec::new();
        for (&id, item) in &self.items {
            let Some((its_worth, value)) = &item.cache else { continue };
            // Evicting a value that a task is reading frees nothing until that task ends.
            let its_worth = if Arc::strong_count(value) > 1 { f32::MAX } else { its_worth.now() };
            if its_worth < worth && may_go(item.size) {
                candidates.push((its_worth, id, item.size.bytes));
            }
        }
        candidates.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (mut victims, mut freed) = (Vec::new(), 0);
        for (_, id, its_bytes) in candidates {
            victims.push(id);
            freed += its_bytes;
            if freed >= bytes {
                return Ok(victims);
            }
        }
        Err(victims)
    }
}

impl Worth {
    pub fn now(&self) -> f32 {
        let readers = self.readers.as_ref().map_or(1, |readers| readers.load(Ordering::Relaxed));
        self.for_each_reader * readers.max(1) as f32
    }
}

impl From<f32> for Worth {
    fn from(for_each_reader: f32) -> Worth {
        Worth { for_each_reader, readers: None }
    }
}

impl Reservation {
    /// Turns the room into a cache of `value`, which must itself hold no reservation.
    pub(crate) fn keep<T: Send + Sync + 'static>(self, value: Arc<T>, worth: impl Into<Worth>) -> Cached<T> {
        let weak = Arc::downgrade(&value);
        if let Some(item) = self.budget.state().items.get_mut(&self.id) {
            item.cache = Some((worth.into(), value));
        }
        Cached { value: weak, room: self }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.state().remove(self.id);
    }
}

impl<T: Send + Sync + 'static> Cached<T> {
    /// The value, unless it was evicted.
    pub fn get(&self) -> Option<Arc<T>> {
        self.value.upgrade()
    }

    /// Takes the value out of the cache, with its room. Nothing else may be reading it.
    pub fn take(self) -> Option<(T, Reservation)> {
        let (_, value) = self.room.budget.state().items.get_mut(&self.room.id)?.cache.take()?;
        Some((Arc::into_inner(value.downcast().ok()?)?, self.room))
    }

    /// Changes the worth, and makes this the youngest of the caches of that worth.
    pub fn set_worth(&mut self, worth: impl Into<Worth>) {
        let mut state = self.room.budget.state();
        let Some(mut item) = state.items.remove(&self.room.id) else { return };
        item.cache = item.cache.map(|(_, value)| (worth.into(), value));
        state.last_id += 1;
        self.room.id = state.last_id;
        state.items.insert(self.room.id, item);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNIT: Size = Size { bytes: 1 << 20, is_pooled: false, is_lasting: false };

    fn budget_of(units: usize, threads: usize) -> Budget {
        Budget::new(units * UNIT.bytes + OVERHEAD_BYTES + SLACK_BYTES, threads)
    }

    fn cache(budget: &Budget, worth: impl Into<Worth>) -> Option<Cached<()>> {
        let worth = worth.into();
        Some(budget.claim(UNIT, worth.now())?.keep(Arc::new(()), worth))
    }

    fn kept<const N: usize>(caches: &[Cached<()>; N]) -> [bool; N] {
        caches.each_ref().map(|cache| cache.get().is_some())
    }

    #[test]
    fn a_cache_pushes_out_only_the_least_of_those_that_are_worth_less() {
        let budget = budget_of(3, 1);
        let caches = [2.0, 1.0, 1.0].map(|worth| cache(&budget, worth).unwrap());
        assert!(cache(&budget, 1.0).is_none());
        assert!(budget.claim(Size { bytes: 3 * UNIT.bytes, ..UNIT }, 2.0).is_none());
        assert_eq!(kept(&caches), [true; 3], "a claim that fails evicts nothing");
        let _better = cache(&budget, 3.0).unwrap();
        assert_eq!(kept(&caches), [true, false, true]);
    }

    #[test]
    fn a_reservation_pushes_out_any_cache_and_one_in_use_last() {
        let budget = budget_of(2, 1);
        let caches = [1.0, 1e9].map(|worth| cache(&budget, worth).unwrap());
        let _in_use = caches[0].get();
        let key = budget.reserve(UNIT.bytes);
        assert_eq!(kept(&caches), [true, false]);
        assert!(cache(&budget, 1e9).is_none());
        assert!(!budget.is_exceeded());
        let too_much = budget.reserve(UNIT.bytes + SLACK_BYTES + 1);
        assert!(budget.is_exceeded());
        drop((key, too_much));
        assert!(cache(&budget, 0.0).is_some());
    }

    #[test]
    fn a_shared_cache_is_worth_less_once_its_runs_have_ended() {
        let budget = budget_of(1, 1);
        let readers = Arc::new(AtomicUsize::new(10));
        let _shared = cache(&budget, Worth { for_each_reader: 1.0, readers: Some(readers.clone()) }).unwrap();
        assert!(cache(&budget, 5.0).is_none());
        readers.store(0, Ordering::Relaxed);
        assert!(cache(&budget, 0.5).is_none());
        assert!(cache(&budget, 5.0).is_some());
    }

    #[test]
    fn a_key_that_takes_the_room_for_results_pushes_out_a_shared_cache() {
        // Two tasks work in eight units, and their results may take four.
        let budget = budget_of(15, 2);
        let _runs = [4, 4].map(|units| budget.require_for_run(Size::default(), units * UNIT.bytes, 0));
        let shared = |for_each_reader| Worth { for_each_reader, readers: Some(Arc::default()) };
        let caches = [shared(2.0), shared(3.0), 1.0.into()].map(|worth| cache(&budget, worth).unwrap());
        let _key = budget.reserve(2 * UNIT.bytes + SLACK_BYTES);
        assert_eq!(kept(&caches), [false, true, true]);
    }

    #[test]
    fn a_prover_leaves_room_for_the_others_until_they_have_gone() {
        let budget = budget_of(0, 2);
        let needs = [
            Needs { idle_bytes: 100, thread_bytes: 10, bytes_min: 1000 },
            Needs { idle_bytes: 30, thread_bytes: 3, bytes_min: 300 },
        ];
        let [large, small] = needs.map(|needs| budget.join(needs));
        assert_eq!([&large, &small].map(|prover| budget.bytes_of_others(prover)), [30, 114]);
        assert_eq!(Needs::bytes_min_together(&needs, 2), 1030);
        drop(large);
        assert_eq!((budget.bytes_of_others(&small), Needs::bytes_min_together(&needs[1..], 2)), (0, 300));
    }

    #[test]
    fn room_is_kept_for_the_largest_tasks_that_can_run_at_once() {
        // The two largest work in six units, and their results may take three.
        let budget = budget_of(10, 2);
        let _runs = [1, 4, 2].map(|units| budget.require_for_run(Size::default(), units * UNIT.bytes, 0));
        let only = cache(&budget, 1.0);
        assert!(only.is_some() && cache(&budget, 1.0).is_none());
    }
}
