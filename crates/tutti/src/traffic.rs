//! The flags that say which batch to make up, and the state that made-up payments follow on from.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use tutti_payments::{self as payments, Blobs, Cut, Design, Filled, Flaw, Payments, Sealed, State, StateFile};

use crate::{Filling, Keep};

/// Made-up traffic has this many accounts for each payment in a batch: a million for 40,000.
const ACCOUNTS_PER_PAYMENT: u32 = 25;
const ACCOUNTS_MIN: u32 = 1000;

/// Which batch to make up. With only a seed, it is full and valid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::Args)]
pub struct Traffic {
    /// The same seed gives the same batch, from the same state
    #[arg(long, value_name = "S")]
    pub seed: u64,
    /// How many accounts the first batch starts from [default: 25 for each payment that fits, and at least 1,000]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1 << tutti_payments::DEPTH))]
    pub accounts: Option<u32>,
    /// How many payments the batch holds; 0 makes an empty one [default: as many as fit]
    #[arg(long, value_name = "N")]
    pub fill: Option<u32>,
    /// Spoil one payment, counting from 0, by its signature, nonce, overdraft or no-account, such as nonce:3. The
    /// batch will fail, so the next one does not follow on from it
    #[arg(long, value_name = "KIND[:INDEX]", value_parser = flaw)]
    pub flaw: Option<(u32, Flaw)>,
}

impl Traffic {
    /// A full, valid batch.
    pub fn full(seed: u64) -> Self {
        Traffic { seed, ..Traffic::default() }
    }

    /// The seed, for a circuit that can honour no other flag.
    pub fn only_seed(self) -> Result<u64> {
        ensure!(
            self == Traffic::full(self.seed),
            "--accounts, --fill and --flaw are only for the circuit `payments` or `rollup`"
        );
        Ok(self.seed)
    }
}

/// Makes up the batches of `payments` or of `rollup`, each of which follows on from the state in a file.
pub(crate) struct Generator<'a, R: Design> {
    pub circuit: &'a Payments<R>,
    pub state: &'a Path,
    pub traffic: Traffic,
}

impl<R: Design> Generator<'_, R> {
    pub fn generate(&self, keep: &mut Keep) -> Result<Bytes> {
        let keep = |sealed: &Sealed<R::Field>| keep(&sealed.bytes, sealed.blobs.as_ref());
        Ok(self.next(payments::generate_sealed, keep)?.bytes)
    }

    pub fn generate_over_time(&self, filling: &Filling) -> Result<Filled> {
        let generate = |state: &mut State<R>, circuit: &Payments<R>, traffic| {
            payments::generate_over_time(state, circuit, traffic, filling.fill_time, |now| filling.share_by(now))
        };
        self.next(generate, |_| Ok(()))
    }

    fn next<T>(
        &self,
        generate: impl FnOnce(&mut State<R>, &Payments<R>, payments::Traffic) -> T,
        keep: impl FnOnce(&T) -> Result<()>,
    ) -> Result<T> {
        let &Generator { circuit, state: path, traffic: Traffic { seed, accounts, fill, flaw } } = self;
        let capacity = circuit.capacity();
        let count = fill.unwrap_or(capacity);
        ensure!(count <= capacity, "a batch holds at most {capacity} payments; lower --fill");
        ensure!(flaw.is_none_or(|(index, _)| index < count), "--flaw must name one of the {count} payments, from 0");
        if circuit.has_blobs() {
            Blobs::prepare();
        }
        let accounts_max = circuit.cut().map_or(1 << payments::DEPTH, Cut::accounts_max);
        let accounts_default = capacity.saturating_mul(ACCOUNTS_PER_PAYMENT).max(ACCOUNTS_MIN).min(accounts_max);
        ensure!(
            accounts.is_none_or(|accounts| accounts <= accounts_max),
            "the keys have room for {accounts_max} accounts; lower --accounts"
        );
        let first = || State::for_tests(accounts.unwrap_or(accounts_default), circuit.chain_id());
        let make = |state: &mut State<R>| {
            let held = state.tally().accounts;
            // Sign-ups add to the accounts.
            ensure!(
                accounts.is_none_or(|accounts| accounts == held || (R::HAS_BRIDGE && accounts < held)),
                "the batches so far have {held} accounts; drop --accounts, or delete {} to start again",
                path.display()
            );
            ensure!(
                held <= accounts_max,
                "the batches so far have {held} accounts, and the keys have room for {accounts_max}; delete {} to start again",
                path.display()
            );
            Ok(generate(state, circuit, payments::Traffic { seed, payments: Some(count), flaw }))
        };
        StateFile::lock(path)?.advance(first, make, keep)
    }
}

fn flaw(text: &str) -> Result<(u32, Flaw)> {
    let (kind, index) = text.split_once(':').unwrap_or((text, "0"));
    let flaw = match kind {
        "signature" => Flaw::Signature,
        "nonce" => Flaw::Nonce,
        "overdraft" => Flaw::Overdraft,
        "no-account" => Flaw::NoAccount,
        _ => bail!("choose signature, nonce, overdraft or no-account"),
    };
    Ok((index.parse()?, flaw))
}
