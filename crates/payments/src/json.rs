//! The JSON that wallets and operators write: docs/payments.md.

use std::fmt;
use std::io::Read;
use std::marker::PhantomData;

use num_bigint::BigUint;
use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, from_str};
use tutti_files::json::{Exact, Object, integer};
use tutti_files::{END_MARK, Ending, Piece, Progress, text};

use crate::{Account, CHAIN_ID_DEFAULT, Funds, Payment, PaymentField, Signature};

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

/// Reads signed payments: any number of objects and lists of them, one after another. It does not check them.
pub fn parse_payments<F: PaymentField>(json: &[u8]) -> serde_json::Result<Vec<Payment<F>>> {
    Ok(parse(json)?.0)
}

/// [`parse_payments`] for a whole batch, whose file may not be blank.
pub(crate) fn parse_batch<F: PaymentField>(json: &[u8]) -> serde_json::Result<Vec<Payment<F>>> {
    let (payments, progress) = parse(json)?;
    Ending::Closed.check(progress).map(|()| payments)
}

fn parse<F: PaymentField>(json: &[u8]) -> serde_json::Result<(Vec<Payment<F>>, Progress)> {
    let mut payments = Vec::new();
    let progress = read_pieces(serde_json::Deserializer::from_str(&text::decode(json)), Ending::Closed, |payment| {
        payments.push(payment);
        true
    })?;
    Ok((payments, progress))
}

/// [`parse_batch`] for a pipe. It hands each payment over as soon as it has been read, and fails if `take` says no.
pub(crate) fn each_payment<F: PaymentField>(
    json: impl Read,
    ending: Ending,
    take: impl FnMut(Payment<F>) -> bool,
) -> serde_json::Result<()> {
    ending.check(read_pieces(serde_json::Deserializer::from_reader(text::piped(json)), ending, take)?)
}

fn read_pieces<'de, F: PaymentField>(
    mut json: serde_json::Deserializer<impl serde_json::de::Read<'de>>,
    ending: Ending,
    mut take: impl FnMut(Payment<F>) -> bool,
) -> serde_json::Result<Progress> {
    let mut progress = Progress::Empty;
    loop {
        match json.end() {
            // More follows, and none of it has been consumed.
            Err(error) if error.is_syntax() => {
                progress = ending.after(progress, json.deserialize_any(GroupVisitor(&mut take, PhantomData))?)?;
            }
            ended => return ended.map(|()| progress),
        }
    }
}

/// Hands over one payment, or each of a list of them.
struct GroupVisitor<T, F>(T, PhantomData<F>);

impl<F: PaymentField, T: FnMut(Payment<F>) -> bool> GroupVisitor<T, F> {
    fn take<E: de::Error>(&mut self, payment: PaymentJson<F>) -> Result<(), E> {
        if self.0(payment.into()) { Ok(()) } else { Err(E::custom("no more payments are wanted")) }
    }
}

impl<'de, F: PaymentField, T: FnMut(Payment<F>) -> bool> Visitor<'de> for GroupVisitor<T, F> {
    type Value = Piece;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a payment or a list of payments")
    }

    fn visit_map<A: de::MapAccess<'de>>(mut self, fields: A) -> Result<Piece, A::Error> {
        self.take(PaymentJson::deserialize(de::value::MapAccessDeserializer::new(fields))?).map(|()| Piece::Item)
    }

    fn visit_seq<A: de::SeqAccess<'de>>(mut self, mut list: A) -> Result<Piece, A::Error> {
        while let Some(payment) = list.next_element()? {
            self.take(payment)?;
        }
        Ok(Piece::List)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Piece, E> {
        if text == END_MARK { Ok(Piece::End) } else { Err(E::invalid_type(de::Unexpected::Other("a string"), &self)) }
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
    /// A wallet may add fields of its own.
    #[serde(flatten)]
    _others: Object<de::IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(bound = "F: PaymentField", rename_all = "UPPERCASE")]
struct SignatureJson<F> {
    r8: [Element<F>; 2],
    s: Element<F>,
    #[serde(flatten)]
    _others: Object<de::IgnoredAny>,
}

impl<F: PaymentField> From<PaymentJson<F>> for Payment<F> {
    fn from(PaymentJson { from, to, amount, nonce, signature, .. }: PaymentJson<F>) -> Self {
        let signature = Signature { r8: signature.r8.map(|element| element.0), s: signature.s.0 };
        Payment { from: from.0, to: to.0, amount: amount.0, nonce: nonce.0, signature }
    }
}

impl<F: PaymentField> Payment<F> {
    /// The payment as a line of JSON, with its end.
    pub fn to_json_line(&self) -> String {
        let Payment { from, to, amount, nonce, signature: Signature { r8: [x, y], s } } = self;
        let signature = format_args!(r#"{{"R8":["{x}","{y}"],"S":"{s}"}}"#);
        format!(r#"{{"amount":"{amount}","from":{from},"nonce":{nonce},"signature":{signature},"to":{to}}}"#) + "\n"
    }
}

fn is_list(json: &str) -> bool {
    json.trim_ascii_start().starts_with('[')
}

/// A whole number that fits in `T`: a JSON number, or a [string of one](integer).
#[derive(Default)]
struct Number<T>(T);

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
struct Element<F>(F);

impl<'de, F: PaymentField> Deserialize<'de> for Element<F> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Number::<F::BigInt>(number) = Number::deserialize(deserializer)?;
        let outside = || de::Error::custom(format!("{number} is outside the scalar field of {}", F::NAME));
        F::from_bigint(number).map(Element).ok_or_else(outside)
    }
}
