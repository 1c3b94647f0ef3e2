//! What can go wrong in packing: with the payments, the blobs and the files.

use std::io;
use std::path::PathBuf;

use crate::{BLOB_BYTES, BLOBS_MAX, BRIDGE_RECORDS_MAX, CheckpointWords, DEPTH, Invalid};

/// Why the files cannot be packed, rewound or rebuilt. Unless it says otherwise, the state is as it was.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum FileError {
    #[error("cannot read {}: {error}", .path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot write {}: {error}", .path.display())]
    Write { path: PathBuf, error: io::Error },
    #[error("{}: {error}; docs/building/payments.md gives the format, or for `rollup` docs/building/rollup-operations.md", .path.display())]
    Json { path: PathBuf, error: serde_json::Error },
    #[error(
        "the payments from the pipe: {0}; docs/building/payments.md gives the format, or for `rollup` docs/building/rollup-operations.md"
    )]
    PipedJson(serde_json::Error),
    #[error(
        "{error}. The batch was written; once it is proven, `tutti {circuit} rewind` takes the state to its end, and \
         `tutti {circuit} open` makes the openings of any blobs"
    )]
    StateBehind { error: Box<FileError>, circuit: &'static str },
    #[error("{} is damaged, or is not a state; restore it from a copy", .0.display())]
    Damaged(PathBuf),
    #[error("{} is a state of {found}, and not of {expected}; check the file's name and the command", .path.display())]
    OtherKind { path: PathBuf, found: String, expected: String },
    #[error("{} has no contract yet; give --chain-id and --contract", .0.display())]
    NoDomain(PathBuf),
    #[error(
        "{} is for another contract or chain; check --chain-id and --contract, or leave them out. If its first batch was \
         given the wrong ones, `tutti rollup rewind` takes it back to before that batch, where it suits any contract", .0.display()
    )]
    OtherDomain(PathBuf),
    #[error("there is no account {0}, since the tree has room for 2^{DEPTH}")]
    NoAccount(u32),
    #[error("there is no state at {}; give --genesis to start one", .0.display())]
    NoState(PathBuf),
    #[error("{} already holds a state; leave out --genesis to go on from it, or name another file", .0.display())]
    StateExists(PathBuf),
    #[error("another command is changing {}; wait until it has ended", .0.display())]
    InUse(PathBuf),
    #[error("there is no curve `{0}`; choose bn254 or bls12-381")]
    Curve(String),
    #[error("{} has accounts on {found}, and this program is built for {expected}", .path.display())]
    OtherCurve { path: PathBuf, found: String, expected: &'static str },
    #[error(
        "the keys in {} are not on the curve for {curve}, so their funds could never move. They are all keys for {suits}. \
         Give that as the genesis's \"curve\" and the cluster's --curve, or make keys for {curve}", .path.display()
    )]
    KeysOfAnotherCurve { path: PathBuf, curve: &'static str, suits: &'static str },
    #[error(
        "the key of account {index} in {} is not on the curve for {curve}, so its funds could never move; give its x and \
         then its y, as docs/building/payments.md says", .path.display()
    )]
    KeyOffCurve { path: PathBuf, index: usize, curve: &'static str },
    #[error("the cluster would refuse the batch, so nothing was written: {0}")]
    WouldBeRefused(String),
    #[error(
        "{error}. If it was packed before, in a batch that will never be proven, take that batch back first, \
         with `tutti {circuit} rewind`"
    )]
    NonceUsed { error: PackError, circuit: &'static str },
    #[error("{0}. This one was not sealed, so none of its payments was packed")]
    TooMany(PackError),
    #[error("{} is damaged; restore it from a copy", .0.display())]
    DamagedUndo(PathBuf),
    #[error(
        "the state lacks the last {batches} proven batches, and needs their records, so none was deleted; \
         take it forward first, with `tutti {circuit} rewind`"
    )]
    BehindTheProof { batches: usize, circuit: &'static str },
    #[error(
        "the undo log no longer goes back to the genesis, so this state has had proofs; \
         check that this is its cluster, or give the last receipt"
    )]
    GenesisPruned,
    #[error("the undo log goes back only {batches} batches")]
    TooFarBack { batches: usize },
    #[error(
        "this state never reached that checkpoint, or the way there has been deleted from {}; \
         check that this is the state that the batch was packed from", .0.display()
    )]
    NeverReached(PathBuf),
    #[error("blobs need BLS12-381, and these accounts are on BN254; their genesis must say `\"curve\": \"bls12-381\"`")]
    BlobsOnBn254,
    #[error("{} is not one batch's blobs: {error}; docs/building/blobs.md gives the format", .path.display())]
    Blobs { path: PathBuf, error: BlobError },
    #[error("{} is not a bridge list; docs/building/rollup-operations.md gives the format", .0.display())]
    BridgeList(PathBuf),
    #[error(
        "payment {index} of {} is invalid here: {why}; give every batch's blobs once, in the order of settlement",
        .path.display()
    )]
    DoesNotFollow { path: PathBuf, index: usize, why: Invalid },
    #[error(
        "{} is not the whole batch that starts here, by the point in {named_by}; give every batch's blobs once, in the \
         order of settlement. If that is not its point, give --ends-at", .path.display()
    )]
    OtherPoint { path: PathBuf, named_by: String },
    #[error(
        "nothing shows that {} is the whole batch that comes next, since neither its name nor any openings beside it \
         have its point; give --ends-at, with the contract's root and payments hash", .0.display()
    )]
    EndUnknown(PathBuf),
    #[error(
        "the batches end at 0x{},0x{} and not at --ends-at; check the genesis, and give every batch's blobs once, whole, \
         and in the order of settlement", hex::encode(.0[0]), hex::encode(.0[1])
    )]
    OtherEnd(CheckpointWords),
    #[error(
        "{error}. The batch and its blobs were written; once it is proven, `tutti {circuit} open` makes the openings"
    )]
    NoOpenings { error: Box<FileError>, circuit: &'static str },
    #[error(transparent)]
    Pack(#[from] PackError),
    #[error(transparent)]
    Unknown(#[from] tutti_files::Unknown),
    #[error(transparent)]
    Output(#[from] tutti_files::Error),
}

/// Why payments cannot be packed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum PackError {
    #[error("payment {index} is invalid: {why}; take it out and pack again")]
    Invalid { index: usize, why: Invalid },
    #[error("the key has room for {capacity} payments, and the batch would fill {slots} slots; send several batches")]
    Full { slots: u64, capacity: u32 },
    #[error("a batch has room for {BRIDGE_RECORDS_MAX} operations that are not payments; send several batches")]
    BridgeFull,
    #[error("there are {count} accounts, and the tree has room for 2^{DEPTH}")]
    TooManyAccounts { count: usize },
}

/// Why some bytes are not the blobs of a batch. Blobs, words and records count from 0.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum BlobError {
    #[error("it has {bytes} bytes, and a batch has up to {BLOBS_MAX} whole blobs of {BLOB_BYTES}")]
    Length { bytes: usize },
    #[error("element {element} of blob {blob} is not below the field's modulus")]
    OutsideField { blob: usize, element: usize },
    #[error("word {word} is too large to be two records")]
    WordTooLarge { word: usize },
    #[error("record {record} is neither a payment nor part of the zeros at the end")]
    NoPayment { record: usize },
    #[error("blob {blob} has no payments")]
    EmptyBlob { blob: usize },
}
