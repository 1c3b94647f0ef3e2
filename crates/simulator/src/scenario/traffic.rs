//! What a simulated cluster is asked to prove: keys, queues and batches.

use std::time::Duration;

use tutti_protocol::{SliceId, SrsId, TaskSet};
use tutti_records::{QueueSettings, StateTransition};
use tutti_scheduler::Workload;

use crate::model;

/// A set of keys: one circuit, and the SRS that it is proven with.
#[derive(Clone, Debug)]
pub struct Keys {
    /// The work on a batch.
    pub workload: Workload,
    /// Sets with the same number here share their slices' keys, and must have the same `slice_size`.
    pub srs: u8,
    /// The time and the memory that a slice takes, where 1 is what [`Machines`](crate::Machines) states.
    pub slice_size: f64,
    /// Sets with the same number here carry the same kind of state. A circuit with `None` carries none.
    pub chain: Option<u8>,
    /// Whether the slices that have the same empty tasks also have the same gates, and so the same selectors.
    pub has_shared_gates: bool,
}

impl Keys {
    /// A circuit with this many slices of equal cost, and no state.
    pub fn even(slices: u32) -> Keys {
        Keys {
            workload: Workload::even(model::tasks(false), slices),
            srs: 0,
            slice_size: 1.0,
            chain: None,
            has_shared_gates: false,
        }
    }

    /// The payment circuit, in which every fourth slice has no fifth power.
    pub fn payments(slices: u32) -> Keys {
        let empty = |slice| if slice % 4 == 3 { TaskSet::from_iter(model::FIFTH_POWERS) } else { TaskSet::NONE };
        let mut keys = Keys { has_shared_gates: true, ..Keys::even(slices) };
        keys.workload.empty_tasks = (0..slices).map(empty).collect();
        keys
    }

    /// A circuit whose slices all have the same gates, with the longer points of BLS12-381.
    pub fn on_bls12_381(slices: u32) -> Keys {
        let workload = Workload::even(model::tasks_with_points_of(48, false), slices);
        Keys { workload, has_shared_gates: true, ..Keys::even(slices) }
    }

    /// The same with that curve's measured costs. So many of the slices are `plain`, and those are spread evenly.
    pub fn as_measured(slices: u32, plain: u32) -> Keys {
        let is_plain = |slice: u32| (slice + 1) * plain / slices > slice * plain / slices;
        let empty = |slice| if is_plain(slice) { TaskSet::from_iter(model::FIFTH_POWERS) } else { TaskSet::NONE };
        let mut keys = Keys::on_bls12_381(slices);
        keys.workload.tasks = model::measured_tasks().into();
        keys.workload.empty_tasks = (0..slices).map(empty).collect();
        keys
    }

    /// It takes as many bytes in a report as a real one.
    pub(crate) fn srs_id(&self) -> SrsId {
        SrsId(u64::MAX - u64::from(self.srs))
    }

    /// The nominal cost of a batch, in MSMs of the size that [`Machines`](crate::Machines) states.
    pub fn batch_msms(&self) -> f64 {
        let Workload { tasks, slice_costs, empty_tasks, .. } = &self.workload;
        let mut msms = 0.0;
        for (&slice_cost, &empty) in slice_costs.iter().zip(empty_tasks.iter()) {
            let to_run = tasks.with_needs(tasks.replies()) - empty;
            msms += to_run.iter().map(|task| f64::from(tasks[task].cost * slice_cost)).sum::<f64>();
        }
        msms * self.slice_size
    }
}

/// One rollup, as its operator adds it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Queue {
    /// Its first keys: a place in [`Scenario::keys`](crate::Scenario::keys).
    pub keys: usize,
    /// Its settings.
    pub settings: QueueSettings,
    /// If it is not there from the start, how long after the cluster is ready it is added.
    pub added_after: Option<Duration>,
}

/// One submission.
#[derive(Clone, Copy, Debug, Default)]
pub struct Batch {
    /// Its place in [`Scenario::queues`](crate::Scenario::queues).
    pub queue: usize,
    /// The states that it goes between, if its circuit carries a state.
    pub link: Option<StateTransition>,
    /// Whether it is for the keys that its queue had before the last switch, while those still take batches.
    pub is_for_previous_keys: bool,
    /// What is wrong with it.
    pub flaw: Option<Flaw>,
    /// Whether `delay` counts from the outcome of its queue's last batch, or else from that batch's submission.
    pub waits_for_last: bool,
    /// The pause before it.
    pub delay: Duration,
    /// How it is sent while it fills. With `None` it is sent whole.
    pub filling: Option<Filling>,
    /// Its slices, if it has one of its keys' smaller sizes.
    pub size: Option<u32>,
}

/// How a batch fills. Its slices' inputs come in order, except that the first slice's needs the whole batch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Filling {
    /// From its first submission to its seal.
    pub time: Duration,
    /// How unevenly it fills, from 0 to 1. The gap between two inputs swings by this share either way.
    pub swing: f64,
    /// Whether it fills in bursts, as in `tutti bench`, and not by that swing.
    pub has_bursts: bool,
    /// So many more of its first slices need the whole batch.
    pub more_heads: u32,
    /// The share of its slices, the last ones, whose inputs come only with the seal.
    pub late_share: f64,
    /// Whether its upload breaks off.
    pub interruption: Option<Interruption>,
}

/// An upload breaks off before its seal, and the client starts it again.
#[derive(Clone, Copy, Debug, Default)]
pub struct Interruption {
    /// How long after the first submission. It must be less than [`Filling::time`].
    pub after: Duration,
    /// How many more times it breaks off, each `after` the last. The last must be within [`Filling::time`] too.
    pub repeats: u32,
    /// How long the leader takes to notice that the connection is gone.
    pub unnoticed_for: Duration,
    /// How long the client waits before it starts again.
    pub pause: Duration,
    /// If the client changes the batch meanwhile, the first slice that differs. Every later one differs too.
    pub changed_from: Option<SliceId>,
    /// What was wrong with the batch before that change.
    pub first_flaw: Option<Flaw>,
}

/// Why a batch is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// This slice has no witness.
    Payment(SliceId),
    /// This slice has no witness, and nor has any later one, as when each payment depends on those before it.
    PaymentsFrom(SliceId),
    /// Each slice is valid, but a copy between two is broken.
    Copy,
    /// This slice's input crashes the circuit's code.
    Poison(SliceId),
    /// The circuit's code never ends on this slice's input, or on any later one's.
    HangsFrom(SliceId),
}
