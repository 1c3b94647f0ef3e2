//! How long a term waits for a call whose failure would end it.
//!
//! A leader that is cut off should soon know that. But if the members run and only their disks are busy, no standby would do
//! better, and each new term would add to the disks' work. Every such call checks the seat, so waiting risks no write.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use crate::obstacle::PROBE_PERIOD;
use crate::store::StoreError;
use crate::{Ledger, Options};

/// How many of the usual deadlines such a call may take.
const DEADLINES_MAX: u32 = 6;

impl Ledger {
    /// A handle for such calls. Give each call to [`Ledger::unless_cut_off`].
    pub(crate) fn patient(&self) -> Self {
        let deadline = self.options.deadline * if self.has_holders() { DEADLINES_MAX } else { 1 };
        let mut patient = self.clone();
        patient.options = Options { deadline, ..self.options };
        patient
    }

    /// Awaits `call`, but past the usual deadline only while most of the members' guards answer.
    pub(crate) async fn unless_cut_off<T, E: From<StoreError>>(
        &self,
        call: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let cut_off = async {
            sleep(self.options.deadline).await;
            while self.do_most_guards_answer().await {
                sleep(PROBE_PERIOD).await;
            }
        };
        tokio::select! {
            biased;
            answer = call => answer,
            () = cut_off, if self.has_holders() => Err(StoreError::Unavailable("most members are out of reach".into()).into()),
        }
    }

    async fn do_most_guards_answer(&self) -> bool {
        let mut answers = FuturesUnordered::new();
        for holder in self.holders() {
            answers.push(timeout(2 * PROBE_PERIOD, holder.holds(Vec::new())));
        }
        let mut wanted = answers.len() / 2 + 1;
        while wanted > 0
            && let Some(answer) = answers.next().await
        {
            wanted -= usize::from(matches!(answer, Ok(Ok(_))));
        }
        wanted == 0
    }
}
