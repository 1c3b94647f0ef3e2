//! The ceremony against its model, against damage, and against the keys that its secrets would give.

mod keys;
mod model;
mod stores;
mod support;
