//! `tutti ledger probe` and `await-others`, for whatever starts and stops the nodes.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use tutti_ledger::admin;
use tutti_store::remote::Tls;

use crate::ledger::{Site, parse_address};

const POLL_PERIOD: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[group(skip)]
pub struct Probe {
    /// The member
    #[arg(value_name = "HOST:PORT", value_parser = parse_address)]
    address: String,
    /// The folder of credentials that `tutti setup` made
    #[arg(long, value_name = "DIR")]
    credentials: PathBuf,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct AwaitOthers {
    /// The node that is to stop, as --members or --coordinators has it
    #[arg(value_name = "HOST:PORT", value_parser = parse_address)]
    address: String,
    /// Fail after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout: u64,
    #[command(flatten)]
    site: Site,
}

impl Probe {
    pub async fn run(self) -> Result<()> {
        tutti_members::probe(self.address, Tls::load(&self.credentials)?).await.map_err(|why| anyhow!(why))
    }
}

impl AwaitOthers {
    pub async fn run(self) -> Result<()> {
        let mut last = "no other node has answered".to_owned();
        let wait = async {
            while let Some(hindrance) = self.hindrance().await? {
                last = hindrance;
                tokio::time::sleep(POLL_PERIOD).await;
            }
            anyhow::Ok(())
        };
        match tokio::time::timeout(Duration::from_secs(self.timeout), wait).await {
            Ok(result) => result.inspect(|()| println!("{} may be stopped.", self.address)),
            Err(_) => bail!("{} cannot be spared yet: {last}", self.address),
        }
    }

    /// What is wrong with another node of the same kind.
    async fn hindrance(&self) -> Result<Option<String>> {
        let number_in = |list: &[String]| list.iter().position(|it| *it == self.address).map(|place| place as u8);
        if let (Some(own), Some(members)) = (number_in(&self.site.members), self.site.member_client()?) {
            let status = members.status().await;
            let mut others = status.members.iter().filter(|member| member.number != own);
            let problem = others.find_map(|it| Some(format!("member {}: {}", it.number, it.problem.as_ref()?)));
            return Ok(problem.or_else(|| (!status.can_spare(own)).then(|| status.problems().join("; "))));
        }
        let Some(own) = number_in(&self.site.coordinators) else {
            bail!("{} is in neither --members nor --coordinators", self.address)
        };
        if self.site.coordinators.len() == 1 {
            return Ok(None);
        }
        Ok(match admin::status(&self.site.copies().await?).await {
            Ok(status) => {
                let mut others = status.copies.iter().filter(|copy| copy.mirror.is_some_and(|number| number != own));
                others.find_map(|copy| Some(format!("{}: {}", copy.name, copy.problem.as_ref()?)))
            }
            Err(error) => Some(error.to_string()),
        })
    }
}
