//! Finds the chain's entry at an old position. Only a walk down the indexes shows which entry that is, and the walk is short if
//! it begins at a landmark.

use crate::chain::Chain;
use crate::entry::Mark;
use crate::indexes::Indexes;
use crate::layout::Position;
use crate::sources::{Hole, Sources};

/// A walk over no more packs than this looks for no landmark.
const SHORT_WALK_PACKS: u64 = 2;

impl Sources {
    /// Whether this entry is on the chain.
    pub async fn is_on(&self, chain: &Chain, mark: Mark) -> Result<bool, Hole> {
        if let Some(is_on) = chain.has(mark) {
            return Ok(is_on);
        }
        Ok(self.mark_at(chain, mark.position, None).await? == Some(mark))
    }

    /// The chain's entry at this position. The search begins at the pack that ends in `above`, if that is nearer.
    pub async fn mark_at(&self, chain: &Chain, position: Position, above: Option<Mark>) -> Result<Option<Mark>, Hole> {
        let Some((end, base)) = end_above(chain, position).zip(chain.base_mark()) else {
            return Ok(chain.slot_at(position).map(|slot| slot.entry.mark));
        };
        let top = above.filter(|above| above.position >= position).map_or(end, |above| above.min(end));
        if top.position.slot - position.slot <= SHORT_WALK_PACKS * self.pack_entries {
            return Ok(self.walk(top, position).await?.0);
        }
        let (found, nearest) = self.walk(self.landmark(chain, base, position, top).await?, position).await?;
        self.landmarks.remember(nearest, base);
        Ok(found)
    }

    /// The chain's entry from which the walk down to this position is shortest. That is `top`, unless a landmark is nearer.
    async fn landmark(&self, chain: &Chain, base: Mark, position: Position, top: Mark) -> Result<Mark, Hole> {
        let near = self.landmarks.near(position.pack(self.pack_entries), base.position.pack(self.pack_entries)).await;
        let slots_to_walk = |&(landmark, descendant): &(Mark, Mark)| {
            let to_descendant =
                end_above(chain, descendant.position).map_or(0, |end| end.position.slot - descendant.position.slot);
            to_descendant + landmark.position.slot - position.slot
        };
        let all = near.into_iter().filter(|(it, _)| (position..top.position).contains(&it.position));
        let best = all.filter(|it| slots_to_walk(it) < top.position.slot - position.slot).min_by_key(slots_to_walk);
        let Some((landmark, descendant)) = best else { return Ok(top) };
        let is_on_chain = match end_above(chain, descendant.position) {
            Some(end) => self.walk(end, descendant.position).await?.0 == Some(descendant),
            None => chain.has(descendant) == Some(true),
        };
        Ok(if is_on_chain { landmark } else { top })
    }

    /// The ancestor of `top` at this position, and the nearest end of a pack from there on.
    async fn walk(&self, top: Mark, position: Position) -> Result<(Option<Mark>, Mark), Hole> {
        if top.position == position {
            return Ok((Some(top), top));
        }
        // A pack's last entry is named by the next pack.
        let mut indexes = Indexes::new(self, Some(top), position.plus(1).pack(self.pack_entries));
        let mut result = (None, top);
        while let Some((index, last)) = indexes.next().await? {
            result = (index.mark_at(position).or(index.parent), last);
        }
        Ok(result)
    }
}

/// If only the packs have the chain's entry at this position, the nearest entry from there on that the chain itself names. That is
/// in the same era.
fn end_above(chain: &Chain, position: Position) -> Option<Mark> {
    let base = chain.base_mark().filter(|base| chain.passes(position) && position <= base.position)?;
    chain.tip.closed.iter().copied().chain([base]).filter(|end| end.position >= position).min()
}
