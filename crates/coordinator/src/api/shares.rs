//! Each token's share of a coordinator, so that no token's holder can take what another needs.
//!
//! The open files are divided like this. Each of the two lobbies has a quarter. Clients have an eighth, and so do the
//! requests that standbys forward. The last quarter is kept for the workers, the ledger and the coordinator's own files.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::limits::Turns;
use crate::problem::Problem;

const OPEN_FILES_PER_CONNECTION: usize = 8;
const CONNECTIONS_MAX: usize = 8192;
const CONNECTIONS_PER_TOKEN_MAX: usize = 1024;
/// A token gets this many whatever the others hold, so that an operator always gets in.
const CONNECTIONS_PER_TOKEN_MIN: usize = 4;
/// The memory for one token's answers that its clients have not yet read.
const UNREAD_BYTES_MAX: usize = 64 << 20;
/// An answer up to this size is not counted, so a token that has used up its memory can still learn why. A connection
/// buffers only a few.
const SMALL_ANSWER_BYTES_MAX: usize = 8 << 10;

/// The shares of the tokens that are in use.
pub(super) struct Shares {
    connections_max: usize,
    by_token: Mutex<HashMap<String, Weak<Share>>>,
    /// Has a clone for each connection.
    connections: Arc<()>,
}

/// What all the connections of one token have between them.
#[derive(Debug)]
pub(super) struct Share {
    pub token_id: String,
    /// For reading the ledger. So however many reads a token has asked for, only a few are ahead of another token's.
    pub reads: Turns,
    /// For the requests that only the leader can answer. Each takes the scheduler's lock, or a connection to the leader.
    pub leader: Turns,
    unread_bytes: Arc<Semaphore>,
    /// Has a clone for each connection.
    connections: Arc<()>,
}

/// One connection's place in a token's share.
pub(super) struct Place {
    pub share: Arc<Share>,
    _counted: [Arc<()>; 2],
}

/// How many connections clients may have, and how many standbys may.
pub(super) fn connections_max() -> usize {
    (tutti_net::host::open_files_max() / OPEN_FILES_PER_CONNECTION).min(CONNECTIONS_MAX)
}

impl Shares {
    pub fn new(connections_max: usize) -> Self {
        Shares { connections_max, by_token: Mutex::default(), connections: Arc::default() }
    }

    /// Counts a connection against a token. A token may hold only as many as it leaves free, so each leaves room for the
    /// next.
    pub fn admit(&self, token_id: &str) -> Result<Place, Problem> {
        let mut by_token = self.by_token.lock();
        let in_use = Arc::strong_count(&self.connections) - 1;
        let share = by_token.get(token_id).and_then(Weak::upgrade).unwrap_or_else(|| {
            if by_token.len() == by_token.capacity() {
                by_token.retain(|_, share| share.strong_count() > 0);
            }
            let share = Arc::new(Share { token_id: token_id.into(), ..Share::default() });
            by_token.insert(token_id.into(), Arc::downgrade(&share));
            share
        });
        let (held, free) = (share.connections(), self.connections_max.saturating_sub(in_use));
        if held >= free.clamp(CONNECTIONS_PER_TOKEN_MIN, CONNECTIONS_PER_TOKEN_MAX) {
            let advice = "close some, or give each client a token of its own";
            let detail =
                format!("this token has {held} connections to this coordinator, and may have no more; {advice}");
            return Err(Problem::unavailable(detail).public());
        }
        Ok(Place { _counted: [share.connections.clone(), self.connections.clone()], share })
    }
}

impl Default for Share {
    fn default() -> Self {
        let unread_bytes = Semaphore::new(UNREAD_BYTES_MAX).into();
        let (reads, leader) = (Turns::new(), Turns::new());
        Share { token_id: String::new(), reads, leader, unread_bytes, connections: Arc::default() }
    }
}

impl Share {
    /// Counts an answer against the token's memory, until it has been written or its connection is closed.
    pub fn hold(&self, answer: Bytes) -> Result<Bytes, Problem> {
        struct Held {
            answer: Bytes,
            _memory: OwnedSemaphorePermit,
        }
        impl AsRef<[u8]> for Held {
            fn as_ref(&self) -> &[u8] {
                &self.answer
            }
        }

        if answer.len() <= SMALL_ANSWER_BYTES_MAX {
            return Ok(answer);
        }
        let detail = "this token's clients have too many answers that they have not read; read those, or close them";
        let memory = self.unread_bytes.clone().try_acquire_many_owned(answer.len().min(UNREAD_BYTES_MAX) as u32);
        Ok(Bytes::from_owner(Held { answer, _memory: memory.map_err(|_| Problem::unavailable(detail).public())? }))
    }

    fn connections(&self) -> usize {
        Arc::strong_count(&self.connections) - 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_token_leaves_room_for_the_next_and_a_closed_connection_frees_its_place() {
        let shares = Shares::new(64);
        let take_all = |token| Vec::from_iter((0..100).map_while(|_| shares.admit(token).ok()));
        let held = ["a", "b", "c", "d", "e", "f"].map(take_all);
        assert_eq!(held.each_ref().map(Vec::len), [32, 16, 8, 4, 4, 4]);
        drop(held);
        assert_eq!(take_all("f").len(), 32);
    }

    #[test]
    fn unread_answers_are_bounded_in_bytes() {
        let (share, page) = (Share::default(), Bytes::from(vec![0; UNREAD_BYTES_MAX / 8]));
        let mut unread = Vec::from_iter((0..100).map_while(|_| share.hold(page.clone()).ok()));
        assert_eq!(unread.len(), 8);
        assert!(share.hold("a refusal".into()).is_ok());
        unread.pop();
        assert!(share.hold(page).is_ok());
    }
}
