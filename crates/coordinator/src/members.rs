//! How the archive's members are doing, if it has any. Nothing else would notice one that is down, since the archive works
//! until too many are.

use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tutti_api::LedgerMember;
use tutti_members::{Client, MemberStatus, Role};
use tutti_store::remote::Tls;

const SURVEY_PERIOD: Duration = Duration::from_secs(1);
/// How long a status waits to learn whether a member still runs.
const ANSWER_WAIT_MAX: Duration = Duration::from_millis(250);

pub(crate) struct MemberWatch {
    addresses: Vec<String>,
    tls: Tls,
    survey: Mutex<Survey>,
}

#[derive(Clone, Default)]
struct Survey {
    /// Each member, and when it last answered.
    members: Vec<(MemberStatus, Option<Instant>)>,
    problems: Vec<String>,
}

impl MemberWatch {
    pub fn new(addresses: Vec<String>, tls: Tls) -> Self {
        MemberWatch { addresses, tls, survey: Mutex::default() }
    }

    pub async fn keep_surveying(&self) {
        let client = Client::new(self.addresses.clone(), self.tls.clone());
        while !self.addresses.is_empty() {
            let asked_at = Instant::now();
            let status = client.status().await;
            let (before, problems) = (self.survey.lock().members.clone(), status.problems());
            let with_time = |(number, member): (usize, MemberStatus)| match member.role {
                Role::Silent => (member, before.get(number).and_then(|it| it.1)),
                _ => (member, Some(asked_at)),
            };
            let members = status.members.into_iter().enumerate().map(with_time).collect();
            *self.survey.lock() = Survey { members, problems };
            sleep(SURVEY_PERIOD).await;
        }
    }

    pub fn count_down(&self) -> usize {
        self.survey.lock().members.iter().filter(|(member, _)| !works(member)).count()
    }

    /// The last survey and its problems, corrected for the members that have stopped since. An operator who has just stopped
    /// one must not be told that all is well. A member that is only slow to answer is no problem yet.
    pub async fn describe(&self) -> (Vec<LedgerMember>, Vec<String>) {
        let Survey { members, mut problems } = self.survey.lock().clone();
        let probe = async |member: &MemberStatus| {
            let probing = tutti_members::probe(member.address.clone(), self.tls.clone());
            if works(member) { Some(timeout(ANSWER_WAIT_MAX, probing).await) } else { None }
        };
        let answers = join_all(members.iter().map(|(member, _)| probe(member))).await;
        let describe = |((member, answered_at), answer): ((MemberStatus, Option<Instant>), _)| {
            let mut shown = LedgerMember {
                works: works(&member),
                detail: member.problem.unwrap_or_else(|| words(member.role).into()),
                address: member.address,
                release: None,
                silent_ms: answered_at.map(|at| at.elapsed().as_millis() as u64),
            };
            match answer {
                None => {}
                Some(Ok(Ok(()))) => shown.silent_ms = Some(0),
                Some(Err(_)) => shown.detail = format!("no answer in {ANSWER_WAIT_MAX:?}"),
                Some(Ok(Err(why))) => {
                    (shown.works, shown.detail) = (false, format!("has just stopped answering ({why})"));
                    problems.push(format!("the member at {} {}; stop no other", shown.address, shown.detail));
                }
            }
            shown
        };
        (members.into_iter().zip(answers).map(describe).collect(), problems)
    }
}

fn works(member: &MemberStatus) -> bool {
    matches!(member.role, Role::Leader | Role::Follower)
}

fn words(role: Role) -> &'static str {
    match role {
        Role::Leader => "leads",
        Role::Follower => "follows",
        Role::Checking => "is in its start check",
        Role::Out => "is out of service",
        Role::Silent => "does not answer",
    }
}
