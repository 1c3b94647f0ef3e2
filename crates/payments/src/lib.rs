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
mod cut;
mod design;
mod field;
mod files;
mod gadgets;
mod genesis;
mod json;
mod lanes;
mod layout;
mod overlay;
mod pack;
mod packable;
mod params;
pub mod parts;
mod payment;
mod pipe;
mod poseidon;
mod record;
mod replay;
mod rollup;
mod rules;
mod signature;
mod slices;
mod state;
mod state_file;
mod traffic;
mod tree;
mod undo;

pub use arrangement::Arrangement;
pub use blobs::{
    BLOB_BYTES, BlobError, Blobs, Bridge, decode_blobs, decode_records, encode_blobs, rebuild_files, rebuild_rollup,
};
pub use circuit::Payments;
pub use cut::{Cut, Role};
pub use design::Design;
pub use field::PaymentField;
pub use files::{
    FileError, PackFiles, Packed, Rewound, Source, check_file, escape_from_file, pack_files, pack_rollup,
    read_operations, read_payments, rewind_file,
};
pub use json::{parse_operations, parse_payments};
pub use overlay::Overlay;
pub use pack::{PackError, Packer, Packing, Sealed};
pub use packable::{BRIDGE_RECORDS_MAX, Escape, Packable, TOTAL_MAX, WHOLE_BALANCE, domain_of};
pub use params::{Params, ParamsError};
pub use payment::{Account, Checkpoint, Funds, Invalid, Payment};
pub use record::{BLOBS_MAX, RECORD_BITS, RECORD_MARK, RECORDS_PER_BLOB, words};
pub use rollup::{AMOUNT_BITS, FEE_BITS, FEE_UNIT_GWEI, Kind, Operation, Rollup, RollupRules};
pub use rules::{Leaf, Rules};
pub use signature::{Point, Signature};
pub use state::{State, Tally};
pub use state_file::StateFile;
pub use traffic::{Filled, Flaw, Traffic, generate, generate_over_time, generate_sealed};
pub use tutti_files::Sink;
pub use undo::{CheckpointWords, Snapshot, Target, UndoLog};

/// The circuit's name in recipes and in batches.
pub const KIND: &str = "payments";
/// The depth of the tree of accounts.
pub const DEPTH: usize = 24;
/// How many bits the domain has that the signatures of `rollup` name.
pub const DOMAIN_BITS: u32 = 95;
/// The chain id that signatures name, unless another is chosen.
pub const CHAIN_ID_DEFAULT: u64 = 7;
