//! Delta encoding of long replies, to keep a worker with many slices within its byte budget.
//!
//! A slice's values in round 4 include its selectors, which are the same for all slices that have the same gates. So each
//! end of a link remembers the last few long replies, and a worker sends only the words that differ from one of them.
//! They remember the last tags too, since most of a slice's tasks share theirs with an earlier one.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Done, Report, Tag, TaskId, Up};

/// Replies are compared in words of this size, which is a scalar's.
const WORD_BYTES: usize = 32;
/// A reply is long if it has a whole number of words in this range. [`Delta::kept_words`] has a bit for each.
const LONG_REPLY_WORDS: std::ops::RangeInclusive<usize> = 2..=32;
/// How many long replies each end remembers.
const REMEMBERED_MAX: usize = 16;
/// How many tags each end remembers: all that [`KnownTag::tag`] can name.
const TAGS_MAX: usize = 256;

/// A finished task, whose reply is given as its difference from an earlier reply on the same link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delta {
    /// The report, with only the words that differ in its reply.
    pub done: Done,
    /// The earlier reply: 0 for the last long one, 1 for the one before, and so on.
    pub base: u8,
    /// Bit `i` is set if word `i` is as in that reply.
    pub kept_words: u32,
    /// A digest of the whole reply. Without it, one bad bit in the receiver's memory would spoil reply after reply.
    pub check: [u8; 4],
}

/// A [`Done`], whose tag is given by its place among the last ones on the same link. It has no usage, which
/// comes only with a slice's last reply, whose tag is new.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the other fields are those of `Done`")]
pub struct KnownTag {
    /// 0 for the last tag that was new, 1 for the one before, and so on.
    pub tag: u8,
    pub task: TaskId,
    pub busy_us: u32,
    pub reply: Bytes,
}

/// The last long replies and tags on one link. Each end has its own, and must show it every report, in order.
#[derive(Debug, Default)]
pub struct RecentReplies {
    /// The latest first.
    replies: VecDeque<Bytes>,
    tags: VecDeque<Tag>,
}

impl RecentReplies {
    /// For the sender: the shortest message that carries a report.
    pub fn encode(&mut self, report: Report) -> Up {
        let Report::Done(done) = &report else { return Up::Report(report) };
        let shorter = self.delta(done).map(Up::Delta).or_else(|| self.known_tag(done).map(Up::KnownTag));
        self.remember(&report);
        shorter.unwrap_or(Up::Report(report))
    }

    /// For the receiver: as [`RecentReplies::decode`], for a report that leaves its tag out.
    pub fn decode_tag(&mut self, KnownTag { tag, task, busy_us, reply }: KnownTag) -> Option<Report> {
        let tag = *self.tags.get(usize::from(tag))?;
        let report = Report::Done(Done { tag, task, busy_us, reply, usage: None });
        self.remember(&report);
        Some(report)
    }

    /// For the receiver: the report that a delta stands for. `None` means that the two ends disagree, and that the link
    /// must be closed.
    pub fn decode(&mut self, Delta { done, base, kept_words, check }: Delta) -> Option<Report> {
        let base = self.replies.get(usize::from(base))?;
        let mut new_words = done.reply.chunks(WORD_BYTES);
        let mut reply = Vec::new();
        for (index, old_word) in base.chunks(WORD_BYTES).enumerate() {
            reply.extend_from_slice(if kept_words >> index & 1 == 1 { old_word } else { new_words.next()? });
        }
        if digest(&reply) != check {
            return None;
        }
        let report = Report::Done(Done { reply: reply.into(), ..done });
        self.remember(&report);
        Some(report)
    }

    /// For the receiver: takes note of a report that came whole.
    pub fn remember(&mut self, report: &Report) {
        let Report::Done(Done { tag, reply, .. }) = report else { return };
        if !self.tags.contains(tag) {
            self.tags.push_front(*tag);
            self.tags.truncate(TAGS_MAX);
        }
        if reply.len().is_multiple_of(WORD_BYTES) && LONG_REPLY_WORDS.contains(&(reply.len() / WORD_BYTES)) {
            self.replies.push_front(reply.clone());
            self.replies.truncate(REMEMBERED_MAX);
        }
    }

    fn known_tag(&self, done: &Done) -> Option<KnownTag> {
        let tag = u8::try_from(self.tags.iter().position(|&tag| tag == done.tag)?).ok()?;
        let Done { task, busy_us, reply, usage, .. } = done.clone();
        usage.is_none().then_some(KnownTag { tag, task, busy_us, reply })
    }

    /// The delta from the remembered reply that is most like this one, if any has a word in common with it.
    fn delta(&self, done: &Done) -> Option<Delta> {
        let comparable = (0..).zip(&self.replies).filter(|(_, old)| old.len() == done.reply.len());
        let candidates = comparable.map(|(base, old)| (base, equal_words(old, &done.reply)));
        let (base, kept_words) = candidates.max_by_key(|(_, words)| words.count_ones())?;
        if kept_words == 0 {
            return None;
        }
        let new_words = done.reply.chunks(WORD_BYTES).enumerate().filter(|(index, _)| kept_words >> index & 1 == 0);
        let reply = new_words.flat_map(|(_, word)| word).copied().collect();
        Some(Delta { done: Done { reply, ..done.clone() }, base, kept_words, check: digest(&done.reply) })
    }
}

/// A bit for each place at which two long replies have the same word.
fn equal_words(old: &[u8], new: &[u8]) -> u32 {
    let pairs = old.chunks(WORD_BYTES).zip(new.chunks(WORD_BYTES)).enumerate();
    pairs.map(|(index, (old, new))| u32::from(old == new) << index).sum()
}

fn digest(reply: &[u8]) -> [u8; 4] {
    let [a, b, c, d, ..] = *blake3::hash(reply).as_bytes();
    [a, b, c, d]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{JobId, RunId};

    /// A report whose reply has a word for each of these bytes.
    fn report(words: &[u8]) -> Report {
        let reply = words.iter().flat_map(|&byte| [byte; WORD_BYTES]).collect();
        Report::Done(Done { tag: Tag::default(), task: TaskId(1), busy_us: 1, reply, usage: None })
    }

    /// Passes replies over a link, checks that each arrives, and returns how many words were sent for each.
    fn words_sent(replies: &[&[u8]]) -> Vec<usize> {
        let (mut sender, mut receiver) = (RecentReplies::default(), RecentReplies::default());
        let mut counts = Vec::new();
        for words in replies {
            match sender.encode(report(words)) {
                Up::Delta(delta) => {
                    counts.push(delta.done.reply.len() / WORD_BYTES);
                    assert_eq!(receiver.decode(delta), Some(report(words)));
                }
                Up::KnownTag(known) => {
                    counts.push(words.len());
                    assert_eq!(receiver.decode_tag(known), Some(report(words)));
                }
                whole => {
                    assert_eq!(whole, Up::Report(report(words)));
                    counts.push(words.len());
                    receiver.remember(&report(words));
                }
            }
        }
        counts
    }

    #[test]
    fn only_the_words_that_differ_from_the_nearest_reply_are_sent() {
        assert_eq!(words_sent(&[&[1, 2, 3], &[4, 5, 6], &[7], &[1, 2, 6], &[4, 5, 6], &[7]]), [3, 3, 1, 1, 0, 1]);
        assert_eq!(words_sent(&[&[1; 32], &[1; 32], &[1; 33], &[1; 33]]), [32, 0, 33, 33]);
    }

    #[test]
    fn a_tag_is_sent_whole_only_if_it_is_new_or_long_forgotten() {
        let (mut sender, mut receiver) = (RecentReplies::default(), RecentReplies::default());
        let mut is_sent_whole = |slice| {
            let tag = Tag::first(RunId { job: JobId(1), slice });
            let report = Report::Done(Done { tag, task: TaskId(1), busy_us: 1, reply: Bytes::new(), usage: None });
            let Up::KnownTag(known) = sender.encode(report.clone()) else {
                receiver.remember(&report);
                return true;
            };
            assert_eq!(receiver.decode_tag(known), Some(report));
            false
        };
        assert!((0..=256).all(&mut is_sent_whole));
        assert_eq!([256, 1, 0].map(is_sent_whole), [false, false, true]);
    }

    #[test]
    fn a_delta_that_does_not_fit_is_refused() {
        let mut sender = RecentReplies::default();
        sender.encode(report(&[1, 2]));
        let Up::Delta(delta) = sender.encode(report(&[1, 3])) else { panic!("they have a word in common") };
        let decode = |remembered: &[u8], delta| {
            let mut receiver = RecentReplies::default();
            receiver.remember(&report(remembered));
            receiver.decode(delta)
        };
        assert!(decode(&[1, 2], delta.clone()).is_some());
        assert_eq!(decode(&[9, 2], delta.clone()), None);
        assert_eq!(decode(&[1, 2], Delta { base: 1, ..delta.clone() }), None);
        assert_eq!(decode(&[1, 2], Delta { kept_words: 0, ..delta }), None);
    }
}
