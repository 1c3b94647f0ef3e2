//! Which entry a takeover or a repair builds on. Both are pure functions of what the copies have shown.

use std::sync::Arc;

use crate::chain::Chain;
use crate::layout::Position;
use crate::quorum::{MirrorSet, Needs};

/// The last entry that is known to be confirmed, or a later one whose chain is whole.
pub struct Seen {
    pub chain: Arc<Chain>,
    pub is_archived: bool,
    pub holders: MirrorSet,
}

/// What one copy shows besides the entries that are [`Seen`].
#[derive(Clone, Copy)]
pub struct Standing {
    /// The highest era that it names.
    pub era: u64,
    /// The last slot that it has filled with anything else: a rival to a confirmed entry, what follows that, or damage.
    pub stray: Option<(Position, Stray)>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Stray {
    Loser,
    Damage,
}

pub struct Findings {
    /// In the order of their positions.
    pub seen: Vec<Seen>,
    pub archive: Standing,
    pub mirrors: Vec<(u8, Standing)>,
    /// The mirrors that answered, and have not only just started.
    pub settled: MirrorSet,
    /// The highest era in any label.
    pub restored: u64,
}

impl Findings {
    pub fn answering(&self) -> MirrorSet {
        self.mirrors.iter().map(|&(number, _)| number).collect()
    }

    /// The mirrors whose answers count for an entry with these needs.
    pub fn counted(&self, needs: Needs) -> MirrorSet {
        needs.counting(self.answering(), self.settled)
    }

    /// The highest era that any copy names.
    pub fn era(&self) -> u64 {
        self.mirrors.iter().map(|(_, standing)| standing.era).fold(self.archive.era, u64::max)
    }

    /// The head on which a bidder builds: that of the archive and of as many mirrors as agree with it, if those are enough.
    pub fn takeover(&self) -> Option<&Arc<Chain>> {
        self.answering().subsets().into_iter().find_map(|mirrors| self.takeover_with(mirrors))
    }

    pub fn takeover_with(&self, mirrors: MirrorSet) -> Option<&Arc<Chain>> {
        let of_mirrors = self.mirrors.iter().filter(|(number, _)| mirrors.has(*number)).map(|&(_, standing)| standing);
        let standings = Vec::from_iter(of_mirrors.chain([self.archive]));
        let era = standings.iter().map(|standing| standing.era).max()?;
        let is_shown = |seen: &&Seen| seen.is_archived || seen.holders.meets(mirrors);
        let head = end_of(self.seen.iter().filter(is_shown).filter(|seen| seen.chain.position().era == era))?;
        let mut strays = standings.iter().filter_map(|standing| standing.stray);
        let is_forked = strays.any(|(at, stray)| at.era == era && (stray == Stray::Loser || at > head.position()));
        let needs = head.tip.needs;
        (!is_forked && needs.is_met_by(mirrors.without(self.counted(needs).others()))).then_some(head)
    }

    /// The head that a repair keeps, unless it must hear from more mirrors.
    pub fn repair(&self) -> Option<&Arc<Chain>> {
        // A silent mirror may hold anything, so a candidate is an entry that may have been confirmed.
        let is_candidate = |seen: &&Seen| {
            let needs = seen.chain.tip.needs;
            needs.is_met_by(seen.holders.with(self.counted(needs).others()))
        };
        let kept = self.seen.iter().filter(|seen| seen.is_archived || is_candidate(seen));
        let era = kept.map(|seen| seen.chain.position().era).max().filter(|&era| era >= self.restored)?;
        let in_era = || self.seen.iter().filter(move |seen| seen.chain.position().era == era);
        let mut candidates = in_era().filter(is_candidate).peekable();
        let mirrors_end = if candidates.peek().is_some() { Some(end_of(candidates)?) } else { None };
        // A paused write may have reached a minority of the mirrors, which have since forgotten its rival. So the archive is
        // overruled only by an entry that most mirrors have shown.
        let shown = in_era().rfind(|seen| seen.chain.tip.needs.is_met_by(seen.holders)).map(|seen| &seen.chain);
        let archived = || in_era().filter(|seen| seen.is_archived).map(|seen| &seen.chain);
        let is_disputed = |end: &Arc<Chain>| {
            archived().any(|it| shown.is_none_or(|shown| is_on(it, shown)) && !is_on(it, end) && !is_on(end, it))
        };
        if mirrors_end.is_some_and(is_disputed) {
            return None;
        }
        // A longer branch stands on a slot that the archive has filled otherwise.
        let following = || archived().filter(|it| mirrors_end.is_none_or(|end| is_on(it, end)));
        let is_end = |chain: &&Arc<Chain>| following().all(|it| it.head() == chain.head() || !is_on(it, chain));
        let head = following().find(is_end).or(mirrors_end)?;
        let is_unpassed = |chain: &&Arc<Chain>| mirrors_end.is_none_or(|end| chain.position() >= end.position());
        let mut unpassed = in_era().map(|seen| &seen.chain).filter(|chain| is_on(head, chain)).filter(is_unpassed);
        unpassed.all(|chain| chain.tip.needs.is_met_by(self.counted(chain.tip.needs))).then_some(head)
    }
}

fn is_on(chain: &Chain, earlier: &Chain) -> bool {
    chain.has(earlier.head()) == Some(true)
}

/// The last of these entries, if all are on one chain.
fn end_of<'a>(seen: impl Iterator<Item = &'a Seen>) -> Option<&'a Arc<Chain>> {
    let chains = Vec::from_iter(seen.map(|seen| &seen.chain));
    chains.last().copied().filter(|last| chains.iter().all(|chain| is_on(last, chain)))
}
