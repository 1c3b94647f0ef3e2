//! Outcomes go out in id order, even when the news of two saves arrives in the other order.

mod common;

use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::JobId;
use tutti_scheduler::{Action, Config, Event, Scheduler};

const FIRST: JobId = JobId(101);
const SECOND: JobId = JobId(102);

/// A scheduler that was offered two batches. The ledger gave the second the id 2, and it already has its outcome.
/// The first may have been given the id 1, but the news of that has not come.
fn with_the_second_batch_finished() -> Scheduler {
    let mut scheduler = Scheduler::new(Config::new(common::table(), 1, 1), 0, Duration::ZERO);
    let offer = |job| Event::Offered { job, inputs: vec![Bytes::new()] };
    let events = [offer(FIRST), offer(SECOND), Event::Saved { job: SECOND, id: 2 }, reject(SECOND), Event::Tick];
    assert_eq!(published(&mut scheduler, events), [0; 0], "id 2 must wait for news of the earlier offer");
    scheduler
}

/// The shortest way to an outcome, which needs no worker.
fn reject(job: JobId) -> Event {
    Event::Rejected { job, reason: "cancelled".into() }
}

/// The ids that these events lead the scheduler to publish.
fn published(scheduler: &mut Scheduler, events: impl IntoIterator<Item = Event>) -> Vec<u64> {
    let mut actions = Vec::new();
    for event in events {
        scheduler.handle(scheduler.next_tick(), event, &mut actions);
    }
    actions.iter().filter_map(|action| if let Action::Publish { id, .. } = action { Some(*id) } else { None }).collect()
}

#[test]
fn a_finished_batch_waits_for_an_earlier_id_whose_save_is_reported_late() {
    let mut scheduler = with_the_second_batch_finished();
    assert_eq!(published(&mut scheduler, [Event::Saved { job: FIRST, id: 1 }, Event::Tick]), [0; 0]);
    assert_eq!(published(&mut scheduler, [reject(FIRST), Event::Tick]), [1]);
    assert_eq!(published(&mut scheduler, [Event::Published { id: 1 }, Event::Tick]), [2]);
}

#[test]
fn a_gap_that_no_offer_can_fill_is_stepped_over_as_after_a_restore() {
    let mut scheduler = with_the_second_batch_finished();
    assert_eq!(published(&mut scheduler, [Event::Withdrawn { job: FIRST }, Event::Tick]), [2]);
}
