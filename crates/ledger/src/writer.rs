//! A term's one writer. It decides the waiting requests, appends their edits as one entry, and only then answers them.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tutti_records::{Earlier, Edit, UploadId, apply, decide};

use crate::append::Overtaken;
use crate::chain::Chain;
use crate::error::{Error, Result};
use crate::object::encode;
use crate::recalling::MARK_PATIENCE;
use crate::tenure::{Answer, Tenure};
use crate::waiting::RETRY_PAUSE;

/// An entry takes no more requests once its edits are this large, or once it has this many.
const ENTRY_BYTES: usize = 128 << 10;
const ENTRY_REQUESTS: usize = 1024;
/// A `Note` waits this long, in case a request comes whose entry does as well.
const NOTE_AFTER: Duration = Duration::from_millis(100);
/// Requests queue behind a `Note`. So after a slow append it waits for so many times as long, up to a limit.
const NOTE_AFTER_APPENDS: u32 = 5;
const NOTE_AFTER_MAX: Duration = Duration::from_millis(500);

type Replies = Vec<(Answer, oneshot::Sender<Result<Answer>>)>;

/// Writes until another writer has taken the term's place. A request whose reply is dropped is in doubt.
pub async fn write(tenure: &Tenure) -> Overtaken {
    let node = &tenure.node;
    let doubts = || node.doubts.get() + node.mirror.gossip.read(|gossip| gossip.doubts);
    let (mut note_due, mut doubts_met) = (Some(Instant::now() + NOTE_AFTER), doubts());
    loop {
        let latest = node.log.chain().filter(|latest| latest.head() == tenure.chain().head());
        let Some(chain) = latest else { return Overtaken("another writer's entry is confirmed".into()) };
        let is_resigning = tenure.work.read(|work| work.is_resigning);
        if doubts() != doubts_met || has_upload_to_drop(tenure, &chain) || is_resigning && note_due.is_some() {
            note_due = note_due.into_iter().chain([Instant::now() + NOTE_AFTER]).min();
        }
        tenure.work.change(|work| work.is_at_rest = note_due.is_none() && !work.has_requests());
        let (own_doubts, heard_doubts) = (node.doubts.get(), node.mirror.gossip.read(|gossip| gossip.doubts));
        tokio::select! {
            biased;
            () = sleep_until(note_due.unwrap_or_else(Instant::now)), if note_due.is_some() => {}
            () = tenure.work.until(|work| work.has_requests()) => {}
            _ = node.log.until(|latest| latest.head() != chain.head()) => continue,
            () = tenure.work.until(|work| !work.ended_uploads.is_empty()), if note_due.is_none() => continue,
            () = tenure.work.until(|work| work.is_resigning), if !is_resigning => continue,
            () = node.doubts.until(|&doubts| doubts != own_doubts) => continue,
            () = node.mirror.gossip.until(|gossip| gossip.doubts != heard_doubts) => continue,
        }
        if let Some(error) = node.why_not_fresh() {
            tenure.work.change(|work| work.refuse_all(&error));
            sleep(RETRY_PAUSE).await;
            continue;
        }
        tenure.work.change(|work| work.is_at_rest = false);

        let (mut edits, replies) = decide_waiting(tenure, &chain).await;
        // Deciding may wait for a copy, and no entry may begin in a halt that has come meanwhile.
        if let Some(why) = node.halt() {
            replies.into_iter().for_each(|(_, to)| drop(to.send(Err(Error::Halted(why.clone())))));
            continue;
        }
        let needs_note = !edits.is_empty();
        if edits.is_empty() && note_due.is_none_or(|due| Instant::now() < due) {
            replies.into_iter().for_each(|(answer, to)| drop(to.send(Ok(answer))));
            continue;
        }
        let may_drop = edits.is_empty() && has_upload_to_drop(tenure, &chain);
        if may_drop || edits.iter().any(Edit::frees_a_body) {
            edits.push(tenure.work.change(|work| work.drop_ended()));
        } else if edits.is_empty() {
            edits.push(Edit::Note);
        }
        doubts_met = doubts();
        let began = Instant::now();
        if let Err(overtaken) = append(tenure, &chain, edits).await {
            return overtaken;
        }
        replies.into_iter().for_each(|(answer, to)| drop(to.send(Ok(answer))));
        let pause = (began.elapsed() * NOTE_AFTER_APPENDS).clamp(NOTE_AFTER, NOTE_AFTER_MAX);
        note_due = needs_note.then(|| Instant::now() + pause);
    }
}

/// Whether an upload has ended with no batch waiting on it, and is not condemned yet.
fn has_upload_to_drop(tenure: &Tenure, chain: &Chain) -> bool {
    let state = chain.state();
    let is_left_over = |upload| !state.condemns(upload) && state.waiting().all(|(.., body)| body.upload != upload);
    tenure.work.change(|work| {
        let carried = |number| work.carried.iter().copied().find(|upload| upload.number == number);
        work.ended_uploads
            .retain(|&number| is_left_over(carried(number).unwrap_or(UploadId { epoch: tenure.epoch, number })));
        !work.ended_uploads.is_empty()
    })
}

async fn decide_waiting(tenure: &Tenure, chain: &Arc<Chain>) -> (Vec<Edit>, Replies) {
    let (view, mut state) = (tenure.node.log.view_of(chain.clone()), chain.state().clone());
    let (mut edits, mut replies, mut bytes, mut in_this_entry) = (Vec::new(), Vec::new(), 0, Earlier::default());
    while bytes < ENTRY_BYTES && replies.len() < ENTRY_REQUESTS {
        let Some((request, reply_to)) = tenure.work.change(|work| work.pop()) else { break };
        let subjects = request.subjects();
        let mut earlier = match view.earlier(subjects.clone()).await {
            Ok(earlier) => earlier,
            Err(error) => {
                let _ = reply_to.send(Err(error));
                continue;
            }
        };
        earlier.0.extend(
            subjects.into_iter().filter_map(|subject| Some((subject.clone(), in_this_entry.0.get(&subject)?.clone()))),
        );
        let (decided, reply) = decide(&state, &earlier, request);
        let answer = if decided.is_empty() { Answer::IfStillLeading(reply) } else { Answer::Confirmed(reply) };
        for edit in decided {
            apply(&mut state, &edit);
            in_this_entry.note(&edit);
            bytes += encode(&edit).len();
            edits.push(edit);
        }
        replies.push((answer, reply_to));
    }
    (edits, replies)
}

async fn append(tenure: &Tenure, chain: &Chain, edits: Vec<Edit>) -> Result<(), Overtaken> {
    let (node, (next, changes)) = (&tenure.node, chain.followed_by(edits));
    // The requests behind an append that is stuck have not been written, and can be told so.
    let refuse_the_rest = async {
        loop {
            sleep(RETRY_PAUSE).await;
            tenure.why_not_saving().inspect(|error| tenure.work.change(|work| work.refuse_all(error)));
        }
    };
    tokio::select! {
        biased;
        result = tenure.appender.append(&next) => result?,
        _ = node.log.until(|latest| latest.head() != chain.head()) => return Err(Overtaken("another writer has gone on".into())),
        never = refuse_the_rest => never,
    }
    {
        let mut told = tenure.told.lock();
        told.chain = next.clone();
        told.listeners.retain(|listener| changes.iter().all(|change| listener.send(change.clone()).is_ok()));
    }
    node.log.take(next.clone(), node.sources()).await.map_err(|error| Overtaken(error.to_string()))?;
    if node.options.mark.is_some() {
        let _ = timeout(MARK_PATIENCE, node.marked.until(|&marked| marked >= Some(next.position()))).await;
    }
    Ok(())
}
