//! What to bid for a transaction, at first and when it is stuck. Amounts are in wei for a unit of gas.
//!
//! A node replaces a blob transaction only if all three fees double. So a bid with either ceiling above half of its cap
//! is the last, and goes to both caps at once: otherwise it could be stuck below a price that the caps allow. That costs
//! nothing more, since a transaction pays the block's base fees and its tip, whatever its ceilings.

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bid {
    pub tip: u128,
    /// The ceiling for the base fee and the tip together.
    pub gas: u128,
    /// The ceiling for the blobs' base fee. It is 0 in a transaction with no blobs.
    pub blob: u128,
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
    pub fn first(self, prices: Prices) -> Bid {
        // Doubling would never raise a tip of 0.
        let tip = prices.tip.max(1);
        // A base fee takes six full blocks to double.
        self.limit(Bid { tip, gas: double(prices.base).saturating_add(tip), blob: prices.blob.map_or(0, double) })
    }

    /// The bid that replaces `last`, unless the caps allow none.
    pub fn raise(self, last: Bid, prices: Prices) -> Option<Bid> {
        let fresh = self.first(prices);
        let raised = Bid {
            tip: double(last.tip).max(fresh.tip),
            gas: double(last.gas).max(fresh.gas),
            blob: double(last.blob).max(fresh.blob),
        };
        self.can_double(last).then(|| self.limit(raised))
    }

    /// Names a cap that is below its base fee. No block takes a transaction then, and a node may refuse it.
    pub fn shortfall(self, prices: Prices) -> Option<String> {
        let fees = [("--fee-max", self.gas, prices.base), ("--blob-fee-max", self.blob, prices.blob.unwrap_or(0))];
        let (flag, cap, base) = fees.into_iter().find(|(_, cap, base)| cap < base)?;
        let [cap, base] = [cap, base].map(|wei| wei as f64 / 1e9);
        Some(format!("{flag} is {cap} gwei, below the base fee of {base}; raise it, or wait for that fee to fall"))
    }

    fn can_double(self, bid: Bid) -> bool {
        double(bid.gas) <= self.gas && double(bid.blob) <= self.blob
    }

    fn limit(self, bid: Bid) -> Bid {
        if self.can_double(bid) {
            return bid;
        }
        Bid { tip: bid.tip.min(self.gas), gas: self.gas, blob: if bid.blob == 0 { 0 } else { self.blob } }
    }
}

fn double(fee: u128) -> u128 {
    fee.saturating_mul(2)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPS: Caps = Caps { gas: 1000, blob: 300 };

    #[test]
    fn each_raise_doubles_every_fee_and_the_last_is_at_both_caps() {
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
                assert_eq!(bids.last().map(|bid| (bid.gas, bid.blob)), Some((CAPS.gas, CAPS.blob)));
            }
        }
    }

    #[test]
    fn only_a_cap_below_its_base_fee_is_named() {
        let shortfall = |base, blob| CAPS.shortfall(Prices { tip: 1, base, blob });
        assert_eq!([shortfall(1000, None), shortfall(1000, Some(300))], [None, None]);
        assert!(shortfall(1001, None).unwrap().starts_with("--fee-max is 0.000001 gwei"));
        assert!(shortfall(1000, Some(301)).unwrap().starts_with("--blob-fee-max is 0.0000003 gwei"));
    }

    #[test]
    fn a_raise_follows_a_price_that_has_more_than_doubled() {
        let first = CAPS.first(Prices { tip: 1, base: 2, blob: Some(1) });
        assert_eq!(first, Bid { tip: 1, gas: 5, blob: 2 });
        let raised = CAPS.raise(first, Prices { tip: 1, base: 2, blob: Some(50) });
        assert_eq!(raised, Some(Bid { tip: 2, gas: 10, blob: 100 }));
    }
}
