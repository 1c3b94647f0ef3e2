//! Fetching the cluster's other set of keys ahead of time, and deleting the sets that are out of service.
//!
//! Nobody plans where the other set goes. Lay the two circuits' slices side by side, stretched to the same length: a
//! worker takes the slices that lie beside those it holds now. So the other set gets as many copies, on the same hosts,
//! as the scheduler gave this one. The keys go to disk only, so the memory budget's slack covers the work.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tracing::{error, info};
use tutti_keys::{Cache, Catalog, CurveName, Hash, KeySet, KeyStore, NamedCurve};
use tutti_protocol::{FetchedAhead, KeyPlan, NamedKeys, SliceId};
use tutti_prover::{Bls12_381, Bn254};

use crate::shared::SharedAgenda;
use crate::{KEY_THREAD_NICENESS, Options, memory, pools};

/// How often a worker looks whether its share has grown, and whether the plan has been replaced.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// After a failure it waits for this many of those periods, since every worker may be asking the key store.
const RETRY_LOOKS: u32 = 5;

pub(crate) struct Ahead<C: NamedCurve> {
    pub options: Options,
    pub catalog: Arc<dyn Catalog>,
    /// The top of the key store.
    pub store: KeyStore,
    pub shared: Arc<SharedAgenda<C>>,
    /// The keys that this process proves with.
    pub in_use: Arc<Cache>,
    pub threads: usize,
    pub runtime: Handle,
}

/// Says whether the plan in hand has been replaced.
type Plans = watch::Receiver<Option<KeyPlan>>;

impl<C: NamedCurve> Ahead<C> {
    /// Carries out each plan that a leader gives. It has threads only while there are keys to fetch or delete.
    pub async fn follow_plans(self) -> anyhow::Result<()> {
        let ahead = Arc::new(self);
        let mut plans = ahead.shared.plan.subscribe();
        loop {
            let plan = plans.borrow_and_update().clone();
            if let Some(plan) = plan {
                let (done, is_done) = oneshot::channel();
                let pool = pools::new_pool("keys ahead", ahead.threads, ahead.options.nice + KEY_THREAD_NICENESS)?;
                let (ahead, plans) = (ahead.clone(), plans.clone());
                pool.spawn(move || {
                    ahead.carry_out(&plan, &plans);
                    let _ = done.send(());
                });
                is_done.await?;
            }
            plans.changed().await?;
        }
    }

    fn carry_out(&self, plan: &KeyPlan, plans: &Plans) {
        let kept = Vec::from_iter([&plan.proving].into_iter().chain(&plan.other).map(|keys| Hash(keys.manifest)));
        for dir in [&self.options.data_dir].into_iter().chain(&self.options.shared_dir) {
            Cache::remove_all_but(dir, &kept);
        }
        let Some(other) = &plan.other else { return };
        let mut last_problem = String::new();
        while let Err(error) = self.open_and_fetch(other, plans) {
            let problem = format!("{error:#}");
            if problem != last_problem {
                error!(keys = other.name, "cannot fetch keys ahead: {problem}");
            }
            last_problem.clone_from(&problem);
            self.shared.set_fetched_ahead(Some(FetchedAhead { manifest: other.manifest, slices: Err(problem) }));
            (0..RETRY_LOOKS).take_while(|_| is_current(plans)).for_each(|_| std::thread::sleep(LOOK_PERIOD));
            if !is_current(plans) {
                break;
            }
        }
        self.shared.set_fetched_ahead(None);
    }

    fn open_and_fetch(&self, other: &NamedKeys, plans: &Plans) -> anyhow::Result<()> {
        let keys = self.runtime.block_on(KeySet::open_named(&self.store, &other.name, Hash(other.manifest)))?;
        match keys.manifest.curve {
            CurveName::Bn254 => self.fetch::<Bn254>(keys, plans),
            CurveName::Bls12_381 => self.fetch::<Bls12_381>(keys, plans),
        }
    }

    /// Keeps this worker's share of `keys`, which are on the curve `D`, on its disk until the plan is replaced.
    fn fetch<D: NamedCurve>(&self, keys: KeySet, plans: &Plans) -> anyhow::Result<()> {
        // A worker that lacks the circuit, or the memory for it, should say so before the switch.
        memory::budget_bytes::<D>(&self.options, &*keys.circuit::<D>(&*self.catalog)?, self.threads)?;
        let manifest = keys.manifest.digest().0;
        let slices = keys.manifest.shape.active;
        let slices_in_use = self.in_use.key_set().manifest.shape.active;
        let cache = {
            let _runtime = self.runtime.enter();
            Cache::open(&self.options.data_dir, self.options.shared_dir.as_deref(), keys.into())?
        };
        while is_current(plans) {
            let held = cache.held();
            let mut missing = share(&self.in_use.held(), slices_in_use, slices);
            missing.retain(|slice| held.binary_search(slice).is_err());
            if missing.is_empty() {
                self.shared.set_fetched_ahead(Some(FetchedAhead { manifest, slices: Ok(held) }));
                std::thread::sleep(LOOK_PERIOD);
            }
            for slice in missing.into_iter().take_while(|_| is_current(plans)) {
                cache.fetch::<D>(slice)?;
                info!(slice, "fetched a key ahead");
            }
        }
        Ok(())
    }
}

fn is_current(plans: &Plans) -> bool {
    plans.has_changed().is_ok_and(|has_changed| !has_changed)
}

/// Those of the other set's slices whose middles lie within a slice that is `held`, which is sorted.
fn share(held: &[SliceId], slices_in_use: u32, other_slices: u32) -> Vec<SliceId> {
    let beside = |slice| (2 * u64::from(slice) + 1) * u64::from(slices_in_use) / (2 * u64::from(other_slices));
    (0..other_slices).filter(|&slice| held.binary_search(&(beside(slice) as SliceId)).is_ok()).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn each_slice_lies_beside_exactly_one_and_the_shares_are_even(in_use in 1..80u32, other in 1..80u32) {
            let shares = Vec::from_iter((0..in_use).map(|slice| share(&[slice], in_use, other)));
            prop_assert_eq!(shares.concat(), Vec::from_iter(0..other));
            prop_assert!(shares.iter().all(|share| share.len() as u32 <= other.div_ceil(in_use)));
        }

        #[test]
        fn after_a_switch_to_more_slices_the_old_share_is_still_right(in_use in 1..80u32, more in 0..80u32) {
            for slice in 0..in_use {
                prop_assert_eq!(share(&share(&[slice], in_use, in_use + more), in_use + more, in_use), [slice]);
            }
        }
    }
}
