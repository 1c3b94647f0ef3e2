//! Cutting a batch into its slices' inputs while it is still arriving.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::{BatchError, SliceId};

/// A batch, cut up for the workers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Split<F> {
    /// What the batch claims.
    pub public_inputs: Vec<F>,
    /// One input for each active slice. Their count names the batch's [size](crate::Circuit::sizes).
    pub inputs: Vec<Bytes>,
}

/// Cuts one batch into inputs as its bytes arrive, so that slices can be proven before the batch is complete.
///
/// However the bytes are cut, the result is that of [`Circuit::split`](crate::Circuit::split), and the cost is linear in their number.
/// Like `split`, it runs in a child process of the coordinator. After an error it must not be used again.
pub trait Splitter<F>: Send {
    /// Reads on. `body` is all that has arrived so far, so it starts with the `body` of the call before.
    ///
    /// Returns each input that no later byte can change, once. That is never the input of slice 0, which holds the
    /// public inputs. Returns an error as soon as it is sure that no batch starts with `body`.
    fn advance(&mut self, body: &[u8]) -> Result<Vec<(SliceId, Bytes)>, BatchError>;

    /// Ends the batch, which is `body`. [`Splitter::advance`] need not have seen all of it, or any.
    ///
    /// Returns all the inputs. Those that `advance` returned are unchanged, and are not made again.
    fn finish(self: Box<Self>, body: &Bytes) -> Result<Split<F>, BatchError>;

    /// Says, before any other call, that the batch is saved already, perhaps by an earlier release.
    ///
    /// Without this a splitter may refuse a batch that [`Circuit::split`](crate::Circuit::split) takes, so that it goes to the queue's other keys.
    /// A saved batch must be split, or it would never get an outcome.
    fn expect_saved(&mut self) {}
}

/// For testing a splitter: gives it pieces of these lengths, and then the whole of `body`.
///
/// # Panics
/// If it gives an input twice, gives that of slice 0 early, or changes one or makes it again afterwards.
pub fn split_in_pieces<F>(
    mut splitter: Box<dyn Splitter<F>>,
    body: &Bytes,
    lengths: impl IntoIterator<Item = usize>,
) -> Result<Split<F>, BatchError> {
    let mut early = BTreeMap::new();
    let mut end = 0;
    for length in lengths {
        end = body.len().min(end + length);
        for (slice, input) in splitter.advance(&body[..end])? {
            assert!(slice > 0, "the input of slice 0 came early");
            assert!(early.insert(slice, input).is_none(), "the input of slice {slice} came twice");
        }
    }
    let split = splitter.finish(body)?;
    for (slice, input) in early {
        let last = &split.inputs[slice as usize];
        assert!(*last == input, "the input of slice {slice} changed");
        assert!(input.is_empty() || last.as_ptr() == input.as_ptr(), "the input of slice {slice} was made again");
    }
    Ok(split)
}
