//! The JSON that wallets and operators write: docs/payments.md.

use std::fmt;
use std::marker::PhantomData;

use num_bigint::BigUint;
use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::from_slice;

use crate::{Account, CHAIN_ID_DEFAULT, Funds, Payment, PaymentField, Signature};

/// A field element has at most 78 digits. The bound keeps parsing cheap.
const NUMBER_CHARACTERS_MAX: usize = 100;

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
        if is_list(genesis) { Ok(Settings::default()) } else { from_slice(genesis) }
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
    let accounts: Vec<Json<F>> =
        if is_list(genesis) { from_slice(genesis)? } else { from_slice::<Genesis<_>>(genesis)?.accounts };
    let account = |Json { public_key, balance, nonce }: Json<F>| Account {
        key: public_key.map(|element| element.0),
        funds: Funds { nonce: nonce.0, balance: balance.0 },
    };
    Ok(accounts.into_iter().map(account).collect())
}

pub(crate) fn payments<F: PaymentField>(json: &[u8]) -> serde_json::Result<Vec<Payment<F>>> {
    #[derive(Deserialize)]
    #[serde(bound = "F: PaymentField")]
    struct Json<F> {
        from: Number<u32>,
        to: Number<u32>,
        amount: Number<u64>,
        nonce: Number<u32>,
        signature: SignatureJson<F>,
    }
    #[derive(Deserialize)]
    #[serde(bound = "F: PaymentField", rename_all = "UPPERCASE")]
    struct SignatureJson<F> {
        r8: [Element<F>; 2],
        s: Element<F>,
    }
    let payment = |Json { from, to, amount, nonce, signature }: Json<F>| {
        let signature = Signature { r8: signature.r8.map(|element| element.0), s: signature.s.0 };
        Payment { from: from.0, to: to.0, amount: amount.0, nonce: nonce.0, signature }
    };
    Ok(from_slice::<Vec<_>>(json)?.into_iter().map(payment).collect())
}

fn is_list(json: &[u8]) -> bool {
    json.trim_ascii_start().starts_with(b"[")
}

/// A whole number that fits in `T`: a JSON number, or a string in decimal or with `0x` in hex.
#[derive(Default)]
struct Number<T>(T);

impl<'de, T: TryFrom<BigUint>> Deserialize<'de> for Number<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(NumberVisitor(PhantomData))
    }
}

struct NumberVisitor<T>(PhantomData<T>);

impl<T: TryFrom<BigUint>> Visitor<'_> for NumberVisitor<T> {
    type Value = Number<T>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a whole number that is not negative, in a string if it is large")
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Self::Value, E> {
        self.visit_str(&number.to_string())
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
        if text.len() > NUMBER_CHARACTERS_MAX {
            return Err(E::custom(format!("a number has more than {NUMBER_CHARACTERS_MAX} digits")));
        }
        let (digits, radix) = text.strip_prefix("0x").map_or((text, 10), |digits| (digits, 16));
        let number = BigUint::parse_bytes(digits.as_bytes(), radix);
        let number = number.ok_or_else(|| E::invalid_value(de::Unexpected::Str(text), &self))?;
        T::try_from(number)
            .map(Number)
            .map_err(|_| E::custom(format!("{text} has more than {} bits", 8 * size_of::<T>())))
    }
}

/// A number below the field's modulus.
struct Element<F>(F);

impl<'de, F: PaymentField> Deserialize<'de> for Element<F> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Number::<F::BigInt>(number) = Number::deserialize(deserializer)?;
        let outside = || de::Error::custom(format!("{number} is outside the scalar field of {}", F::NAME));
        F::from_bigint(number).map(Element).ok_or_else(outside)
    }
}
