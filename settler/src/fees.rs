//! What to bid for a transaction: at first, when it is stuck, and to withdraw it. Amounts are in wei for a unit of gas.
//!
//! A node replaces a blob transaction only if all three fees double, and some versions of reth want a wei more. So a
//! step has *limits*, just under half of the caps, and can always be withdrawn.
//!
//! A bid with either ceiling above half of its limit is the last, and goes to both
//! limits at once: otherwise it could be stuck below a price that they allow. That costs nothing more, since a transaction
//! pays the block's base fees and its tip, whatever its ceilings.

use alloy_eips::eip4844::DATA_GAS_PER_BLOB;
use alloy_primitives::U256;

/// Besu wants the price that would be paid to rise by a tenth. An eighth still does after a rise of the base fee.
const PRICE_RISE_DIVISOR: u128 = 8;
/// The least tip to try once a lower one has been refused. It is geth's default floor.
const RETRIED_TIP_MIN: u128 = 1_000_000;
/// By default geth, erigon, besu and reth refuse a transaction that could cost more than an ether. Reth counts the blobs.
const NODES_COST_MAX: u128 = 10u128.pow(18);
/// Each bid for a withdrawal is this many times the one before, so that few are needed.
const WITHDRAWAL_FACTOR: u128 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bid {
    pub tip: u128,
    /// The ceiling for the base fee and the tip together.
    pub gas: u128,
    /// The ceiling for the blobs' base fee. It is 0 in a transaction with no blobs.
    pub blob: u128,
}

impl Bid {
    /// What a node wants the account to hold.
    pub fn cost_max(self, gas_limit: u64, blobs: usize) -> U256 {
        let blob_gas = blobs as u64 * DATA_GAS_PER_BLOB;
        U256::from(self.gas) * U256::from(gas_limit) + U256::from(self.blob) * U256::from(blob_gas)
    }
}

/// What the node says that a transaction pays now.
#[derive(Clone, Copy)]
pub struct Prices {
    pub tip: u128,
    pub base: u128,
    /// `None` for a transaction with no blobs.
    pub blob: Option<u128>,
}

#[derive(Clone, Copy)]
pub struct Caps {
    pub gas: u128,
    pub blob: u128,
}

impl Caps {
    /// The caps under which no step of this size could cost more than nodes allow. If no block would take such a step
    /// now, they stay as they are, since the node may have been told to allow more.
    pub fn for_step(self, gas_limit: u64, blobs: usize, prices: Prices) -> Caps {
        let blob_gas = blobs as u128 * u128::from(DATA_GAS_PER_BLOB);
        let blob = self.blob.min(NODES_COST_MAX.checked_div(blob_gas).unwrap_or(u128::MAX));
        let left = NODES_COST_MAX - under_half(blob) * blob_gas;
        let lower = Caps { gas: self.gas.min(2 * left / u128::from(gas_limit.max(1))), blob };
        if lower.shortfall(prices).is_none() { lower } else { self }
    }

    pub fn first(self, prices: Prices) -> Bid {
        // Doubling would never raise a tip of 0.
        let tip = prices.tip.max(1);
        // A base fee takes six full blocks to double.
        self.limit(Bid { tip, gas: double(prices.base).saturating_add(tip), blob: prices.blob.map_or(0, double) })
    }

    /// The bid that replaces `last`, unless the limits allow none.
    pub fn raise(self, last: Bid, prices: Prices) -> Option<Bid> {
        self.can_double(last).then(|| self.raise_as_far_as_allowed(last, prices))
    }

    /// With the ceilings at their limits, this still raises the tip. That may outbid a transaction with lower ceilings.
    pub fn raise_as_far_as_allowed(self, last: Bid, prices: Prices) -> Bid {
        let fresh = self.first(prices);
        let price = prices.base.saturating_add(last.tip).min(last.gas);
        self.limit(Bid {
            tip: over_double(last.tip).max(last.tip + price.div_ceil(PRICE_RISE_DIVISOR)).max(fresh.tip),
            gas: over_double(last.gas).max(fresh.gas),
            blob: over_double(last.blob).max(fresh.blob),
        })
    }

    /// The bid to try after one that a node has refused, unless the limits allow no higher tip.
    pub fn with_higher_tip(self, refused: Bid) -> Option<Bid> {
        let tip = double(refused.tip).max(RETRIED_TIP_MIN);
        let higher = self.limit(Bid { tip, gas: refused.gas.saturating_add(tip - refused.tip), ..refused });
        (higher.tip > refused.tip).then_some(higher)
    }

    /// The bids to try in turn for a withdrawal. The last is at the caps, and so replaces any step. Each tips its whole
    /// ceiling: it uses little gas, and no block should prefer the old transaction. Two settlers choose from the same bids.
    pub fn withdrawals(self, prices: Prices) -> Vec<Bid> {
        let fresh = self.first(prices);
        let lower = |bid: &Bid| {
            let [gas, blob] = [bid.gas, bid.blob].map(|fee| fee / WITHDRAWAL_FACTOR);
            (gas > double(fresh.gas) && blob >= double(fresh.blob)).then_some(Bid { tip: gas, gas, blob })
        };
        let at_caps = Bid { tip: self.gas, gas: self.gas, blob: self.blob };
        let mut bids = Vec::from_iter(std::iter::successors(Some(at_caps), lower));
        bids.reverse();
        bids
    }

    /// Names a cap whose half is below its base fee. No block takes a step then, and a node may refuse it.
    pub fn shortfall(self, prices: Prices) -> Option<String> {
        let fees = [("--fee-max", self.gas, prices.base), ("--blob-fee-max", self.blob, prices.blob.unwrap_or(0))];
        let (flag, cap, base) = fees.into_iter().find(|&(_, cap, base)| under_half(cap) < base)?;
        let [cap, base] = [cap, base].map(|wei| wei as f64 / 1e9);
        Some(format!(
            "{flag} is {cap} gwei, below twice the base fee of {base}; raise it, or wait for that fee to fall"
        ))
    }

    /// Whether a step's ceilings are at their limits.
    pub fn is_last(self, bid: Bid) -> bool {
        !self.can_double(bid)
    }

    fn can_double(self, bid: Bid) -> bool {
        over_double(bid.gas) <= under_half(self.gas) && over_double(bid.blob) <= under_half(self.blob)
    }

    fn limit(self, bid: Bid) -> Bid {
        if self.can_double(bid) {
            return bid;
        }
        let gas = under_half(self.gas);
        Bid { tip: bid.tip.min(gas), gas, blob: if bid.blob == 0 { 0 } else { under_half(self.blob) } }
    }
}

/// The 0 of a transaction with no blobs stays.
fn over_double(fee: u128) -> u128 {
    double(fee).saturating_add(fee.min(1))
}

fn under_half(cap: u128) -> u128 {
    (cap - 1) / 2
}

fn double(fee: u128) -> u128 {
    fee.saturating_mul(2)
}

#[cfg(test)]
#[path = "../tests/chain/nodes.rs"]
mod nodes;

#[cfg(test)]
mod tests {
    use super::nodes::{Fees, NODES};
    use super::*;

    const CAPS: Caps = Caps { gas: 2000, blob: 600 };

    #[test]
    fn each_raise_doubles_every_fee_and_the_last_is_at_half_of_both_caps() {
        let amounts = [0, 1, 7, 74, 76, 249, 251, 999, 5000, u128::MAX];
        for (tip, base) in amounts.into_iter().flat_map(|tip| amounts.map(|base| (tip, base))) {
            for &blob in &amounts[1..] {
                let prices = Prices { tip, base, blob: Some(blob) };
                let bids = std::iter::successors(Some(CAPS.first(prices)), |&last| CAPS.raise(last, prices));
                let bids = Vec::from_iter(bids.take(20));
                for [old, new] in bids.array_windows() {
                    assert!(new.tip >= 2 * old.tip && new.gas >= 2 * old.gas && new.blob >= 2 * old.blob, "{bids:?}");
                }
                assert!(bids.iter().all(|bid| bid.tip <= bid.gas), "{bids:?}");
                assert_eq!(bids.last().map(|bid| (bid.gas, bid.blob)), Some((999, 299)));
            }
        }
    }

    #[test]
    fn every_node_takes_each_raise_and_some_withdrawal_of_each_bid() {
        let caps = Caps { gas: 200_000_000_001, blob: 150_000_000_000 };
        let amounts = [0, 7, 50_000_000, 1_000_000_000, 10_000_000_000, 30_000_000_000, 150_000_000_000];
        let pairs = Vec::from_iter(amounts.into_iter().flat_map(|one| amounts.map(|other| (one, other))));
        for (&(tip, base), &(later_base, blob)) in pairs.iter().flat_map(|one| pairs.iter().map(move |it| (one, it))) {
            let blob = Some(blob).filter(|&fee| fee > 0);
            let fees = |Bid { tip, gas, blob: fee }| Fees { tip, gas, blob: fee, blobs: usize::from(blob.is_some()) };
            let later = Prices { tip, base: later_base, blob };
            let first = caps.first(Prices { tip, base, blob });
            let withdrawals = caps.withdrawals(later);
            assert!(withdrawals.iter().all(|bid| bid.tip <= bid.gas && bid.gas <= caps.gas && bid.blob <= caps.blob));
            for old in std::iter::successors(Some(first), |&last| caps.raise(last, later)) {
                // The node may be a block ahead of the settler.
                for (node, base) in NODES.into_iter().flat_map(|node| [8, 9].map(|it| (node, later_base * it / 8))) {
                    let is_taken = |&new: &Bid| node.replaces(fees(old), fees(new), base);
                    assert!(caps.raise(old, later).iter().all(is_taken), "{node:?} keeps {old:?} at {base}");
                    assert!(withdrawals.iter().any(is_taken), "{node:?} lets nothing withdraw {old:?} at {base}");
                }
            }
        }
    }

    #[test]
    fn no_bid_for_a_step_could_cost_more_than_nodes_allow_while_a_block_could_take_it() {
        const GWEI: u128 = 1_000_000_000;
        let sizes = [(1_500_000, 0), (5_100_000, 1), (crate::gas::limit(1_500_000, 512, 512), 6), (1 << 24, 6)];
        for ((gas_limit, blobs), cap) in sizes.into_iter().flat_map(|size| [200, 400, 5000].map(|cap| (size, cap))) {
            let caps = Caps { gas: cap * GWEI, blob: cap * GWEI };
            let prices = |base| Prices { tip: GWEI, base: base * GWEI, blob: (blobs > 0).then_some(GWEI) };
            for prices in [1, 29].map(prices) {
                let caps = caps.for_step(gas_limit, blobs, prices);
                let raises = std::iter::successors(Some(caps.first(prices)), |&last| caps.raise(last, prices));
                let tips = std::iter::successors(Some(caps.first(prices)), |&last| caps.with_higher_tip(last));
                for bid in raises.chain(tips) {
                    assert!(bid.gas > prices.base && bid.cost_max(gas_limit, blobs) <= NODES_COST_MAX, "{bid:?}");
                }
            }
            assert_eq!(caps.for_step(gas_limit, blobs, prices(700)).gas, caps.gas);
        }
    }

    #[test]
    fn the_tips_after_a_refusal_end_at_half_of_the_cap() {
        let caps = Caps { gas: 200_000_000_001, blob: 150_000_000_000 };
        let first = caps.first(Prices { tip: 0, base: 7, blob: Some(1) });
        let bids = Vec::from_iter(std::iter::successors(Some(first), |&refused| caps.with_higher_tip(refused)));
        assert_eq!((bids.len(), bids[18].tip), (19, 100_000_000_000));
        assert!(bids.iter().all(|bid| bid.tip <= bid.gas && bid.gas <= 100_000_000_000), "{bids:?}");
    }

    #[test]
    fn only_a_cap_below_twice_its_base_fee_is_named() {
        let shortfall = |base, blob| CAPS.shortfall(Prices { tip: 1, base, blob });
        assert_eq!([shortfall(999, None), shortfall(999, Some(299))], [None, None]);
        assert!(shortfall(1000, None).unwrap().starts_with("--fee-max is 0.000002 gwei"));
        assert!(shortfall(999, Some(300)).unwrap().starts_with("--blob-fee-max is 0.0000006 gwei"));
    }

    #[test]
    fn a_raise_follows_a_price_that_has_more_than_doubled() {
        let first = CAPS.first(Prices { tip: 1, base: 2, blob: Some(1) });
        assert_eq!(first, Bid { tip: 1, gas: 5, blob: 2 });
        let raised = CAPS.raise(first, Prices { tip: 1, base: 2, blob: Some(50) });
        assert_eq!(raised, Some(Bid { tip: 3, gas: 11, blob: 100 }));
    }
}
