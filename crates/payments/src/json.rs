//! The JSON that wallets and operators write: docs/payments.md.

use std::fmt;
use std::io::BufRead;
use std::marker::PhantomData;

use num_bigint::BigUint;
use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{from_slice, json};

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

/// Reads signed payments: any number of objects and lists of them, one after another. It does not check them.
pub fn parse_payments<F: PaymentField>(json: &[u8]) -> serde_json::Result<Vec<Payment<F>>> {
    let mut payments = Vec::new();
    for group in serde_json::Deserializer::from_slice(json).into_iter::<Group<F>>() {
        payments.extend(group?.0);
    }
    Ok(payments)
}

/// [`parse_payments`] for a pipe. It hands each payment over as soon as it has been read, and fails if `take` says no.
pub(crate) fn each_payment<F: PaymentField>(
    json: impl BufRead,
    mut take: impl FnMut(Payment<F>) -> bool,
) -> serde_json::Result<()> {
    let mut json = serde_json::Deserializer::from_reader(json);
    loop {
        match json.end() {
            // More follows, and none of it has been consumed.
            Err(error) if error.is_syntax() => json.deserialize_any(GroupVisitor(&mut take, PhantomData))?,
            ended => return ended,
        }
    }
}

/// One payment, or a list of them.
struct Group<F>(Vec<Payment<F>>);

impl<'de, F: PaymentField> Deserialize<'de> for Group<F> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut payments = Vec::new();
        let take = |payment| {
            payments.push(payment);
            true
        };
        deserializer.deserialize_any(GroupVisitor(take, PhantomData))?;
        Ok(Group(payments))
    }
}

/// Hands over each payment of a [`Group`].
struct GroupVisitor<T, F>(T, PhantomData<F>);

impl<F: PaymentField, T: FnMut(Payment<F>) -> bool> GroupVisitor<T, F> {
    fn take<E: de::Error>(&mut self, payment: PaymentJson<F>) -> Result<(), E> {
        if self.0(payment.into()) { Ok(()) } else { Err(E::custom("no more payments are wanted")) }
    }
}

impl<'de, F: PaymentField, T: FnMut(Payment<F>) -> bool> Visitor<'de> for GroupVisitor<T, F> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a payment or a list of payments")
    }

    fn visit_map<A: de::MapAccess<'de>>(mut self, fields: A) -> Result<(), A::Error> {
        self.take(PaymentJson::deserialize(de::value::MapAccessDeserializer::new(fields))?)
    }

    fn visit_seq<A: de::SeqAccess<'de>>(mut self, mut list: A) -> Result<(), A::Error> {
        while let Some(payment) = list.next_element()? {
            self.take(payment)?;
        }
        Ok(())
    }
}

#[derive(Deserialize)]
#[serde(bound = "F: PaymentField")]
struct PaymentJson<F> {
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

impl<F: PaymentField> From<PaymentJson<F>> for Payment<F> {
    fn from(PaymentJson { from, to, amount, nonce, signature }: PaymentJson<F>) -> Self {
        let signature = Signature { r8: signature.r8.map(|element| element.0), s: signature.s.0 };
        Payment { from: from.0, to: to.0, amount: amount.0, nonce: nonce.0, signature }
    }
}

impl<F: PaymentField> Payment<F> {
    /// The payment as a line of JSON, with its end.
    pub fn to_json_line(&self) -> String {
        let Payment { from, to, amount, nonce, signature: Signature { r8, s } } = self;
        let signature = json!({ "R8": r8.map(|coordinate| coordinate.to_string()), "S": s.to_string() });
        let payment =
            json!({ "from": from, "to": to, "amount": amount.to_string(), "nonce": nonce, "signature": signature });
        format!("{payment}\n")
    }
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
