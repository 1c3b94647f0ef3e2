//! Writes payments out as sections, and advances the state past them.

use std::collections::BTreeMap;
use std::sync::mpsc::Sender;

use rayon::prelude::*;

use super::Packer;
use crate::batch::{Notes, Section, Writer, play};
use crate::cut::memory;
use crate::tree::{self, Entry, History, Owner, ROOT, Write};
use crate::{Checkpoint, Cut, DEPTH, Leaf, Overlay, Packable, State};

/// The notes of so many sections are made while the last so many are written out.
const SECTIONS_AT_ONCE: usize = 16;

/// The leaves that one section names, by index: each as it is before that section, and after.
type Touched<F> = BTreeMap<u32, [Leaf<F>; 2]>;

impl<R: Packable> Packer<'_, R> {
    /// Writes the first `count` pending payments, and advances the state past them. Sections end where slices do.
    ///
    /// In the tree's history, each payment takes two ticks. All of a section happens at its last, so a node is hashed once
    /// for each section that changes it, not once for each payment. Only below a cut does each tick count.
    pub(super) fn write(&mut self, count: usize, early: Option<Sender<State<R>>>) {
        if count == 0 {
            return;
        }
        let payments: Vec<_> = self.pending.drain(..count).collect();
        let per_section = self.per_section() as usize;
        let (first, others) = payments.split_at(count.min(per_section - self.written as usize % per_section));
        let runs: Vec<_> = [first].into_iter().chain(others.chunks(per_section)).collect();

        let state = &*self.state;
        let mut overlay = Overlay::new(state);
        let touched: Vec<_> = runs.iter().map(|payments| apply_all(&mut overlay, payments)).collect();
        let (tally, leaves) = overlay.into_changes();

        let cut = self.notes.as_ref().map(Notes::cut);
        let mut times = vec![0];
        runs.iter().enumerate().for_each(|(k, payments)| times.push(times[k] + 2 * payments.len() as u32));
        let (history, payments_hashes) =
            rayon::join(|| state.history(&payments, &touched, &times, cut), || state.payments_hashes(&runs));
        let advance = |state: &mut State<R>| {
            state.advance(&leaves, &history);
            state.set_end(tally, payments_hashes[runs.len()]);
        };
        // The sections still need the tree as it was.
        let end = early.filter(|_| state.check().is_ok()).map(|early| {
            let mut end = state.clone();
            advance(&mut end);
            let _ = early.send(end.clone());
            end
        });
        let node = |place, time| history.node(place, time).unwrap_or_else(|| state.tree.node(place));
        let sections = runs.par_iter().zip(&touched).enumerate().map(|(k, (payments, touched))| {
            let named = Section::<R>::named(payments);
            let entry = |(&index, &[leaf, _]): (&u32, &[Leaf<_>; 2])| {
                let mut entry = Entry::from(leaf);
                if !named[&index] {
                    entry.owner = Owner::KeyHash(history.key_hash(index, times[k + 1]).expect("the leaf is written"));
                }
                (index, entry)
            };
            let multiproof = tree::multiproof::<R>(touched.keys().copied()).into_iter();
            let offset = if k == 0 { 0 } else { first.len() + (k - 1) * per_section };
            Section {
                first: u64::from(self.written) + offset as u64,
                padding_before: self.padding.into(),
                payments: payments.to_vec(),
                leaves: touched.iter().map(entry).collect(),
                multiproof: multiproof.map(|place| (place, node(place, times[k]))).collect(),
            }
        });
        let sections: Vec<_> = sections.collect();
        let values = cut.map_or(Vec::new(), |cut| {
            let of_section = |(k, payments): (usize, &&[R::Operation])| {
                let start = times[k];
                memory::values::<R>(cut, payments, move |place, time| node(place, start + time)).collect::<Vec<_>>()
            };
            runs.par_iter().enumerate().map(of_section).collect()
        });
        let ends =
            (1..=runs.len()).map(|k| Checkpoint { root: node(ROOT, times[k]), payments_hash: payments_hashes[k] });
        let ends = Vec::from_iter(ends);
        let put = || put_sections(&mut self.writer, self.notes.as_mut(), &sections, &values, &ends);
        rayon::join(put, || match end {
            Some(end) => *self.state = end,
            None => advance(self.state),
        });
        self.written += count as u32;
    }
}

/// Writes each section, with its note and its end. A note's hashes form a chain, and the writer's table of words is
/// one thread's too, so the two work side by side. `values` are each section's [`memory::values`], if there are notes.
fn put_sections<R: Packable>(
    writer: &mut Writer<R>,
    mut notes: Option<&mut Notes<R>>,
    sections: &[Section<R>],
    values: &[Vec<[R::Field; 2]>],
    ends: &[Checkpoint<R::Field>],
) {
    let cut = notes.as_deref().map(Notes::cut);
    let mut notes_from = |first: usize| {
        let some = first..sections.len().min(first + SECTIONS_AT_ONCE);
        let notes = notes.as_mut().filter(|_| !some.is_empty());
        notes.map_or(Vec::new(), |notes| notes.before_sections(&sections[some.clone()], values[some].concat()))
    };
    let mut next = notes_from(0);
    for first in (0..sections.len()).step_by(SECTIONS_AT_ONCE) {
        let mut notes = next.into_iter();
        let put = || {
            for (section, &end) in sections.iter().zip(ends).skip(first).take(SECTIONS_AT_ONCE) {
                if let Some((cut, words)) = cut.zip(notes.next()) {
                    writer.put_note(cut, words);
                }
                writer.put_section(section, end);
            }
        };
        (next, ()) = rayon::join(|| notes_from(first + SECTIONS_AT_ONCE), put);
    }
}

impl<R: Packable> State<R> {
    /// `times` has the time before each section, and after the last.
    fn history(
        &self,
        payments: &[R::Operation],
        touched: &[Touched<R::Field>],
        times: &[u32],
        cut: Option<Cut>,
    ) -> History<R> {
        let before = |place| self.tree.node(place);
        let Some(cut) = cut else {
            let writes = times[1..].iter().zip(touched).flat_map(|(&time, touched)| {
                touched.iter().map(move |(&index, &[_, leaf])| Write { index, time, entry: leaf.into() })
            });
            return History::new(writes.collect(), before);
        };
        let mut leaves =
            touched.iter().flat_map(Touched::keys).map(|&index| (index, self.tree.leaf(index).into())).collect();
        History::of_leaves(play::<R>(payments, 0, &mut leaves).1).up_to(cut.height.into(), before, |time| time).up_to(
            DEPTH,
            before,
            |time| times[times.partition_point(|&end| end < time)],
        )
    }

    /// The payments hash before each section, and after the last.
    fn payments_hashes(&self, runs: &[&[R::Operation]]) -> Vec<R::Field> {
        let mut hashes = vec![self.payments_hash()];
        for (k, payments) in runs.iter().enumerate() {
            hashes.push(payments.iter().fold(hashes[k], |so_far, payment| R::hash(so_far, R::data(payment))));
        }
        hashes
    }
}

fn apply_all<R: Packable>(overlay: &mut Overlay<R>, payments: &[R::Operation]) -> Touched<R::Field> {
    let named = payments.iter().flat_map(R::accounts);
    let before = Vec::from_iter(named.filter_map(|account| Some((account, overlay.leaf(account)?))));
    payments.iter().for_each(|payment| overlay.apply(payment));
    before
        .into_iter()
        .filter_map(|(account, before)| Some((R::leaf_of(account), [before, overlay.leaf(account)?])))
        .collect()
}
