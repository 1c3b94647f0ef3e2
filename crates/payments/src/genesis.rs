//! A genesis file's accounts, and the mistakes in them that no payment could undo.

use std::path::Path;

use ark_ec::twisted_edwards::Affine;
use rayon::prelude::*;

use crate::json::{self, Settings};
use crate::{Account, DEPTH, FileError, PackError, PaymentField, State};

impl<F: PaymentField> State<F> {
    /// The state before the first payment. An account's index is its place in `accounts`.
    pub fn genesis(accounts: Vec<Account<F>>, chain_id: u64) -> Result<Self, PackError> {
        if accounts.len() > 1 << DEPTH {
            return Err(PackError::TooManyAccounts { count: accounts.len() });
        }
        Ok(Self::of_leaves(accounts.into_par_iter().map(|account| account.leaf()).collect(), chain_id.into()))
    }
}

/// What a genesis is read for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    /// To start a rollup, so each key must be one that can sign.
    Start,
    /// To follow a rollup that has started, or to test a cluster, whatever the keys are.
    Other,
}

/// The first state, from the bytes of the file at `path`.
pub(crate) fn state<F: PaymentField>(
    path: &Path,
    bytes: &[u8],
    settings: &Settings,
    purpose: Purpose,
) -> Result<State<F>, FileError> {
    let other_curve = || {
        let suits = [suits::<ark_bn254::Fr>(bytes), suits::<ark_bls12_381::Fr>(bytes)].into_iter().flatten().next()?;
        Some(FileError::KeysOfAnotherCurve { path: path.into(), curve: F::NAME, suits })
    };
    let accounts = json::accounts(bytes)
        .map_err(|error| other_curve().unwrap_or_else(|| FileError::Json { path: path.into(), error }))?;
    if purpose == Purpose::Start
        && let Some(index) = first_off_the_curve(&accounts)
    {
        return Err(other_curve().unwrap_or_else(|| FileError::KeyOffCurve {
            path: path.into(),
            index,
            curve: F::NAME,
        }));
    }
    Ok(State::genesis(accounts, settings.chain_id())?)
}

/// This field's name, if every key is on its curve.
fn suits<F: PaymentField>(genesis: &[u8]) -> Option<&'static str> {
    first_off_the_curve(&json::accounts::<F>(genesis).ok()?).is_none().then_some(F::NAME)
}

fn first_off_the_curve<F: PaymentField>(accounts: &[Account<F>]) -> Option<usize> {
    accounts.par_iter().position_first(|it| !Affine::<F::Curve>::new_unchecked(it.key[0], it.key[1]).is_on_curve())
}
