//! The operator's side of `payments`.

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::{Deserialize, Deserializer};

use super::Packable;
use crate::json::{self, Fields, Number, SignatureJson};
use crate::record::{AMOUNT_SHIFT, RECORD_MARK};
use crate::signature::{Statement, sign_all};
use crate::test_accounts::{many_test_keys, pick_account, test_secret};
use crate::{Flaw, Funds, Invalid, Leaf, Overlay, Payment, PaymentField, Tally};

const BALANCE_AT_GENESIS: u64 = 1 << 48;
const AMOUNT_MAX: u64 = 1 << 32;
/// A record's sender, receiver and amount take its lowest bits.
const PAYMENT_BITS: u32 = AMOUNT_SHIFT + u64::BITS;

/// Any other field is refused. Nothing would sign it or act on it, whatever its writer expects of a `fee` or a `token`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, bound = "F: PaymentField")]
struct Json<F> {
    from: Number<u32>,
    to: Number<u32>,
    amount: Number<u64>,
    nonce: Number<u32>,
    signature: Fields<SignatureJson<F>>,
}

impl<F: PaymentField> Payment<F> {
    /// The payment as a line of JSON, with its end.
    pub fn to_json_line(&self) -> String {
        let (Payment { from, to, amount, nonce, .. }, signature) = (self, json::of_signature(self.signature));
        format!(r#"{{"amount":"{amount}","from":{from},"nonce":{nonce},"signature":{signature},"to":{to}}}"#) + "\n"
    }
}

impl<F: PaymentField> Packable for F {
    fn to_json_line(payment: &Payment<F>) -> String {
        payment.to_json_line()
    }

    fn from_json<'de, D: Deserializer<'de>>(json: D) -> Result<Payment<F>, D::Error> {
        let Json { from, to, amount, nonce, signature } = Json::deserialize(json)?;
        Ok(Payment { from: from.0, to: to.0, amount: amount.0, nonce: nonce.0, signature: signature.into() })
    }

    fn nonce(payment: &Payment<F>) -> Option<u32> {
        Some(payment.nonce)
    }

    fn tally(leaves: &[Leaf<F>]) -> Tally {
        Tally { accounts: leaves.len() as u32, ..Tally::default() }
    }

    fn is_record(record: u128) -> bool {
        record >> PAYMENT_BITS == RECORD_MARK >> PAYMENT_BITS
    }

    fn of_record(record: u128, state: &Overlay<F>, _: &mut dyn Iterator<Item = F>) -> Result<Payment<F>, Invalid> {
        let payment = Payment::of_record(record);
        Ok(Payment { nonce: state.funds(payment.from).unwrap_or_default().nonce, ..payment })
    }

    fn test_leaves(accounts: u32) -> Vec<Leaf<F>> {
        let funds = [Funds { nonce: 0, balance: BALANCE_AT_GENESIS }, Funds::default()];
        many_test_keys(accounts).map(|keys| Leaf { keys, funds }).collect()
    }

    fn make_up(
        mut funds: Overlay<F>,
        rng: &mut ChaCha8Rng,
        count: u32,
        _: u32,
        flaw: Option<(u32, Flaw)>,
    ) -> Vec<Payment<F>> {
        let (state, accounts) = (funds.state.clone(), funds.tally.accounts);
        let draft = |index| {
            let [from, to] = [(); 2].map(|()| pick_account(rng, accounts));
            let Funds { nonce, balance } = funds.funds(from).expect("the sender was picked among the accounts");
            let amount = rng.random_range(0..=balance.min(AMOUNT_MAX));
            let mut payment = Payment { from, to, amount, nonce, ..Payment::default() };
            let mut chain_id = state.chain_id();
            match flaw.filter(|&(at, _)| at == index).map(|(_, flaw)| flaw) {
                None => {}
                Some(Flaw::Signature) => chain_id ^= 1,
                Some(Flaw::Nonce) => payment.nonce += 1,
                Some(Flaw::Overdraft) => payment.amount = balance + 1,
                Some(Flaw::NoAccount) => payment.to = accounts,
            }
            funds.apply(&payment);
            (payment, chain_id)
        };
        let drafts: Vec<_> = (0..count).map(draft).collect();
        let statement = |&(draft, chain_id): &(Payment<F>, _)| {
            let key = state.tree.leaf(draft.from).keys;
            (Statement { key, message: draft.message(chain_id) }, test_secret::<F>(draft.from))
        };
        let signatures = sign_all(&drafts.par_iter().map(statement).collect::<Vec<_>>());
        drafts.into_iter().zip(signatures).map(|((draft, _), signature)| Payment { signature, ..draft }).collect()
    }
}
