//! When the heartbeats show that the leader should be replaced. It takes the word of most coordinators, and each judges only by
//! the time for which it has itself run. Safety rests on none of this (journal/takeover.md).

use std::time::Duration;

use tokio::time::{Instant, timeout};

use crate::delay::Lag;
use crate::heartbeat::{Gossip, HEARD_FOR, Role};
use crate::node::Node;
use crate::quorum::{MirrorSet, Needs};

/// Each able coordinator with a lower number delays a bid by this much, so that bids seldom meet.
pub const STAGGER: Duration = Duration::from_millis(150);

/// If leading is itself what makes a coordinator lag, each replaces such a leader no more often than this.
pub fn slow_takeover_gap_min(lag: Lag) -> Duration {
    Duration::from_secs(match lag {
        Lag::Slight => 3600,
        Lag::Grave => 60,
    })
}

pub async fn until_vacant(node: &Node) {
    let mut vacant_since = None;
    loop {
        let wait = wait_before_bid(node);
        vacant_since = wait.map(|_| vacant_since.unwrap_or_else(Instant::now));
        if wait.zip(vacant_since).is_some_and(|(wait, since)| since.elapsed() >= wait) {
            return;
        }
        // While a leader is heard, nothing can change before its silence is long enough, unless it resigns.
        let (periods, had_resigned) = (node.options.periods, node.mirror.gossip.read(Gossip::has_leader_resigned));
        let calm = periods.silence.saturating_sub(node.leader().1).max(periods.heartbeat / 10);
        let resigns = node.mirror.gossip.until(|gossip| !had_resigned && gossip.has_leader_resigned());
        let pause = if wait.is_some() || node.leader().0.is_none() { periods.heartbeat / 10 } else { calm };
        let _ = timeout(pause, resigns).await;
    }
}

/// If the lead is vacant, how long this coordinator should leave it to others.
fn wait_before_bid(node: &Node) -> Option<Duration> {
    let periods = node.options.periods;
    let has_leader = node
        .mirror
        .gossip
        .read(|gossip| gossip.recent(periods.silence).any(|heard| matches!(heard.beat.role, Role::Leading { .. })));
    if (if has_leader { node.trouble() } else { node.why_unable() }).is_some()
        || !node.is_surveyed.get()
        || matches!(node.role.get(), Role::Bidding | Role::Leading { .. })
    {
        return None;
    }
    let mirrors = mirrors(node);
    let (number, (leader, silence)) = (node.options.number, node.leader());
    node.mirror.gossip.read(|gossip| {
        let others = || gossip.recent(periods.silence / 2).filter(|heard| heard.beat.from < mirrors);
        let leaderless = others().filter(|heard| heard.beat.leader_silence + heard.at.elapsed() >= periods.silence);
        let leaderless = MirrorSet::from_iter(leaderless.map(|heard| heard.beat.from).chain([number]));
        let is_silent = silence >= periods.silence && Needs::most_of(mirrors).is_met_by(leaderless);
        let is_ahead = |role, trouble: &Option<String>| role == Role::Standby && trouble.is_none();
        let ahead = others().filter(|it| it.beat.from < number && is_ahead(it.beat.role, &it.beat.trouble)).count();
        let wait =
            if others().any(|heard| heard.beat.role == Role::Bidding) { HEARD_FOR } else { STAGGER * ahead as u32 };
        // A coordinator that has resigned had its reasons, so it comes last.
        let has_resigned = matches!(node.role.get(), Role::Resigned { .. }) && mirrors > 1;
        let wait = wait + STAGGER * u32::from(mirrors) * u32::from(has_resigned);
        (leader.is_none() && (mirrors == 1 || is_silent || gossip.has_leader_resigned())).then_some(wait)
    })
}

/// How the leader lags for most coordinators, if this one lags for none of those, could lead, and hears of no bid.
pub fn leaders_lag(node: &Node) -> Option<Lag> {
    let (number, leader, mirrors) = (node.options.number, node.leader().0?, mirrors(node));
    let own = node.find_lagging().get(&leader).copied().filter(|_| node.trouble().is_none())?;
    node.mirror.gossip.read(|gossip| {
        let others = || gossip.recent(node.options.periods.silence / 2).map(|heard| &heard.beat);
        let is_agreed = |&lag: &Lag| {
            let agreeing =
                others().filter(|it| it.lagging.get(&leader) >= Some(&lag) && !it.lagging.contains_key(&number));
            Needs::most_of(mirrors).is_met_by(agreeing.map(|it| it.from).chain([number]).collect())
        };
        [own, Lag::Slight].into_iter().find(is_agreed).filter(|_| others().all(|it| it.role != Role::Bidding))
    })
}

/// The other coordinators that lag gravely, or have answered none of the last two heartbeats.
pub fn in_doubt(node: &Node) -> MirrorSet {
    let slow = node.find_lagging().into_iter().filter(|&(_, lag)| lag == Lag::Grave).map(|(number, _)| number);
    let is_silent =
        |at: Option<Instant>| at.is_none_or(|at| node.awake_since(at) > node.options.periods.heartbeat * 5 / 2);
    let status = node.status.lock();
    status.mirrors.iter().filter(|(_, (at, _))| is_silent(*at)).map(|(&number, _)| number).chain(slow).collect()
}

fn mirrors(node: &Node) -> u8 {
    node.log.chain().map_or(node.copies.mirrors.len() as u8, |chain| chain.state().mirrors())
}
