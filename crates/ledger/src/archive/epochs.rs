//! The latest epoch in which a coordinator has led. An election is no change, so the log does not have it.

use bytes::Bytes;

use super::{Fault, Shelf};

const FOLDER: &str = "epochs";

impl Shelf {
    /// Notes `epoch`, unless it or a later one is noted already. That one is then returned.
    pub(crate) async fn claim_epoch(&self, epoch: u64) -> Result<Option<u64>, Fault> {
        let noted = Vec::from_iter(self.list(FOLDER, "").await?.iter().filter_map(|name| epoch_in(name)));
        if let Some(&latest) = noted.iter().max().filter(|&&latest| latest >= epoch) {
            return Ok(Some(latest));
        }
        self.put(&format!("{FOLDER}/{}", name_of(epoch)), Bytes::from_static(b"led")).await?;
        for earlier in noted {
            self.delete(&format!("{FOLDER}/{}", name_of(earlier))).await?;
        }
        Ok(None)
    }
}

/// The name has a checksum, or one bad bit could use up the epochs.
fn name_of(epoch: u64) -> String {
    format!("{epoch:016x}.{:08x}", crc32c::crc32c(&epoch.to_be_bytes()))
}

fn epoch_in(name: &str) -> Option<u64> {
    u64::from_str_radix(name.split_once('.')?.0, 16).ok().filter(|&epoch| name_of(epoch) == name)
}
