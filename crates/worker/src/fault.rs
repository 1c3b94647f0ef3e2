//! Misbehaviour on demand, so that a real cluster can be shown to cope with it.

use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use tutti_work::Piece;

use crate::desk::Desk;

/// How often a worker that is always nearly there says so, and how many MSMs' worth of work it claims each time.
const FALSE_PROGRESS_PERIOD: Duration = Duration::from_millis(5);
const FALSE_PROGRESS_MSMS: f32 = 2.0;

/// A way to misbehave, every time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Flip the lowest bit of the reply, as bad memory would.
    Flip(Piece),
    /// Give the reply that was right the time before.
    Stale(Piece),
    /// Say of every input that it is invalid.
    Refuse,
    /// Stop computing at the first piece, for ever. The network's thread goes on answering.
    Hang,
    /// The same, while reporting again and again that the piece is nearly done.
    NearlyThere,
}

impl FromStr for Fault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let piece = |name: &str| Piece::PROOF.into_iter().find(|piece| format!("{piece:?}").eq_ignore_ascii_case(name));
        let fault = match text.split_once(':') {
            Some(("flip", name)) => piece(name).map(Fault::Flip),
            Some(("stale", name)) => piece(name).map(Fault::Stale),
            None if text == "refuse" => Some(Fault::Refuse),
            None if text == "hang" => Some(Fault::Hang),
            None if text == "nearly-there" => Some(Fault::NearlyThere),
            _ => None,
        };
        fault.ok_or_else(|| {
            format!("give refuse, hang, nearly-there, or flip:PIECE or stale:PIECE, with one of {:?}", Piece::PROOF)
        })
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

    /// Call this with a piece in hand. It does not return if the fault is to hang.
    pub fn hang(&self, desk: &Desk) {
        if !matches!(self.fault, Fault::Hang | Fault::NearlyThere) {
            return;
        }
        let mut progress = Vec::new();
        loop {
            std::thread::sleep(FALSE_PROGRESS_PERIOD);
            if self.fault == Fault::NearlyThere {
                // A sound agenda reports progress only so many times, so its first report is sent over and over.
                desk.update(|agenda, reports| {
                    if progress.is_empty() {
                        let _ = agenda.pace(desk.now(), FALSE_PROGRESS_MSMS, &mut progress);
                    }
                    reports.extend_from_slice(&progress);
                });
            }
        }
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
