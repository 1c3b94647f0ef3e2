//! Wrong replies on demand, so that a real cluster can be shown to catch them.

use std::str::FromStr;

use bytes::Bytes;
use tutti_work::Piece;

/// A way to be wrong about one piece, every time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Flip the lowest bit of the reply, as bad memory would.
    Flip(Piece),
    /// Give the reply that was right the time before.
    Stale(Piece),
}

impl FromStr for Fault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let piece = |name: &str| Piece::PROOF.into_iter().find(|piece| format!("{piece:?}").eq_ignore_ascii_case(name));
        let fault = match text.split_once(':') {
            Some(("flip", name)) => piece(name).map(Fault::Flip),
            Some(("stale", name)) => piece(name).map(Fault::Stale),
            _ => None,
        };
        fault.ok_or_else(|| format!("give flip:PIECE or stale:PIECE, with one of {:?}", Piece::PROOF))
    }
}

pub(crate) struct Saboteur {
    fault: Fault,
    last: Option<Bytes>,
}

impl Saboteur {
    pub fn new(fault: Fault) -> Self {
        tracing::warn!(?fault, "this worker gives wrong replies on purpose");
        Saboteur { fault, last: None }
    }

    pub fn spoil(&mut self, piece: Piece, reply: Bytes) -> Bytes {
        if self.fault == Fault::Flip(piece) {
            let mut reply = reply.to_vec();
            reply.last_mut().into_iter().for_each(|byte| *byte ^= 1);
            reply.into()
        } else if self.fault == Fault::Stale(piece) {
            self.last.replace(reply.clone()).unwrap_or(reply)
        } else {
            reply
        }
    }
}
