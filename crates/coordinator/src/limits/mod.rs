//! Bounds on what clients can make a coordinator do at once.

mod reads;
mod scrapes;
mod uploads;

pub(crate) use self::reads::Reads;
pub(crate) use self::scrapes::Scrapes;
pub(crate) use self::uploads::Uploads;
