//! contracts/Rollup.sol on the EVM.
//!
//! Each threat has its tests. Those of `real_proofs` use the circuit itself. The others have a stand-in for the verifier
//! (`ideal.rs`), but the same contract, and real blob openings. *Circuit* is `crates/payments/src/rollup/tests/rules.rs`.
//!
//! | Threat | Tests, in `threats` unless another place is named |
//! |---|---|
//! | A request is unprovable | `a_request_that_could_not_be_proven_…`; `real_proofs::a_key_off_the_curve_…` |
//! | The queue is flooded | `a_flood_of_requests_…` |
//! | Indices run out | `after_the_last_index_…` |
//! | The operator invents or skips a request | `no_request_can_be_altered_…` |
//! | The lists lie | `the_blobs_the_list_and_the_fees_…`, `keys_cannot_be_chosen_…`; `real_proofs::after_lies_…` |
//! | A slot mints or steals | all of the circuit's |
//! | A signature is replayed | `a_batch_counts_once_…`; `real_proofs::after_lies_…`; the circuit's `a_signed_operation_needs_…` |
//! | A recipient reverts or re-enters | `a_recipient_that_reverts_…` |
//! | A reorg undoes a deposit | `proofs_in_flight_outlive_a_reorg_…`; `game`; `a_reorg_costs_nothing_before_finality_…`, in `examples/sequencer/tests/rollup/chain.rs` |
//! | A reorg reassigns an index | `only_the_owner_uses_an_index_…`; `game`; "pays only an index that …", in `wallet/tests/guards.test.ts` |
//! | The operator censors or vanishes | `a_request_that_waits_…` |
//! | An escape counts twice | `an_escape_counts_once_…` |
//! | A freeze strands deposits | `a_freeze_refunds_…` |
//! | An upgrade outruns an exit | `an_exit_on_day_22_…`, `a_bar_counts_at_once_…` |
//! | The data cannot rebuild the state | `real_proofs::after_lies_…`; `game` |
//! | Keys can be guessed | "depends on every bit of the signature", in `wallet/tests/library.test.ts` |
//! | The operator's key is stolen | `the_governor_replaces_a_stolen_key_…` |

mod abi;
#[allow(dead_code, reason = "other test programs share this file")]
#[path = "../evm/mod.rs"]
mod evm;
mod game;
mod gas;
mod ideal;
mod mutants;
mod real_proofs;
mod shared_vectors;
mod threats;
mod world;
