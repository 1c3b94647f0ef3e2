//! Begins a term on whatever the copies hold, and repairs a fork.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use tutti_records::{Edit, LeaderRecord, UploadId};

use crate::append::{Appender, unattested};
use crate::chain::Chain;
use crate::choice::Findings;
use crate::copies::{ARCHIVE, Copies, mirror_name};
use crate::copying::{Check, Copying, Filled};
use crate::entry::{Entry, Mark};
use crate::error::{Error, Result};
use crate::label::{self, Label};
use crate::layout::Position;
use crate::log::Log;
use crate::quorum::MirrorSet;
use crate::survey::{Grace, Survey};
use crate::waiting::{PATIENCE, within};

/// How a bid ended, if no copy failed it.
pub enum Bid {
    /// This chain ends in the new `Term`, which is confirmed.
    Won(Arc<Chain>, Appender),
    /// Another coordinator was quicker.
    Yielded,
    /// The copies disagree, and only a repair can go on.
    Forked,
    /// This era is open and has no entry, so a repair is under way or was interrupted.
    EmptyEra(u64),
}

/// What a bid or a repair works with.
pub struct Takeover<'a> {
    pub copies: &'a Copies,
    pub log: &'a Log,
    /// Entries that others have said to be confirmed.
    pub heard: &'a [Mark],
}

impl Takeover<'_> {
    pub async fn survey(&self, grace: Grace) -> Result<(Survey, Findings)> {
        let survey = Survey::read(self.copies, self.log, grace).await;
        let findings = survey.findings(self.log, self.heard).await?;
        Ok((survey, findings))
    }

    /// Reads the archive and most mirrors, fills the archive, and appends a `Term`, unless it `yields` to the last leader there.
    pub async fn bid(
        &self,
        name: &str,
        address: &str,
        uploads: &[UploadId],
        grace: Grace,
        yields: impl Fn(&LeaderRecord) -> bool,
    ) -> Result<Bid> {
        let appender = Appender::new(self.copies);
        let (survey, findings) = match self.survey(grace).await {
            Ok((survey, findings)) if findings.takeover().is_some() => (survey, findings),
            Err(error @ Error::Unavailable(_)) => return Err(error),
            _ => self.survey(Grace::AMPLE).await?,
        };
        let Some(head) = findings.takeover() else {
            let last = &findings.seen.last().expect("a survey finds an entry, or halts").chain;
            return match findings.repair() {
                Some(_) if findings.era() > last.position().era => Ok(Bid::EmptyEra(findings.era())),
                Some(_) => Ok(Bid::Forked),
                None => Err(must_hear_more(&survey, &findings)),
            };
        };
        if head.state().epoch() == 0 && !survey.silent.is_empty() {
            self.refuse_second_ledger().await?;
        }
        if head.state().leader().is_some_and(yields) {
            return Ok(Bid::Yielded);
        }
        let leader = LeaderRecord { name: name.into(), address: address.into(), epoch: head.state().epoch() + 1 };
        let chain = head.followed_by(vec![Edit::Term { leader, carried: uploads.to_vec() }]).0;
        if self.fill_archive(&survey, head, head.position().era).await? == Filled::Forked {
            return Ok(Bid::Forked);
        }
        // Mirrors that answer but take nothing would let each bid add a `Term`, and every survey would read them all. And if
        // the archive lost two entries that no mirror has, a third would stand on a hole. So a bidder first finishes any `Term` that
        // it finds unconfirmed, just as its writer would.
        let confirmed = self.log.chain().map(|chain| chain.position());
        if !head.tip.last.attests && Some(head.position()) > confirmed {
            self.append(&appender, &survey, head).await?;
        }
        self.append(&appender, &survey, &chain).await?;
        Ok(Bid::Won(chain, appender))
    }

    /// A plain `init` cannot see the mirrors of stopped coordinators, so a new ledger's first bid looks for them. One that it has
    /// found counts until it answers otherwise, since silence does not show that its ledger is gone.
    async fn refuse_second_ledger(&self) -> Result<()> {
        let (ledger, mut anyones) = (self.copies.ledger()?, self.copies.clone());
        anyones.mirrors.iter_mut().for_each(|link| link.ledger = Arc::default());
        let heads = anyones.roll_call().await;
        let mut strangers = self.copies.strangers.lock();
        for (number, head) in heads {
            match head {
                Ok(head) if head.label.is_some_and(|label| label.ledger != ledger) => strangers.insert(number),
                Ok(_) => strangers.remove(&number),
                Err(_) => continue,
            };
        }
        match strangers.first() {
            Some(&number) => Err(Error::Unavailable(format!(
                "this ledger is new, and {} holds another, whose ids it would give out again. To give that one up, move that \
                 --data-dir aside, and start its coordinator or restart the others. To keep it, stop the coordinators, delete \
                 `chain` in the archive and in each --data-dir of the new ledger, and run `tutti ledger restore`",
                mirror_name(number)
            ))),
            None => Ok(()),
        }
    }

    /// Closes every era, keeps each entry that may have been confirmed, and begins a new era with a `Gap`.
    pub async fn repair(&self) -> Result<(Arc<Chain>, Appender)> {
        let (survey, findings) = self.survey(Grace::AMPLE).await?;
        findings.repair().ok_or_else(|| must_hear_more(&survey, &findings))?;
        let era = findings.era() + 1;
        // A writer reads only the marker of the era after its own, so each era that is in use gets one.
        let in_use = findings.seen.iter().map(|seen| seen.chain.position().era);
        let in_use =
            in_use.chain(findings.mirrors.iter().map(|(_, standing)| standing.era)).chain([findings.archive.era]);
        let markers = Vec::from_iter(BTreeSet::from_iter(in_use.map(|era| era + 1)));
        let label = Label { ledger: self.copies.ledger()?, era: findings.restored };
        let close_archive = async {
            label::raise(&*self.copies.archive, label).await?;
            Ok(label::mark_eras(&*self.copies.archive, &markers).await?)
        };
        within(PATIENCE, close_archive).await.map_err(|error: Error| error.of(ARCHIVE))?;
        let answering = self.copies.only(findings.answering());
        let closing = answering
            .mirrors
            .iter()
            .map(|link| async { within(PATIENCE, label::close_mirror(link, era)).await.ok().map(|()| link.number) });
        let closed = self.copies.only(MirrorSet::from_iter(join_all(closing).await.into_iter().flatten()));
        let appender = Appender::new(self.copies);

        // Only what is read after the markers counts: a closed mirror takes no more entries of the earlier eras.
        let (survey, findings) = Takeover { copies: &closed, ..*self }.survey(Grace::AMPLE).await?;
        let head = findings.repair().ok_or_else(|| must_hear_more(&survey, &findings))?;
        if findings.archive.era < era {
            return Err(Error::Unavailable("it has lost the marker of the repair".into()).of(ARCHIVE));
        }
        if head.position().era >= era {
            return Err(Error::Unavailable("another repair has got further".into()));
        }
        let gap = Entry::new(label.ledger, Position::start_of(era), Some(head.head()), vec![Edit::Gap(None)]);
        let chain = head.extended(&[gap]).0;
        let _always_closed = self.fill_archive(&survey, head, era).await?;
        self.append(&appender, &survey, &chain).await?;
        tracing::warn!("the ledger's copies disagreed, and have been repaired: era {era} follows {}", head.position());
        Ok((chain, appender))
    }

    async fn fill_archive(&self, survey: &Survey, head: &Chain, open_era: u64) -> Result<Filled> {
        let shown = survey.archive.as_ref().map_err(Error::clone)?;
        let copying = Copying { open_era, ..Copying::new(head, &survey.sources, self.copies.archive.clone()) };
        let fill = async {
            if shown.label.era < copying.label.era || !head.tip.closed.is_empty() {
                copying.heading().await?;
            }
            // An append reads these again, so none is taken on trust.
            let unseen = unattested(head).filter(|slot| !shown.has(slot.entry.mark));
            for slot in Vec::from_iter(unseen.filter(|slot| shown.loose.contains(&slot.entry.position()))) {
                if copying.place(&slot, true).await? == Filled::Forked {
                    return Ok(Filled::Forked);
                }
            }
            copying.entries(&shown.loose, Check::Names, |mark| shown.has(mark)).await
        };
        fill.await.map_err(|error| error.of(ARCHIVE))
    }

    async fn append(&self, appender: &Appender, survey: &Survey, chain: &Arc<Chain>) -> Result<()> {
        appender.try_append(chain).await?;
        self.log.take(chain.clone(), &survey.sources).await
    }
}

fn must_hear_more(survey: &Survey, findings: &Findings) -> Error {
    let mut needs = findings.seen.iter().map(|seen| seen.chain.tip.needs);
    match needs.rfind(|&needs| !needs.is_met_by(findings.counted(needs))) {
        Some(needs) => survey.too_few(needs),
        None => Error::Unavailable("the ledger's copies disagree, and the repair must hear from every mirror".into()),
    }
}
