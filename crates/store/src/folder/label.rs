//! Keeps earlier versions out of a mirror's folder, since they know no spares and no bundles, and would take those for lost.
//!
//! Every version refuses a copy whose label begins with a later format than its own. So a mirror's label is *marked*: it is
//! stored with such a number before it, which no reader of the folder is shown.

use std::io::{self, ErrorKind};

use super::files::Root;
use crate::envelope;

pub const LABEL: &str = "chain/label";

/// It leaves the numbers below it to the ledger's own formats.
const MIRROR_FORMAT: u8 = 100;

pub fn marked(label: &[u8]) -> Vec<u8> {
    let opened = envelope::open(label.to_vec().into());
    opened.map_or_else(|| label.into(), |opened| envelope::wrap_pieces(&[&[MIRROR_FORMAT], &opened.payload]).0.into())
}

/// `None` if it is not marked. A bad bit stays a bad bit, so that the ledger writes the label again.
pub fn unmarked(label: &[u8]) -> Option<Vec<u8>> {
    let opened = envelope::open(label.to_vec().into())?;
    let mut label = Vec::from(envelope::wrap(opened.payload.strip_prefix(&[MIRROR_FORMAT])?));
    label[0] ^= u8::from(opened.was_mended);
    Some(label)
}

pub fn is_marked(root: &Root) -> io::Result<bool> {
    match root.read(LABEL) {
        Err(error) if error.kind() == ErrorKind::InvalidData => Ok(false),
        read => Ok(read?.is_some_and(|label| unmarked(&label).is_some())),
    }
}
