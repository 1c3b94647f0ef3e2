//! A settlement's gas limit. The tests of contracts/Rollup.sol hold the worst batches to it, at each fork's prices.

/// For all but the bridge list: the proof, six blobs, and the first settlement's new storage.
pub const BASE_DEFAULT: u64 = 1_500_000;
/// No transaction may ask for more (EIP-7825).
pub const LIMIT_MAX: u64 = 1 << 24;

/// For a sign-up or a deposit, which only reads storage.
const ENTRY: u64 = 10_000;
/// For a withdrawal or an exit, which also changes what its account is owed. From Glamsterdam on, that alone takes 10,000.
const PAYOUT: u64 = 18_000;

/// The limit for a bridge list with so many pairs, of which `payouts` are withdrawals or exits.
pub fn limit(base: u64, pairs: usize, payouts: usize) -> u64 {
    base.saturating_add((pairs - payouts) as u64 * ENTRY + payouts as u64 * PAYOUT).min(LIMIT_MAX)
}
