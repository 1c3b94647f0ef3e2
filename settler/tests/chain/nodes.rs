//! When each kind of node lets a transaction replace one with the same nonce, with its default settings. Anvil is laxer.

#[derive(Clone, Copy, Debug)]
pub struct Fees {
    pub tip: u128,
    pub gas: u128,
    pub blob: u128,
    pub blobs: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Node {
    /// core/txpool/legacypool/list.go and core/txpool/blobpool/blobpool.go.
    Geth,
    /// TransactionReplacementByFeeMarketRule.java.
    Besu,
    /// CompareReplacedBlobTx.cs and CompareReplacedTxByFee.cs. Some versions of the latter compare the fees, and others
    /// the price that would be paid, so this demands both.
    Nethermind,
    /// `is_underpriced` in crates/transaction-pool. Some versions refuse a rise of exactly the percentage.
    Reth,
}

pub const NODES: [Node; 4] = [Node::Geth, Node::Besu, Node::Nethermind, Node::Reth];

impl Node {
    pub fn replaces(self, old: Fees, new: Fees, base_fee: u128) -> bool {
        let has_blobs = old.blobs > 0;
        if has_blobs != (new.blobs > 0) || (has_blobs && new.blob < 2 * old.blob) {
            return false;
        }
        let percent = if has_blobs { 200 } else { 110 };
        let fees_rise = 100 * new.tip >= percent * old.tip && 100 * new.gas >= percent * old.gas;
        let price = |fees: Fees| fees.gas.min(base_fee + fees.tip);
        let price_rises = 100 * price(new) >= 110 * price(old);
        match self {
            Node::Geth => fees_rise && new.tip > old.tip,
            Node::Besu => price_rises,
            Node::Nethermind => fees_rise && new.blobs >= old.blobs && (has_blobs || price_rises),
            Node::Reth => {
                let exceeds = |new, old| old == 0 || 100 * new > percent * old;
                exceeds(new.tip, old.tip) && exceeds(new.gas, old.gas) && (!has_blobs || exceeds(new.blob, old.blob))
            }
        }
    }
}
