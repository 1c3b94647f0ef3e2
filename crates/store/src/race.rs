//! A test of the one thing that orders the log: of several creates of one name, only one may win.

use bytes::Bytes;
use futures::future::join_all;

use crate::{Fault, Store};

const RIVALS: u8 = 4;

/// Why a store did not pass [`race`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RaceError {
    /// The race was not finished, and says nothing of the store.
    #[error(transparent)]
    Fault(#[from] Fault),
    /// The store cannot be an archive.
    #[error(
        "it lets a write replace an object that exists, so two leaders could give out one id; use a folder with hard \
         links, or a server that honours `If-None-Match: *`"
    )]
    Unsafe,
}

/// Creates one fresh name several times at once, and fails unless exactly one write holds it. It then deletes the name.
pub async fn race(store: &dyn Store) -> Result<(), RaceError> {
    race_as(store, rand::random()).await
}

/// The same, for a caller that draws its own numbers, as a simulator does. No other race may have had this one.
pub async fn race_as(store: &dyn Store, number: u128) -> Result<(), RaceError> {
    let name = format!("chain/race/{number:032x}");
    let verdict = judge(store, &name).await;
    let deleted = store.delete(&name).await;
    verdict.and(deleted.map_err(Into::into))
}

async fn judge(store: &dyn Store, name: &str) -> Result<(), RaceError> {
    let answers = join_all((0..RIVALS).map(|rival| store.create(name, Bytes::from(vec![rival])))).await;
    let winners = Vec::from_iter((0..RIVALS).filter(|&rival| answers[usize::from(rival)] == Ok(true)));
    if winners.len() > 1 {
        return Err(RaceError::Unsafe);
    }
    answers.into_iter().try_for_each(|answer| answer.map(drop))?;
    // A winner whose first answer was lost hears that the name is taken, so there may be none.
    match store.get(name).await? {
        Some(held) if winners.is_empty() || held == winners => Ok(()),
        Some(_) => Err(RaceError::Unsafe),
        None => Err(Fault::Down("it does not show an object that it has just taken".into()).into()),
    }
}
