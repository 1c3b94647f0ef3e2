//! The JSON that wallets and operators write: docs/building/payments.md.

use std::fmt;
use std::marker::PhantomData;

use num_bigint::BigUint;
use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, from_str};
use tutti_files::json::{Exact, integer};
use tutti_files::text;

use crate::{Account, CHAIN_ID_DEFAULT, Funds, PaymentField, Signature};

const NUMBER_CHARS_SHOWN: usize = 100;

/// What a genesis file says beside its accounts. A bare list of accounts says nothing, and gets the defaults.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Settings {
    pub curve: Option<String>,
    chain_id: Option<Number<u64>>,
    #[serde(rename = "accounts")]
    _accounts: de::IgnoredAny,
}

impl Settings {
    pub fn read(genesis: &[u8]) -> serde_json::Result<Self> {
        let genesis = &*text::decode(genesis);
        if is_list(genesis) { Ok(Settings::default()) } else { from_str(genesis) }
    }

    pub fn chain_id(&self) -> u64 {
        self.chain_id.as_ref().map_or(CHAIN_ID_DEFAULT, |number| number.0)
    }
}

pub(crate) fn accounts<F: PaymentField>(genesis: &[u8]) -> serde_json::Result<Vec<Account<F>>> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields, bound = "F: PaymentField")]
    struct Json<F> {
        #[serde(alias = "publicKey")]
        public_key: [Element<F>; 2],
        balance: Number<u64>,
        #[serde(default)]
        nonce: Number<u32>,
    }
    #[derive(Deserialize)]
    struct Genesis<T> {
        accounts: T,
    }
    let genesis = &*text::decode(genesis);
    let accounts: Vec<Json<F>> =
        if is_list(genesis) { from_str(genesis)? } else { from_str::<Genesis<_>>(genesis)?.accounts };
    let account = |Json { public_key, balance, nonce }: Json<F>| Account {
        key: public_key.map(|element| element.0),
        funds: Funds { nonce: nonce.0, balance: balance.0 },
    };
    Ok(accounts.into_iter().map(account).collect())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, bound = "F: PaymentField", rename_all = "UPPERCASE")]
pub(crate) struct SignatureJson<F> {
    r8: [Element<F>; 2],
    s: Element<F>,
}

impl<F> From<Fields<SignatureJson<F>>> for Signature<F> {
    fn from(Fields(SignatureJson { r8, s }): Fields<SignatureJson<F>>) -> Self {
        Signature { r8: r8.map(|element| element.0), s: s.0 }
    }
}

pub(crate) fn of_signature<F: PaymentField>(Signature { r8: [x, y], s }: Signature<F>) -> String {
    format!(r#"{{"R8":["{x}","{y}"],"S":"{s}"}}"#)
}

/// A struct that must be written as an object. Serde would take a list of its values too.
pub(crate) struct Fields<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Fields<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(FieldsVisitor(PhantomData))
    }
}

struct FieldsVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for FieldsVisitor<T> {
    type Value = Fields<T>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, fields: A) -> Result<Self::Value, A::Error> {
        T::deserialize(de::value::MapAccessDeserializer::new(fields)).map(Fields)
    }
}

fn is_list(json: &str) -> bool {
    json.trim_ascii_start().starts_with('[')
}

/// A whole number that fits in `T`: a JSON number, or a [string of one](integer).
#[derive(Default)]
pub(crate) struct Number<T>(pub T);

impl<'de, T: TryFrom<BigUint>> Deserialize<'de> for Number<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Exact(value) = Exact::deserialize(deserializer)?;
        let number = match &value {
            Value::String(text) => integer(text).and_then(|number| number.to_biguint()),
            _ => value.as_u64().map(BigUint::from),
        };
        let error = |fault: &str| de::Error::custom(format!("{:.NUMBER_CHARS_SHOWN$} {fault}", value.to_string()));
        let number = number
            .ok_or_else(|| error("must be a whole number that is not negative, with no fraction or exponent,"))?;
        T::try_from(number).map(Number).map_err(|_| error(&format!("has more than {} bits", 8 * size_of::<T>())))
    }
}

/// A number below the field's modulus.
pub(crate) struct Element<F>(pub F);

impl<'de, F: PaymentField> Deserialize<'de> for Element<F> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Number::<F::BigInt>(number) = Number::deserialize(deserializer)?;
        let outside = || de::Error::custom(format!("{number} is outside the scalar field of {}", F::NAME));
        F::from_bigint(number).map(Element).ok_or_else(outside)
    }
}
