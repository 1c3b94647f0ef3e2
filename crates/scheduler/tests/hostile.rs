//! Neither core panics or stops on a damaged message. How they behave on sound ones is tested in the simulator.

use crate::common;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tutti_protocol::{JobId, Report, Usage, Verdict};
use tutti_records::Tips;
use tutti_scheduler::{Action, Agenda, Event, LinkId, TaskResult};

const SLICES: u32 = 3;

/// The message as it arrives: now and then with some bytes changed, and lost if it no longer decodes.
fn damage<T: Serialize + DeserializeOwned>(message: T, rng: &mut ChaCha8Rng) -> Option<T> {
    let mut bytes = postcard::to_stdvec(&message).unwrap();
    while rng.random_bool(0.08) {
        let index = rng.random_range(0..bytes.len().min(24));
        bytes[index] = if rng.random() { rng.random() } else { bytes[index] ^ 1 << rng.random_range(0..8) };
    }
    postcard::from_bytes(&bytes).ok()
}

/// Has a worker tend its keys, and do one task.
fn work(agenda: &mut Agenda<()>, reports: &mut Vec<Report>) {
    common::tend_keys(agenda, u32::MAX, reports);
    if let Some(mut work) = agenda.next_work() {
        let task = common::table()[work.task].clone();
        assert!(work.challenges.len() >= task.challenges);
        work.state = Some(());
        let finish = TaskResult::Done(vec![7; task.reply_bytes].into(), Duration::from_millis(10));
        agenda.finish(work, finish, Usage::default, reports);
    }
}

/// Returns how many rounds were combined.
fn play(seed: u64) -> u32 {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut scheduler = common::scheduler(SLICES, 4);
    let mut agendas: Vec<_> = (0..4).map(|boot| common::agenda(boot, [])).collect();
    let mut events = VecDeque::new();
    let inputs = || vec![Bytes::from_static(b"input"); SLICES as usize];
    for id in 1..4 {
        events.extend(common::inherited(id, JobId(id), inputs()));
    }
    let mut rounds = 0;
    for step in 0..400 {
        let (now, mut reports) = (Duration::from_millis(20 * step), vec![Vec::new(); agendas.len()]);
        let mut actions = Vec::new();
        events.push_back(Event::Tick);
        if step == 10 {
            events.extend(common::upload(JobId(4), inputs()));
        }
        events.drain(..).for_each(|event| scheduler.handle(now, event, &mut actions));
        for action in actions {
            match action {
                Action::Send(LinkId(link), order) => {
                    let index = link as usize % agendas.len();
                    damage(order, rng).into_iter().for_each(|order| agendas[index].handle(order, &mut reports[index]));
                }
                Action::Combine { job, attempt, round, .. } => {
                    let next = Verdict::Next(vec![Bytes::from_static(b"challenge"); SLICES as usize]);
                    let verdict = if round + 1 == common::ROUNDS { Verdict::Proven(Bytes::new()) } else { next };
                    events.push_back(Event::Combined { job, attempt, verdict });
                    rounds += 1;
                }
                Action::Save { job } => events.push_back(common::saved(4, common::record(job))),
                Action::Publish(publication) => events.push_back(common::published(publication.id, Tips::new())),
                _ => {}
            }
        }
        for ((index, agenda), mut reports) in (0..).zip(&mut agendas).zip(reports) {
            // Damage loses orders, which only a new connection makes good.
            let link = LinkId(step / 50 * 4 + index);
            if step % 50 == 0 {
                events.push_back(Event::Joined { link, hello: common::hello(index, "") });
                agenda.send_inventory(&mut reports);
            }
            work(agenda, &mut reports);
            events.extend(reports.into_iter().filter_map(|report| Some(common::report(link, damage(report, rng)?))));
        }
        scheduler.survey().snapshot(now, None);
    }
    rounds
}

#[test]
fn damaged_messages_panic_nothing() {
    let rounds: u32 = (0..2000).map(play).sum();
    assert!(rounds > 2000, "the damage must not stop the proofs from getting anywhere: {rounds} rounds");
}
