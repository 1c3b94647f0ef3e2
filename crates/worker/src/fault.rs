//! Misbehaviour on demand, so that a real cluster can be shown to cope with it.

use std::str::FromStr;

use bytes::Bytes;
use tutti_work::Piece;

/// A way to misbehave, every time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Flip the lowest bit of the reply, as bad memory would.
    Flip(Piece),
    /// Give the reply that was right the time before.
    Stale(Piece),
    /// Say of every input that it is invalid.
    Refuse,
}

impl FromStr for Fault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let piece = |name: &str| Piece::PROOF.into_iter().find(|piece| format!("{piece:?}").eq_ignore_ascii_case(name));
        let fault = match text.split_once(':') {
            Some(("flip", name)) => piece(name).map(Fault::Flip),
            Some(("stale", name)) => piece(name).map(Fault::Stale),
            None if text == "refuse" => Some(Fault::Refuse),
            _ => None,
        };
        fault.ok_or_else(|| format!("give refuse, or flip:PIECE or stale:PIECE, with one of {:?}", Piece::PROOF))
    }
}

pub(crate) struct Saboteur {
    fault: Fault,
    last: Option<Bytes>,
}

impl Saboteur {
    pub fn new(fault: Fault) -> Self {
        tracing::warn!(?fault, "this worker misbehaves on purpose");
        Saboteur { fault, last: None }
    }

    /// What to say of an input instead of building its witness.
    pub fn refusal(&self) -> Option<String> {
        (self.fault == Fault::Refuse).then(|| "this worker refuses every input".to_owned())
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
