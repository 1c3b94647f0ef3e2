//! The operator's commands. None needs a running coordinator, and each is safe beside running ones.

mod backup;
mod damage;
mod init;
mod reach;
mod reading;
mod repair;
mod restore;
mod salvage;
mod sifted;
mod status;
mod strict;

pub use backup::{backup, check, follow};
pub use damage::mend;
pub use init::{Founded, Founder, init, new_archive};
pub use reach::{identify, label};
pub use repair::{repair, set_mirrors};
pub use restore::{Plan, Waiting, Wishes, plan_restore};
pub use salvage::add_abandoned;
pub use status::{CopyStatus, Status, audit, status};

pub use crate::copies::Copies;
pub use crate::label::Label;
