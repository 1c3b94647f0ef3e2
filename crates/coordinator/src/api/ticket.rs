//! Keeping a late copy of an operator's request from undoing a later request.
//!
//! A client asks several coordinators, and goes on once one has answered. A copy that was held up may reach the leader
//! long after that. So a request may carry a *ticket*, which names the term, and how many changes its queue has had in
//! that term. One with any other ticket changes nothing, and is answered with the right one. Only a client that still
//! waits sends it again.

use tutti_api::TICKET_HEADER;

use super::call::{Answer, Call};
use crate::leader::Leader;
use crate::problem::Problem;

/// Makes a change, unless the call's ticket is out of date. Success uses the ticket up, even if all was as asked already.
/// The ticket ends in `suffix`, which names whatever else must not have changed.
pub(super) async fn redeem<T>(
    call: &Call,
    leader: &Leader,
    suffix: &str,
    change: impl Future<Output = Answer<T>>,
) -> Answer<T> {
    let mut used = leader.tickets_used.lock().await;
    let due = format!("{}-{}{suffix}", leader.ticket_series, used.get(&call.queue).unwrap_or(&0));
    if call.head.headers.get(TICKET_HEADER).is_some_and(|ticket| *ticket != due) {
        return Err(Problem::needs_ticket(due));
    }
    let answer = change.await?;
    *used.entry(call.queue.clone()).or_default() += 1;
    Ok(answer)
}
