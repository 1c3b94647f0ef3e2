//! How a batch is sent: all at once, or as it fills.

use std::fmt;

use anyhow::{Context, Result};
use serde::{Serialize, Serializer};

/// One of the turns of `--fill`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Upload {
    /// A full batch, sent at once. Its wait counts from the start of the upload.
    Whole,
    /// A batch that is sent as it fills, to this share of its capacity. Its wait counts from the seal.
    Filled { percent: u32 },
}

impl Upload {
    pub const FULL: Upload = Upload::Filled { percent: 100 };

    pub fn parse(text: &str) -> Result<Self> {
        if text == "whole" {
            return Ok(Upload::Whole);
        }
        let percent = text.trim_end_matches('%').parse().ok().filter(|&percent| percent <= 100);
        Ok(Upload::Filled { percent: percent.context("give `whole`, or a percentage from 0 to 100")? })
    }

    /// What its wait is called.
    pub fn wait_name(self) -> String {
        match self {
            Upload::Whole => "wait of a whole upload".into(),
            Upload::Filled { percent } => format!("wait from the seal, {percent}% full"),
        }
    }
}

impl fmt::Display for Upload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Upload::Whole => f.write_str("whole"),
            Upload::Filled { percent } => write!(f, "filled to {percent}%"),
        }
    }
}

impl Serialize for Upload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
