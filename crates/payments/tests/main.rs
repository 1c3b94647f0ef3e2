//! The tests are one program, since each program compiles the crate's generic and async code again.

mod batches;
mod binding;
mod blobs;
mod determinism;
mod files;
mod operations;
mod pinned;
mod state;
mod streams;
