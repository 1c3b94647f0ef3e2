//! A node lays slices out in its own process, where one circuit's panic must not stop the others' proofs.

use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::{SliceId, Unavailable};

/// Runs code that lays a slice out, and turns a panic in it into an error.
pub fn catch_panic<T>(slice: SliceId, lay_out: impl FnOnce() -> Result<T, Unavailable>) -> Result<T, Unavailable> {
    let panicked =
        |_| Err(Unavailable(format!("the circuit's code panicked as it laid out slice {slice}; see the log")));
    catch_unwind(AssertUnwindSafe(lay_out)).unwrap_or_else(panicked)
}
