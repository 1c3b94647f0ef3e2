//! The JSON that wallets and operators write: docs/payments.md.

use std::fmt;
use std::io::Read;
use std::marker::PhantomData;

use num_bigint::BigUint;
use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, from_str};
use tutti_files::json::{Exact, integer};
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

/// It cannot ask `Deserializer::end` whether more follows, as a pipe's reader does: in a string, that counts every line so far.
fn parse<F: PaymentField>(json: &[u8]) -> serde_json::Result<(Vec<Payment<F>>, Progress)> {
    let (mut payments, mut progress) = (Vec::new(), Progress::Empty);
    for group in serde_json::Deserializer::from_str(&text::decode(json)).into_iter() {
        let Group(piece, more) = group?;
        progress = Ending::Closed.after(progress, piece)?;
        payments.extend(more);
    }
    Ok((payments, progress))
}

/// [`parse_batch`] for a pipe. It hands each payment over as soon as it has been read, and fails if `take` says no.
pub(crate) fn each_payment<F: PaymentField>(
    json: impl Read,
    ending: Ending,
    mut take: impl FnMut(Payment<F>) -> bool,
) -> serde_json::Result<()> {
    let mut json = serde_json::Deserializer::from_reader(text::piped(json));
    let mut progress = Progress::Empty;
    loop {
        match json.end() {
            // More follows, and none of it has been consumed.
            Err(error) if error.is_syntax() => {
                progress = ending.after(progress, json.deserialize_any(GroupVisitor(&mut take, PhantomData))?)?;
            }
            ended => return ended.and_then(|()| ending.check(progress)),
        }
    }
}

/// One of a file's values, and its payments.
struct Group<F>(Piece, Vec<Payment<F>>);

impl<'de, F: PaymentField> Deserialize<'de> for Group<F> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut payments = Vec::new();
        let keep = |payment| {
            payments.push(payment);
            true
        };
        let piece = deserializer.deserialize_any(GroupVisitor(keep, PhantomData))?;
        Ok(Group(piece, payments))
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
        while let Some(Fields(payment)) = list.next_element()? {
            self.take(payment)?;
        }
        Ok(Piece::List)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Piece, E> {
        if text == END_MARK { Ok(Piece::End) } else { Err(E::invalid_type(de::Unexpected::Other("a string"), &self)) }
    }
}

/// Any other field is refused. Nothing would sign it or act on it, whatever its writer expects of a `fee` or a `token`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, bound = "F: PaymentField")]
struct PaymentJson<F> {
    from: Number<u32>,
    to: Number<u32>,
    amount: Number<u64>,
    nonce: Number<u32>,
    signature: Fields<SignatureJson<F>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, bound = "F: PaymentField", rename_all = "UPPERCASE")]
struct SignatureJson<F> {
    r8: [Element<F>; 2],
    s: Element<F>,
}

/// A struct that must be written as an object. Serde would take a list of its values too.
struct Fields<T>(T);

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

impl<F: PaymentField> From<PaymentJson<F>> for Payment<F> {
    fn from(PaymentJson { from, to, amount, nonce, signature: Fields(signature) }: PaymentJson<F>) -> Self {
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
