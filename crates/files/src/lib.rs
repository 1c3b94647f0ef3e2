//! A user's files: every command writes them through this crate. journal/files.md says why.
//!
//! | To | Use |
//! |---|---|
//! | write to a name that the user gave, which may be a file, a pipe or the standard output | [`Output`] |
//! | refuse names that lead to one file, before anything is changed | [`check_apart`] |
//! | write a batch in parts, to a file or a pipe | [`Transaction`] |
//! | write a file that the program named | [`replace`], or [`replace_own`] for a secret or a cached copy |
//! | write such a file in parts, and name it at the end | [`Draft`] |
//! | read text or JSON that a person or another program wrote | [`text`], [`json`] |
//! | learn whether a file is there | [`exists`], [`look`], [`entries`], or [`found`] around another call |
//! | hold a lock that must be free as soon as it is dropped | [`Held`] |
//! | tell a pipe's end from its writer's death | [`Ending`] |
//!
//! After a crash, a power cut or a full disk, a file holds its old contents or the new, whole. A user's symbolic link
//! stays a link, and a user's pipe or device is never replaced.
//!
//! This crate knows no file's format, and nothing of circuits or clusters.
//!
//! # Example
//!
//! ```
//! use tutti_files::{Access, Output, check_apart};
//!
//! let folder = tempfile::tempdir()?;
//! let [input, result] = ["input", "result"].map(|name| folder.path().join(name));
//! let output = Output::new(&result);
//! check_apart(&[output.clone()], &[input])?;
//! output.write(b"42", Access::Usual)?;
//! assert_eq!(std::fs::read(result)?, b"42");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod apart;
mod durable;
mod ending;
mod error;
mod held;
pub mod json;
mod names;
mod output;
mod presence;
pub mod private;
pub mod text;
mod transaction;

pub use apart::check_apart;
pub use durable::{
    Access, Draft, create_folder, delete_unfinished, rename, replace, replace_own, replace_with, sync_folder,
};
pub use ending::{END_MARK, Ending, Piece, Progress};
pub use error::Error;
pub use held::Held;
pub use names::{folder_of, follow_links, place_of};
pub use output::{Output, Sink, is_standard_output_discarded};
pub use presence::{Unknown, entries, exists, found, is_dir, is_file, look};
pub use transaction::Transaction;
