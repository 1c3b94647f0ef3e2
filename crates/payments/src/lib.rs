//! The payment circuit, and all that makes its batches. docs/building/payments.md has the formats.
//!
//! The operator keeps a [`State`]: the accounts and their Merkle tree. [`State::pack`] turns signed [`Payment`]s into a
//! batch and advances the state, and a [`Packer`] does that while they are still arriving.
//! [`Payments`] is the circuit: it cuts a batch into slices, and makes each one's witness
//! from its input alone. [`Rollup`] is a second circuit, with fees and a bridge's operations. [`Rules`] and [`Design`] hold
//! all that differs between the two.
//!
//! - The packer, the witness and the gates apply the same rules, so a batch that packs can be proven.
//! - Soundness rests on the gates alone. The earlier checks are there to name the payment at fault.
//! - A batch suits any slicing that has room for it.
//!
//! This crate knows nothing of proving.
//!
//! # Example
//!
//! Pack a batch of made-up payments, and check that it satisfies the circuit.
//!
//! ```
//! use tutti_circuit::{Circuit, check};
//! use tutti_payments::{Params, Payments, State, Traffic, generate};
//!
//! // Two slices of 2^16 rows.
//! let circuit = Payments::<ark_bn254::Fr>::new(Params::new(16, 2, None))?;
//! let mut state = State::for_tests(100, circuit.chain_id());
//! let before = state.checkpoint();
//!
//! let batch = generate(&mut state, &circuit, Traffic { seed: 1, ..Traffic::default() });
//! assert_ne!(state.checkpoint(), before);
//! check(&circuit, &circuit.split(&batch)?)?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod arrangement;
mod batch;
mod blobs;
mod circuit;
mod clock;
mod cut;
mod disk;
mod error;
mod field;
mod files;
mod filled;
mod gadgets;
mod genesis;
mod invalid;
mod json;
mod lanes;
mod operations;
mod pack;
mod packable;
mod params;
pub mod parts;
mod payment;
mod pipe;
mod poseidon;
mod record;
mod rollup;
mod rules;
mod signature;
mod slices;
mod state;
mod state_file;
mod test_accounts;
mod tree;
mod undo;

pub use arrangement::Arrangement;
pub use blobs::{Blobs, Bridge, decode_blobs, decode_records, encode_blobs};
pub use circuit::traffic::{Filled, Traffic, generate, generate_over_time, generate_sealed};
pub use circuit::{Design, Payments};
pub use cut::Cut;
pub use error::{BlobError, FileError, PackError};
pub use field::{PaymentField, Point};
pub use files::{
    PackFiles, Packed, Source, check_file, escape_from_file, pack_files, pack_rollup, rebuild_files, rebuild_rollup,
    rewind_file,
};
pub use invalid::Invalid;
pub use operations::{parse_operations, parse_payments, read_operations, read_payments};
pub use pack::{Packer, Packing, Sealed};
pub use packable::{Overlay, Packable};
pub use params::{Params, ParamsError};
pub use payment::{Account, Checkpoint, CheckpointWords, Funds, Leaf, Payment};
pub use record::{BLOB_BYTES, BLOBS_MAX, BRIDGE_RECORDS_MAX, RECORD_BITS, RECORD_MARK, RECORDS_PER_BLOB, words};
pub use rollup::{Escape, FEE_UNIT_GWEI, Kind, Operation, Rollup, RollupRules, TOTAL_MAX, WHOLE_BALANCE, domain_of};
pub use rules::Rules;
pub use signature::Signature;
pub use slices::Role;
pub use state::{State, Tally};
pub use state_file::StateFile;
pub use test_accounts::Flaw;
pub use tutti_files::Sink;
pub use undo::{Rewound, Snapshot, Target, UndoLog};

/// The circuit's name in recipes and in batches.
pub const KIND: &str = "payments";
/// The depth of the tree of accounts.
pub const DEPTH: usize = 24;
/// Each amount and each balance, in gwei, has at most so many bits. So has the sum of all balances.
pub const AMOUNT_BITS: u32 = 58;
/// A fee has at most so many bits.
pub const FEE_BITS: u32 = 18;
/// How many bits the domain has that the signatures of `rollup` name.
pub const DOMAIN_BITS: u32 = 95;
/// The chain id that signatures name, unless another is chosen.
pub const CHAIN_ID_DEFAULT: u64 = 7;
