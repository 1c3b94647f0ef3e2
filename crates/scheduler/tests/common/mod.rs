//! A made-up proof system of three rounds. The scheduler must not care that it is not Plonk.

#![allow(dead_code, reason = "each test binary uses only some of this")]

use std::sync::Arc;

use tutti_protocol::{Hello, SliceId, Task, TaskId, TaskSet, TaskTable};
use tutti_scheduler::{Agenda, Machine};

pub const ROUNDS: usize = 3;
pub const REPLY_BYTES: usize = 32;

pub fn table() -> TaskTable {
    let needs = TaskSet::NONE;
    let witness = Task { name: "witness", round: 0, challenges: 0, needs, needs_key: false, cost: 0.5, reply_bytes: 0 };
    let task = |name, round, challenges, needed, reply_bytes| Task {
        name,
        round,
        challenges,
        needs: TaskId(needed).into(),
        needs_key: reply_bytes > 0,
        cost: 1.0,
        reply_bytes,
    };
    let others = [
        task("first", 0, 0, 0, REPLY_BYTES),
        task("second", 0, 0, 0, REPLY_BYTES),
        task("early", 1, 0, 0, REPLY_BYTES),
        task("step", 1, 1, 0, 0),
        task("middle", 1, 1, 4, REPLY_BYTES),
        task("last", 2, 2, 4, REPLY_BYTES),
    ];
    TaskTable::new(vec!["one", "two", "three"], [witness].into_iter().chain(others).collect())
}

pub fn agenda(boot: u32, keys: impl IntoIterator<Item = SliceId>) -> Agenda<()> {
    Agenda::new(Arc::new(table()), Machine { cores: 1, runs_max: 2, runs_max_with_caches: 2 }, boot, keys)
}

pub fn hello(name: impl ToString, host: impl ToString) -> Hello {
    Hello {
        keys: [0; 32],
        name: name.to_string(),
        host: host.to_string(),
        kernels: "portable".into(),
        release: "1".into(),
    }
}
