//! The ration of duplicate work for slices whose workers are there, but slow.
//!
//! On a crowded host everybody looks slow by turns, and a stand-in only adds to the crowd. So help is paid for out of
//! a share of each proof's work, and what it really cost is charged afterwards. Lost and silent workers' slices are
//! not rationed.

use crate::{Config, cost};

/// A worker this much slower than its peers has something wrong with it. While in debt, it takes more to say so.
const CRAWLING: f32 = 3.0;
const CRAWLING_IN_DEBT: f32 = 4.0;

/// Each proof may rescue this many crawling workers' slices on credit, and one more for so many slices.
const RESCUES_MIN: u32 = 2;
const SLICES_PER_RESCUE: u32 = 100;

/// The most proofs' shares that can be owed.
const DEBT_SHARES_MAX: f32 = 3.0;

/// Help costs more than its plan says, since pieces are raced and dropped. Until a first proof has shown how much
/// more, this is assumed.
const FIRST_MARKUP: f32 = 2.5;

/// All in MSMs.
#[derive(Debug, Default)]
pub(crate) struct Allowance {
    share: f32,
    balance: f32,
    /// Paid in advance since a proof last ended.
    spent: f32,
    rescues: u32,
    has_settled: bool,
}

impl Allowance {
    /// Adds one proof's share. A small cluster can save up for one stand-in, and none for much more.
    pub fn earn(&mut self, config: &Config) {
        let slice = cost::from_cold(config.pieces);
        self.share = config.tactics.duplicate_share_max * slice * config.slices as f32;
        self.balance = (self.balance + self.share).min(self.share.max(slice / 2.0));
        self.rescues = RESCUES_MIN + config.slices / SLICES_PER_RESCUE;
    }

    /// Charges what a proof wasted beyond what was paid in advance.
    pub fn settle(&mut self, waste: f32) {
        self.has_settled = true;
        let unpaid = (waste - std::mem::take(&mut self.spent)).max(0.0);
        self.balance = (self.balance - unpaid).max(-DEBT_SHARES_MAX * self.share);
    }

    pub fn covers(&self, msms: f32) -> bool {
        self.price(msms) <= self.balance.max(0.0)
    }

    pub fn spend(&mut self, msms: f32) {
        self.balance -= self.price(msms);
        self.spent += self.price(msms);
    }

    pub fn crawling(&self) -> f32 {
        if self.balance < -self.share / 2.0 { CRAWLING_IN_DEBT } else { CRAWLING }
    }

    pub fn has_rescue(&self) -> bool {
        self.rescues > 0
    }

    pub fn spend_rescue(&mut self) {
        self.rescues -= 1;
    }

    fn price(&self, msms: f32) -> f32 {
        if self.has_settled { msms } else { msms * FIRST_MARKUP }
    }
}
