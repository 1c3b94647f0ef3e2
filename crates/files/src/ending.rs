//! Where a packer's input ends. A pipe closes in the same way whether its writer has finished or has died.

use serde::de::Error as _;
use serde_json::Error;

/// The JSON string that follows a pipe's last item.
pub const END_MARK: &str = "end";

/// What shows that an input is whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// That nothing more can be read, as from a finished file.
    Closed,
    /// Its own text: it is one [`Piece::List`], or ends with [`END_MARK`].
    Marked,
}

/// One of the JSON values that make up an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Piece {
    /// One payment or step, or the start of the steps.
    Item,
    /// Any number of items, in brackets.
    List,
    /// [`END_MARK`].
    End,
}

/// How far an input has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Progress {
    /// Nothing has come.
    #[default]
    Empty,
    /// More may follow.
    Open,
    /// It has shown its end.
    Whole,
}

impl Ending {
    /// The progress after one more piece. A writer that goes on past what looks like an end could also die there, so it is
    /// refused.
    pub fn after(self, progress: Progress, piece: Piece) -> Result<Progress, Error> {
        match (progress, piece) {
            (_, Piece::End) | (Progress::Empty, Piece::List) => Ok(Progress::Whole),
            (Progress::Whole, _) if self == Ending::Marked => Err(Error::custom(format_args!(
                "more follows \"{END_MARK}\", or the list that the pipe began with, so nothing was packed. Write one list, \
                 or else one object after another and then \"{END_MARK}\""
            ))),
            _ => Ok(Progress::Open),
        }
    }

    /// Fails unless an input that closes here is whole.
    pub fn check(self, progress: Progress) -> Result<(), Error> {
        match progress {
            Progress::Empty => {
                Err(Error::custom("it is empty, as after a failed export. For an empty batch, write []"))
            }
            Progress::Open if self == Ending::Marked => Err(Error::custom(format_args!(
                "the pipe closed with no \"{END_MARK}\", so its writer may have died, and nothing was packed. Write that \
                 line last, with its quotes"
            ))),
            Progress::Open | Progress::Whole => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Piece::{End, Item, List};
    use super::*;

    #[test]
    fn a_pipe_is_whole_only_if_it_says_so_and_a_file_unless_it_is_empty() {
        let is_whole = |ending: Ending, pieces: &[Piece]| {
            let progress = pieces.iter().try_fold(Progress::Empty, |progress, &piece| ending.after(progress, piece));
            progress.and_then(|progress| ending.check(progress)).is_ok()
        };
        for pieces in [&[List][..], &[End], &[List, End], &[Item, List, Item, End]] {
            assert!(is_whole(Ending::Marked, pieces) && is_whole(Ending::Closed, pieces), "{pieces:?}");
        }
        for pieces in [&[Item][..], &[Item, List], &[List, List, End], &[Item, End, Item, End]] {
            assert!(!is_whole(Ending::Marked, pieces) && is_whole(Ending::Closed, pieces), "{pieces:?}");
        }
        assert!(!is_whole(Ending::Marked, &[]) && !is_whole(Ending::Closed, &[]));
    }
}
