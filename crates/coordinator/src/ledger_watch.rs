//! Keeping a coordinator in step with the ledger, whether or not it leads and whether or not a client asks. It watches the
//! confirmed view and the ledger's health, and asks no other node.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::time::{sleep, timeout};
use tracing::{error, info, warn};
use tutti_ledger::View;
use tutti_records::{Refusal, State};

use crate::ledger_contact::SILENCE_MAX;
use crate::node::Node;
use crate::real_keys;
use crate::roster::OtherCoordinator;

/// As often as heartbeats go out.
const HEALTH_PERIOD: Duration = Duration::from_millis(100);
/// How often keys that could not be opened are tried again.
const KEYS_PERIOD: Duration = Duration::from_secs(1);

/// Waits until the ledger answers, starts to watch it, and opens the keys. It is an error if the ledger is another
/// cluster's, or if no queue's keys can be opened, as when this program builds another circuit.
pub(crate) async fn start(node: &Arc<Node>) -> anyhow::Result<()> {
    spawn(node, watch_health);
    spawn(node, wake_followers);
    spawn(node, |node| async move { node.members.keep_surveying().await });
    let mut confirmed = node.ledger.confirmed();
    // No entry of a new ledger need be confirmed until it has a leader.
    tokio::select! {
        _ = confirmed.wait_for(Option::is_some) => {}
        () = node.ledger.vacancy() => {}
    }
    let view = confirmed.borrow().clone();
    let state = view.as_ref().map(View::state).cloned().unwrap_or_default();
    if let Some(other) = node.keyring.other_binding(&state) {
        if node.keyring.find_first(&other).await {
            warn!("restarting with the ledger's keys, since the first mirror that answered has others");
            return Err(node.restarts.restart()).context("cannot execute this program again; start it again");
        }
        return Err(Refusal::OtherKey(other).into());
    }
    let queues = Vec::from_iter(state.queues().into_iter().cloned());
    if let Some(why) = real_keys::why_unfit(&node.options, real_keys::are_in_service(&queues)) {
        anyhow::bail!(why);
    }
    if queues.is_empty() {
        node.keyring.open_for_default(&state).await?;
    }
    node.keyring.open_any(&state).await?;
    follow(node, &state);
    follow_queues(node, &state);
    spawn(node, watch_views);
    Ok(())
}

fn spawn<F: Future<Output = ()> + Send + 'static>(node: &Arc<Node>, watch: fn(Arc<Node>) -> F) {
    let node = node.clone();
    tokio::spawn(tutti_net::keep_running("watches the ledger", move || watch(node.clone())));
}

/// Tells the other coordinators of this one, hears of the leader, and logs why the ledger does not work.
async fn watch_health(node: Arc<Node>) {
    let (mut logged, mut troubled_for) = (None, Duration::ZERO);
    let import_advice = crate::copies::import_advice(&node.options);
    loop {
        let health = node.ledger.health();
        node.contact.note(&health);
        node.ledger_id.send_if_modified(|known| std::mem::replace(known, health.ledger) != health.ledger);
        node.ledger.announce(node.own_record().encode());
        if let Some(reading) = OtherCoordinator::leader(&health).and_then(|leader| leader.record.clock) {
            node.clocks.lock().see(reading);
        }

        // Every start and every change of leader has a moment of trouble.
        let trouble = health.halt.or(health.trouble);
        troubled_for = if trouble.is_some() { troubled_for + HEALTH_PERIOD } else { Duration::ZERO };
        match &trouble {
            Some(why) if troubled_for >= SILENCE_MAX / 3 && trouble != logged => {
                match import_advice.as_ref().filter(|_| health.ledger.is_none()) {
                    Some(advice) => error!("{why}. But {advice}"),
                    None => error!("{why}"),
                }
                (logged, troubled_for) = (trouble, Duration::ZERO);
            }
            None if logged.take().is_some() => info!("the ledger works again"),
            _ => {}
        }
        sleep(HEALTH_PERIOD).await;
    }
}

async fn wake_followers(node: Arc<Node>) {
    let mut confirmed = node.ledger.confirmed();
    while confirmed.changed().await.is_ok() {
        let view = confirmed.borrow_and_update().clone();
        view.inspect(|view| node.followers.wake(view.state()));
    }
}

/// An entry that changes no queue's record costs nothing for the other queues.
async fn watch_views(node: Arc<Node>) {
    let (mut confirmed, mut followed) = (node.ledger.confirmed(), None::<(View, Instant)>);
    let mut started = node.started.subscribe();
    loop {
        let view = confirmed.borrow_and_update().clone();
        if let Some(view) = view {
            follow(&node, view.state());
            if followed.as_ref().is_none_or(|(last, at)| !last.has_same_queues_as(&view) || at.elapsed() >= KEYS_PERIOD)
            {
                follow_queues(&node, view.state());
                followed = Some((view.clone(), Instant::now()));
            }
            node.context.read_ahead(&view, node.has_started() && node.leader().is_none());
        }
        tokio::select! {
            changed = timeout(KEYS_PERIOD, confirmed.changed()) => if let Ok(Err(_closed)) = changed {
                return;
            },
            // After a restart of all, the waiting batches are read during the election.
            Ok(()) = started.changed() => {}
        }
    }
}

/// Notes who leads, and shuts revoked workers out.
fn follow(node: &Node, state: &State) {
    node.leader_contact.stand_by_for(state.leader().filter(|leader| leader.name != node.name));
    if *node.credentials.revoked().borrow() != *state.revoked() {
        node.credentials.add_revoked(state.revoked().iter().cloned());
    }
}

/// Gives each queue its room for uploads, its metrics and its keys.
fn follow_queues(node: &Node, state: &State) {
    let (records, known) = (state.queues(), node.queues.borrow());
    let first_change = known.iter().zip(&records).take_while(|(known, record)| known == *record).count();
    let is_unchanged = first_change == records.len() && first_change == known.len();
    drop(known);
    // Only after a change, so that a set which is being opened to be added is left alone.
    if !is_unchanged {
        let changed = &records[first_change..];
        for queue in changed {
            node.uploads.allow_for(queue);
            node.metrics.start_counting(&queue.name);
        }
        node.queues.send_modify(|known| {
            known.truncate(first_change);
            known.extend(changed.iter().copied().cloned());
            node.has_real_keys.store(real_keys::are_in_service(known), Relaxed);
        });
        node.keyring.close_unused(&node.queues.borrow());
    }
    node.keyring.start_opening_all(&node.queues.borrow());
}
