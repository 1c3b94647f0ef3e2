//! Operations as wallets and sequencers write them: docs/building/rollup-operations.md.

use ark_bls12_381::Fr;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

use super::WHOLE_BALANCE;
use crate::json::{self, Element, Fields, Number, SignatureJson};
use crate::{Kind, Operation};

/// Each kind's name, and the fields that it must have. It may have no other but `to`: nothing would act on that.
const KINDS: [(Kind, &str, &[&str]); 5] = [
    (Kind::Payment, "payment", &["to", "amount", "fee", "nonce", "signature"]),
    (Kind::Withdrawal, "withdrawal", &["amount", "fee", "nonce", "signature"]),
    (Kind::Exit, "exit", &["number"]),
    (Kind::Deposit, "deposit", &["number", "amount"]),
    (Kind::SignUp, "sign-up", &["number", "amount", "key"]),
];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Json {
    kind: String,
    number: Option<Number<u32>>,
    from: Number<u32>,
    to: Option<Number<u32>>,
    amount: Option<Number<u64>>,
    fee: Option<Number<u32>>,
    nonce: Option<Number<u32>>,
    key: Option<Element<Fr>>,
    signature: Option<Fields<SignatureJson<Fr>>>,
}

pub(super) fn read<'de, D: Deserializer<'de>>(json: D) -> Result<Operation, D::Error> {
    let Json { kind, number, from: Number(from), to, amount, fee, nonce, key, signature } = Json::deserialize(json)?;
    let unknown =
        || Error::custom(format_args!("the kind {kind:.40?} is not payment, withdrawal, exit, deposit or sign-up"));
    let (kind, name, fields) = KINDS.into_iter().find(|&(_, name, _)| name == kind).ok_or_else(unknown)?;
    for (field, is_given) in [
        ("to", to.is_some()),
        ("amount", amount.is_some()),
        ("fee", fee.is_some()),
        ("nonce", nonce.is_some()),
        ("key", key.is_some()),
        ("signature", signature.is_some()),
        ("number", number.is_some()),
    ] {
        match (fields.contains(&field), is_given) {
            (true, false) => return Err(Error::missing_field(field)),
            (false, true) if field != "to" => {
                return Err(Error::custom(format_args!("the kind `{name}` has no field `{field}`")));
            }
            _ => {}
        }
    }
    let to = to.map_or(from, |to| to.0);
    if kind != Kind::Payment && to != from {
        return Err(Error::custom(format_args!("in the kind `{name}`, `to` must be left out, or equal `from`")));
    }
    Ok(Operation {
        kind,
        from,
        to,
        amount: amount.map_or(WHOLE_BALANCE, |amount| amount.0),
        fee: fee.unwrap_or_default().0,
        nonce: number.or(nonce).unwrap_or_default().0,
        key: key.map(|key| key.0).unwrap_or_default(),
        signature: signature.map(Into::into).unwrap_or_default(),
    })
}

pub(super) fn line(&Operation { kind, from, to, amount, fee, nonce, key, signature }: &Operation) -> String {
    let (_, name, fields) = KINDS.into_iter().find(|&(other, ..)| other == kind).expect("each kind has a name");
    let field = |&field: &&str| match field {
        "to" => format!(r#","to":{to}"#),
        "amount" => format!(r#","amount":"{amount}""#),
        "fee" => format!(r#","fee":{fee}"#),
        "nonce" | "number" => format!(r#","{field}":{nonce}"#),
        "key" => format!(r#","key":"{key}""#),
        _ => format!(r#","signature":{}"#, json::of_signature(signature)),
    };
    format!(r#"{{"kind":"{name}","from":{from}{}}}"#, String::from_iter(fields.iter().map(field))) + "\n"
}
